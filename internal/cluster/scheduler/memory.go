package scheduler

import (
	"cmp"
	"slices"
	"time"
)

// verdictLimit bounds the verdicts on a worker whose memory they have exhausted. A verdict that waits for its runs
// uses no core, so nothing else bounds them.
type verdictLimit struct {
	maxCount int
	// job is the most urgent one whose tasks held the memory. The limit holds until it ends, for its priority and the less urgent ones.
	job *job
}

func (t *task) isVerdict() bool { return t.run == nil && !t.isControl() }

// hasCapacityForVerdict counts only the limited verdicts of priority or a more urgent one. Less urgent ones are canceled for it if necessary.
func (w *worker) hasCapacityForVerdict(priority int) bool {
	if w.verdictLimit.job == nil || len(w.verdictLimit.job.pending) == 0 {
		return true
	}
	count := 0
	for _, a := range w.attempts {
		if a.task.isVerdict() && w.verdictLimit.job.flow.priority <= a.flow.priority && a.flow.priority <= priority {
			count++
		}
	}
	return count < w.verdictLimit.maxCount
}

// halveVerdicts follows the abort of a task at the memory limit of w. It cancels the least urgent and newest
// of w's waiting verdicts, and returns false if no other verdict than the task's own can have held the memory.
func (s *Scheduler) halveVerdicts(now time.Time, aborted *task, w *worker) bool {
	waiting := slices.DeleteFunc(slices.Clone(w.attempts), func(a *attempt) bool { return a.usage != noUsage })
	verdictCount := len(waiting)
	if aborted.isVerdict() {
		verdictCount++
	}
	if verdictCount < 2 {
		return false
	}
	w.verdictLimit = verdictLimit{verdictCount / 2, aborted.getChargedJob()}
	slices.SortStableFunc(waiting, func(a, b *attempt) int { return cmp.Compare(a.flow.priority, b.flow.priority) })
	if mostUrgent := waiting[0].task.getChargedJob(); mostUrgent.flow.priority < w.verdictLimit.job.flow.priority {
		w.verdictLimit.job = mostUrgent
	}
	for _, a := range waiting[w.verdictLimit.maxCount:] {
		s.displaceAttempt(now, a)
	}
	return true
}

// displaceAttempt cancels a to free its memory, and queues its task again. That uses none of the task's attempts.
func (s *Scheduler) displaceAttempt(now time.Time, a *attempt) {
	a.task.displacementCount++
	a.task.readyAt = now.Add(maxRetryBackoff) // The worker must first forget the canceled attempt.
	s.sendCancellation(a.worker, a.task.identity.Id)
	s.endAttempt(a)
	s.updateTask(a.task)
}
