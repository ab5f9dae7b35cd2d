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

// setCandidateSeconds gives the candidate of each change its cost, and the others 1 s.
func (s *simulation) setCandidateSeconds(secondsByChange map[string]float64) {
	s.getPlan = func(identity *twinv1.TaskIdentity) taskPlan {
		return taskPlan{candidate: max(1, secondsByChange[identity.GetChangeDigest()])}
	}
}

// listGroupTurn returns the oldest unfinished task of the group of w, if that is one of w's.
func (s *simulation) listGroupTurn(w *simulatedWorker) []*simulatedTask {
	var oldest *simulatedTask
	groupStart := slices.Index(s.workers, w) / peerGroupSize * peerGroupSize
	for _, member := range s.workers[groupStart : groupStart+peerGroupSize] {
		for _, t := range member.tasks {
			if t.result == nil && len(t.requests) == 0 && !member.awaitsPace(t) && (oldest == nil || t.elapsedSeconds > oldest.elapsedSeconds+2*simulationStep.Seconds()) {
				oldest = t
			}
		}
	}
	if !slices.Contains(w.tasks, oldest) {
		return nil
	}
	return []*simulatedTask{oldest}
}

func newDividedSimulation(t *testing.T) *simulation {
	s := newSimulation(t, 2*peerGroupSize, 1)
	for _, w := range s.workers {
		w.isDivided = true
	}
	s.prewarm(0)
	s.advance(time.Second)
	return s
}

func TestDividedTasksDoNotWaitBesideAnIdleGroup(t *testing.T) {
	s := newDividedSimulation(t)
	s.setCandidateSeconds(map[string]float64{"long": 600})
	s.mustSubmit("long", "alice", 1, makeWide, withPriority(api.PriorityBatch))
	s.advance(5 * time.Second)
	s.mustSubmit("urgent", "bob", 12, makeWide, withPriority(api.PriorityUrgent))
	s.advance(time.Minute)
	s.requireWaitBelow("urgent", time.Minute)
}

func TestPrewarmingGivesEachDividedGroupOneTask(t *testing.T) {
	s := newDividedSimulation(t)
	s.prewarm(50)
	s.advance(time.Second)
	if len(s.assignments) != 2 {
		t.Errorf("%d controls execute or wait in 2 groups", len(s.assignments))
	}
}

func TestQueuedPacedTasksHideNoRunnableTask(t *testing.T) {
	s := newSimulation(t, 1, 2)
	s.setCandidateSeconds(map[string]float64{"paced": 360})
	s.submitBacklog("alice", 6, 50, withChange("paced"), withOptions(api.RunOptions{Speed: 60, NoReuse: true}))
	s.mustSubmit("unpaced", "alice", 4)
	s.advance(10 * time.Second)
	s.requireWaitBelow("unpaced", 10*time.Second)
}

func TestUrgentPacedTaskDoesNotWaitForBatchPacedTasks(t *testing.T) {
	s := newSimulation(t, 1, 2)
	s.setCandidateSeconds(map[string]float64{"batch": 360})
	s.mustSubmit("batch", "alice", 50, withOptions(api.RunOptions{Speed: 60}), withPriority(api.PriorityBatch))
	s.advance(time.Second)
	s.mustSubmit("urgent", "bob", 1, withOptions(api.RunOptions{Speed: 7200}), withPriority(api.PriorityUrgent))
	s.advance(5 * time.Second)
	s.requireWaitBelow("urgent", 5*time.Second)
}

func TestAnyNumberOfFailingWorkersFailNoRehearsal(t *testing.T) {
	for _, failingCount := range []int{2, 15} {
		s := newSimulation(t, 1+failingCount, 1)
		for _, w := range s.workers[1:] {
			w.speed = 100
		}
		s.getFailure = func(w *simulatedWorker, _ *twinv1.TaskIdentity) *twinv1.TaskFailure {
			if w == s.workers[0] {
				return nil
			}
			return &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_RETRYABLE}
		}
		s.mustSubmit("change", "alice", 50)
		s.drainQueue()
		s.requireWaitBelow("change", 5*time.Minute)
	}
}

func TestQueueAdmitsNewSubmittersAfterSuccessiveFloods(t *testing.T) {
	s := newSimulation(t, 0, 0)
	for index := range 8 * len(priorityNames) * 300 {
		flood := index / 300
		_ = s.submitRehearsal(fmt.Sprint(index), fmt.Sprint("flood-", flood/len(priorityNames)), 1, withPriority(priorityNames[flood%len(priorityNames)]))
	}
	for index := range 100 {
		s.mustSubmit(fmt.Sprint("new-", index), fmt.Sprint("new-", index), 1)
	}
}

func TestBatchRehearsalEndsUnderSustainedLoadOfHigherPriority(t *testing.T) {
	s := newSimulation(t, 1, 1)
	s.setCandidateSeconds(nil)
	s.mustSubmit("normal", "alice", 700, makeWide)
	s.mustSubmit("batch", "bob", 1, makeWide, withPriority(api.PriorityBatch))
	s.advance(10 * time.Minute)
	s.requireWaitBelow("batch", 2*starvationTimeout)
	if batch := s.completed["batch"]; batch.wait < starvationTimeout || batch.CPUSeconds == 0 {
		t.Errorf("the batch rehearsal ended after %v, with %v CPU seconds", batch.wait, batch.CPUSeconds)
	}
}

func TestPausedRehearsalsWithReplicatesEndUnderSustainedUrgentLoad(t *testing.T) {
	s := newSimulation(t, 2, 1)
	s.setPlan(taskPlan{control: 1, candidate: 1, batches: []int{2}})
	s.mustSubmit("canceled", "bob", 3, makeWide, withPriority(api.PriorityBatch))
	s.mustSubmit("batch", "bob", 3, makeWide, withPriority(api.PriorityBatch))
	s.advance(time.Second)
	s.mustSubmit("normal", "carol", 3)
	s.advance(time.Second)
	s.mustSubmit("urgent", "alice", 300, makeWide, withPriority(api.PriorityUrgent))
	s.advance(starvationTimeout + time.Second)
	s.removeRehearsal("canceled")
	s.drainQueue()
	s.requireWaitBelow("normal", 5*starvationTimeout)
	s.requireWaitBelow("batch", 6*starvationTimeout)
	hasJobs := func(f *flow) bool { return f.kind != backgroundJob && len(f.jobs) > 0 }
	if s.saveCounts["canceledscenario-0"] > 0 || slices.ContainsFunc(s.scheduler.flows, hasJobs) {
		t.Errorf("a promotion outlived its rehearsal")
	}
}

func TestUrgentTaskDoesNotWaitForAStarvedOne(t *testing.T) {
	s := newSimulation(t, 1, 1)
	s.setCandidateSeconds(map[string]float64{"batch": 600})
	s.mustSubmit("load", "alice", 70, makeWide, withPriority(api.PriorityUrgent))
	s.mustSubmit("batch", "bob", 1, makeWide, withPriority(api.PriorityBatch))
	s.advance(3 * starvationTimeout)
	s.mustSubmit("normal", "carol", 1, makeWide)
	s.mustSubmit("urgent", "carol", 1, makeWide, withPriority(api.PriorityUrgent))
	s.advance(10 * time.Second)
	s.requireWaitBelow("urgent", 10*time.Second)
	s.requireWaitBelow("normal", 10*time.Second)
}

func TestMemoryLimitEndsOnlyATaskThatDoesNotFitAlone(t *testing.T) {
	s := newSimulation(t, 1, 3)
	s.setCandidateSeconds(map[string]float64{"long": 300})
	s.getFailure = func(_ *simulatedWorker, identity *twinv1.TaskIdentity) *twinv1.TaskFailure {
		_, isOccupied := s.unfinished["long"]
		if change := identity.GetChangeDigest(); change == "long" || change == "fitting" && !isOccupied {
			return nil
		}
		return &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_RETRYABLE, ErrorCode: string(api.CodeTooLarge)}
	}
	for _, id := range []string{"long", "fitting", "oversized", "also-oversized"} {
		s.mustSubmit(id, "alice", 1, makeWide)
		s.advance(5 * time.Second)
	}
	s.drainQueue()
	s.requireWaitBelow("fitting", 6*time.Minute)
	if s.completed["oversized"].IncompleteReason == "" {
		t.Error("the oversized rehearsal has no incomplete reason")
	}
}

func TestRefusalsAtTheMemoryLimitUseNoAttempts(t *testing.T) {
	s := newSimulation(t, 1, 1)
	s.getFailure = func(*simulatedWorker, *twinv1.TaskIdentity) *twinv1.TaskFailure {
		if len(s.assignments) > 2*maxLostAttemptCount {
			return nil
		}
		return &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_RETRYABLE, ErrorCode: string(api.CodeOverloaded)}
	}
	s.mustSubmit("change", "alice", 1)
	s.drainQueue()
	s.requireWaitBelow("change", 10*time.Minute)
}

func TestVerdictsThatFitOneAtATimeEndWithTheirPairs(t *testing.T) {
	s := newSimulation(t, 1, 4)
	s.setPlan(taskPlan{control: 1, candidate: 1, batches: []int{1}})
	s.getFailure = failPairBesideTwoVerdicts
	s.mustSubmit("change", "alice", 4, makeWide)
	s.drainQueue()
	s.requireWaitBelow("change", time.Minute)

	// The verdicts that wait for room must not hide the pairs behind them.
	s.submitBacklog("alice", 12, 50, makeWide)
	s.advance(time.Hour)
	testsupport.AssertEqual(t, "ended rehearsals", len(s.completed), 13)
	for id, completion := range s.completed {
		testsupport.AssertEqual(t, "incomplete reason of "+id, completion.IncompleteReason, "")
	}
}

func TestVerdictLimitOfABatchRehearsalDelaysNoUrgentOneAndStarvesNone(t *testing.T) {
	s := newSimulation(t, 1, 8)
	s.getPlan = func(identity *twinv1.TaskIdentity) taskPlan {
		if identity.GetChangeDigest() == "batch" {
			return taskPlan{control: 1, candidate: 1, batches: []int{1}}
		}
		return taskPlan{candidate: 1}
	}
	s.getFailure = failPairBesideTwoVerdicts
	s.mustSubmit("batch", "alice", 3, makeWide, withPriority(api.PriorityBatch))
	for s.scheduler.workers[0].verdictLimit.job == nil && len(s.unfinished) > 0 {
		s.advance(simulationStep)
	}
	testsupport.AssertEqual(t, "rehearsals at the memory limit", len(s.unfinished), 1)
	s.mustSubmit("urgent", "bob", 80, makeWide, withPriority(api.PriorityUrgent))
	s.mustSubmit("load", "bob", 4000, makeWide, withPriority(api.PriorityUrgent))
	s.advance(5 * starvationTimeout)
	s.requireWaitBelow("urgent", 20*time.Second)
	s.requireWaitBelow("batch", 5*starvationTimeout)
}

// failPairBesideTwoVerdicts imitates a worker whose memory holds only one waiting verdict beside a pair.
func failPairBesideTwoVerdicts(w *simulatedWorker, identity *twinv1.TaskIdentity) *twinv1.TaskFailure {
	waiting := slices.DeleteFunc(slices.Clone(w.tasks), func(other *simulatedTask) bool { return len(other.requests) == 0 })
	if identity.GetKind() != twinv1.TaskKind_TASK_KIND_PAIR || len(waiting) < 2 {
		return nil
	}
	return &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_RETRYABLE, ErrorCode: string(api.CodeTooLarge)}
}

func TestFloodAtMostDoublesAnotherSubmittersWait(t *testing.T) {
	s := newSimulation(t, 2, 4)
	s.setPlan(taskPlan{candidate: 1})
	s.submitBacklog("flood", 100, 48, makeWide)
	s.advance(2100 * time.Millisecond)
	s.mustSubmit("other", "other", 48, makeWide) // Alone, it takes 6 s on the 8 cores.
	s.drainQueue()
	s.requireWaitBelow("other", 12*time.Second)
}

func TestStepOfAScanEndsUnderSustainedLoad(t *testing.T) {
	for _, priority := range []api.Priority{api.PriorityNormal, api.PriorityBatch} {
		s := newSimulation(t, 1, 1)
		s.setCandidateSeconds(nil)
		step := Analysis{ID: "step", Caller: "scanner", Request: &twinv1.Analysis{SearchTaskJson: []byte("{}")}}
		testsupport.RequireNoError(t, s.scheduler.AddAnalysis(s.now, step))
		for index := range 100 {
			s.mustSubmit(fmt.Sprint("change-", index), fmt.Sprint("submitter-", index), 2, withPriority(priority))
			s.advance(time.Second)
		}
		testsupport.AssertEqual(t, "results under the load of priority "+string(priority), len(s.analyses), 1)
	}
}

func TestRetryDoesNotWaitForAWorkerThatStillLoads(t *testing.T) {
	s := newSimulation(t, 2, 1)
	s.workers[1].loadDuration = 10 * time.Minute
	s.prewarm(0)
	s.getFailure = func(*simulatedWorker, *twinv1.TaskIdentity) *twinv1.TaskFailure {
		if len(s.assignments) > 1 {
			return nil
		}
		return &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_RETRYABLE}
	}
	s.mustSubmit("change", "alice", 1)
	s.drainQueue()
	s.requireWaitBelow("change", 10*time.Second)
}

func TestTaskThatKeepsFailingWaitsForAWorkerThatStillLoads(t *testing.T) {
	s := newSimulation(t, 2, 1)
	s.workers[1].loadDuration = 10 * time.Minute
	s.prewarm(0)
	s.getFailure = func(w *simulatedWorker, _ *twinv1.TaskIdentity) *twinv1.TaskFailure {
		if w == s.workers[1] {
			return nil
		}
		return &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_CONTROLLER_FAULT}
	}
	s.mustSubmit("change", "alice", 1)
	s.drainQueue()
	s.requireWaitBelow("change", 11*time.Minute)
}

func TestStarvedRehearsalGetsAShareOfACore(t *testing.T) {
	s := newSimulation(t, 1, 1)
	s.setPlan(taskPlan{candidate: 0.2})
	s.mustSubmit("load", "alice", 2000, makeWide, withPriority(api.PriorityUrgent))
	s.mustSubmit("batch", "bob", 50, makeWide, withPriority(api.PriorityBatch))
	s.drainQueue()
	s.requireWaitBelow("batch", 6*time.Minute)
	s.requireWaitBelow("load", 450*time.Second)
}
