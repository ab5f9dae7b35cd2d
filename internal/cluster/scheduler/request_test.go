package scheduler

import (
	"fmt"
	"strings"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

func newReplicateSimulation(t *testing.T) *simulation {
	s := newSimulation(t, 20, 1)
	s.setPlan(taskPlan{control: 1, candidate: 1, batches: []int{4, 4}})
	s.prewarm(1)
	s.advance(8 * time.Second)
	s.mustSubmit("change", "alice", 1, makeWide)
	return s
}

func (s *simulation) countAssignments(kind twinv1.TaskKind) (count int) {
	for _, assignment := range s.assignments {
		if assignment.GetTask().GetKind() == kind {
			count++
		}
	}
	return count
}

func TestEachBatchOfPairsTakesTheTimeOfOneRun(t *testing.T) {
	s := newReplicateSimulation(t)
	prewarmedCount := s.controlCount
	s.mustSubmit("second", "bob", 1, makeWide)
	s.drainQueue()
	s.requireWaitBelow("change", 3200*time.Millisecond)
	s.requireWaitBelow("second", 3200*time.Millisecond)
	testsupport.AssertEqual(t, "control runs of replicates", s.controlCount-prewarmedCount, 8)
}

func TestSecondAttemptOfAVerdictRepeatsNoRequestedPair(t *testing.T) {
	for _, injectFault := range []func(*simulatedWorker){func(w *simulatedWorker) { w.isFrozen = true }, (*simulatedWorker).restart} {
		s := newReplicateSimulation(t)
		s.advance(2700 * time.Millisecond)
		injectFault(s.sessions[s.scheduler.jobs["change"].pending[0].attempts[0].worker.session])
		s.drainQueue()
		testsupport.AssertEqual(t, "verdict attempts", s.countAssignments(twinv1.TaskKind_TASK_KIND_EVALUATE), 2)
		testsupport.AssertEqual(t, "pair attempts", s.countAssignments(twinv1.TaskKind_TASK_KIND_PAIR), 8)
	}
}

func TestNewLeaderAdoptsRequestedRuns(t *testing.T) {
	s := newReplicateSimulation(t)
	s.advance(1200 * time.Millisecond)
	s.changeLeader()
	s.drainQueue()
	s.requireWaitBelow("change", 3200*time.Millisecond)
	testsupport.AssertEqual(t, "pair attempts", s.countAssignments(twinv1.TaskKind_TASK_KIND_PAIR), 8)
}

func TestFailureOfAPairReachesItsVerdictAfterRetries(t *testing.T) {
	s := newReplicateSimulation(t)
	s.getFailure = func(_ *simulatedWorker, identity *twinv1.TaskIdentity) *twinv1.TaskFailure {
		if strings.HasSuffix(identity.GetId(), "/1") {
			return &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_CONTROLLER_FAULT, Message: "injected failure"}
		}
		return nil
	}
	s.drainQueue()
	testsupport.AssertEqual(t, "pair attempts", s.countAssignments(twinv1.TaskKind_TASK_KIND_PAIR), 4+2)
	if reason := s.completed["change"].IncompleteReason; !strings.Contains(reason, "injected failure") {
		t.Errorf("the rehearsal ended with reason %q", reason)
	}
}

func TestSpeculativeRunsFillAShareOfTheCoresThatGrowsWithTheirProbability(t *testing.T) {
	s := newSimulation(t, 20, 1)
	s.mustSubmit("change", "alice", 1, makeWide)
	s.advance(100 * time.Millisecond)
	a := s.scheduler.jobs["change"].pending[0].attempts[0]
	s.pairPlans["pair"] = taskPlan{control: 2, candidate: 2}
	requests := &twinv1.RunRequests{TaskId: a.task.identity.Id, Executing: true}
	for index := range 30 {
		requests.Requests = append(requests.Requests, &twinv1.RunRequest{Id: fmt.Sprint(index), Kind: twinv1.TaskKind_TASK_KIND_PAIR, Run: []byte("pair")})
	}
	for _, test := range []struct {
		probability float64
		pairCount   int
	}{{0.2, 0}, {0.25, 9}, {0.5, 14}, {1, 19}} {
		for _, request := range requests.Requests {
			request.Probability = test.probability
		}
		s.scheduler.ReceiveRunRequests(s.now, a.worker.session, requests)
		s.advance(100 * time.Millisecond)
		// The verdict's first pair occupies one core.
		testsupport.AssertEqual(t, "pairs", s.countAssignments(twinv1.TaskKind_TASK_KIND_PAIR), test.pairCount)
	}
}

// The result of a pair has no version of its own, and an earlier release would take an oversized cone for a pair without harm.
func TestAWorkerOfAnotherModelVersionGetsNoVerdictOrPair(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.scheduler.config.ModelVersion++
	s.advance(time.Second)
	s.mustSubmit("change", "alice", 1, makeWide)
	s.advance(time.Second)
	testsupport.AssertEqual(t, "assignments to other versions", len(s.assignments), 0)
	s.scheduler.config.ModelVersion--
	s.drainQueue()
	testsupport.AssertEqual(t, "verdict attempts", s.countAssignments(twinv1.TaskKind_TASK_KIND_EVALUATE), 1)
}

func TestSharedPairOutlivesTheSnapshotOfItsFirstRequester(t *testing.T) {
	s := newSimulation(t, 1, 4)
	s.getFailure = func(_ *simulatedWorker, identity *twinv1.TaskIdentity) *twinv1.TaskFailure {
		if identity.GetSnapshotId() == testSnapshotID {
			return &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_RETRYABLE, Message: "the snapshot is deleted"}
		}
		return nil
	}
	s.pairPlans["shared"] = taskPlan{candidate: 2}
	s.mustSubmit("canceled", "alice", 1)
	s.mustSubmit("remaining", "bob", 1, withNextSnapshot)
	s.advance(100 * time.Millisecond)
	for _, verdict := range s.workers[0].tasks {
		verdict.requests = []*twinv1.RunRequest{{Id: "pair", Kind: twinv1.TaskKind_TASK_KIND_PAIR, Run: []byte("shared"), Reuse: &twinv1.Reuse{ControlKey: 1}, Probability: 1}}
		s.sendTaskMessage(s.workers[0], verdict)
	}
	testsupport.AssertEqual(t, "snapshot of the pair", s.scheduler.tasks["pair"].input.SnapshotID, testSnapshotID)
	s.removeRehearsal("canceled")
	s.drainQueue()
	s.requireWaitBelow("remaining", 10*time.Second)
}
