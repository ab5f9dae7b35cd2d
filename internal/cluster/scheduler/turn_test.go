package scheduler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

func withNextSnapshot(r *Rehearsal) { r.SnapshotID = "next" }

func newTurnSimulation(t *testing.T) *simulation {
	s := newDividedSimulation(t)
	s.setPlan(taskPlan{candidate: 0.4, batches: []int{2}})
	return s
}

// listTurns returns the snapshots of the assignments, without consecutive repetitions.
func (s *simulation) listTurns() (snapshotIDs []string) {
	for _, assignment := range s.assignments {
		snapshotIDs = append(snapshotIDs, assignment.GetTask().GetSnapshotId())
	}
	return slices.Compact(snapshotIDs)
}

func TestRecordingsOfADividedFleetTakeTurnsByWholeRehearsals(t *testing.T) {
	s := newTurnSimulation(t)
	s.mustSubmit("first", "alice", 12)
	s.mustSubmit("second", "bob", 12)
	s.advance(time.Second)
	s.scheduler.Prewarm(s.now, Input{SnapshotID: "next", HostCount: testHostCount}, listScenarios(2))
	s.mustSubmit("third", "alice", 12, withNextSnapshot)
	s.mustSubmit("fourth", "carol", 12, withNextSnapshot)
	s.advance(time.Second)
	testsupport.AssertEqual(t, "preload during the first turn", s.workers[0].preloadID, testSnapshotID)
	s.drainQueue()
	testsupport.AssertEqual(t, "turns", s.listTurns(), []string{testSnapshotID, "next"})
	s.requireWaitBelow("fourth", 2*time.Minute)
}

func TestUrgentRehearsalTakesTheTurnOfAnotherRecording(t *testing.T) {
	s := newTurnSimulation(t)
	s.mustSubmit("batch", "alice", 50, withPriority(api.PriorityBatch))
	s.advance(time.Second)
	s.mustSubmit("urgent", "bob", 2, withPriority(api.PriorityUrgent), withNextSnapshot)
	s.drainQueue()
	testsupport.AssertEqual(t, "turns", s.listTurns(), []string{testSnapshotID, "next", testSnapshotID})
	s.requireWaitBelow("urgent", 5*time.Second)
	s.requireWaitBelow("batch", 2*time.Minute)
}

func TestStarvedRehearsalGetsATurnOfItsRecording(t *testing.T) {
	s := newTurnSimulation(t)
	s.mustSubmit("starved", "alice", 1, withPriority(api.PriorityBatch))
	s.submitBacklog("bob", 30, 20, withNextSnapshot)
	s.advance(starvationTimeout + 15*time.Second)
	s.requireWaitBelow("starved", starvationTimeout+15*time.Second)
}

func TestWorkerWithAStalledDiskIsReplacedAndNamed(t *testing.T) {
	s := newSimulation(t, 3, 1)
	s.mustSubmit("change", "alice", 6, makeWide)
	s.advance(100 * time.Millisecond)
	stalled := s.workers[0]
	stalled.isDiskStalled, stalled.speed = true, 0
	s.advance(time.Second)
	s.assignments = nil
	s.drainQueue()
	for _, assignment := range s.assignments {
		testsupport.AssertEqual(t, "is named as a peer", slices.Contains(assignment.GetPeers(), stalled.address), false)
	}
	s.advance(2 * speedRetention)
	status := s.scheduler.GetStatus()
	testsupport.AssertEqual(t, "warning", status.ListWarnings()[0].Message, "1 worker with a stalled disk: "+stalled.address)
	testsupport.AssertEqual(t, "takes tasks", s.scheduler.workers[0].takesTasks(), false)
}

func TestTaskThatFitsOnlyALargeWorkerReachesIt(t *testing.T) {
	s := newSimulation(t, 40, 1)
	for _, w := range s.workers {
		w.memoryLimitBytes = 1 << 30
	}
	large := s.workers[39]
	large.memoryLimitBytes = 8 << 30
	s.getFailure = func(w *simulatedWorker, _ *twinv1.TaskIdentity) *twinv1.TaskFailure {
		if w == large {
			return nil
		}
		return &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_RETRYABLE, ErrorCode: string(api.CodeTooLarge)}
	}
	s.advance(time.Second)
	s.mustSubmit("change", "alice", 1, makeWide)
	s.drainQueue()
	s.requireWaitBelow("change", 10*time.Second)
}

func TestPacedRehearsalOfADividedFleetEndsBesideAnotherRecordingAndDelaysNone(t *testing.T) {
	s := newDividedSimulation(t)
	s.setPlan(taskPlan{candidate: 1})
	s.mustSubmit("paced", "alice", 4, withOptions(api.RunOptions{Speed: 120}))
	for index := range 20 {
		s.mustSubmit(fmt.Sprint("next-", index), "bob", 4, withNextSnapshot)
		s.advance(10 * time.Second)
		s.requireWaitBelow(fmt.Sprint("next-", index), 10*time.Second)
	}
	s.requireWaitBelow("paced", testRecordingSeconds/120*time.Second+10*time.Second)
}

func TestGroupDoesNotWaitForAMemberThatStillLoads(t *testing.T) {
	s := newTurnSimulation(t)
	restarted := s.workers[1]
	restarted.restart()
	restarted.preloadID, restarted.loadDuration = "", 10*time.Minute
	s.advance(2 * time.Second)
	s.mustSubmit("change", "alice", 12)
	s.drainQueue()
	for _, assignment := range s.assignments {
		testsupport.AssertEqual(t, "is named as a peer", slices.Contains(assignment.GetPeers(), restarted.address), false)
	}
}
