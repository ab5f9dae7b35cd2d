package scheduler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

func TestTaskOfASilentWorkerResumesFromItsCheckpointsAndIsSavedOnce(t *testing.T) {
	s := newSimulation(t, 2, 2)
	s.mustSubmit("change", "alice", 2)
	s.advance(time.Second)
	s.workers[0].isFrozen = true
	s.advance(2 * time.Second)
	if workers := s.scheduler.GetStatus().Workers; len(workers) != 1 || len(s.assignments) != 3 {
		t.Fatalf("workers %v, %d assignments", workers, len(s.assignments))
	}
	if holders := s.assignments[2].GetCheckpointHolders(); len(holders) != 1 || holders[0] != "peer-of-"+s.workers[0].address {
		t.Fatalf("checkpoint holders of the second assignment: %v", holders)
	}
	s.drainQueue()
	s.workers[0].isFrozen = false
	s.advance(5 * time.Second)
	if s.saveCounts["changescenario-0"]+s.saveCounts["changescenario-1"] != 2 || len(s.workers[0].tasks) != 0 {
		t.Fatalf("after the worker resumed: saves %v, stale tasks %v", s.saveCounts, s.workers[0].tasks)
	}
}

func TestPausedLeaderDoesNotSuspectWorkers(t *testing.T) {
	s := newSimulation(t, 2, 1)
	s.scheduler.Step(s.now.Add(time.Minute))
	if s.scheduler.workers[0].isStraggler {
		t.Fatal("the worker counts as silent")
	}
}

func TestNewLeaderAdoptsRunningTasks(t *testing.T) {
	s := newSimulation(t, 4, 2)
	s.mustSubmit("change", "alice", 20)
	s.advance(time.Second)
	s.changeLeader()
	s.drainQueue()
	if adopted := s.scheduler.Counters().AdoptedAttempts; adopted != 8 || len(s.assignments) != 20 {
		t.Fatalf("%d adopted attempts and %d assignments; expected 8 and 20", adopted, len(s.assignments))
	}
}

func TestFailuresEndRehearsalAsIncomplete(t *testing.T) {
	for kind, expectedAttempts := range map[twinv1.FailureKind]int{
		twinv1.FailureKind_FAILURE_KIND_RETRYABLE:                   12,
		twinv1.FailureKind_FAILURE_KIND_CONTROLLER_FAULT:            3,
		twinv1.FailureKind_FAILURE_KIND_PERMANENT:                   1,
		twinv1.FailureKind_FAILURE_KIND_NONDETERMINISTIC_CONTROLLER: 1,
	} {
		s := newSimulation(t, 2, 1)
		s.getFailure = func(*simulatedWorker, *twinv1.TaskIdentity) *twinv1.TaskFailure {
			return &twinv1.TaskFailure{Kind: kind, Message: "injected failure"}
		}
		s.mustSubmit("change", "alice", 1)
		s.drainQueue()
		if reason := s.completed["change"].IncompleteReason; !strings.Contains(reason, "injected failure") || len(s.assignments) != expectedAttempts {
			t.Errorf("%v: reason %q after %d attempts; expected %d attempts", kind, reason, len(s.assignments), expectedAttempts)
		}
	}
}

func TestWorkerThatFailsEveryTaskFailsNoRehearsal(t *testing.T) {
	s := newSimulation(t, 3, 1)
	s.workers[0].speed = 100
	s.getFailure = func(w *simulatedWorker, _ *twinv1.TaskIdentity) *twinv1.TaskFailure {
		if w != s.workers[0] {
			return nil
		}
		return &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_CONTROLLER_FAULT}
	}
	s.submitBacklog("alice", 10, 20)
	s.drainQueue()
	for id := range s.completed {
		s.requireWaitBelow(id, 3*time.Minute)
	}
}

// TestRandomFaults checks that every rehearsal completes once the faults end, and that no state leaks.
// The simulation itself rejects a completion that lacks a saved verdict.
func TestRandomFaults(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newSimulation(t, 1+random.IntN(6), 1+random.IntN(3))
		s.getPlan = func(identity *twinv1.TaskIdentity) taskPlan {
			keyed := newKeyedRandom(seed, identity.GetId())
			return taskPlan{control: 2, candidate: 0.5 + keyed.Float64(), batches: []int{1, 2}[:keyed.IntN(3)]}
		}
		for index := range 100 {
			s.injectRandomEvent(random, index)
			s.advance(time.Duration(random.IntN(60)) * simulationStep)
		}
		for _, w := range s.workers {
			w.isFrozen, w.isDraining, w.speed = false, false, 1
		}
		s.drainQueue()
		s.advance(30 * time.Second)
		prewarmingCount := s.scheduler.countPrewarmingTasks()
		if len(s.scheduler.tasks) > prewarmingCount {
			t.Fatalf("seed %d: %d tasks remain after 30 s, of which only %d prewarm controls", seed, len(s.scheduler.tasks), prewarmingCount)
		}
		s.advance(2 * time.Second * time.Duration(prewarmingCount)) // One core may have to execute them all.
		for id := range s.completed {
			s.requireWaitBelow(id, time.Hour)
		}
		leakCount := len(s.scheduler.tasks) + len(s.scheduler.jobs) + s.scheduler.GetStatus().QueuedTasks
		for _, f := range s.scheduler.flows {
			leakCount |= f.reservationCount | f.runningCount
		}
		for _, c := range s.scheduler.controls {
			leakCount |= c.taskCount | int(1000*c.queuedSeconds)
		}
		for index, w := range s.scheduler.workers {
			leakCount |= slices.Max(w.attemptCounts[lastLevel][:]) | len(w.attempts) | len(s.workers[index].tasks)
		}
		if leakCount != 0 {
			t.Fatalf("seed %d: the idle scheduler retains tasks or counts: %+v", seed, s.scheduler.GetStatus())
		}
	}
}

func (s *simulation) injectRandomEvent(random *rand.Rand, index int) {
	switch w := s.workers[random.IntN(len(s.workers))]; random.IntN(12) {
	case 0:
		w.restart()
	case 1:
		w.isFrozen = !w.isFrozen
	case 2:
		s.scheduler.CloseSession(w.session)
		w.session = 0
	case 3:
		w.session = 0
	case 4:
		w.speed, w.isDraining = random.Float64(), random.IntN(4) == 0
	case 5:
		s.changeLeader()
	case 6:
		s.removeRehearsal(fmt.Sprint(index - random.IntN(6)))
	case 7:
		s.prewarm(6)
	default:
		s.mustSubmit(fmt.Sprint(index), fmt.Sprint(random.IntN(3)), 1+random.IntN(6),
			withChange(fmt.Sprint("change-", index/8)), withPriority(priorityNames[random.IntN(3)]))
	}
}
