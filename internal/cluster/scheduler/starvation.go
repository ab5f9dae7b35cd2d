package scheduler

import (
	"cmp"
	"slices"
	"time"
)

// starvationTimeout is how long more urgent work may keep the oldest job of a priority without a result.
const starvationTimeout = time.Minute

// After a promoted verdict, the next one waits promotionPauseFactor times as long as that took, and at most starvationTimeout.
const promotionPauseFactor = 9

// starvationTimer tracks the oldest job of one priority.
type starvationTimer struct {
	oldest       *job
	pendingCount int
	// dueAt is the time of the next promotion. promotedAt is that of the first one since pendingCount was set, or zero.
	dueAt, promotedAt time.Time
}

// promoteStarvedTasks promotes one verdict of each starved priority at a time. A promoted task keeps its priority, so
// no more urgent one waits for it, but it executes without a core of its own.
func (s *Scheduler) promoteStarvedTasks(now time.Time) {
	runningPriority := s.findRunningPriority()
	for priority := urgentPriority; priority < priorityCount; priority++ {
		timer, oldest := &s.starvationTimers[priority], s.findOldestJob(priority)
		switch {
		case oldest == nil || priority <= runningPriority:
			*timer = starvationTimer{}
		case oldest != timer.oldest || oldest.countUncomputedTasks() != timer.pendingCount:
			pause := starvationTimeout
			if !timer.promotedAt.IsZero() {
				pause = min(pause, promotionPauseFactor*now.Sub(timer.promotedAt))
			}
			*timer = starvationTimer{oldest: oldest, pendingCount: oldest.countUncomputedTasks(), dueAt: now.Add(pause)}
		case !now.Before(timer.dueAt):
			timer.dueAt, timer.promotedAt = now.Add(starvationTimeout), cmp.Or(timer.promotedAt, now)
			s.promoteFirstTask(oldest, runningPriority)
		}
	}
}

func (j *job) countUncomputedTasks() (count int) {
	for _, t := range j.pending {
		if t.needsWork() {
			count++
		}
	}
	return count
}

// hasClients reports whether clients wait for the flow's jobs, which therefore must not starve.
func (f *flow) hasClients() bool {
	return slices.Contains([]jobKind{rehearsalJob, playbackJob, ablationJob, pusherJob, searchJob}, f.kind)
}

// findRunningPriority returns the most urgent priority that occupies a core, or priorityCount.
func (s *Scheduler) findRunningPriority() (priority int) {
	for priority < priorityCount && !slices.ContainsFunc(s.workers, func(w *worker) bool { return w.computeLoad(getLevel(priority, false)) > 0 }) {
		priority++
	}
	return priority
}

// findOldestJob returns nil if no client's job of priority waits for a task.
func (s *Scheduler) findOldestJob(priority int) (oldest *job) {
	for _, f := range s.flows {
		if !f.hasClients() || f.priority != priority {
			continue
		}
		index := slices.IndexFunc(f.jobs, func(j *job) bool { return slices.ContainsFunc(j.pending, (*task).needsWork) })
		if index >= 0 && (oldest == nil || f.jobs[index].acceptedAt.Before(oldest.acceptedAt)) {
			oldest = f.jobs[index]
		}
	}
	return oldest
}

// promoteFirstTask makes a promotion wait for the first task of starved, as an identical request would.
func (s *Scheduler) promoteFirstTask(starved *job, runningPriority int) {
	t := starved.pending[slices.IndexFunc(starved.pending, (*task).needsWork)]
	if t.owner.flow.priority <= runningPriority || t.owner.promoted != nil {
		return
	}
	s.removePromotion(starved)
	promotion := s.getFlow(flowKey{kind: promotionJob, priority: t.owner.flow.priority}).addJob(starved.id, starved.acceptedAt)
	promotion.pending, promotion.promoted, starved.promotion = []*task{t}, starved, promotion
	promotion.isExpress, promotion.isWide = true, starved.isWide // No other job of its priority then owns t.
	t.jobs = append(t.jobs, promotion)
	s.updateTask(t)
}

func (s *Scheduler) removePromotion(j *job) {
	if promotion := j.promotion; promotion != nil {
		s.detachTasks(promotion)
		promotion.flow.jobs, j.promotion = removeElement(promotion.flow.jobs, promotion), nil
	}
}

// selectWorkerToShare returns the best worker for the promoted task t among those that execute no other of its priority, or nil.
func (p *placement) selectWorkerToShare(t *task) (best *worker) {
	isSharing := func(a *attempt) bool { return a.flow == t.owner.flow && a.usage != noUsage }
	for _, w := range p.workers {
		isAvailable := w.takesTasks() && !w.isPreloading(t.input.getRecordingID()) && !slices.ContainsFunc(w.attempts, isSharing)
		if isAvailable && p.mayExecute(t, w) && (best == nil || p.compareWorkers(t, w, best) < 0) {
			best = w
		}
	}
	return best
}

// selectAssignedLevel returns the level that the worker of a gives it. A group executes one run of a divided
// fleet at a time, so a promoted task has no core to share, and takes one turn among the work that starves it.
func (s *Scheduler) selectAssignedLevel(a *attempt) int {
	if a.flow.kind == promotionJob && a.worker.dividesFleet(a.task) {
		return min(a.level, getLevel(s.findRunningPriority(), true))
	}
	return a.level
}
