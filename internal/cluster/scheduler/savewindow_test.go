package scheduler

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestSaveWindowFollowsTheRateOfTheLedger(t *testing.T) {
	const pendingCount, savesPerMillisecond = 4000, 20
	window := saveWindow{pendingCount: pendingCount}
	if !window.isFull() {
		t.Error("the window is open before the ledger has saved anything")
	}
	for range 1000 {
		window.recordStep(time.Millisecond, savesPerMillisecond)
		for range savesPerMillisecond {
			window.recordConfirmation()
		}
	}
	if window.isFull() {
		t.Error("the window is full although the ledger saves it in 0.2 s")
	}
	if window.recordStep(maxSaveDelay, 0); !window.isFull() {
		t.Errorf("the window is open after the ledger has stalled for %v", maxSaveDelay)
	}
}

func TestOnlyStandbyWorkersOfABusyLeaderSkipHeartbeats(t *testing.T) {
	s := newSimulation(t, 2, 1)
	for _, w := range s.workers {
		w.machineCoreCount = 1
	}
	s.advance(time.Second)
	listSkipCounts := func() (counts []uint32) {
		for _, w := range s.scheduler.workers {
			s.scheduler.ReceiveHeartbeat(s.now, w.session, w.heartbeat)
		}
		for _, message := range s.scheduler.Step(s.now).Messages {
			counts = append(counts, message.Response.GetHeartbeatAck().GetSkipCount())
		}
		return counts
	}
	testsupport.AssertEqual(t, "skip counts of an idle leader", listSkipCounts(), []uint32{0, 0})
	s.scheduler.saves.recentCount = DefaultBusySavesPerSecond
	testsupport.AssertEqual(t, "skip counts of a busy leader", listSkipCounts(), []uint32{0, standbySkipCount})
	s.workers[0].isFrozen, s.workers[1].isFrozen = true, true
	s.advance(standbySkipDuration + heartbeatInterval)
	testsupport.AssertEqual(t, "sessions when the standby worker's heartbeat is due", len(s.scheduler.sessions), 1)
	s.advance(HeartbeatTimeout)
	testsupport.AssertEqual(t, "sessions after its timeout", len(s.scheduler.sessions), 0)
}
