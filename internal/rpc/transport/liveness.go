package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

const (
	tickInterval = 250 * time.Millisecond
	// failureTickCount is the number of intervals without an answer after which a
	// connection fails. Counting ticks instead of elapsed time keeps a process that
	// was itself descheduled from suspecting its peers.
	failureTickCount = 6
	// idleTickCount is the number of intervals after which an unused connection is retired.
	idleTickCount = 120
)

// withFailureTimeout returns a context that ends with a *PeerError after the time in
// which a connection to address would have failed.
func withFailureTimeout(ctx context.Context, address string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for range failureTickCount + 1 {
			select {
			case <-ctx.Done():
				return
			case <-time.After(tickInterval):
			}
		}
		cancel(&PeerError{Address: address, Cause: errors.New("connecting timed out")})
	}()
	return ctx, func() { cancel(nil) }
}

// livenessState is guarded by its connection's mutex. A connection is pinged only
// while it has streams or an unanswered probe: periodic pings on the full mesh of a
// 200-node run would be 160,000 frames a second. See journal/worker-transport.md.
type livenessState struct {
	sentBatches, probedBatches, confirmedBatches uint64
	unansweredPings                              int
	hasRetired                                   bool
}

// Probe makes the connection fail unless the peer confirms, within 1.5 s, all batches
// sent so far. It does nothing if no batch was sent since the last call.
func (c *Connection) Probe() {
	c.mutex.Lock()
	isDue := c.liveness.probedBatches < c.liveness.sentBatches && c.liveness.unansweredPings == 0
	c.liveness.probedBatches = c.liveness.sentBatches
	c.mutex.Unlock()
	if isDue {
		c.checkLiveness()
	}
}

func (c *Connection) recordPong(confirmedBatches uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.liveness.confirmedBatches, c.liveness.unansweredPings = confirmedBatches, 0
}

func (n *Node) monitorConnections() {
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-time.After(tickInterval):
		}
		for _, connection := range n.listConnections() {
			connection.retireIfIdle()
			connection.checkLiveness()
		}
	}
}

// checkLiveness pings the peer if necessary, or fails the connection.
func (c *Connection) checkLiveness() {
	c.mutex.Lock()
	state := &c.liveness
	if len(c.streams) > 0 || state.confirmedBatches < state.probedBatches || state.unansweredPings > 0 || state.hasRetired {
		state.unansweredPings++
	}
	unansweredPings, sentBatches := state.unansweredPings, state.sentBatches
	c.mutex.Unlock()
	if unansweredPings > failureTickCount {
		c.fail(fmt.Errorf("no answer to %d pings", failureTickCount))
	} else if unansweredPings > 0 {
		c.enqueueFrame(framePing, binary.LittleEndian.AppendUint64(nil, sentBatches), nil)
	}
}

// retireIfIdle closes an unused connection in two steps, so that neither side
// closes it just as the other starts to use it.
func (c *Connection) retireIfIdle() {
	if c.addUsers(0) > 0 || c.idleTicks.Add(1) < idleTickCount || !c.node.unregisterConnection(c) {
		return
	}
	if c.retiredByPeer.Load() {
		c.fail(errors.New("connection was idle"))
		return
	}
	c.mutex.Lock()
	c.liveness.hasRetired = true
	c.mutex.Unlock()
	c.enqueueFrame(frameRetire, nil, nil)
}
