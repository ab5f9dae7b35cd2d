package scheduler

import (
	"slices"
	"strconv"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

func makeFleetWide(r *Rehearsal) { r.IsFleetWide = true }

// newLoadedSimulation has one-core workers with the snapshot, on which a candidate run takes a minute.
func newLoadedSimulation(t *testing.T, workerCount int) *simulation {
	s := newSimulation(t, workerCount, 1)
	s.getCosts = func(*twinv1.TaskIdentity) (float64, float64) { return 0, 60 }
	s.scheduler.Prewarm(s.now, testSnapshotID, testHostCount, nil)
	s.advance(time.Second)
	return s
}

// editTasks applies edit to the running tasks of a change, and returns the grants that follow.
func (s *simulation) editTasks(changeDigest string, edit func(*simulatedTask)) []*twinv1.RunGrant {
	s.advance(simulationStep)
	s.grants = nil
	for _, w := range s.workers {
		for _, t := range w.tasks {
			if t.identity.GetChangeDigest() == changeDigest {
				edit(t)
			}
		}
	}
	s.advance(heartbeatInterval)
	return s.grants
}

func (s *simulation) demandRuns(changeDigest string, demands ...*twinv1.RunDemand) []*twinv1.RunGrant {
	return s.editTasks(changeDigest, func(t *simulatedTask) { t.demands = demands })
}

func TestSharedRunHasOneHolderUntilThatFails(t *testing.T) {
	s, key := newLoadedSimulation(t, 6), []byte("placebo")
	s.mustSubmit("first", "alice", 1, makeFleetWide)
	s.mustSubmit("second", "alice", 1, makeFleetWide)
	first := s.demandRuns("first", &twinv1.RunDemand{Key: key, Shared: true})[0]
	second := s.demandRuns("second", &twinv1.RunDemand{Key: key, Shared: true})[0]
	if !first.GetHasCore() || second.GetAddress() != first.GetAddress() || second.GetHasCore() {
		t.Errorf("grants %v and %v; expected one core of one worker", first, second)
	}
	for _, demand := range []*twinv1.RunDemand{{Id: 1, NeedsLog: true}, {Id: 2, FailedAddress: first.GetAddress()}} {
		demand.Key, demand.Shared = key, true
		if grant := s.demandRuns("second", demand)[0]; !grant.GetHasCore() || grant.GetAddress() == first.GetAddress() {
			t.Errorf("demand %v has grant %v; expected a core of another worker", demand, grant)
		}
	}
}

func TestDemandsGetOnlyCoresThatNoTaskTakes(t *testing.T) {
	s := newLoadedSimulation(t, 2)
	for _, id := range []string{"first", "second", "third"} {
		s.mustSubmit(id, "alice", 1, makeFleetWide)
	}
	s.demandRuns("first", &twinv1.RunDemand{})
	for expectedCount, id := range []string{"second", "third"} {
		s.removeRehearsal(id)
		if s.advance(time.Second); len(s.grants) != 1+expectedCount || s.grants[0].GetAddress() != "" {
			t.Fatalf("grants after the end of %s: %v; expected a refusal and %d leases", id, s.grants, expectedCount)
		}
	}
	s.mustSubmit("fourth", "alice", 2, makeFleetWide)
	for index, edit := range []func(*simulatedTask){
		func(*simulatedTask) {}, func(t *simulatedTask) { t.isWaiting = true }, func(t *simulatedTask) { t.demands = nil },
	} {
		if s.editTasks("first", edit); s.scheduler.GetStatus().QueuedTasks != 2-index {
			t.Errorf("%d tasks are queued with %d free cores", s.scheduler.GetStatus().QueuedTasks, index)
		}
	}
}

func TestLostTaskReleasesItsLeasesAndRestartsWithItsReplicates(t *testing.T) {
	s := newLoadedSimulation(t, 2)
	s.mustSubmit("change", "alice", 1, makeFleetWide)
	s.demandRuns("change", &twinv1.RunDemand{})
	s.workers[slices.IndexFunc(s.workers, func(w *simulatedWorker) bool { return len(w.tasks) > 0 })].isFrozen = true
	if s.advance(2 * time.Second); !s.assignments[len(s.assignments)-1].GetExpectsViolation() {
		t.Errorf("assignments %v; expected a second attempt that expects a violation", s.assignments)
	}
}

func TestTasksThatNeedFullRunsDoNotWaitForTheirControl(t *testing.T) {
	s := newLoadedSimulation(t, 8)
	s.getCosts = func(*twinv1.TaskIdentity) (float64, float64) { return 2, 2 }
	s.scheduler.Prewarm(s.now, testSnapshotID, testHostCount, listScenarios(1))
	s.advance(TickInterval)
	s.mustSubmit("fleet-wide", "alice", 1, makeFleetWide)
	s.mustSubmit("harmful", "alice", 1+minViolatedScenarios, func(r *Rehearsal) {
		for index := range minViolatedScenarios {
			r.Scenarios[1+index].IsRelative = true
		}
	})
	s.demandRuns("harmful", &twinv1.RunDemand{Shared: true, NeedsLog: true})
	fetching := slices.DeleteFunc(s.assignments, func(a *twinv1.Assignment) bool { return a.GetControlHolder() == "" })
	if len(fetching) != 2 || fetching[0].GetExpectsViolation() || !fetching[1].GetExpectsViolation() {
		t.Errorf("assignments with a control holder: %v; expected the fleet-wide and then the harmful task", fetching)
	}
}

func TestTasksGoToTheWorkersThatLoadFirst(t *testing.T) {
	s := newSimulation(t, 8, 4)
	for index, w := range s.workers {
		w.loadSeconds = []float64{30, 1, 30, 2}[index%4]
	}
	s.scheduler.Prewarm(s.now, testSnapshotID, testHostCount, listScenarios(4))
	s.mustSubmit("change", "alice", 4)
	s.drainQueue()
	s.requireWaitBelow("change", 5*time.Second)
	for _, w := range s.scheduler.workers {
		if len(w.holdings) > 1 {
			t.Errorf("worker %s holds %d of 4 control runs", w.address, len(w.holdings))
		}
	}
}

func TestBlockingDemandPrecedesTasksAndSpeculativeOnesLeaveAReserve(t *testing.T) {
	s := newLoadedSimulation(t, 4)
	s.mustSubmit("first", "alice", 1, makeFleetWide)
	grants := s.demandRuns("first", &twinv1.RunDemand{Speculative: true}, &twinv1.RunDemand{Id: 1, Speculative: true}, &twinv1.RunDemand{Id: 2, Speculative: true})
	if !grants[1].GetHasCore() || grants[2].GetHasCore() {
		t.Errorf("grants %v; expected two of the three idle cores", grants)
	}
	s.mustSubmit("second", "alice", 10, makeFleetWide)
	grants = s.editTasks("first", func(t *simulatedTask) {
		t.demands, t.isWaiting = []*twinv1.RunDemand{{Id: 3, Blocking: true}, {Id: 4}}, true
	})
	if !grants[0].GetHasCore() || grants[1].GetHasCore() {
		t.Errorf("grants %v; expected a core only for the blocking demand", grants)
	}
}

func TestOnlyLongControlRunsAreReplicatedWhileTasksWait(t *testing.T) {
	for controlSeconds, expectedCount := range map[float64]int{1: 1, 9: maxHolderCount} {
		s := newLoadedSimulation(t, 8)
		s.getCosts = func(*twinv1.TaskIdentity) (float64, float64) { return controlSeconds, 0.01 }
		s.scheduler.Prewarm(s.now, testSnapshotID, 10*testHostCount, listScenarios(1))
		for _, id := range []string{"a", "b", "c", "d", "e"} {
			s.mustSubmit(id, "alice", 1, func(r *Rehearsal) { r.HostCount *= 10 })
		}
		if elapsed := s.drainQueue(); s.controlCount != expectedCount || elapsed.Seconds() > controlSeconds+1 {
			t.Errorf("%d control runs of %v s, and a wait of %v; expected %d", s.controlCount, controlSeconds, elapsed, expectedCount)
		}
	}
}

func TestFleetWideTasksPreferAHolderThatKeepsAFreeCore(t *testing.T) {
	for coreCount, expected := range map[int]int{1: 0, 4: 3 * minHolderCount} {
		s := newSimulation(t, 2*maxComparedWorkers, coreCount)
		s.scheduler.Prewarm(s.now, testSnapshotID, testHostCount, listScenarios(1))
		s.advance(10 * time.Second)
		for index := range 10 {
			s.mustSubmit(strconv.Itoa(index), "alice", 1, makeFleetWide)
		}
		s.advance(TickInterval)
		actual := 0
		for _, held := range s.scheduler.prewarmTasks[0].group.holdings {
			actual += len(held.worker.attempts)
		}
		if actual != expected {
			t.Errorf("%d cores per worker: the holders have %d tasks; expected %d", coreCount, actual, expected)
		}
	}
}
