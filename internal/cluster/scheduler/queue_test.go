package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

func withPriority(priority api.Priority) func(*Rehearsal) {
	return func(r *Rehearsal) { r.Priority = priority }
}

func withChange(digest string) func(*Rehearsal) {
	return func(r *Rehearsal) { r.ChangeDigest = digest }
}

func withOptions(options api.RunOptions) func(*Rehearsal) {
	return func(r *Rehearsal) { r.Options = options }
}

func (s *simulation) submitBacklog(submitter string, rehearsalCount, scenarioCount int, edits ...func(*Rehearsal)) {
	for index := range rehearsalCount {
		s.mustSubmit(fmt.Sprintf("%s-%d", submitter, index), submitter, scenarioCount, edits...)
	}
}

func (s *simulation) requireWaitBelow(id string, limit time.Duration) {
	s.Helper()
	if result, found := s.completed[id]; !found || result.IncompleteReason != "" || result.wait >= limit {
		s.Fatalf("rehearsal %s: %+v after %v of virtual time; expected completion within %v", id, result.Completion, result.wait, limit)
	}
}

func TestHigherPriorityRunsFirst(t *testing.T) {
	s := newSimulation(t, 2, 2)
	s.submitBacklog("batch", 5, 8, withPriority(api.PriorityBatch))
	s.submitBacklog("normal", 5, 8)
	s.submitBacklog("urgent", 5, 8, withPriority(api.PriorityUrgent))
	s.drainQueue()
	s.requireWaitBelow("urgent-4", s.completed["normal-0"].wait)
	s.requireWaitBelow("normal-4", s.completed["batch-0"].wait)
}

func TestSubmitterDoesNotWaitBehindAnotherBacklog(t *testing.T) {
	s := newSimulation(t, 4, 2)
	s.submitBacklog("flood", 200, 16)
	s.advance(10 * time.Second)
	s.mustSubmit("other", "other", 16)
	s.drainQueue()
	s.requireWaitBelow("other", 4*time.Second)
}

func TestOverloadRefusesOnlyTheFloodAndKeepsThroughput(t *testing.T) {
	s := newSimulation(t, 4, 2)
	// A rehearsal costs 8 core-seconds, so the capacity is one per second.
	const durationSeconds = 300
	var lastRefusal error
	for second := range durationSeconds {
		for index := range 5 {
			lastRefusal = s.submitRehearsal(fmt.Sprintf("flood-%d-%d", second, index), "flood", 16)
		}
		if second%10 == 0 {
			s.mustSubmit(fmt.Sprint("other-", second), "other", 16)
		}
		s.advance(time.Second)
	}
	if !api.HasCode(lastRefusal, api.CodeOverloaded) || api.ConvertError(lastRefusal).RetryAfterSeconds < 1 {
		t.Errorf("last submission of the flood: %#v; expected an overload refusal with a retry time", lastRefusal)
	}
	if len(s.completed) < durationSeconds*9/10 || len(s.unfinished) > 257 {
		t.Errorf("%d rehearsals completed and %d are unfinished", len(s.completed), len(s.unfinished))
	}
}

func TestQueueAdmitsNewSubmitterAmongManyFloods(t *testing.T) {
	s := newSimulation(t, 0, 0)
	for index := range 5000 {
		_ = s.submitRehearsal(fmt.Sprint(index), fmt.Sprint("flood-", index%20), 1)
	}
	s.mustSubmit("new", "new", 1)
	if len(s.unfinished) > 1024 {
		t.Fatalf("the queue holds %d rehearsals", len(s.unfinished))
	}
}

func TestIdenticalRequestsShareOneExecution(t *testing.T) {
	s := newSimulation(t, 2, 2)
	s.submitBacklog("alice", 3, 10, withChange("same"))
	s.advance(time.Second)
	s.removeRehearsal("alice-0")
	s.drainQueue()
	if len(s.assignments) != 10 || len(s.completed) != 2 || s.completed["alice-2"].CPUSeconds != 0 {
		t.Fatalf("%d assignments, completions %v", len(s.assignments), s.completed)
	}
}

func TestSharedTaskInheritsHighestPriority(t *testing.T) {
	s := newSimulation(t, 2, 2)
	s.submitBacklog("normal", 50, 4)
	s.mustSubmit("batch", "alice", 4, withPriority(api.PriorityBatch))
	s.mustSubmit("urgent", "bob", 4, withPriority(api.PriorityUrgent), withChange("batch"))
	s.drainQueue()
	s.requireWaitBelow("urgent", 3*time.Second)
}

func TestNoReuseRehearsalsShareNothing(t *testing.T) {
	s := newSimulation(t, 2, 2)
	s.submitBacklog("alice", 2, 5, withChange("same"), withOptions(api.RunOptions{NoReuse: true}))
	s.drainQueue()
	if s.scheduler.Counters().Assignments != 10 || !s.assignments[0].GetNoReuse() {
		t.Fatalf("assignments: %v", s.assignments)
	}
}

func TestRemovedRehearsalStopsItsTasks(t *testing.T) {
	s := newSimulation(t, 1, 2)
	s.mustSubmit("canceled", "alice", 10)
	s.advance(time.Second)
	s.removeRehearsal("canceled")
	s.advance(100 * time.Millisecond)
	if status := s.scheduler.GetStatus(); status.QueueDepth+status.QueuedTasks+status.RunningTasks+len(s.workers[0].tasks) != 0 {
		t.Fatalf("status %+v, worker tasks %v", status, s.workers[0].tasks)
	}
}

func TestUrgentChangePausesRunningBatchTasks(t *testing.T) {
	s := newSimulation(t, 2, 2)
	s.getPlan = func(identity *twinv1.TaskIdentity) taskPlan {
		return taskPlan{candidate: map[string]float64{"heavy": 60, "urgent": 1}[identity.GetChangeDigest()]}
	}
	s.mustSubmit("heavy", "alice", 8, makeWide, withPriority(api.PriorityBatch))
	s.advance(time.Second)
	s.mustSubmit("urgent", "bob", 8, makeWide, withPriority(api.PriorityUrgent))
	s.drainQueue()
	s.requireWaitBelow("urgent", 2100*time.Millisecond)
	s.requireWaitBelow("heavy", 123*time.Second)
}

func TestRestOfABlockedRehearsalGoesLast(t *testing.T) {
	s := newSimulation(t, 1, 1)
	s.setPlan(taskPlan{candidate: 1})
	s.isHarmful = func(identity *twinv1.TaskIdentity) bool { return identity.GetChangeDigest() == "harmful" }
	s.mustSubmit("harmful", "alice", 5, makeWide)
	s.submitBacklog("alice", 20, 5, makeWide)
	s.drainQueue()
	s.requireWaitBelow("alice-0", 6500*time.Millisecond)
	s.requireWaitBelow("harmful", maxBlockedDelay+7*time.Second)
}

func TestOneCallerCannotFillTheCapacityForAnalyses(t *testing.T) {
	s := newSimulation(t, 1, 1)
	addAnalysis := func(id, caller string) error {
		return s.scheduler.AddAnalysis(s.now, Analysis{ID: id, Caller: caller, Request: &twinv1.Analysis{Service: id}})
	}
	var lastError error
	for index := range analysisCapacity {
		lastError = addAnalysis(fmt.Sprint(index), "viewer")
	}
	if err := addAnalysis("other", "operator"); err != nil || !api.HasCode(lastError, api.CodeOverloaded) {
		t.Fatalf("the flooding caller got error %v, and the other one %v", lastError, err)
	}
	s.advance(3100 * time.Millisecond)
	if len(s.scheduler.jobs["other"].pending) > 0 {
		t.Error("the other caller's analysis was not among the first two")
	}
}

func TestPusherDecisionWaitsNeitherForUrgentRehearsalsNorForPlaybacks(t *testing.T) {
	s := newSimulation(t, 1, 1)
	s.submitBacklog("alice", 50, 8, withPriority(api.PriorityUrgent))
	for index := range analysisCapacity {
		id := fmt.Sprint(index)
		testsupport.RequireNoError(t, s.scheduler.AddAnalysis(s.now, Analysis{ID: id, Caller: id, Request: &twinv1.Analysis{Service: id}}))
	}
	decision := Analysis{ID: "decision", Caller: "gate", Request: &twinv1.Analysis{PusherInput: []byte("input")}}
	testsupport.RequireNoError(t, s.scheduler.AddAnalysis(s.now, decision))
	s.advance(10 * time.Second)
	testsupport.AssertEqual(t, "pending tasks of the decision", len(s.scheduler.jobs["decision"].pending), 0)
}

func TestAuditYieldsToRehearsals(t *testing.T) {
	s := newSimulation(t, 1, 1)
	addAudit := func() {
		s.scheduler.AddAudit(s.now, Input{SnapshotID: testSnapshotID, ChangeDigest: "audited"}, listScenarios(1)[0])
	}
	addAudit()
	s.advance(time.Second)
	s.mustSubmit("change", "alice", 1)
	addAudit()
	s.advance(10 * time.Second)
	if count := s.saveCounts["auditedscenario-0"]; count != 0 {
		t.Fatalf("%d audits completed beside a rehearsal", count)
	}
	addAudit()
	s.advance(10 * time.Second)
	if count := s.saveCounts["auditedscenario-0"]; count != 1 {
		t.Fatalf("%d audits completed on the idle cluster; expected 1", count)
	}
}

func TestTasksWaitForAStalledLedger(t *testing.T) {
	const changeCount, scenarioCount, slotCount = 10, 50, 4 * 8 * 3
	s := newSimulation(t, 4, 8)
	s.isLedgerStalled = true
	for index := range changeCount {
		s.mustSubmit(fmt.Sprint("change-", index), "alice", scenarioCount)
	}
	s.advance(2 * time.Minute)
	if count := len(s.saves); count < minSaveWindow || count > minSaveWindow+slotCount {
		t.Fatalf("%d results await the ledger, expected %d and at most one more per slot", count, minSaveWindow)
	}
	s.isLedgerStalled = false
	for _, save := range s.saves {
		s.scheduler.ConfirmSave(save, nil)
	}
	if s.advance(2 * time.Minute); len(s.completed) != changeCount {
		t.Errorf("%d rehearsals completed after the stall, expected %d", len(s.completed), changeCount)
	}
}

func TestShortRehearsalsAndFirstFailuresPassTheirSubmittersLongRehearsal(t *testing.T) {
	s := newSimulation(t, 2, 2)
	s.setPlan(taskPlan{candidate: 1})
	s.isHarmful = func(identity *twinv1.TaskIdentity) bool { return identity.GetScenarioDigest() == "fault-free" }
	s.mustSubmit("long", "alice", 200, makeWide)
	s.advance(5 * time.Second)
	s.mustSubmit("short", "alice", 3, makeWide)
	s.mustSubmit("harmful", "alice", 50, makeWide, func(r *Rehearsal) {
		r.Scenarios = append(r.Scenarios, Scenario{Digest: "fault-free", IsFaultFree: true})
	})
	s.advance(2500 * time.Millisecond)
	s.requireWaitBelow("short", 2500*time.Millisecond)
	if s.scheduler.jobs["harmful"].blockedAt.IsZero() {
		t.Error("the harmful change has no failing verdict after 2.5 s")
	}
}
