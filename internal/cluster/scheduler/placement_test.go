package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

func TestRehearsalsUsePrewarmedControlRunsAcrossLeaders(t *testing.T) {
	s := newSimulation(t, 8, 4)
	s.scheduler.Prewarm(s.now, testSnapshotID, testHostCount, listScenarios(50))
	s.advance(10 * time.Second)
	for _, id := range []string{"first", "second"} {
		s.mustSubmit(id, "alice", 50)
		s.drainQueue()
		s.requireWaitBelow(id, 1500*time.Millisecond)
		s.changeLeader()
	}
	if s.controlCount != 50*minHolderCount {
		t.Fatalf("%d control runs; expected %d per scenario", s.controlCount, minHolderCount)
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

func TestAssignmentsShareIdleCoresAndSkipDrainingPeers(t *testing.T) {
	s := newSimulation(t, 5, 4)
	s.workers[4].isDraining = true
	s.advance(time.Second)
	s.mustSubmit("change", "alice", 2)
	s.drainQueue()
	for _, assignment := range s.assignments {
		coreCount := assignment.GetFreeCores()
		for _, peer := range assignment.GetPeers() {
			coreCount += peer.GetFreeCores()
		}
		if len(assignment.GetPeers()) != 3 || coreCount != 7 {
			t.Errorf("assignment %v; expected 3 peers and half of the 14 idle cores", assignment)
		}
	}
	if len(s.assignments) != 2 || s.workers[4].assignmentsReceived != 0 {
		t.Errorf("%d assignments, %d of them to the draining worker", len(s.assignments), s.workers[4].assignmentsReceived)
	}
}

func TestPacedTasksAreBoundedAndDelayNoOtherTask(t *testing.T) {
	s := newSimulation(t, 1, 2)
	s.getCosts = func(identity *twinv1.TaskIdentity) (float64, float64) {
		return 0, map[string]float64{"paced": 360, "unpaced": 1}[identity.GetChangeDigest()]
	}
	s.mustSubmit("paced", "alice", 50, withOptions(api.RunOptions{Speed: 60}))
	s.advance(time.Second)
	if len(s.assignments) != 2*pacedSlotsPerCore {
		t.Fatalf("%d paced tasks run on 2 cores", len(s.assignments))
	}
	s.mustSubmit("unpaced", "alice", 4)
	s.advance(5 * time.Second)
	s.requireWaitBelow("unpaced", 3*time.Second)
}

func TestStalledTaskIsDuplicated(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.workers[0].speed = 0
	s.mustSubmit("change", "alice", 4)
	s.drainQueue()
	s.advance(time.Second)
	s.requireWaitBelow("change", 30*time.Second)
	if count := s.scheduler.GetCounters().DuplicateAttempts; count != 1 || len(s.workers[0].tasks) != 0 {
		t.Fatalf("%d duplicates; the stalled worker still has %d tasks", count, len(s.workers[0].tasks))
	}
}

func TestSlowWorkerLosesItsScenarios(t *testing.T) {
	s := newSimulation(t, 10, 2)
	s.workers[0].speed = 0.2
	for _, id := range []string{"a", "b", "c", "d", "e", "f"} {
		s.mustSubmit(id, "alice", 10)
		s.drainQueue()
	}
	s.requireWaitBelow("f", time.Second)
}

func TestWorkersDoNotOversubscribeTheirMachine(t *testing.T) {
	for coreCount, tasksPerMachine := range map[int]int{1: 1, 2: 2 * maxOversubscription} {
		s := newSimulation(t, 8, coreCount)
		for _, w := range s.workers {
			w.machineCoreCount = uint32(coreCount)
		}
		s.advance(time.Second)
		s.mustSubmit("change", "alice", 50)
		for _, w := range s.workers[:2] {
			s.advance(2 * time.Second)
			if count := s.scheduler.GetStatus().RunningTasks; count != 2*tasksPerMachine {
				t.Fatalf("%d tasks run on two machines of %d cores", count, coreCount)
			}
			w.isFrozen = true
		}
	}
}

func TestWorkersBeyondTheirMachinesMemoryGetNeitherTasksNorAutomaticPartitions(t *testing.T) {
	s := newSimulation(t, 8, 2)
	for _, w := range s.workers {
		w.machineCoreCount, w.memoryLimitBytes = 2, 3<<30
	}
	s.advance(time.Second)
	s.mustSubmit("change", "alice", 50)
	s.advance(2 * time.Second)
	owner, taskCount := s.scheduler.workers[0], s.scheduler.GetStatus().RunningTasks
	if automatic, requested := s.scheduler.listPeers(owner, 0), s.scheduler.listPeers(owner, 8); taskCount != 4 || len(automatic) != 1 || len(requested) != 7 {
		t.Errorf("%d tasks run, with %d peers, or %d for 8 partitions; expected 4, 1 and 7", taskCount, len(automatic), len(requested))
	}
}

func TestSmallChangeDoesNotWaitForFleetWideTasks(t *testing.T) {
	s := newSimulation(t, 2, 2)
	s.getCosts = func(identity *twinv1.TaskIdentity) (float64, float64) {
		return 1, map[string]float64{"fleet-wide": 20, "small": 0.05}[identity.GetChangeDigest()]
	}
	s.scheduler.Prewarm(s.now, testSnapshotID, testHostCount, listScenarios(10))
	s.advance(10 * time.Second)
	s.mustSubmit("fleet-wide", "alice", 10, makeFleetWide)
	s.advance(time.Second)
	s.mustSubmit("small", "bob", 10, func(r *Rehearsal) { r.Scenarios[9].IsRelative = true })
	s.drainQueue()
	s.requireWaitBelow("small", time.Second)
}

func TestCostlyFirstTaskDoesNotWithholdTheControlRun(t *testing.T) {
	s := newSimulation(t, 1, 1)
	s.getCosts = func(identity *twinv1.TaskIdentity) (float64, float64) {
		return 1, map[string]float64{"costly": 20, "small": 0.05}[identity.GetChangeDigest()]
	}
	s.scheduler.Prewarm(s.now, testSnapshotID, testHostCount, listScenarios(1))
	s.mustSubmit("costly", "alice", 1)
	s.mustSubmit("small", "alice", 1)
	s.drainQueue()
	s.requireWaitBelow("small", 2*time.Second)
}

func TestSlowWorkerGetsTasksOnlyUnderOverload(t *testing.T) {
	s := newShortTaskSimulation(t, 0.05)
	slow := s.workers[0]
	slow.speed = 0.1
	for index, test := range []struct {
		rehearsalCount int
		getsTasks      bool
	}{{10, true}, {10, false}, {200, true}} {
		before := slow.assignmentsReceived
		for number := range test.rehearsalCount {
			s.mustSubmit(fmt.Sprint(index, number), "alice", 8, func(r *Rehearsal) { r.Scenarios[0].IsRelative = true })
		}
		if s.drainQueue(); (slow.assignmentsReceived > before) != test.getsTasks {
			t.Errorf("backlog %d, %+v: the slow worker got %d tasks", index, test, slow.assignmentsReceived-before)
		}
	}
}
