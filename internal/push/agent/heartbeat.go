package agent

import (
	"context"
	"math/rand/v2"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/rpc/pushlink"
)

// answerTimeout is how long a relay may take to answer a heartbeat before it counts as isolated.
const answerTimeout = 500 * time.Millisecond

// sendHeartbeats alternates between the regular links until ctx ends, and also tries the other one if the first
// is down, silent or isolated. The random phase spreads the heartbeats of agents that started together.
func (g *hostGroup) sendHeartbeats(ctx context.Context) {
	timer := time.NewTimer(rand.N(pushlink.AgentHeartbeatInterval))
	for linkIndex := rand.N(linkCount); ; linkIndex = (linkIndex + 1) % linkCount {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		timer.Reset(pushlink.AgentHeartbeatInterval)
		if !g.probeLinks(ctx, linkIndex, fallbackIndex) {
			g.probeLinks(ctx, (linkIndex+1)%linkCount)
		}
		wakeup.Send(g.isolationMeasured)
	}
}

// probeLinks sends a heartbeat on those of the links that are open, and waits for answerTimeout if there is one.
// It reports whether the first link has answered without an isolation.
func (g *hostGroup) probeLinks(ctx context.Context, linkIndexes ...int) bool {
	isWaiting := false
	g.mutex.Lock()
	for _, index := range linkIndexes {
		if state := &g.links[index]; state.conn != nil {
			state.isAnswerDue, isWaiting = true, true
			state.conn.QueueMessage(&twinv1.AgentMessage{})
			state.conn.Flush()
		}
	}
	g.mutex.Unlock()
	if !isWaiting {
		return false
	}
	sleep(ctx, answerTimeout)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, index := range linkIndexes {
		if state := &g.links[index]; state.isAnswerDue {
			state.isolation = twinv1.Isolation_ISOLATION_FROM_SERVERS
		}
	}
	first := g.links[linkIndexes[0]]
	return first.conn != nil && first.isolation == twinv1.Isolation_ISOLATION_NONE
}

// recordIsolation takes the answer to a heartbeat, or a relay's own report.
func (g *hostGroup) recordIsolation(linkIndex int, isolation twinv1.Isolation) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	state := &g.links[linkIndex]
	if isolation != state.isolation {
		wakeup.Send(g.isolationMeasured)
	}
	state.isolation, state.isAnswerDue = isolation, false
}

// sleep also returns when ctx ends.
func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
