package agent

import (
	"testing"
	"testing/synctest"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/rpc/agentlink"
	"github.com/kobaltline/twin/test/testsupport"
)

func newConnectedGroup() *hostGroup {
	group := &hostGroup{agent: &Agent{}, presences: make([]*twinv1.HostPresence, 1)}
	for index := range group.outboxes {
		group.outboxes[index] = agentlink.NewQueue[hostMessage]()
	}
	return group
}

func TestHeartbeatsAlternateBetweenTheLinksThatAreUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := newConnectedGroup()
		outboxes := group.outboxes
		go group.sendHeartbeats(t.Context())
		countHeartbeats := func() [linkCount]int {
			time.Sleep(2 * agentlink.HeartbeatInterval)
			return [linkCount]int{len(outboxes[0].PopAll()), len(outboxes[1].PopAll())}
		}
		testsupport.AssertEqual(t, "heartbeats with both links", countHeartbeats(), [linkCount]int{1, 1})
		group.closeStreams(0)
		testsupport.AssertEqual(t, "heartbeats with one link", countHeartbeats(), [linkCount]int{0, 2})
	})
}

func TestConfirmationWaitsButRequestDoesNot(t *testing.T) {
	group := newConnectedGroup()
	group.sendMessages([]hostMessage{{Presence: &twinv1.HostPresence{Halts: []string{"h"}}}})
	testsupport.AssertEqual(t, "signals after a confirmation", len(group.outboxes[0].Ready())+len(group.outboxes[1].Ready()), 0)
	group.sendMessages([]hostMessage{{Request: &twinv1.PermitRequest{}}})
	for _, outbox := range group.outboxes {
		testsupport.AssertEqual(t, "signals after a request", len(outbox.Ready()), 1)
		testsupport.AssertEqual(t, "queued messages", len(outbox.PopAll()), 2)
	}
}

func TestSecondLinkOpensSoonerIfTheFirstDoesNotAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := newHostGroup(&Agent{}, nil)
		for minDelay, signal := range map[time.Duration]chan struct{}{0: group.linkEnded, hedgeDelay: nil, secondLinkDelay: group.linkAnswered} {
			wakeup.Send(signal)
			start := time.Now()
			group.delaySecondLink()
			if delay := time.Since(start); delay < minDelay || delay >= minDelay+maxReconnectDelay {
				t.Errorf("delay is %v; expected %v plus the jitter", delay, minDelay)
			}
		}
	})
}
