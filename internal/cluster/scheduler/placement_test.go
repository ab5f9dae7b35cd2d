package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestRehearsalsUsePrewarmedControlRunsAcrossLeaders(t *testing.T) {
	s := newSimulation(t, 8, 4)
	s.prewarm(50)
	s.advance(20 * time.Second)
	for _, id := range []string{"first", "second"} {
		s.mustSubmit(id, "alice", 50)
		s.drainQueue()
		s.requireWaitBelow(id, 1500*time.Millisecond)
		s.changeLeader()
	}
	if s.controlCount != 50*prewarmedReplicateCount {
		t.Fatalf("%d control runs; expected one per scenario and replicate", s.controlCount)
	}
}

func TestIdleWorkersStealFromBackloggedHolder(t *testing.T) {
	s := newSimulation(t, 8, 1)
	s.submitBacklog("alice", 160, 1)
	// One holder alone would need 82 s.
	if elapsed := s.drainQueue(); elapsed > 14*time.Second {
		t.Fatalf("the backlog took %v of virtual time", elapsed)
	}
}

func TestDrainingWorkerIsNeitherAssignedNorNamedAsAPeer(t *testing.T) {
	s := newSimulation(t, 5, 4)
	s.workers[4].isDraining = true
	s.advance(time.Second)
	s.mustSubmit("change", "alice", 20)
	s.drainQueue()
	if peers := s.assignments[0].GetPeers(); len(peers) != 3 || s.workers[4].assignmentsReceived != 0 {
		t.Errorf("peers %v, and %d assignments to the draining worker", peers, s.workers[4].assignmentsReceived)
	}
}

func TestTasksGoToTheWorkersThatLoadFirst(t *testing.T) {
	s := newSimulation(t, 8, 1)
	for index, w := range s.workers {
		w.loadDuration = time.Duration(1+index%2*20) * time.Second
	}
	s.prewarm(4)
	s.mustSubmit("change", "alice", 4)
	s.drainQueue()
	s.requireWaitBelow("change", 4*time.Second)
}

func TestNewLeaderPrewarmsOnlyTheControlsThatNoWorkerHolds(t *testing.T) {
	s := newSimulation(t, 4, 1)
	for range 2 {
		s.prewarm(4)
		s.advance(10 * time.Second)
		s.workers[0].restart()
		s.changeLeader()
	}
	if s.controlCount != (4+1)*prewarmedReplicateCount {
		t.Errorf("%d control runs; expected those of 4 scenarios, and of 1 for the restarted worker", s.controlCount)
	}
}

func TestPacedTasksAreBoundedAndDelayNoOtherTask(t *testing.T) {
	s := newSimulation(t, 1, 2)
	s.getPlan = func(identity *twinv1.TaskIdentity) taskPlan {
		return taskPlan{control: 0, candidate: map[string]float64{"paced": 360, "unpaced": 1}[identity.GetChangeDigest()]}
	}
	s.mustSubmit("paced", "alice", 50, withOptions(api.RunOptions{Speed: 60}))
	s.advance(time.Second)
	if len(s.assignments) != 2*maxAttemptsPerCore[pacedUsage] {
		t.Fatalf("%d paced tasks run on 2 cores", len(s.assignments))
	}
	s.mustSubmit("unpaced", "alice", 4)
	s.advance(5 * time.Second)
	s.requireWaitBelow("unpaced", 3*time.Second)
}

func TestSmallChangeDoesNotWaitForFleetWideTasks(t *testing.T) {
	s := newSimulation(t, 2, 2)
	s.getPlan = func(identity *twinv1.TaskIdentity) taskPlan {
		return taskPlan{control: 1, candidate: map[string]float64{"fleet-wide": 20, "small": 0.05}[identity.GetChangeDigest()]}
	}
	s.prewarm(10)
	s.advance(10 * time.Second)
	s.mustSubmit("fleet-wide", "alice", 10, makeWide)
	s.advance(time.Second)
	s.mustSubmit("small", "bob", 10)
	s.drainQueue()
	s.requireWaitBelow("small", time.Second)
}

func TestPrewarmedControlsAreSpreadOverWorkersThatLoadAtAboutTheSameTime(t *testing.T) {
	s := newSimulation(t, 16, 8)
	for index, w := range s.workers {
		w.loadDuration = time.Second + time.Duration(index)*2*simulationStep
	}
	s.prewarm(40)
	s.advance(5 * time.Second)
	for _, w := range s.workers {
		if len(w.controlSeconds) > 3*prewarmedReplicateCount {
			t.Errorf("worker %s holds %d controls of 40 scenarios", w.address, len(w.controlSeconds))
		}
	}
}

func TestRunsThatSpreadDoNotKeepDifferentialRunsFromTheirHolder(t *testing.T) {
	s := newSimulation(t, 1, 2)
	s.getPlan = func(identity *twinv1.TaskIdentity) taskPlan {
		return taskPlan{control: 1, candidate: map[string]float64{"spreading": 20, "small": 0.05}[identity.GetChangeDigest()]}
	}
	s.prewarm(4)
	s.advance(5 * time.Second)
	s.mustSubmit("spreading", "alice", 4)
	s.advance(time.Second)
	s.mustSubmit("small", "bob", 4)
	s.drainQueue()
	s.requireWaitBelow("small", time.Second)
}

func TestRunsThatSpreadLeaveTheirHolderForIdleCores(t *testing.T) {
	s := newSimulation(t, 8, 1)
	s.setPlan(taskPlan{control: 2, candidate: 0.1})
	s.mustSubmit("first", "alice", 1)
	s.drainQueue()
	s.setPlan(taskPlan{control: 2, candidate: 2, spreads: true})
	s.submitBacklog("alice", 6, 1)
	if elapsed := s.drainQueue(); elapsed > 3*time.Second || s.controlCount != 1 {
		t.Errorf("six runs of 2 s took %v and %d control runs; expected under 3 s and 1", elapsed, s.controlCount)
	}
	for _, save := range s.saves {
		testsupport.AssertEqual(t, "interrupted attempts", save.InterruptedAttempts, 0)
	}
}

func TestHalfOfALargeClusterHoldsCopiesOfTheControls(t *testing.T) {
	s := newSimulation(t, 40, 1)
	s.prewarm(4)
	s.advance(15 * time.Second)
	testsupport.AssertEqual(t, "controls", len(s.scheduler.controls), 4*prewarmedReplicateCount)
	for _, c := range s.scheduler.controls {
		testsupport.AssertEqual(t, "holders", len(c.holders), 5)
	}
	for _, w := range s.scheduler.workers {
		if count := len(w.controls); count != 0 && count != prewarmedReplicateCount {
			t.Errorf("worker %s holds %d controls; expected none, or all replicates of one scenario", w.address, count)
		}
	}
	testsupport.AssertEqual(t, "unfinished tasks", len(s.scheduler.tasks), 0)
}

func TestFullRunLearnsThatItsControlsHolderHasFrozen(t *testing.T) {
	s := newSimulation(t, 2, 1)
	s.setPlan(taskPlan{control: 2, candidate: 2})
	s.prewarm(1)
	s.advance(500 * time.Millisecond)
	s.mustSubmit("change", "alice", 1, makeWide)
	s.advance(100 * time.Millisecond)
	s.sessions[s.scheduler.prewarming.pending[0].attempts[0].worker.session].isFrozen = true
	s.drainQueue()
	s.requireWaitBelow("change", 4200*time.Millisecond)
}

func TestOnlyAWorkerWithSeveralCoresAndShortRunsGetsSpareAttempts(t *testing.T) {
	for _, test := range []struct {
		coreCount     int
		runSeconds    float64
		expectedCount int
	}{{4, 0.3, 6}, {2, 0.3, 3}, {1, 0.3, 1}, {4, 3, 4}} {
		s := newSimulation(t, 2, test.coreCount)
		s.setPlan(taskPlan{candidate: test.runSeconds})
		s.mustSubmit("change", "alice", 200, makeWide)
		s.advance(4 * time.Second)
		testsupport.AssertEqual(t, fmt.Sprintf("attempts with %+v", test), len(s.scheduler.workers[0].attempts), test.expectedCount)
	}
}

func TestNoAttemptIsASpareOneBesideAFreeCore(t *testing.T) {
	s := newSimulation(t, 4, 2)
	s.setPlan(taskPlan{control: 0.3, candidate: 0.3})
	s.prewarm(1)
	s.advance(3 * time.Second)
	s.submitBacklog("alice", 8, 1, makeWide)
	s.advance(simulationStep)
	for _, w := range s.scheduler.workers {
		testsupport.AssertEqual(t, "attempts of "+w.address, len(w.attempts), 2)
	}
}
