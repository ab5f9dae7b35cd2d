package scheduler

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestRehearsalsWaitForNoLoadOrControlAcrossAWarming(t *testing.T) {
	s := newSimulation(t, 4, 4)
	s.setPlan(taskPlan{control: 2, candidate: 0.1})
	s.prewarm(4)
	s.advance(10 * time.Second)
	next := Input{SnapshotID: "next", HostCount: testHostCount}
	s.scheduler.StartWarming(s.now, next, listScenarios(4))
	s.mustSubmit("during", "alice", 4)
	for start, isFinished := s.now, false; !isFinished; _, isFinished = s.scheduler.PollWarming(s.now, "next") {
		if s.advance(100 * time.Millisecond); s.now.Sub(start) > 10*time.Second {
			t.Fatal("the warming has not finished")
		}
	}
	testsupport.AssertEqual(t, "controls of both recordings", s.controlCount, 2*4*prewarmedReplicateCount)
	s.scheduler.Prewarm(s.now, next, listScenarios(4))
	s.mustSubmit("after", "alice", 4, func(r *Rehearsal) { r.SnapshotID = "next" })
	s.drainQueue()
	s.requireWaitBelow("during", 500*time.Millisecond)
	s.requireWaitBelow("after", 500*time.Millisecond)
	testsupport.AssertEqual(t, "controls after the change of recordings", s.controlCount, 2*4*prewarmedReplicateCount)
}

func TestAbandonedWarmingEnds(t *testing.T) {
	s := newSimulation(t, 2, 1)
	s.prewarm(0)
	s.scheduler.StartWarming(s.now, Input{SnapshotID: "next", HostCount: testHostCount}, listScenarios(50))
	s.advance(warmingTimeout + time.Second)
	if isStarted, _ := s.scheduler.PollWarming(s.now, "next"); isStarted || len(s.scheduler.tasks) > 0 || s.workers[0].preloadID != testSnapshotID {
		t.Errorf("%d tasks remain, and a worker preloads %q", len(s.scheduler.tasks), s.workers[0].preloadID)
	}
}
