package agent

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/pushlink"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

// countingLink counts the messages that an agent sends to a relay.
type countingLink struct{ queuedCount, sentCount atomic.Int64 }

func (l *countingLink) QueueMessage(proto.Message) { l.queuedCount.Add(1) }

func (l *countingLink) Flush() { l.sentCount.Add(l.queuedCount.Swap(0)) }

// newConnectedGroup also returns a function that takes the number of messages sent on each link.
func newConnectedGroup() (*hostGroup, func() [linkCount]int64) {
	first, second := &countingLink{}, &countingLink{}
	group := &hostGroup{agent: &Agent{}, presences: make([]*twinv1.HostPresence, 1), links: [linkCount + 1]linkState{{conn: first}, {conn: second}}}
	return group, func() [linkCount]int64 { return [linkCount]int64{first.sentCount.Swap(0), second.sentCount.Swap(0)} }
}

// answerHeartbeats answers on the given links until ctx ends.
func answerHeartbeats(ctx context.Context, group *hostGroup, linkIndexes ...int) {
	for ; ctx.Err() == nil; sleep(ctx, answerTimeout/2) {
		for _, index := range linkIndexes {
			group.recordIsolation(index, twinv1.Isolation_ISOLATION_NONE)
		}
	}
}

func TestOtherLinkIsProbedWhileOneIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, takeCounts := newConnectedGroup()
		go group.sendHeartbeats(t.Context())
		go answerHeartbeats(t.Context(), group, 1)
		time.Sleep(2 * pushlink.AgentHeartbeatInterval)
		takeCounts()
		time.Sleep(2 * pushlink.AgentHeartbeatInterval)
		testsupport.AssertEqual(t, "heartbeats", takeCounts(), [linkCount]int64{1, 2})
		testsupport.AssertEqual(t, "isolation of the first link", group.getLeastIsolation(1), twinv1.Isolation_ISOLATION_FROM_SERVERS)
		testsupport.AssertEqual(t, "isolation of both links", group.getLeastIsolation(2), twinv1.Isolation_ISOLATION_NONE)
	})
}

func TestHeartbeatsAlternateBetweenTheLinksThatAreUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, takeCounts := newConnectedGroup()
		go group.sendHeartbeats(t.Context())
		go answerHeartbeats(t.Context(), group, 0, 1)
		time.Sleep(2 * pushlink.AgentHeartbeatInterval)
		testsupport.AssertEqual(t, "heartbeats with both links", takeCounts(), [linkCount]int64{1, 1})
		// A link that closes while its answer is due causes a further heartbeat on the other, so this one closes between two probes.
		for takeCounts() == [linkCount]int64{} {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(answerTimeout + time.Millisecond)
		group.closeStreams(0)
		time.Sleep(2 * pushlink.AgentHeartbeatInterval)
		testsupport.AssertEqual(t, "heartbeats with one link", takeCounts(), [linkCount]int64{0, 2})
	})
}

func TestConfirmationWaitsButRequestDoesNot(t *testing.T) {
	group, takeCounts := newConnectedGroup()
	a := testsupport.RequireValue(Open(newConfig(t)))
	defer a.Close()
	sendOutput := func() [linkCount]int64 {
		message, isUrgent := a.hosts[0].collectOutput(&stepOutput{now: readBootClock(), states: map[string][]byte{}})
		group.sendMessages([]hostMessage{message}, isUrgent)
		return takeCounts()
	}
	a.hosts[0].handleMessage(&twinv1.RelayMessage{Notice: &twinv1.HaltNotice{Halt: &twinv1.Halt{Id: "h"}}})
	testsupport.AssertEqual(t, "messages after a confirmation", sendOutput(), [linkCount]int64{0, 0})
	a.hosts[0].schedulePoll()
	testsupport.AssertEqual(t, "messages after a request", sendOutput(), [linkCount]int64{2, 2})
}

func TestRoutineRequestTakesOnlyTheFirstLinkWhileThatWorks(t *testing.T) {
	group, takeCounts := newConnectedGroup()
	messages := []hostMessage{{&twinv1.AgentMessage{Request: &twinv1.PermitRequest{}}, true}}
	group.sendMessages(messages, true)
	testsupport.AssertEqual(t, "messages", takeCounts(), [linkCount]int64{1, 0})
	group.recordIsolation(0, twinv1.Isolation_ISOLATION_FROM_SERVERS)
	group.sendMessages(messages, true)
	testsupport.AssertEqual(t, "messages with an isolated relay", takeCounts(), [linkCount]int64{1, 1})
}

func TestStalledHandshakeIsOvertakenByASecondDial(t *testing.T) {
	credentials, stalled, answering := transporttest.IssueCredentials(t), transporttest.Listen(t), transporttest.Listen(t)
	dialed := make(chan error)
	tlsConfig := transporttest.LoadIdentity(t, credentials[pki.RoleAgent]).ClientTLS(pki.RoleRelay)
	go func() {
		_, err := newDialerPair(tlsConfig).urgent.dialFirst(t.Context(), stalled.Addr().String(), answering.Addr().String())
		dialed <- err
	}()
	defer acceptAgent(t, answering, transporttest.LoadIdentity(t, credentials[pki.RoleRelay])).Close()
	testsupport.RequireNoError(t, <-dialed)
}

func TestSecondLinkOpensSoonerIfTheFirstDoesNotAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := newHostGroup(&Agent{}, nil)
		for minDelay, signal := range map[time.Duration]chan struct{}{0: group.linkEnded, hedgeDelay: nil, secondLinkDelay: group.linkAnswered} {
			wakeup.Send(signal)
			start := time.Now()
			group.acquireSecondSlot(t.Context(), newDialerPair(nil))()
			if delay := time.Since(start); delay < minDelay || delay >= minDelay+maxReconnectDelay {
				t.Errorf("delay is %v; expected %v plus the jitter", delay, minDelay)
			}
		}
	})
}

func TestHostThatConnectsWhileItWaitsForASlotLeavesItToOthers(t *testing.T) {
	assertUrgentSlotIsReleased(t, (*hostGroup).acquireSecondSlot)
}

func TestHostThatReconnectsWhileItWaitsForASlotLeavesItToOthers(t *testing.T) {
	assertUrgentSlotIsReleased(t, (*hostGroup).acquireSlot)
}

func assertUrgentSlotIsReleased(t *testing.T, acquireSlot func(*hostGroup, context.Context, dialerPair) func()) {
	synctest.Test(t, func(t *testing.T) {
		group, dialers := newHostGroup(&Agent{}, nil), newDialerPair(nil)
		for range urgentSlotCount {
			dialers.urgent.slots <- struct{}{}
		}
		time.AfterFunc(2*hedgeDelay, func() {
			group.openStreams(0, "first", &countingLink{})
			wakeup.Send(group.linkAnswered)
			<-dialers.urgent.slots
		})
		defer acquireSlot(group, t.Context(), dialers)()
		slotCounts := []int{len(dialers.urgent.slots), len(dialers.background.slots)}
		testsupport.AssertEqual(t, "urgent and background slots in use", slotCounts, []int{urgentSlotCount - 1, 1})
	})
}

func TestSearchEndsWhenARegularLinkOpens(t *testing.T) {
	isSearching := false
	synctest.Test(t, func(t *testing.T) {
		group, dialers := newHostGroup(&Agent{}, nil), newDialerPair(nil)
		var hasEnded atomic.Bool
		go func() {
			group.searchRelay(t.Context(), dialers)
			hasEnded.Store(true)
		}()
		synctest.Wait()
		testsupport.AssertEqual(t, "the search has ended without a link", hasEnded.Load(), false)
		group.openStreams(0, "first", &countingLink{})
		group.recordIsolation(0, twinv1.Isolation_ISOLATION_NONE)
		synctest.Wait()
		isSearching = !hasEnded.Load()
	})
	testsupport.AssertEqual(t, "the search continues after a regular link has answered", isSearching, false)
}

func TestClearedHaltIsHeldAgainAfterARestoreMayHaveBeenMissed(t *testing.T) {
	a := testsupport.RequireValue(Open(newConfig(t)))
	defer a.Close()
	group := newHostGroup(a, a.hosts)
	group.openStreams(0, "first", &countingLink{})
	for id, reconnect := range map[string]func(){
		"relay-reconnects": func() {
			testsupport.RequireNoError(t, group.handleMessage(0, &twinv1.RelayMessage{ResetClearedHalts: true}))
		},
		"second-link-opens": func() { group.openStreams(1, "second", &countingLink{}) },
	} {
		halt := &twinv1.Halt{Id: id}
		a.hosts[0].machine.ReceiveNotice(&twinv1.HaltNotice{Halt: halt, Cleared: true})
		reconnect()
		testsupport.AssertEqual(t, "halt "+id+" is held", a.hosts[0].machine.ReceiveNotice(&twinv1.HaltNotice{Halt: halt}), true)
	}
}

func TestBackgroundDialWaitsForQueuedUrgentOnesButNotForever(t *testing.T) {
	for _, urgentDelay := range []time.Duration{0, time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			dialers, startTime := newDialerPair(nil), time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), urgentDelay)
			defer cancel()
			dialers.urgent.slots = make(chan struct{})
			go dialers.urgent.acquireSlot(ctx)
			synctest.Wait()
			dialers.background.acquireSlot(t.Context())()
			if excess := time.Since(startTime) - min(urgentDelay, maxBackgroundDelay); excess < 0 || excess > backgroundPollInterval {
				t.Errorf("the dial waited %v for an urgent one that was queued for %v", time.Since(startTime), urgentDelay)
			}
		})
	}
}
