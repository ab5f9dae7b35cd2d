package scheduler

import (
	"slices"
	"time"
)

// slotKind is the capacity of a worker that an attempt occupies.
type slotKind int

const (
	// A worker has one coreSlot per core.
	coreSlot slotKind = iota
	// A worker has one spareSlot, so that a short task need not wait for long ones to end.
	spareSlot
	// A paced task mostly sleeps, for minutes, and must not keep other tasks waiting.
	pacedSlot
	// A task that waits for other workers' runs occupies no core.
	waitingSlot
	slotKindCount

	// pacedSlotsPerCore bounds the memory of paced tasks.
	pacedSlotsPerCore = 8
	// A task of longTaskSeconds gains nothing from starting before a core is free, and delays the task that has it.
	longTaskSeconds = 0.25
)

func (t *task) selectSlot(w *worker) slotKind {
	switch {
	case t.isPaced():
		return pacedSlot
	case w.usedSlots[coreSlot] < w.countCores():
		return coreSlot
	default:
		return spareSlot
	}
}

// canStartOn reports whether w has a free core for an attempt of t.
func (t *task) canStartOn(w *worker) bool {
	hasPacedSlot := w.usedSlots[pacedSlot] < pacedSlotsPerCore*w.countCores()
	return w.hasFreeSlot() && (hasPacedSlot || !t.isPaced()) && t.findAttempt(w) == nil
}

// isDifferential reports whether t executes only the few LPs that its change reaches.
func (t *task) isDifferential() bool {
	options := t.input.Options
	return len(t.rehearsals) > 0 && !t.input.IsFleetWide && !t.expectsViolation && !options.NoReuse && options.Partitions == 0 && !t.isPaced()
}

// promoteSpareAttempts gives a free core to the long attempt that already uses it from the spare slot.
func (s *Scheduler) promoteSpareAttempts(now time.Time) {
	for _, w := range s.workers {
		if w.usedSlots[spareSlot] == 0 || !w.hasFreeSlot() {
			continue
		}
		for _, a := range w.attempts {
			if a.slot == spareSlot && now.Sub(a.startedAt).Seconds() > longTaskSeconds {
				a.moveToSlot(coreSlot)
			}
		}
	}
}

func (a *attempt) moveToSlot(slot slotKind) {
	a.worker.usedSlots[a.slot]--
	a.slot = slot
	a.worker.usedSlots[slot]++
}

// fillSpareSlots starts differential tasks that got no core on workers that have their control run.
func (p *placement) fillSpareSlots() {
	cursors := map[*snapshotAffinity]int{}
	for _, f := range slices.SortedStableFunc(slices.Values(p.scheduler.flows), compareFlows) {
		for index := 0; index < min(len(f.queue), maxDeferredTasks); index++ {
			t := f.queue[index]
			if t.group.fullIn == p || !t.isDifferential() || t.lastFailedWorker != nil || t.readyAt.After(p.now) {
				continue
			}
			if p.startTask(t, p.findSpareSlot(t, cursors)) {
				index--
			} else {
				t.group.fullIn = p
			}
		}
	}
}

// shouldAwaitOtherHolder reports whether t had better take the next free core of any holder than w's spare slot.
// Some differential runs of a long control are long too, and two of them must not share a core.
func (t *task) shouldAwaitOtherHolder(w *worker) bool {
	if t.cost.control.value < minHolderCount*secondsPerHolder || t.group.countResponsiveHolders() < minHolderCount {
		return false
	}
	siblingCount := 0
	for _, a := range w.attempts {
		if a.task.group == t.group && a.slot == coreSlot {
			siblingCount++
		}
	}
	return siblingCount >= w.countCores()
}

// findSpareSlot returns a worker for t, or nil. cursors holds, per snapshot, the index of the
// first worker that the calls of this step have not passed.
func (p *placement) findSpareSlot(t *task, cursors map[*snapshotAffinity]int) *worker {
	hasSpareSlot := func(w *worker) bool { return w.usedSlots[spareSlot] == 0 && w.takesTasks() && !w.speed.isSlow }
	if t.hasAffinity() {
		for _, held := range t.group.holdings {
			if held.isReady && hasSpareSlot(held.worker) && !t.shouldAwaitOtherHolder(held.worker) {
				return held.worker
			}
		}
		return nil
	}
	secondsUntilFreeCore := t.predictRunSeconds() / float64(max(1, p.scheduler.activeWorkerCount))
	if t.predictSeconds(true) > max(longTaskSeconds, secondsUntilFreeCore) {
		return nil
	}
	// A relative scenario's control run is a difference from the fault-free one, which every holder has.
	// It does not slow down a control run, for which other tasks wait.
	computesControl := func(a *attempt) bool { return a.computesControl }
	snapshot, workers := t.group.snapshot, p.scheduler.workers
	for index := cursors[snapshot]; index < len(workers); index++ {
		if w := workers[index]; hasSpareSlot(w) && snapshot.heldSeconds[w] > 0 && !slices.ContainsFunc(w.attempts, computesControl) {
			cursors[snapshot] = index + 1
			return w
		}
	}
	cursors[snapshot] = len(workers)
	return nil
}
