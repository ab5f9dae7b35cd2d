package scheduler

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"sort"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
)

// The queues of a job.
const (
	neededQueue = iota
	// speculativeQueue holds the tasks that get only idle cores: speculative runs, second attempts of late tasks,
	// prewarmed controls and audits.
	speculativeQueue
	queueCount
)

// task is one computation for which jobs or other tasks wait. Its attempts execute it.
type task struct {
	identity *twinv1.TaskIdentity
	input    *Input
	scenario Scenario
	// run is set for a requested run, and analysis for an analysis.
	run      []byte
	analysis *twinv1.Analysis
	costs    *runCosts
	// controlKey is zero, and control nil, unless the task shares a control run with others.
	controlKey uint64
	control    *control
	// isDifferential reports that the task needs the control's log on its own worker.
	isDifferential bool

	// The task exists while it has jobs or requesters. owner is the job that queues it and is charged for it.
	jobs       []*job
	requesters []requester
	owner      *job
	// queue is the queue of owner that holds the task, or nil. queuedSeconds is its part of control.queuedSeconds.
	queue         *[]*task
	queuedSeconds float64
	// readyAt is when the task was added, or when its retry backoff ends.
	readyAt  time.Time
	attempts []*attempt
	// result is set once the task needs no further attempt. A verdict's task remains until the ledger has it.
	result *twinv1.TaskResult

	startCount, failureCount int
	lastFailedWorker         *worker
	checkpointHolders        []string
}

// newTask returns a task whose ID depends only on what it computes. Identical requests thus share a task, and a
// new leader recognizes running ones.
func (s *Scheduler) newTask(kind twinv1.TaskKind, input *Input, scenario Scenario, rehearsalID string) *task {
	options := input.Options
	t := &task{input: input, scenario: scenario, costs: s.getCosts(scenario.Digest, input.HostCount), identity: &twinv1.TaskIdentity{
		Id:   computeTaskID(int32(kind), input.SnapshotID, input.ChangeDigest, scenario.Digest, options, rehearsalID),
		Kind: kind, SnapshotId: input.SnapshotID, ChangeDigest: input.ChangeDigest, ScenarioDigest: scenario.Digest, RehearsalId: rehearsalID,
	}}
	settings := engine.Settings{Engine: options.Engine, Partitions: options.Partitions, Speed: options.Speed}
	sharesControl := !scenario.IsRelative || !input.IsWide
	if settings.AllowsLogs() && !options.NoReuse && sharesControl {
		t.controlKey = computeControlKey(input.getRecordingID(), scenario)
		t.isDifferential = !input.IsWide && !t.isControl()
	}
	return t
}

func computeTaskID(parts ...any) string {
	digest := sha256.Sum256(fmt.Appendln(make([]byte, 0, 512), parts...))
	return hex.EncodeToString(digest[:16])
}

func (t *task) isPaced() bool { return t.input.Options.Speed > 0 && t.run == nil }

func (t *task) isControl() bool { return t.identity.Kind == twinv1.TaskKind_TASK_KIND_CONTROL }

// findOrAddTask returns the task with the ID of t. The caller adds a job or a requester, and calls updateTask.
func (s *Scheduler) findOrAddTask(now time.Time, t *task) *task {
	if existing := s.tasks[t.identity.Id]; existing != nil {
		s.counters.SharedTasks++
		return existing
	}
	t.readyAt = now
	if t.controlKey != 0 {
		t.control = s.getControl(t.controlKey)
		t.control.taskCount++
		if t.isControl() {
			t.control.task = t
		}
	}
	s.tasks[t.identity.Id] = t
	return t
}

// updateTask derives the owner and the queue of t, and of its requested runs, from what waits for t and from its
// attempts. It removes a task for which nothing waits. Every change of those inputs is followed by a call.
func (s *Scheduler) updateTask(t *task) {
	if t.result != nil {
		return
	}
	owner, queueIndex := t.selectOwner()
	if owner == nil {
		s.stopTask(t, &twinv1.TaskResult{})
		s.removeTask(t)
		return
	}
	hasNewOwner := owner != t.owner
	t.owner = owner
	activeCount, lateCount := t.countActiveAttempts()
	switch {
	case activeCount == 0:
		t.setQueue(&owner.queues[queueIndex])
	case lateCount == 1 && len(t.attempts) == 1:
		t.setQueue(&owner.queues[speculativeQueue])
	default:
		t.setQueue(nil)
	}
	if !hasNewOwner {
		return
	}
	for _, a := range t.attempts {
		s.updatePriority(a)
		for _, requested := range a.requestedRuns {
			s.updateTask(requested)
		}
	}
}

// selectOwner returns the job that reaches t first, or nil: one that needs t, then that of the highest priority,
// and then that whose submitter has the fewest jobs.
func (t *task) selectOwner() (owner *job, queueIndex int) {
	compareJob := func(j *job, isSpeculative bool) {
		index := neededQueue
		if isSpeculative || j.flow.kind == backgroundJob {
			index = speculativeQueue
		}
		if owner == nil || cmp.Or(index-queueIndex, j.flow.priority-owner.flow.priority, len(j.flow.jobs)-len(owner.flow.jobs)) < 0 {
			owner, queueIndex = j, index
		}
	}
	for _, j := range t.jobs {
		compareJob(j, false)
	}
	for _, waiting := range t.requesters {
		compareJob(waiting.attempt.task.owner, waiting.isSpeculative)
	}
	return owner, queueIndex
}

// countActiveAttempts counts the attempts that are expected to produce a result, and the late ones among them.
func (t *task) countActiveAttempts() (activeCount, lateCount int) {
	for _, a := range t.attempts {
		// A paced task takes equally long on any worker.
		if a.worker.isStraggler && !t.isPaced() {
			continue
		}
		activeCount++
		if a.isLate {
			lateCount++
		}
	}
	return activeCount, lateCount
}

// setQueue moves t to queue, which may be nil. Requested runs precede the tasks that have not started, so that
// verdicts end, and free their memory, before others begin.
func (t *task) setQueue(queue *[]*task) {
	if queue == t.queue {
		return
	}
	if t.queue != nil {
		*t.queue = removeElement(*t.queue, t)
	}
	queuedSeconds := 0.0
	if queue != nil {
		index := len(*queue)
		if t.run != nil {
			index = sort.Search(index, func(index int) bool { return (*queue)[index].run == nil })
		}
		*queue = slices.Insert(*queue, index, t)
		queuedSeconds = t.predictCandidateSeconds()
	}
	if t.isDifferential {
		t.control.queuedSeconds += queuedSeconds - t.queuedSeconds
	}
	t.queue, t.queuedSeconds = queue, queuedSeconds
}

// stopTask records the result of t, takes it out of the queue and cancels its attempts.
func (s *Scheduler) stopTask(t *task, result *twinv1.TaskResult) {
	t.result = result
	t.setQueue(nil)
	for len(t.attempts) > 0 {
		s.sendCancellation(t.attempts[0].worker, t.identity.Id)
		s.endAttempt(t.attempts[0])
	}
}

func (s *Scheduler) removeTask(t *task) {
	delete(s.tasks, t.identity.Id)
	if t.control != nil {
		t.control.taskCount--
		if t.control.task == t {
			t.control.task = nil
		}
		s.removeControlIfUnused(t.control)
	}
}
