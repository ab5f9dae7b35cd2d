package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// analysisCapacity bounds the unfinished playbacks, and separately the ablations, of all callers together.
const analysisCapacity = 64

// Scenario is one scenario to evaluate.
type Scenario struct {
	Name, Digest string
	JSON         []byte
	// IsRelative reports that the faults, and so the control run, depend on the change.
	IsRelative  bool
	IsFaultFree bool
}

// Input is what the tasks of one job have in common.
type Input struct {
	SnapshotID string
	// BaseID is set for a derived snapshot, whose tasks run where its base's control logs are.
	BaseID string
	// HostCount is the size of the snapshot's fleet. It scales cost predictions.
	HostCount    int
	ChangeDigest string
	ChangeJSON   []byte
	// IsWide reports that the change targets too many services for differential runs.
	IsWide  bool
	Options api.RunOptions
}

func (input *Input) getRecordingID() string { return cmp.Or(input.BaseID, input.SnapshotID) }

// Rehearsal is a rehearsal that the ledger has accepted.
type Rehearsal struct {
	Input
	ID         string
	Submitter  string
	Priority   api.Priority
	AcceptedAt time.Time
	// Scenarios are those that still need an execution.
	Scenarios []Scenario
	// CPUSeconds is the work done under previous leaders.
	CPUSeconds float64
}

// Analysis executes the runs of a saved verdict again, for a client that waits.
type Analysis struct {
	Input
	// ID differs from that of every other unfinished job.
	ID       string
	Caller   string
	Scenario Scenario
	Request  *twinv1.Analysis
}

// job is a set of tasks that ends together: a rehearsal or an analysis.
type job struct {
	id         string
	flow       *flow
	acceptedAt time.Time
	// pending holds the tasks for which the job waits, without their requested runs.
	pending []*task
	// queues holds the queued tasks that the job owns.
	queues     [queueCount][]*task
	cpuSeconds float64
	hasStarted bool
	// isExpress never becomes true again. isWide is that of a rehearsal's Input.
	isExpress, isWide bool
	// maxControlSeconds is the highest predicted cost of the controls of the tasks that have ended.
	maxControlSeconds float64
	// fullRunCount counts the job's attempts that have started with longUsage.
	fullRunCount int
	// blockedAt is the time of the rehearsal's first failing verdict, or zero.
	blockedAt time.Time
	// isCompleting reports that the rehearsal's Completion was emitted.
	isCompleting bool
	// promotion is the second job that a starved rehearsal was given, or nil. promoted is the reverse link.
	promotion, promoted *job
	// probabilities holds, by task ID, the probability that the fit of a speculationJob needs each pending task.
	probabilities map[string]float64
}

// AddRehearsal queues a rehearsal's scenarios. A scenario that another rehearsal already requested with the same
// input shares that execution.
func (s *Scheduler) AddRehearsal(now time.Time, accepted Rehearsal) {
	if s.jobs[accepted.ID] != nil {
		return
	}
	s.detachTasks(s.auditing)
	j := s.getFlow(newRehearsalFlowKey(accepted.Submitter, accepted.Priority)).addJob(accepted.ID, accepted.AcceptedAt)
	j.cpuSeconds, j.hasStarted = accepted.CPUSeconds, accepted.CPUSeconds > 0
	j.isExpress = len(j.flow.jobs) <= earlyJobCount && accepted.Options.Speed == 0 && !s.expressLimits[j.flow.priority].isSuspended
	j.isWide = accepted.IsWide
	s.jobs[j.id] = j
	// Only a rehearsal that forbids reuse has tasks of its own.
	rehearsalID := ""
	if accepted.Options.NoReuse {
		rehearsalID = j.id
	}
	input := accepted.Input // A pointer into accepted would retain its Scenarios.
	tasks, shapes := make([]*task, len(accepted.Scenarios)), listShapes(&input)
	for index, scenario := range accepted.Scenarios {
		tasks[index] = s.newTask(twinv1.TaskKind_TASK_KIND_EVALUATE, &input, scenario, rehearsalID)
		s.setAffinity(tasks[index], shapes)
	}
	s.addPendingTasks(now, j, tasks...)
	s.saveUnsavedVerdicts(now, j)
	if len(j.pending) == 0 {
		s.completeRehearsal(j, "")
	}
}

// AddAnalysis queues an analysis. It returns an *api.Error if there is no worker, or if the caller has too many.
func (s *Scheduler) AddAnalysis(now time.Time, analysis Analysis) error {
	if !s.isAdopting && !slices.ContainsFunc(s.workers, func(w *worker) bool { return w.isEligible }) {
		return api.Errorf(api.CodeUnavailable, "no worker is available to execute the runs")
	}
	if len(analysis.Request.GetSearchTaskJson()) > 0 {
		s.addSearchTask(now, analysis)
		return nil
	}
	kind, jobsName, priority := playbackJob, "playbacks", normalPriority
	if len(analysis.Request.GetFrozenControllers()) > 0 {
		kind, jobsName = ablationJob, "ablations"
	}
	if len(analysis.Request.GetPusherInput()) > 0 { // A rollout waits for it, as for its stage's rehearsal.
		kind, jobsName, priority = pusherJob, "decisions of the pusher", urgentPriority
	}
	own := s.getFlow(flowKey{kind, analysis.Caller, priority})
	if err := s.checkAdmission(own, analysisCapacity, jobsName); err != nil {
		return err
	}
	s.jobs[analysis.ID] = own.addJob(analysis.ID, now)
	s.jobs[analysis.ID].isExpress = kind != ablationJob && !analysis.IsWide
	// An ablation has other control runs than the verdict.
	analysis.Options = api.RunOptions{NoReuse: kind == ablationJob}
	t := s.newTask(twinv1.TaskKind_TASK_KIND_ANALYSIS, &analysis.Input, analysis.Scenario, "")
	t.identity.Id = computeTaskID(t.identity.Id, analysis.Request.GetFrozenControllers(), analysis.Request.GetService())
	if len(analysis.Request.GetPusherInput()) > 0 {
		t.identity.Id = computeTaskID(t.identity.Id, analysis.Request.GetPusherInput())
	}
	t.analysis = analysis.Request
	s.addPendingTasks(now, s.jobs[analysis.ID], t)
	return nil
}

// addPendingTasks makes j wait for tasks, or for the existing ones with their IDs. The longest task starts first.
func (s *Scheduler) addPendingTasks(now time.Time, j *job, tasks ...*task) {
	slices.SortStableFunc(tasks, func(a, b *task) int { return cmp.Compare(b.predictCandidateSeconds(), a.predictCandidateSeconds()) })
	for _, requested := range tasks {
		t := s.findOrAddTask(now, requested)
		j.hasStarted = j.hasStarted || t.startCount > 0
		j.pending = append(j.pending, t)
		t.jobs = append(t.jobs, j)
		s.updateTask(t)
	}
}

// RemoveJob forgets a rehearsal or an analysis, and cancels the tasks that no other job needs.
func (s *Scheduler) RemoveJob(id string) {
	if j := s.jobs[id]; j != nil {
		s.detachTasks(j)
		j.flow.jobs = removeElement(j.flow.jobs, j)
		delete(s.jobs, id)
	}
}

func (s *Scheduler) detachTasks(j *job) {
	s.removePromotion(j)
	for _, t := range j.pending {
		t.jobs = removeElement(t.jobs, j)
		s.updateTask(t)
	}
	j.pending = nil
}

func (s *Scheduler) completeRehearsal(j *job, incompleteReason string) {
	if j.isCompleting {
		return
	}
	j.isCompleting = true
	j.cpuSeconds += s.takeSpeculativeSeconds(j.id)
	s.detachTasks(j)
	completion := Completion{RehearsalID: j.id, IncompleteReason: incompleteReason, CPUSeconds: j.cpuSeconds}
	s.output.Completions = append(s.output.Completions, completion)
}
