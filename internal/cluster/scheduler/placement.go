package scheduler

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

const (
	// maxComparedWorkers workers are compared for a task that may run anywhere.
	maxComparedWorkers = 32
	// maxLookahead bounds the search for a task that a worker can execute without a transfer.
	maxLookahead = 128
	// A task below minSpeculationProbability shortens a rehearsal only if hundreds like it start too. While more than
	// reservedCoreCount cores idle, which several fleet-wide changes need, any task may start.
	minSpeculationProbability = 0.25
	reservedCoreCount         = 200
)

// placement is the state of one step's assignment of the tasks of one level.
type placement struct {
	*Scheduler
	now time.Time
	// level is one of the two of priority.
	priority, level int
	// available holds, by recording, the workers that may have room for a full run.
	available map[string][]*worker
	// coreCount is 0 until maySpeculate counts the cores.
	busyCoreCount, coreCount int
	// limitedTask is the last task that a verdictLimit or another recording's turn kept from a worker.
	limitedTask *task
}

// placeQueuedTasks assigns tasks in order of level. Within a level, the needed tasks precede the speculative ones.
func (s *Scheduler) placeQueuedTasks(now time.Time) {
	mayPrewarm := s.countPrewarmingTasks() > 0 && s.hasEnoughPreloadedWorkers()
	for level := range levelCount {
		p := &placement{Scheduler: s, now: now, priority: level / 2, level: level, available: map[string][]*worker{}}
		for queueIndex := range queueCount {
			p.placeQueues(queueIndex, mayPrewarm)
			if queueIndex == neededQueue {
				p.placeGroups()
			}
		}
		if level == lastLevel {
			p.placeRunsOfDrainingWorkers()
		}
	}
}

// placeQueues assigns the tasks in one queue of each job.
func (p *placement) placeQueues(queueIndex int, mayPrewarm bool) {
	var cursors []*cursor
	isExpress := p.level == getLevel(p.priority, true)
	for _, f := range p.flows {
		if f.priority != p.priority || !mayPrewarm && f == p.prewarming.flow {
			continue
		}
		c := cursor{flow: f, queueIndex: queueIndex, isExpress: isExpress, favorsCheapJobs: !p.expressLimits[p.priority].isSuspended, now: p.now}
		if c.findTask() != nil {
			cursors = append(cursors, new(c))
		}
	}
	slices.SortStableFunc(cursors, compareCursors)
	var waitingForHolder []*task
	for len(cursors) > 0 {
		c := cursors[0]
		t := c.findTask()
		for t != nil && !p.placeTask(t, queueIndex == speculativeQueue) {
			if t.isDifferential() && t.control.fullIn == p && t.lastFailedWorker == nil && t.probability == 1 {
				waitingForHolder = append(waitingForHolder, t)
			}
			c.skipTask(t, p.limitedTask == t)
			t = c.findTask()
		}
		if c.findTask() == nil {
			cursors = cursors[1:]
			continue
		}
		index := sort.Search(len(cursors)-1, func(index int) bool { return compareCursors(c, cursors[index+1]) < 0 })
		copy(cursors, cursors[1:index+1])
		cursors[index] = c
	}
	p.addHolders(waitingForHolder)
}

// placeTask reports whether t, or another task instead, has left its queue.
func (p *placement) placeTask(t *task, needsIdleCore bool) bool {
	if t.readyAt.After(p.now) {
		return false
	}
	if t.isControl() && t.control != nil && len(t.attempts) == 0 && p.hasEnoughHolders(t) {
		p.stopTask(t, &twinv1.TaskResult{Task: t.identity})
		p.finishTask(t, "")
		return true
	}
	if needsIdleCore && t.probability < 1 && !p.maySpeculate(t.probability) {
		return false
	}
	if p.placeLookup(t) {
		return true
	}
	if t.owner.promoted != nil && !needsIdleCore {
		return p.assignTask(t, p.selectWorkerToShare(t))
	}
	if isPlaced, mustWait := p.placeBesideFirstControl(t, needsIdleCore); isPlaced || mustWait {
		return isPlaced
	}
	if t.isDifferential() {
		if holder := p.selectHolder(t, needsIdleCore); holder != nil {
			return p.assignTask(t, holder)
		}
		// After a failure, the only holder may be the worker to avoid.
		if t.control.holderCoreCount > 0 && t.lastFailedWorker == nil && len(t.attempts) == 0 {
			return false
		}
	}
	if t.control != nil && !t.isControl() && !t.isDifferential() {
		return p.placeFullRun(t, needsIdleCore)
	}
	return p.assignTask(t, p.selectWorker(t, needsIdleCore))
}

// maySpeculate reports whether enough cores idle for a task that is needed with the given probability.
func (p *placement) maySpeculate(probability float64) bool {
	if p.coreCount == 0 {
		p.countCores()
	}
	if p.coreCount-p.busyCoreCount > reservedCoreCount {
		return true
	}
	if len(p.jobs) == 0 { // No rehearsal could have a better use for the core.
		probability = max(probability, minSpeculationProbability)
	}
	// Rounds of replicates decide the longest waits, so a pair that is needed one time in four gets half of the cores.
	return probability >= minSpeculationProbability && float64(p.busyCoreCount) < math.Sqrt(probability)*float64(p.coreCount)
}

// countCores counts a core as busy if it executes a full run of at least p.priority, or loads the latest snapshot.
func (p *placement) countCores() {
	p.busyCoreCount = 0
	for _, w := range p.workers {
		if !w.takesTasks() {
			continue
		}
		p.coreCount += w.countCores()
		if w.isPreloading(p.getPreloadID()) {
			p.busyCoreCount += w.countCores()
		} else {
			p.busyCoreCount += min(w.countCores(), w.attemptCounts[getLevel(p.priority, false)][longUsage])
		}
	}
}

// selectHolder returns the least loaded holder of t's control that has room for t, or nil.
func (p *placement) selectHolder(t *task, needsIdleCore bool) (best *worker) {
	c := t.control
	if c.fullIn == p {
		return nil
	}
	c.fullIn, c.holderCoreCount = p, 0
	for _, w := range c.holders {
		if !w.takesTasks() {
			continue
		}
		c.holderCoreCount += w.countCores()
		load := w.computeLoad(p.level)
		if !w.hasCapacity(p.level, shortUsage) || needsIdleCore && load >= 1 {
			continue
		}
		c.fullIn = nil
		if needsIdleCore && p.countGroupAttempts(t, w) > 0 {
			continue
		}
		if p.mayExecute(t, w) && (best == nil || load < best.computeLoad(p.level)) {
			best = w
		}
	}
	return best
}

// addHolders starts tasks on idle cores of further workers, while the holders of their control need longer for
// the queued tasks than another worker needs to compute the control.
func (p *placement) addHolders(waiting []*task) {
	for _, t := range waiting {
		c := t.control
		// The holders' tasks may be far longer than predicted.
		stalledSeconds := min(p.now.Sub(t.readyAt), p.now.Sub(c.lastStart)).Seconds()
		if !c.isFinished() { // So may the control, on any worker.
			stalledSeconds = 0
		}
		if stalledSeconds+c.queuedSeconds/float64(max(1, c.holderCoreCount)) <= t.predictControlSeconds() {
			continue
		}
		if !p.assignTask(t, p.selectWorker(t, true)) {
			return
		}
	}
}

// mayExecute excludes a worker that has an attempt of t. After a failure, t also waits for the workers that are
// least likely to fail it again: those that fail at once are always free, and would use up every attempt.
func (p *placement) mayExecute(t *task, w *worker) bool {
	if t.copyIndex > 0 && w.controls[t.control] || t.findAttempt(w) != nil {
		return false
	}
	recordingID := t.input.getRecordingID()
	if !p.mayLoad(w, recordingID) || t.isVerdict() && !w.hasCapacityForVerdict(p.priority) {
		p.limitedTask = t
		return false
	}
	risk := t.rankFailureRisk(w)
	return risk == 0 || !slices.ContainsFunc(p.workers, func(other *worker) bool {
		// One failure may be transient, and a load may take minutes.
		isAwaited := t.failureCount > 1 || !other.isPreloading(recordingID)
		return isAwaited && other.takesTasks() && p.mayLoad(other, recordingID) && t.findAttempt(other) == nil && t.rankFailureRisk(other) < risk
	})
}

// rankFailureRisk orders the workers for the retry of t. It is 0 for all if t has not failed.
func (t *task) rankFailureRisk(w *worker) (risk int) {
	if t.lastFailedWorker == nil {
		return 0
	}
	if slices.Contains(t.failedWorkers, w) {
		risk++
	}
	if w.isFailing {
		risk += 2
	}
	if w.isFailing && w == t.lastFailedWorker {
		risk++
	}
	if t.exceededMemoryBytes > 0 && w.heartbeat.GetMemoryLimitBytes() <= t.exceededMemoryBytes {
		risk += 5
	}
	return risk
}

// countGroupAttempts returns 0 unless w divides the fleet of t. It then counts the attempts, of any priority, that execute
// or await runs in w's group, which executes one run at a time and never pauses it.
func (s *Scheduler) countGroupAttempts(t *task, w *worker) (count int) {
	if !w.dividesFleet(t) {
		return 0
	}
	index, _ := s.findWorkerIndex(w.address)
	groupStart := index - index%peerGroupSize
	for _, member := range s.workers[groupStart:min(groupStart+peerGroupSize, len(s.workers))] {
		counts := &member.attemptCounts[lastLevel]
		count += counts[longUsage] + counts[shortUsage] + counts[pacedUsage]
	}
	return count
}

// listAvailableWorkers omits the workers that are loading the recording, so its tasks go to those that finish first.
func (p *placement) listAvailableWorkers(recordingID string) []*worker {
	workers, isListed := p.available[recordingID]
	if isListed {
		return workers
	}
	for _, w := range p.workers {
		if w.takesTasks() && w.mayQueueFullRun(p.level) && !w.isPreloading(recordingID) {
			workers = append(workers, w)
		}
	}
	p.available[recordingID] = workers
	return workers
}

// selectWorker returns the best of a sample of the workers that have room for a full run of t, or nil.
func (p *placement) selectWorker(t *task, needsIdleCore bool) (best *worker) {
	recordingID := t.input.getRecordingID()
	workers := p.listAvailableWorkers(recordingID)
	comparedCount, hasAnyCapacity := 0, false
	for range workers {
		p.sampleOffset++
		w := workers[p.sampleOffset%len(workers)]
		if !w.mayQueueFullRun(p.level) || needsIdleCore && w.computeLoad(p.level) >= 1 {
			continue
		}
		hasAnyCapacity = true
		lacksPacedCapacity := t.isPaced() && !w.hasCapacity(p.level, pacedUsage)
		if !p.mayExecute(t, w) || lacksPacedCapacity || needsIdleCore && p.countGroupAttempts(t, w) > 0 {
			continue
		}
		if best == nil || p.compareWorkers(t, w, best) < 0 {
			best = w
		}
		comparedCount++
		if comparedCount >= maxComparedWorkers && p.countGroupAttempts(t, best) == 0 {
			break
		}
	}
	// Once a task has found no idle core, the later and less urgent ones get no shared core either.
	if !hasAnyCapacity {
		p.available[recordingID] = nil
	}
	return best
}

// placeFullRun assigns t, or another task of its queue, and avoids the transfer of a control's result if it can.
func (p *placement) placeFullRun(t *task, needsIdleCore bool) bool {
	// A full run executes beside its control, on another core.
	if t.control.awaitsItsTask(p.level) {
		p.placeTask(t.control.task, false)
	}
	free := p.selectWorker(t, needsIdleCore)
	if free == nil {
		return false
	}
	if holder := p.selectFreeHolder(t, free); holder != nil && p.countGroupAttempts(t, holder) <= p.countGroupAttempts(t, free) {
		return p.assignTask(t, holder)
	}
	return p.assignTask(cmp.Or(p.findLocalTask(t, free), t), free)
}

// selectFreeHolder returns the least loaded holder of t's control that has room for a full run, or nil. It pauses no
// run of the same priority if other, which has room too, would not.
func (p *placement) selectFreeHolder(t *task, other *worker) (best *worker) {
	level := getLevel(p.priority, false)
	if !other.hasCapacity(level, longUsage) {
		level = p.level
	}
	for _, w := range t.control.holders {
		// A full run would halve the speed of the differential runs on a single core.
		hasCapacity := w.hasCapacity(level, longUsage) && (w.countCores() > 1 || w.computeLoad(level) == 0) ||
			!other.hasCapacity(level, longUsage) && w.mayQueueFullRun(level)
		if hasCapacity && w.takesTasks() && p.mayExecute(t, w) && (best == nil || w.computeLoad(p.level) < best.computeLoad(p.level)) {
			best = w
		}
	}
	return best
}

// findLocalTask returns an equally probable task in the queue of t for which w would fetch no result, or nil.
func (p *placement) findLocalTask(t *task, w *worker) *task {
	// These decide the first failing verdict.
	if t.scenario.IsFaultFree {
		return nil
	}
	for _, other := range (*t.queue)[:min(len(*t.queue), maxLookahead)] {
		if other.getLevelIn(other.owner) != t.getLevelIn(t.owner) || other.control == nil || other.isDifferential() || other.probability != t.probability || other.readyAt.After(p.now) {
			continue
		}
		isLocal := w.controls[other.control]
		if other.isControl() {
			isLocal = other.control.findHolder() == nil && other.firstControlID == ""
		}
		if isLocal && p.mayExecute(other, w) {
			return other
		}
	}
	return nil
}

// compareWorkers prefers a worker that has t's snapshot, then the less busy group, then the lower load, and then fewer control logs per
// core, which spreads the controls and keeps full runs off their holders. Among equals it prefers the faster machine.
func (p *placement) compareWorkers(t *task, a, b *worker) int {
	if hasSnapshot := a.hasSnapshot(t.input.getRecordingID()); hasSnapshot != b.hasSnapshot(t.input.getRecordingID()) {
		if hasSnapshot {
			return -1
		}
		return 1
	}
	return cmp.Or(
		cmp.Compare(p.countGroupAttempts(t, a), p.countGroupAttempts(t, b)),
		cmp.Compare(a.countSpareAttempts(p.level), b.countSpareAttempts(p.level)),
		cmp.Compare(a.computeLoad(p.level), b.computeLoad(p.level)),
		cmp.Compare(a.computeLoad(lastLevel), b.computeLoad(lastLevel)),
		cmp.Compare(len(a.controls)*b.countCores(), len(b.controls)*a.countCores()),
		cmp.Compare(len(a.attempts), len(b.attempts)),
		cmp.Compare(a.heartbeat.GetDecodeSeconds(), b.heartbeat.GetDecodeSeconds()),
	)
}

// assignTask starts an attempt of t on w, unless w is nil.
func (p *placement) assignTask(t *task, w *worker) bool {
	if w == nil {
		return false
	}
	p.counters.Assignments++
	if len(t.attempts) > 0 {
		p.counters.DuplicateAttempts++
	}
	wasHolder := w.controls[t.control]
	a := p.startAttempt(p.now, t, w)
	if a.usage == longUsage {
		p.busyCoreCount++
		t.owner.fullRunCount++
	}
	if a.holdsControl && !wasHolder {
		p.counters.ColdAssignments++
	}
	p.offerToGroups(a)
	p.sendAssignment(a)
	return true
}
