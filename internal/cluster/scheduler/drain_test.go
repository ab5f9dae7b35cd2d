package scheduler

import (
	"testing"
	"time"
)

func TestDrainingWorkerExecutesThePairsOfItsVerdicts(t *testing.T) {
	s := newSimulation(t, 1, 4)
	s.setPlan(taskPlan{control: 1, candidate: 1, batches: []int{2, 4}})
	s.mustSubmit("started", "alice", 4, makeWide)
	s.advance(500 * time.Millisecond)
	s.workers[0].isDraining = true
	s.advance(time.Second)
	s.mustSubmit("late", "bob", 1, makeWide)
	s.advance(28 * time.Second)
	s.requireWaitBelow("started", 30*time.Second)
	if s.scheduler.GetProgress("late").HasStarted {
		t.Error("the draining worker has started a further verdict")
	}
}
