package scheduler

import (
	"slices"
	"time"
)

// starvationTimeout is how long more urgent work may keep the oldest rehearsal of a priority without a verdict.
const starvationTimeout = time.Minute

// starvationTimer tracks the oldest rehearsal of one priority.
type starvationTimer struct {
	oldest       *job
	pendingCount int
	startedAt    time.Time
}

// promoteStarvedTasks gives one verdict of each starved priority the priority of the work that it waits for. That
// work thus competes with one more submitter, for one verdict per starvationTimeout.
func (s *Scheduler) promoteStarvedTasks(now time.Time) {
	runningPriority := s.findRunningPriority()
	for priority := normalPriority; priority < priorityCount; priority++ {
		timer, oldest := &s.starvationTimers[priority], s.findOldestRehearsal(priority)
		switch {
		case oldest == nil || priority <= runningPriority:
			*timer = starvationTimer{}
		case oldest != timer.oldest || len(oldest.pending) != timer.pendingCount:
			*timer = starvationTimer{oldest, len(oldest.pending), now}
		case now.Sub(timer.startedAt) >= starvationTimeout:
			timer.startedAt = now
			s.promoteFirstTask(oldest, runningPriority)
		}
	}
}

// findRunningPriority returns the most urgent priority that occupies a core, or priorityCount.
func (s *Scheduler) findRunningPriority() (priority int) {
	for priority < priorityCount && !slices.ContainsFunc(s.workers, func(w *worker) bool { return w.computeLoad(priority) > 0 }) {
		priority++
	}
	return priority
}

// findOldestRehearsal returns nil if no rehearsal of priority waits for a task.
func (s *Scheduler) findOldestRehearsal(priority int) (oldest *job) {
	for _, f := range s.flows {
		if f.kind != rehearsalJob || f.priority != priority {
			continue
		}
		index := slices.IndexFunc(f.jobs, func(j *job) bool { return len(j.pending) > 0 })
		if index >= 0 && (oldest == nil || f.jobs[index].acceptedAt.Before(oldest.acceptedAt)) {
			oldest = f.jobs[index]
		}
	}
	return oldest
}

// promoteFirstTask makes a job of the given priority wait for the first task of starved, as an identical request would.
func (s *Scheduler) promoteFirstTask(starved *job, priority int) {
	t := starved.pending[0]
	if t.owner.flow.priority <= priority {
		return
	}
	s.removePromotion(starved)
	promotion := s.getFlow(flowKey{kind: promotionJob, priority: priority}).addJob(starved.id, starved.acceptedAt)
	promotion.pending, promotion.promoted, starved.promotion = []*task{t}, starved, promotion
	t.jobs = append(t.jobs, promotion)
	s.updateTask(t)
}

func (s *Scheduler) removePromotion(j *job) {
	if promotion := j.promotion; promotion != nil {
		s.detachTasks(promotion)
		promotion.flow.jobs, j.promotion = removeElement(promotion.flow.jobs, promotion), nil
	}
}
