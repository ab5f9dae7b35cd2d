package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// Scenario is one scenario to evaluate.
type Scenario struct {
	Name, Digest string
	JSON         []byte
	// IsRelative reports that the faults, and so the control run, depend on the change.
	IsRelative bool
}

// Input is what the tasks of one rehearsal have in common.
type Input struct {
	SnapshotID string
	// BaseID is set for a derived snapshot, whose tasks run where its base's control runs are.
	BaseID string
	// HostCount is the size of the snapshot's fleet. It scales cost predictions.
	HostCount    int
	ChangeDigest string
	ChangeJSON   []byte
	// IsFleetWide reports that the change targets every service.
	IsFleetWide bool
	Options     api.RunOptions
}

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

type rehearsal struct {
	id         string
	flow       *flow
	pending    []*task
	cpuSeconds float64
	hasStarted bool
	// violatedCount counts the attempts that have demanded replicates.
	violatedCount int
	// isCompleting reports that the rehearsal's Completion was emitted.
	isCompleting bool
}

// AddRehearsal queues a rehearsal's scenarios. A scenario that another rehearsal
// already requested with the same input shares that execution.
func (s *Scheduler) AddRehearsal(now time.Time, accepted Rehearsal) {
	if s.rehearsals[accepted.ID] != nil {
		return
	}
	if len(s.rehearsals) == 0 {
		s.cancelAudits()
	}
	r := &rehearsal{
		id: accepted.ID, flow: s.getFlow(accepted.Submitter, accepted.Priority),
		cpuSeconds: accepted.CPUSeconds, hasStarted: accepted.CPUSeconds > 0,
	}
	r.flow.rehearsalCount++
	s.rehearsals[r.id] = r
	// Only a rehearsal that forbids reuse has tasks of its own.
	ownerID := ""
	if accepted.Options.NoReuse {
		ownerID = r.id
	}
	input := accepted.Input // A pointer into accepted would retain its Scenarios.
	for _, scenario := range accepted.Scenarios {
		t := newTask(twinv1.TaskKind_TASK_KIND_EVALUATE, &input, scenario, ownerID)
		if shared := s.tasks[t.identity.Id]; shared != nil {
			t = shared
			r.hasStarted = r.hasStarted || !t.isQueued
			s.counters.SharedTasks++
		} else {
			s.addTask(now, t, r.flow, accepted.AcceptedAt)
		}
		t.rehearsals = append(t.rehearsals, r)
		r.pending = append(r.pending, t)
		t.updateFlow()
	}
	if len(r.pending) == 0 {
		s.completeRehearsal(r, "")
	}
}

// RemoveRehearsal forgets a rehearsal that has ended in the ledger, and cancels
// the tasks that no other rehearsal needs.
func (s *Scheduler) RemoveRehearsal(id string) {
	if r := s.rehearsals[id]; r != nil {
		s.detachTasks(r)
		r.flow.rehearsalCount--
		delete(s.rehearsals, id)
	}
}

func (s *Scheduler) detachTasks(r *rehearsal) {
	for _, t := range r.pending {
		if t.rehearsals = removeElement(t.rehearsals, r); len(t.rehearsals) > 0 {
			t.updateFlow()
		} else if t.savingResult == nil {
			s.removeTask(t)
		}
	}
	r.pending = nil
}

func (s *Scheduler) completeRehearsal(r *rehearsal, incompleteReason string) {
	if r.isCompleting {
		return
	}
	r.isCompleting = true
	s.detachTasks(r)
	s.output.Completions = append(s.output.Completions, Completion{RehearsalID: r.id, IncompleteReason: incompleteReason, CPUSeconds: r.cpuSeconds})
}

// finishTask ends a task for all its rehearsals: with a saved verdict if
// failureReason is empty, and otherwise by ending them as incomplete.
func (s *Scheduler) finishTask(t *task, failureReason string) {
	s.removeTask(t)
	for _, r := range t.rehearsals {
		if r.pending = removeElement(r.pending, t); len(r.pending) == 0 || failureReason != "" {
			s.completeRehearsal(r, failureReason)
		}
	}
}

// updateFlow moves a shared task to the flow that reaches it first: that of the
// highest priority, and then of the fewest rehearsals.
func (t *task) updateFlow() {
	best := slices.MinFunc(t.rehearsals, func(a, b *rehearsal) int {
		return cmp.Or(cmp.Compare(a.flow.priorityRank, b.flow.priorityRank), cmp.Compare(a.flow.rehearsalCount, b.flow.rehearsalCount))
	}).flow
	if best == t.flow {
		return
	}
	if t.isQueued {
		t.flow.dequeueTask(t)
		best.enqueueTask(t)
	}
	t.flow.taskCount--
	t.flow.runningCount -= len(t.attempts)
	t.flow = best
	t.flow.taskCount++
	t.flow.runningCount += len(t.attempts)
}
