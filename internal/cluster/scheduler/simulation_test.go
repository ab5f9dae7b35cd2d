package scheduler

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

const (
	simulationStep    = 10 * time.Millisecond
	heartbeatInterval = 400 * time.Millisecond
	testHostCount     = 40000
	testSnapshotID    = "snapshot"
)

// simulation drives a Scheduler in virtual time, in place of the server, the
// ledger and the workers. A simulated task runs on one core, without replicates.
type simulation struct {
	testing.TB
	scheduler *Scheduler
	now       time.Time
	workers   []*simulatedWorker
	sessions  map[SessionID]*simulatedWorker

	// getCosts returns the core-seconds of a task's control run and of its candidate run.
	getCosts func(*twinv1.TaskIdentity) (control, candidate float64)
	// getFailure returns the failure with which an attempt ends, or nil.
	getFailure func(*simulatedWorker, *twinv1.TaskIdentity) *twinv1.TaskFailure

	// isLedgerStalled leaves it to the test to confirm the saves.
	isLedgerStalled bool

	unfinished map[string]Rehearsal
	saveCounts map[string]int
	saves      []Save
	completed  map[string]completedRehearsal
	// assignments holds every assignment in order, and controlCount counts the control runs started.
	assignments  []*twinv1.Assignment
	controlCount int
	grants       []*twinv1.RunGrant
}

type completedRehearsal struct {
	Completion
	wait time.Duration
}

type simulatedWorker struct {
	address          string
	bootID           uint64
	coreCount        int
	machineCoreCount uint32
	memoryLimitBytes uint64
	// speed is the share of a core that each task gets. A frozen worker also sends nothing.
	speed                float64
	isFrozen, isDraining bool
	probeDelay           time.Duration
	loadSeconds          float64

	session             SessionID
	assignmentsReceived uint64
	nextHeartbeat       time.Time
	tasks               []*simulatedTask
	// controlSeconds holds the remaining work of each control run that was started.
	controlSeconds map[string]float64
}

type simulatedTask struct {
	// controlHolder is the worker from which the task fetches its control run, or nil.
	controlHolder                                *simulatedWorker
	demands                                      []*twinv1.RunDemand
	isPaced, isWaiting                           bool
	identity                                     *twinv1.TaskIdentity
	remainingSeconds, cpuSeconds, elapsedSeconds float64
	result                                       *twinv1.TaskResult
}

func newSimulation(tb testing.TB, workerCount, coreCount int) *simulation {
	s := &simulation{
		TB: tb, now: time.Unix(1e9, 0), sessions: map[SessionID]*simulatedWorker{},
		getCosts:   func(*twinv1.TaskIdentity) (float64, float64) { return 2, 0.5 },
		getFailure: func(*simulatedWorker, *twinv1.TaskIdentity) *twinv1.TaskFailure { return nil },
		unfinished: map[string]Rehearsal{}, saveCounts: map[string]int{}, completed: map[string]completedRehearsal{},
	}
	for index := range workerCount {
		w := &simulatedWorker{address: fmt.Sprintf("machine-%d:%d", index/4, 7000+index%4), coreCount: coreCount, speed: 1}
		w.restart()
		s.workers = append(s.workers, w)
	}
	s.changeLeader()
	s.advance(time.Second)
	return s
}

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
	s.scheduler.RemoveRehearsal(id)
}

func (s *simulation) changeLeader() {
	s.scheduler = New(s.now, Config{QueueCapacity: 1024})
	for _, save := range s.saves {
		input := Input{SnapshotID: testSnapshotID, HostCount: testHostCount}
		s.scheduler.RestoreHolder(s.now, input, Scenario{Digest: save.Result.GetTask().GetScenarioDigest()}, save.Reporter)
	}
	for _, id := range slices.Sorted(maps.Keys(s.unfinished)) {
		s.loadRehearsal(s.unfinished[id])
	}
	for _, w := range s.workers {
		w.session = 0
	}
}

func (w *simulatedWorker) restart() {
	w.bootID++
	w.session, w.tasks, w.controlSeconds = 0, nil, map[string]float64{}
}

func (s *simulation) advance(duration time.Duration) {
	for end := s.now.Add(duration); s.now.Before(end); {
		s.now = s.now.Add(simulationStep)
		for _, w := range s.workers {
			if !w.isFrozen {
				s.reportState(w)
				s.executeTasks(w)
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

func (s *simulation) reportState(w *simulatedWorker) {
	if w.session == 0 {
		w.session, w.assignmentsReceived, w.nextHeartbeat = SessionID(len(s.sessions)+1), 0, s.now
		s.sessions[w.session] = w
	}
	if s.now.Before(w.nextHeartbeat) {
		return
	}
	w.nextHeartbeat = s.now.Add(heartbeatInterval)
	heartbeat := &twinv1.Heartbeat{
		Address: w.address, BootId: w.bootID, Cores: uint32(w.coreCount), Draining: w.isDraining, AssignmentsReceived: w.assignmentsReceived,
		MachineCores: w.machineCoreCount, MachineMemoryBytes: 4 << 30, MemoryLimitBytes: w.memoryLimitBytes,
	}
	for _, t := range w.tasks {
		heartbeat.Tasks = append(heartbeat.Tasks, &twinv1.TaskProgress{
			Task: t.identity, ElapsedSeconds: t.elapsedSeconds, Finished: t.result != nil, CheckpointHolders: []string{"peer-of-" + w.address},
			RunDemands: t.demands, Waiting: t.isWaiting,
		})
	}
	s.scheduler.ReceiveHeartbeat(s.now, w.session, heartbeat)
	for _, t := range w.tasks {
		if t.result != nil {
			s.scheduler.ReceiveResult(s.now, w.session, t.result)
		}
	}
}

func getControlKey(identity *twinv1.TaskIdentity) string {
	return identity.GetSnapshotId() + identity.GetScenarioDigest()
}

// executeTasks advances w's tasks by one step. One task computes a missing control run, and the others wait for it.
func (s *simulation) executeTasks(w *simulatedWorker) {
	var activeControls []string
	activeCount := 0
	for _, t := range w.tasks {
		if t.result == nil && !t.isPaced {
			activeCount++
		}
	}
	coreShare := float64(w.coreCount) / float64(max(w.coreCount, activeCount))
	for _, t := range w.tasks {
		t.elapsedSeconds += simulationStep.Seconds()
		key, work := getControlKey(t.identity), coreShare*w.speed*simulationStep.Seconds()
		if t.result != nil || t.controlHolder == nil && slices.Contains(activeControls, key) {
			continue
		}
		t.cpuSeconds += work
		if t.controlHolder == nil && w.controlSeconds[key] > 0 {
			w.controlSeconds[key] -= work
			activeControls = append(activeControls, key)
		} else if t.remainingSeconds -= work; t.remainingSeconds <= 0 && !t.waitsForControl() {
			s.finishTask(w, t, s.getFailure(w, t.identity))
		}
	}
}

func (t *simulatedTask) waitsForControl() bool {
	return t.controlHolder != nil && !t.controlHolder.isFrozen && t.controlHolder.controlSeconds[getControlKey(t.identity)] > 0
}

func (s *simulation) finishTask(w *simulatedWorker, t *simulatedTask, failure *twinv1.TaskFailure) {
	t.result = &twinv1.TaskResult{Task: t.identity, Failure: failure, CpuSeconds: t.cpuSeconds, ElapsedSeconds: t.elapsedSeconds}
	s.scheduler.ReceiveResult(s.now, w.session, t.result)
}

func (s *simulation) performOutput(output Output) {
	for _, message := range output.Messages {
		if w := s.sessions[message.Session]; w.session == message.Session {
			s.deliverMessage(w, message.Response)
		}
	}
	for _, session := range output.ExpiredSessions {
		if w := s.sessions[session]; w.session == session {
			w.session = 0
		}
	}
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

func (s *simulation) deliverMessage(w *simulatedWorker, response *twinv1.SessionResponse) {
	taskID := response.GetAssignment().GetTask().GetId() + response.GetCancellation().GetTaskId() + response.GetResultAck().GetTaskId()
	index := slices.IndexFunc(w.tasks, func(t *simulatedTask) bool { return t.identity.GetId() == taskID })
	switch {
	case response.GetAssignment() != nil:
		w.assignmentsReceived++
		s.assignments = append(s.assignments, response.GetAssignment())
		if index < 0 && response.GetAssignment().GetScenarioJson() != nil {
			s.startTask(w, response.GetAssignment())
		} else if index < 0 {
			w.tasks = append(w.tasks, &simulatedTask{identity: response.GetAssignment().GetTask(), remainingSeconds: w.loadSeconds})
		}
	case response.GetRunGrants() != nil:
		s.grants = append(s.grants, response.GetRunGrants().GetGrants()...)
	case response.GetProbe() != nil:
		w.nextHeartbeat = s.now.Add(w.probeDelay)
	case index < 0:
	case response.GetCancellation() != nil && w.tasks[index].result == nil:
		s.finishTask(w, w.tasks[index], &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_CANCELED})
	case response.GetResultAck() != nil && w.tasks[index].result != nil:
		w.tasks = slices.Delete(w.tasks, index, index+1)
	}
}

func (s *simulation) startTask(w *simulatedWorker, assignment *twinv1.Assignment) {
	identity := assignment.GetTask()
	controlSeconds, candidateSeconds := s.getCosts(identity)
	var holder *simulatedWorker
	if address := assignment.GetControlHolder(); address != "" {
		holder = s.sessions[s.scheduler.getWorker(s.now, address).session]
	} else if _, isStarted := w.controlSeconds[getControlKey(identity)]; !isStarted {
		w.controlSeconds[getControlKey(identity)] = controlSeconds
		s.controlCount++
	}
	if identity.GetKind() == twinv1.TaskKind_TASK_KIND_PREWARM {
		candidateSeconds = 0
	}
	w.tasks = append(w.tasks, &simulatedTask{identity: identity, controlHolder: holder, remainingSeconds: candidateSeconds, isPaced: assignment.GetSpeed() > 0})
}
