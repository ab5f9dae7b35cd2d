package scheduler

import (
	"fmt"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rpc/workerlink"
	"github.com/kobaltline/twin/test/testsupport"
)

var largeInput = Input{SnapshotID: testSnapshotID, HostCount: 470_000}

// listLargeScenarios returns one scenario without faults, and two with.
func listLargeScenarios() []Scenario {
	scenarios := listScenarios(3)
	scenarios[0].IsFaultFree = true
	return scenarios
}

func (s *simulation) countHolders(scenario Scenario, replicate uint64) int {
	if held := s.scheduler.controls[computeControlKey(&largeInput, scenario)+replicate]; held != nil {
		return len(held.holders)
	}
	return 0
}

func TestReplicatesOfALargeFleetAreWarmedInParallel(t *testing.T) {
	s, scenarios := newSimulation(t, 16, 1), listLargeScenarios()
	s.setPlan(taskPlan{control: 2})
	s.scheduler.Prewarm(s.now, largeInput, scenarios)
	s.advance(3 * time.Second)
	for _, scenario := range scenarios {
		for replicate := range uint64(prewarmedReplicateCount) {
			if s.countHolders(scenario, replicate) == 0 {
				t.Errorf("replicate %d of %s has no holder after the time of one control", replicate, scenario.Name)
			}
		}
	}
}

func TestEveryWorkerHoldsTheFaultFreeControlOfALargeFleet(t *testing.T) {
	s := newSimulation(t, 16, 1)
	s.setPlan(taskPlan{control: 1})
	s.scheduler.Prewarm(s.now, largeInput, listLargeScenarios())
	s.workers[3].isFrozen, s.workers[9].isFrozen = true, true
	s.advance(15 * time.Second)
	testsupport.AssertEqual(t, "holders", len(s.scheduler.controls[workerlink.ComputeFaultFreeKey(testSnapshotID, 0)].holders), 14)
	testsupport.AssertEqual(t, "remaining tasks", len(s.scheduler.tasks), 0)
}

func TestLaterReplicatesArePrewarmedIfEachHasAWorker(t *testing.T) {
	for workerCount, expectedCount := range map[int]uint64{35: 4, 36: 12, 96: 32} {
		s, scenarios := newSimulation(t, workerCount, 1), listLargeScenarios()
		s.setPlan(taskPlan{control: 0.2})
		s.scheduler.Prewarm(s.now, largeInput, scenarios)
		s.advance(3 * time.Second)
		if s.countHolders(scenarios[1], expectedCount-1) == 0 || s.countHolders(scenarios[1], expectedCount) > 0 {
			t.Errorf("%d workers do not hold exactly %d replicates", workerCount, expectedCount)
		}
	}
}

func TestHoldersFollowTheCostsOfTheScenarios(t *testing.T) {
	s, scenarios := newSimulation(t, 24, 1), listLargeScenarios()[1:]
	s.getPlan = func(task *twinv1.TaskIdentity) taskPlan {
		return taskPlan{control: map[bool]float64{false: 0.2, true: 0.6}[task.GetScenarioDigest() == scenarios[0].Digest]}
	}
	s.scheduler.Prewarm(s.now, Input{SnapshotID: "previous", HostCount: largeInput.HostCount}, scenarios)
	s.advance(5 * time.Second)
	s.scheduler.Prewarm(s.now, largeInput, scenarios)
	s.advance(5 * time.Second)
	testsupport.AssertEqual(t, "holders", [2]int{s.countHolders(scenarios[0], 0), s.countHolders(scenarios[1], 0)}, [2]int{9, 3})
}

func TestIdleCoresRestoreTheLogsOfALostWorker(t *testing.T) {
	s, scenarios := newSimulation(t, 40, 1), listLargeScenarios()
	s.setPlan(taskPlan{control: 0.5})
	s.scheduler.Prewarm(s.now, largeInput, scenarios)
	s.advance(6 * time.Second)
	holders := s.scheduler.controls[computeControlKey(&largeInput, scenarios[1])+11].holders
	s.sessions[holders[0].session].isFrozen = true
	s.advance(6 * time.Second)
	testsupport.AssertEqual(t, "holders", s.countHolders(scenarios[1], 11), 1)
}

func TestNoTaskOfALargeFleetGoesToAHolderThatStillComputesItsLog(t *testing.T) {
	s := newSimulation(t, 24, 1)
	s.setPlan(taskPlan{control: 3, candidate: 0.5})
	s.scheduler.Prewarm(s.now, largeInput, listScenarios(1))
	s.advance(20 * time.Second)
	holders := s.scheduler.controls[computeControlKey(&largeInput, listScenarios(1)[0])].holders
	for _, w := range holders[1:] {
		w.heartbeat.ControlKeys = nil
	}
	for _, id := range []string{"a", "b", "c", "d"} {
		s.mustSubmit(id, id, 1, func(r *Rehearsal) { r.HostCount = largeInput.HostCount })
	}
	s.scheduler.Step(s.now)
	for _, w := range s.scheduler.workers {
		testsupport.AssertEqual(t, "attempts of "+w.address, len(w.attempts), map[bool]int{true: 2}[w == holders[0]])
	}
}

func TestIdleCoresTakeThePairsThatTheHolderWouldFinishLater(t *testing.T) {
	const pairCount, pairSeconds, controlSeconds = 12, 3, 12
	s := newSimulation(t, 24, 1)
	s.setPlan(taskPlan{control: 0.1, candidate: 0.1, batches: []int{1}})
	s.mustSubmit("change", "alice", 1, func(r *Rehearsal) { r.HostCount = largeInput.HostCount })
	s.advance(simulationStep)
	verdict := s.scheduler.tasks[s.assignments[0].GetTask().GetId()]
	for len(s.scheduler.tasks) < 2 {
		s.advance(simulationStep)
	}
	parent := s.sessions[verdict.attempts[0].worker.session].tasks[0]
	parent.requests, s.pairPlans["cone"] = nil, taskPlan{control: controlSeconds, candidate: pairSeconds}
	for index := range pairCount {
		parent.requests = append(parent.requests, &twinv1.RunRequest{
			Id: fmt.Sprint("cone-", index), Kind: twinv1.TaskKind_TASK_KIND_PAIR, Run: []byte("cone"), Probability: 1,
			Reuse: verdict.reuse, PredictedCosts: &twinv1.RunCosts{ControlSeconds: controlSeconds},
		})
	}
	s.sendTaskMessage(s.sessions[verdict.attempts[0].worker.session], parent)
	for index, request := range parent.requests { // The simulated worker drops all requests with the key of a result.
		request.Reuse = &twinv1.Reuse{ControlKey: uint64(index)}
	}
	s.drainQueue()
	s.requireWaitBelow("change", 25*time.Second)
}

// newLaterControlSimulation prewarms ten scenarios, which have 80 controls for the second decision, and 280 for both later ones.
func newLaterControlSimulation(t *testing.T, coreCount int, memoryLimitBytes uint64, hostCount int) *simulation {
	s := newSimulation(t, 4, coreCount)
	s.setPlan(taskPlan{control: 0.2, candidate: 20})
	for _, w := range s.workers {
		w.memoryLimitBytes = memoryLimitBytes
	}
	s.advance(time.Second)
	s.scheduler.Prewarm(s.now, Input{SnapshotID: testSnapshotID, HostCount: hostCount}, listScenarios(10))
	return s
}

func TestLaterReplicatesArePrewarmedWithinTheWorkersMemoryAndTime(t *testing.T) {
	for _, test := range []struct {
		coreCount                         int
		memoryLimitBytes                  uint64
		hostCount, expectedReplicateCount int
	}{
		{8, 16 << 30, testHostCount, 32}, {8, 4 << 30, testHostCount, 12}, {8, 2 << 30, testHostCount, 4}, {8, 16 << 30, 150_000, 12},
		{2, 16 << 30, testHostCount, 12}, {1, 16 << 30, testHostCount, 4}, {8, 16 << 30, 1000, 4},
	} {
		s := newLaterControlSimulation(t, test.coreCount, test.memoryLimitBytes, test.hostCount)
		s.advance(15 * time.Second)
		testsupport.AssertEqual(t, fmt.Sprintf("controls with %+v", test), s.controlCount, 10*test.expectedReplicateCount)
	}
}

func TestLaterReplicatesAreNotPrewarmedBesideARehearsal(t *testing.T) {
	s := newLaterControlSimulation(t, 8, 16<<30, testHostCount)
	s.mustSubmit("change", "alice", 1, makeWide)
	s.advance(15 * time.Second)
	testsupport.AssertEqual(t, "controls beside the rehearsal", s.controlCount, 10*prewarmedReplicateCount)
	s.advance(15 * time.Second)
	testsupport.AssertEqual(t, "controls after it", s.controlCount, 10*32)
}
