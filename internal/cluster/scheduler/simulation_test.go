package scheduler

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rpc/workerlink"
)

const (
	simulationStep = 10 * time.Millisecond
	testHostCount  = 40000
	testSnapshotID = "snapshot"
	// testRecordingSeconds is the duration of the recording.
	testRecordingSeconds = 6 * 3600
)

// simulation drives a Scheduler in virtual time, in place of the server, the ledger and the workers.
type simulation struct {
	testing.TB
	scheduler *Scheduler
	now       time.Time
	workers   []*simulatedWorker
	sessions  map[SessionID]*simulatedWorker

	getPlan   func(*twinv1.TaskIdentity) taskPlan
	isHarmful func(*twinv1.TaskIdentity) bool
	// pairPlans holds the costs of requested pairs, by the ID of the requesting task.
	pairPlans map[string]taskPlan
	// getFailure returns the failure with which an attempt ends, or nil.
	getFailure func(*simulatedWorker, *twinv1.TaskIdentity) *twinv1.TaskFailure

	// isLedgerStalled leaves it to the test to confirm the saves.
	isLedgerStalled bool

	unfinished map[string]Rehearsal
	saveCounts map[string]int
	saves      []Save
	analyses   []AnalysisResult
	fitUpdates []FitUpdate
	completed  map[string]completedRehearsal
	// assignments holds every assignment in order, and controlCount counts the control runs started.
	assignments  []*twinv1.Assignment
	controlCount int
}

type completedRehearsal struct {
	Completion
	wait time.Duration
}

func newSimulation(tb testing.TB, workerCount, coreCount int) *simulation {
	s := &simulation{
		TB: tb, now: time.Unix(1e9, 0), sessions: map[SessionID]*simulatedWorker{},
		isHarmful: func(*twinv1.TaskIdentity) bool { return false }, pairPlans: map[string]taskPlan{},
		getFailure: func(*simulatedWorker, *twinv1.TaskIdentity) *twinv1.TaskFailure { return nil },
		unfinished: map[string]Rehearsal{}, saveCounts: map[string]int{}, completed: map[string]completedRehearsal{},
	}
	s.setPlan(taskPlan{control: 2, candidate: 0.5})
	for index := range workerCount {
		w := &simulatedWorker{address: fmt.Sprintf("machine-%d:%d", index/4, 7000+index%4), coreCount: coreCount, speed: 1}
		w.restart()
		s.workers = append(s.workers, w)
	}
	s.changeLeader()
	s.advance(time.Second)
	return s
}

func (s *simulation) setPlan(plan taskPlan) {
	s.getPlan = func(*twinv1.TaskIdentity) taskPlan { return plan }
}

func (s *simulation) prewarm(scenarioCount int) {
	s.scheduler.Prewarm(s.now, Input{SnapshotID: testSnapshotID, HostCount: testHostCount}, listScenarios(scenarioCount))
}

func makeWide(r *Rehearsal) { r.IsWide = true }

func listScenarios(count int) (scenarios []Scenario) {
	for index := range count {
		name := fmt.Sprintf("scenario-%d", index)
		scenarios = append(scenarios, Scenario{Name: name, Digest: name, JSON: []byte("{}")})
	}
	return scenarios
}

// submitRehearsal accepts a rehearsal whose change digest is its ID, unless an edit says otherwise.
func (s *simulation) submitRehearsal(id, submitter string, scenarioCount int, edits ...func(*Rehearsal)) error {
	r := Rehearsal{
		Input: Input{SnapshotID: testSnapshotID, HostCount: testHostCount, ChangeDigest: id},
		ID:    id, Submitter: submitter, Priority: api.PriorityNormal, AcceptedAt: s.now, Scenarios: listScenarios(scenarioCount),
	}
	for _, edit := range edits {
		edit(&r)
	}
	if err := s.scheduler.Reserve(submitter, r.Priority); err != nil {
		return err
	}
	s.unfinished[id] = r
	s.loadRehearsal(r)
	s.scheduler.Release(submitter, r.Priority)
	return nil
}

func (s *simulation) mustSubmit(id, submitter string, scenarioCount int, edits ...func(*Rehearsal)) {
	s.Helper()
	if err := s.submitRehearsal(id, submitter, scenarioCount, edits...); err != nil {
		s.Fatalf("submit %s: %v", id, err)
	}
}

func (s *simulation) loadRehearsal(r Rehearsal) {
	r.Scenarios = s.listUnsavedScenarios(r)
	s.scheduler.AddRehearsal(s.now, r)
}

func (s *simulation) listUnsavedScenarios(r Rehearsal) []Scenario {
	return slices.DeleteFunc(slices.Clone(r.Scenarios), func(scenario Scenario) bool { return s.saveCounts[r.ChangeDigest+scenario.Digest] > 0 })
}

func (s *simulation) removeRehearsal(id string) {
	delete(s.unfinished, id)
	s.scheduler.RemoveJob(id)
}

func (s *simulation) changeLeader() {
	s.scheduler = New(s.now, Config{QueueCapacity: 1024})
	for _, id := range slices.Sorted(maps.Keys(s.unfinished)) {
		s.loadRehearsal(s.unfinished[id])
	}
	for _, w := range s.workers {
		w.session = 0
	}
}

func (s *simulation) advance(duration time.Duration) {
	for end := s.now.Add(duration); s.now.Before(end); {
		s.now = s.now.Add(simulationStep)
		for _, w := range s.workers {
			if !w.isFrozen {
				s.reportState(w)
				s.executeTasks(w)
			} else if s.now.Sub(w.nextHeartbeat) > workerlink.LeaderSessionConfig.Timeout {
				s.scheduler.CloseSession(w.session)
				w.session = 0
			}
		}
		s.performOutput(s.scheduler.Step(s.now))
	}
}

// drainQueue advances until every rehearsal has ended, and returns the time that took.
func (s *simulation) drainQueue() time.Duration {
	s.Helper()
	start := s.now
	for len(s.unfinished) > 0 {
		if s.advance(simulationStep); s.now.Sub(start) > time.Hour {
			s.Fatalf("%d rehearsals are unfinished after one hour", len(s.unfinished))
		}
	}
	return s.now.Sub(start)
}

func (s *simulation) performOutput(output Output) {
	for _, message := range output.Messages {
		if w := s.sessions[message.Session]; w.session == message.Session {
			s.deliverMessage(w, message.Response)
		}
	}
	s.analyses = append(s.analyses, output.Analyses...)
	for _, session := range output.SupersededSessions {
		if w := s.sessions[session]; w.session == session {
			w.session = 0
		}
	}
	s.fitUpdates = append(s.fitUpdates, output.FitUpdates...)
	for _, save := range output.Saves {
		if save.Result.GetFailure() == nil {
			s.saves = append(s.saves, save)
			s.saveCounts[save.Result.GetTask().GetChangeDigest()+save.Result.GetTask().GetScenarioDigest()]++
		}
		if !s.isLedgerStalled {
			s.scheduler.ConfirmSave(save, nil)
		}
	}
	for _, completion := range output.Completions {
		r, isUnfinished := s.unfinished[completion.RehearsalID]
		if unsaved := s.listUnsavedScenarios(r); completion.IncompleteReason == "" && len(unsaved) > 0 {
			s.Fatalf("rehearsal %s completed without verdicts for %v", r.ID, unsaved)
		}
		if isUnfinished {
			s.completed[r.ID] = completedRehearsal{completion, s.now.Sub(r.AcceptedAt)}
			s.removeRehearsal(r.ID)
		}
	}
}
