package scheduler

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxDeferredTasks, plus one per free worker, bounds how far one step looks
	// past the tasks that wait for a holder.
	maxDeferredTasks = 2000
	// An affinity group that has started no task for stallFactor times a cold
	// task's duration, and at least minStallSeconds, takes the next free core.
	stallFactor     = 3
	minStallSeconds = 2
	// So does a group whose holders have a backlog of maxBacklogFactor control runs per core.
	maxBacklogFactor = 4
)

// placement is the state of one step's assignment of tasks to free cores.
type placement struct {
	scheduler *Scheduler
	now       time.Time
	// free holds the workers that have a free slot.
	free     []*worker
	started  []*attempt
	deferred []deferredTask
	// violated holds the deferred tasks that wait for a control run and probably need replicates.
	violated []*task
	// backlogs has an entry for each group whose holders are all busy.
	backlogs map[*affinityGroup]*backlog
	// rankings is indexed by snapshot ID.
	rankings map[string]*ranking
}

// deferredTask waits for a busy worker that holds its control run.
type deferredTask struct {
	task *task
	// gainSeconds is how much earlier the task is predicted to end on a worker without the control run.
	gainSeconds float64
}

// backlog is the deferred work of an affinity group, and the cores that serve it.
type backlog struct{ coreSeconds, cores float64 }

// newPlacement returns a placement on the workers for which isFree is true.
func (s *Scheduler) newPlacement(now time.Time, isFree func(*worker) bool) *placement {
	p := &placement{scheduler: s, now: now, backlogs: map[*affinityGroup]*backlog{}, rankings: map[string]*ranking{}}
	for _, w := range s.workers {
		if isFree(w) {
			p.free = append(p.free, w)
		}
	}
	return p
}

// placeQueuedTasks offers the free cores to the queued tasks in fair order.
// Cores that are still free then steal deferred tasks.
func (p *placement) placeQueuedTasks() {
	flows := slices.DeleteFunc(slices.Clone(p.scheduler.flows), func(f *flow) bool { return len(f.queue) == 0 })
	// cursors holds the index of each flow's first task that was not offered a core.
	cursors := make(map[*flow]int, len(flows))
	for len(flows) > 0 && len(p.free) > 0 {
		f := slices.MinFunc(flows, compareFlows)
		index, isPlaced := cursors[f], false
		for !isPlaced && index < min(len(f.queue), maxDeferredTasks+len(p.free)) {
			if isPlaced = p.offerCore(f.queue[index]); !isPlaced {
				index++
			}
		}
		if cursors[f] = index; !isPlaced {
			flows = removeElement(flows, f)
		}
	}
	p.stealDeferredTasks()
}

// offerCore starts or defers t, and reports whether it left the queue.
func (p *placement) offerCore(t *task) bool {
	if t.isPrewarm() && t.group.countResponsiveHolders() > 0 {
		p.scheduler.removeTask(t)
		return true
	}
	if t.readyAt.After(p.now) {
		return false
	}
	if t.lastFailedWorker != nil {
		// A worker that fails at once is always free, and would use up every attempt.
		target := p.selectWorker(t)
		hasAlternative := slices.ContainsFunc(p.scheduler.workers, func(w *worker) bool { return w.takesTasks() && w != t.lastFailedWorker })
		return (target != t.lastFailedWorker || !hasAlternative) && p.startTask(t, target)
	}
	// As a task of its own, the control run is ready for the group whatever t's candidate run costs.
	if prewarm := t.group.prewarm; prewarm != nil && prewarm != t && prewarm.isQueued && t.canDelegate() && !t.input.Options.NoReuse {
		p.offerCore(prewarm)
	}
	if !t.hasAffinity() {
		return p.startTask(t, p.selectWorker(t))
	}
	queued := p.backlogs[t.group]
	if queued == nil {
		holder, cores := t.findFreeHolder()
		if holder != nil {
			return p.startTask(t, holder)
		}
		queued = &backlog{cores: cores}
		p.backlogs[t.group] = queued
	}
	stallSeconds := min(p.now.Sub(t.readyAt), p.now.Sub(t.group.lastStart)).Seconds()
	isStalled := stallSeconds > max(minStallSeconds, stallFactor*t.predictSeconds(false))
	if isStalled || queued.coreSeconds >= maxBacklogFactor*t.predictControlSeconds()*queued.cores {
		return p.startTask(t, p.selectWorker(t))
	}
	if slices.ContainsFunc(t.group.holdings, t.group.isComputing) {
		stallSeconds = 0 // The longer a control run has taken, the less a second one gains.
		if t.isLikelyViolated() {
			p.violated = append(p.violated, t)
		}
	}
	p.deferred = append(p.deferred, deferredTask{t, stallSeconds + queued.coreSeconds/queued.cores - t.predictControlSeconds()})
	queued.coreSeconds += t.predictSeconds(true)
	return false
}

// stealDeferredTasks gives idle workers of normal speed the tasks whose predicted
// wait exceeds the cost of computing their control run again, the longest wait first.
func (p *placement) stealDeferredTasks() {
	if len(p.free) == 0 {
		return
	}
	// Harm spreads, so such a task's differential run would take nearly as long as the control before it.
	for _, t := range p.violated {
		if target := p.selectIdleCore(t, ""); target != nil {
			t.expectsViolation = true
			p.startTask(t, target)
		}
	}
	candidates := slices.DeleteFunc(slices.Clone(p.deferred), func(d deferredTask) bool { return d.gainSeconds <= 0 || !d.task.isQueued })
	slices.SortStableFunc(candidates, func(a, b deferredTask) int {
		return cmp.Or(cmp.Compare(a.task.flow.priorityRank, b.task.flow.priorityRank), cmp.Compare(b.gainSeconds, a.gainSeconds))
	})
	for _, candidate := range candidates {
		if target := p.selectWorker(candidate.task); target != nil && !target.speed.isSlow {
			candidate.task.expectsViolation = candidate.task.isLikelyViolated()
			p.startTask(candidate.task, target)
		}
	}
}

// findFreeHolder returns the least loaded worker of normal speed that holds t's
// control run and has a free slot, or nil. It skips one that still computes the
// run, where t would occupy a core only to wait. cores is the group's share of
// the cores of all holders of normal speed.
func (t *task) findFreeHolder() (holder *worker, cores float64) {
	for _, held := range t.group.holdings {
		w := held.worker
		if !w.isResponsive() {
			continue
		}
		cores += float64(w.countCores()) * held.taskSeconds / t.group.snapshot.heldSeconds[w]
		if t.canStartOn(w) && !t.group.isComputing(held) && (holder == nil || w.computeUtilization() < holder.computeUtilization()) {
			holder = w
		}
	}
	return holder, cores
}

// startTask starts an attempt of t on w, unless w is nil.
func (p *placement) startTask(t *task, w *worker) bool {
	if w == nil {
		return false
	}
	p.started = append(p.started, t.startAttempt(p.now, w))
	delete(p.backlogs, t.group)
	p.removeIfFull(w)
	return true
}

func (p *placement) removeIfFull(w *worker) {
	if !w.hasFreeSlot() {
		p.free = removeElement(p.free, w)
	}
}
