package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func newShortTaskSimulation(t *testing.T, candidateSeconds float64) *simulation {
	s := newSimulation(t, 4, 4)
	s.setPlan(taskPlan{control: 0.3, candidate: candidateSeconds})
	s.prewarm(8)
	s.advance(5 * time.Second)
	return s
}

func TestFrozenWorkerDelaysItsTasksByHalfASecondAndTheirControl(t *testing.T) {
	s := newShortTaskSimulation(t, 0.02)
	s.workers[0].isFrozen = true
	s.mustSubmit("first", "alice", 8)
	s.drainQueue()
	s.requireWaitBelow("first", 800*time.Millisecond)
	wait := s.completed["first"].wait
	knownbug.Expect(t, "frozen-worker-delays-short-tasks", wait >= 500*time.Millisecond, "the rehearsal waited "+wait.String())
}

func TestFrozenWorkerDelaysShortTasksByUnderHalfASecond(t *testing.T) {
	s := newShortTaskSimulation(t, 0.02)
	s.workers[0].isFrozen = true
	s.mustSubmit("first", "alice", 8)
	s.advance(simulationStep)
	s.submitBacklog("bob", 200, 8)
	s.drainQueue()
	s.requireWaitBelow("first", 500*time.Millisecond)
}

func TestLongTaskOfAResponsiveWorkerIsNotDuplicated(t *testing.T) {
	s := newShortTaskSimulation(t, 20)
	s.mustSubmit("costly", "alice", 8)
	s.drainQueue()
	if count := s.scheduler.Counters().DuplicateAttempts; count != 0 {
		t.Fatalf("%d duplicate attempts", count)
	}
}

func TestStalledTaskIsDuplicated(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.workers[0].speed = 0
	s.mustSubmit("change", "alice", 4)
	s.drainQueue()
	s.advance(time.Second)
	s.requireWaitBelow("change", 6*time.Second)
	if count := s.scheduler.Counters().DuplicateAttempts; count != 1 || len(s.workers[0].tasks) != 0 {
		t.Fatalf("%d duplicates; the stalled worker still has %d tasks", count, len(s.workers[0].tasks))
	}
}

func TestTaskThatGetsNoCoreIsDuplicated(t *testing.T) {
	s := newSimulation(t, 2, 1)
	s.mustSubmit("change", "alice", 2)
	s.workers[0].coreCount = 0
	s.drainQueue()
	s.requireWaitBelow("change", 6*time.Second)
}

func TestSlowWorkerLosesItsScenarios(t *testing.T) {
	s := newSimulation(t, 10, 2)
	s.workers[0].speed = 0.2
	for _, id := range []string{"a", "b"} {
		s.mustSubmit(id, "alice", 10)
		s.drainQueue()
	}
	s.requireWaitBelow("a", 3500*time.Millisecond)
	s.requireWaitBelow("b", time.Second)
}

func TestSlowWorkerGetsTasksOnlyUnderOverload(t *testing.T) {
	s := newShortTaskSimulation(t, 0.05)
	slow := s.workers[0]
	slow.speed = 0.1
	for index, test := range []struct {
		rehearsalCount int
		getsTasks      bool
	}{{40, true}, {10, false}, {200, true}} {
		before := slow.assignmentsReceived
		s.submitBacklog(fmt.Sprint("submitter-", index), test.rehearsalCount, 8)
		s.drainQueue()
		if (slow.assignmentsReceived > before) != test.getsTasks {
			t.Errorf("backlog %d, %+v: the slow worker got %d tasks", index, test, slow.assignmentsReceived-before)
		}
	}
}

func TestTasksThatWaitForALongControlDoNotRepeatIt(t *testing.T) {
	s := newSimulation(t, 40, 1)
	for _, w := range s.workers {
		w.reportsOnlyFinishedLogs = true
	}
	s.setPlan(taskPlan{control: 12, candidate: 0.05}) // The prediction for the control is 3 s.
	s.submitBacklog("alice", 4, 1, func(r *Rehearsal) { r.HostCount = largeInput.HostCount })
	s.drainQueue()
	s.requireWaitBelow("alice-3", 13*time.Second)
	if s.controlCount != 1 {
		t.Errorf("%d control runs; expected 1", s.controlCount)
	}
}
