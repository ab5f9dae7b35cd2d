package scheduler

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

// newFitSimulation has a rehearsal "fit" whose only verdict occupies a core for 100 s. Any other takes 10 s, and one of "short" 1 s.
func newFitSimulation(t *testing.T, workerCount, coreCount int) *simulation {
	s := newSimulation(t, workerCount, coreCount)
	s.getPlan = func(identity *twinv1.TaskIdentity) taskPlan {
		return taskPlan{candidate: map[string]float64{"fit": 100, "next": 10, "other": 10, "short": 1}[identity.GetChangeDigest()]}
	}
	s.mustSubmit("fit", "alice", 1, makeWide)
	return s
}

func (s *simulation) setProbable(changeDigest string, scenarioCount int) {
	input := Input{SnapshotID: testSnapshotID, HostCount: testHostCount, ChangeDigest: changeDigest, IsWide: true}
	s.scheduler.SetProbableVerdicts(s.now, "fit", []ProbableVerdicts{{Input: input, Scenarios: listScenarios(scenarioCount), Probability: 1}})
}

// startRound replaces the job of "fit", as the leader does between two rounds.
func (s *simulation) startRound(changeDigest string, scenarioCount int) {
	s.removeRehearsal("fit")
	s.mustSubmit("fit", "alice", scenarioCount, makeWide, withChange(changeDigest))
}

func (s *simulation) countVerdictAssignments(changeDigest string) int {
	taskIDs := map[string]bool{}
	for _, assignment := range s.assignments {
		if assignment.GetTask().GetChangeDigest() == changeDigest {
			taskIDs[assignment.GetTask().GetId()] = true
		}
	}
	return len(taskIDs)
}

func TestAProbableVerdictIsSavedOnlyOnceARoundRequestsIt(t *testing.T) {
	s := newFitSimulation(t, 2, 2)
	s.setProbable("next", 3)
	s.advance(11 * time.Second)
	s.setProbable("next", 3)
	s.advance(time.Second)
	testsupport.AssertEqual(t, "saves, updates and tasks", [3]int{len(s.saves), len(s.fitUpdates), len(s.scheduler.tasks)}, [3]int{0, 3, 1})
	assignmentCount := len(s.assignments)
	s.startRound("next", 2)
	s.drainQueue()
	s.requireWaitBelow("fit", 100*time.Millisecond)
	testsupport.AssertEqual(t, "saves and further assignments", [2]int{len(s.saves), len(s.assignments) - assignmentCount}, [2]int{2, 0})
	testsupport.AssertEqual(t, "the rehearsal is charged for three verdicts", s.completed["fit"].CPUSeconds > 29, true)
}

func TestARoundContinuesTheProbableVerdictsThatAreRunning(t *testing.T) {
	s := newFitSimulation(t, 2, 2)
	s.setProbable("next", 3)
	s.advance(6 * time.Second)
	s.setProbable("next", 3)
	s.startRound("next", 3)
	s.advance(100 * time.Millisecond)
	s.scheduler.SetProbableVerdicts(s.now, "fit", nil)
	s.mustSubmit("other", "bob", 8, makeWide, withPriority(api.PriorityBatch))
	s.drainQueue()
	s.requireWaitBelow("fit", 4200*time.Millisecond)
}

func TestProbableVerdictsPauseForABatchRehearsal(t *testing.T) {
	s := newFitSimulation(t, 2, 2)
	s.setProbable("next", 20)
	s.advance(time.Second)
	testsupport.AssertEqual(t, "started probable verdicts", s.countVerdictAssignments("next"), 3)
	s.mustSubmit("short", "bob", 3, makeWide, withPriority(api.PriorityBatch))
	s.advance(2 * time.Second)
	s.requireWaitBelow("short", 1100*time.Millisecond)
}

func TestNoProbableVerdictStartsUnderAFlood(t *testing.T) {
	s := newFitSimulation(t, 2, 2)
	s.setPlan(taskPlan{candidate: 30})
	s.submitBacklog("flood", 20, 4, makeWide, withPriority(api.PriorityBatch))
	s.setProbable("next", 3)
	s.advance(20 * time.Second)
	testsupport.AssertEqual(t, "started probable verdicts", s.countVerdictAssignments("next"), 0)
	testsupport.AssertEqual(t, "MaySpeculate", [2]bool{s.scheduler.MaySpeculate("fit"), s.scheduler.MaySpeculate("flood-0")}, [2]bool{true, false})
}

func TestProbableVerdictsEndWithTheirListOrTheirRehearsal(t *testing.T) {
	s := newFitSimulation(t, 1, 4)
	s.setProbable("next", 3)
	s.advance(time.Second)
	s.setProbable("other", 1)
	s.advance(time.Second)
	testsupport.AssertEqual(t, "tasks of the worker", len(s.workers[0].tasks), 2)
	s.removeRehearsal("fit")
	s.scheduler.RemoveSpeculation("fit")
	s.advance(time.Second)
	testsupport.AssertEqual(t, "remaining state", len(s.workers[0].tasks)+len(s.scheduler.tasks)+len(s.scheduler.speculations), 0)
}

func TestTheFailureOfAProbableVerdictEndsNoRehearsal(t *testing.T) {
	s := newFitSimulation(t, 2, 2)
	s.getFailure = func(_ *simulatedWorker, identity *twinv1.TaskIdentity) *twinv1.TaskFailure {
		if identity.GetChangeDigest() == "next" {
			return &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_PERMANENT}
		}
		return nil
	}
	for range 3 {
		s.setProbable("next", 1)
		s.advance(11 * time.Second)
	}
	s.drainQueue()
	s.requireWaitBelow("fit", 101*time.Second)
	testsupport.AssertEqual(t, "assignments", len(s.assignments), 2)
}

func TestAFitSurvivesTheLossOfItsProbableVerdicts(t *testing.T) {
	for _, fail := range []func(*simulation){(*simulation).changeLeader, func(s *simulation) { s.workers[0].restart() }, func(s *simulation) { s.workers[1].restart() }} {
		s := newFitSimulation(t, 2, 2)
		s.setProbable("next", 6)
		s.advance(15 * time.Second)
		fail(s)
		s.advance(time.Second)
		testsupport.AssertEqual(t, "saves", len(s.saves), 0)
		s.startRound("next", 6)
		s.drainQueue()
		s.requireWaitBelow("fit", 21*time.Second)
		testsupport.AssertEqual(t, "saves", len(s.saves), 6)
	}
}

func TestALimitCancelsTheOtherVerdictsOfARound(t *testing.T) {
	s := newFitSimulation(t, 1, 4)
	s.startRound("next", 3)
	s.advance(time.Second)
	needed := s.unfinished["fit"]
	needed.Scenarios = needed.Scenarios[1:2]
	s.scheduler.LimitRehearsal(needed)
	s.advance(time.Second)
	testsupport.AssertEqual(t, "tasks of the worker", len(s.workers[0].tasks), 1)
	needed.ChangeDigest = "other"
	s.scheduler.LimitRehearsal(needed)
	testsupport.AssertEqual(t, "completions", len(s.scheduler.Step(s.now).Completions), 1)
}

func TestEachNewInterimMeanIsReportedOnce(t *testing.T) {
	s := newFitSimulation(t, 1, 1)
	s.advance(time.Second)
	for _, mean := range []int64{0, 7, 7, 0, 9} {
		s.scheduler.recordProgress(s.now, s.scheduler.workers[0], &twinv1.TaskProgress{TaskId: s.assignments[0].GetTask().GetId(), InterimMean: mean})
	}
	s.advance(time.Second)
	if len(s.fitUpdates) != 2 || s.fitUpdates[0].RehearsalID != "fit" || s.fitUpdates[1].InterimMean != 9 {
		t.Errorf("the updates are %+v: expected the means 7 and 9 for the rehearsal fit", s.fitUpdates)
	}
}
