package timewarp

import (
	"fmt"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
)

const (
	stepRecordBytes = 32
	handleBytes     = 4
	// maxSaveInterval bounds coast-forward. An LP reaches it only if its state has at least
	// stateBytesPerStep bytes per step of the interval: small states are cheaper to save than to replay.
	maxSaveInterval   = 64
	stateBytesPerStep = 16
)

// stepRecord describes one logged step. Its counts delimit the step's part of the history's arrays.
type stepRecord struct {
	time sim.Time
	// traceCheck is one lane of the LP's trace hash before the step. It verifies coast-forward.
	traceCheck                         uint64
	inputCount, outputCount, callCount int32
	// snapshotSize is the length of the snapshot taken before the step, or 0 if there is none.
	snapshotSize int32
}

// history holds what is needed to undo an LP's latest steps. The first step has a snapshot.
type history struct {
	// saveInterval grows by one per saved state and halves per rollback, so it settles near the
	// optimum, the inverse square root of the rollback probability.
	saveInterval, stepsUntilSave int32

	steps []stepRecord
	// handles holds each step's inputs, followed by its outputs if the step was speculative.
	handles   []int32
	snapshots []byte
	calls     []sim.Call
}

// historyOffsets addresses the data of one step in the arrays of a history.
type historyOffsets struct{ handle, snapshot, call int }

func (o *historyOffsets) skipStep(step *stepRecord) {
	o.handle += int(step.inputCount + step.outputCount)
	o.snapshot += int(step.snapshotSize)
	o.call += int(step.callCount)
}

func (o *historyOffsets) rewindStep(step *stepRecord) {
	o.handle -= int(step.inputCount + step.outputCount)
	o.snapshot -= int(step.snapshotSize)
	o.call -= int(step.callCount)
}

// measureArrays returns the bytes in use, except those of calls.
func (h *history) measureArrays() int64 {
	return int64(len(h.steps)*stepRecordBytes + len(h.handles)*handleBytes + len(h.snapshots))
}

func measureCalls(calls []sim.Call) (size int64) {
	for index := range calls {
		size += int64(len(calls[index].Request) + len(calls[index].Reply))
	}
	return size
}

// logStep appends the step at now, with p.inputs, to the history of lp.
func (p *Partition) logStep(lp *localLP, now sim.Time, saveState bool) {
	step := stepRecord{time: now, traceCheck: lp.Counters.Hash.Left, inputCount: int32(len(p.inputs))}
	if saveState {
		p.collectFossils(lp)
		start := len(lp.snapshots)
		lp.snapshots = lp.AppendSnapshot(lp.snapshots)
		step.snapshotSize = int32(len(lp.snapshots) - start)
		p.stats.StatesSaved++
		lp.saveInterval = min(lp.saveInterval+1, (step.snapshotSize-sim.SnapshotHeaderSize)/stateBytesPerStep, maxSaveInterval)
		if lp.stepsUntilSave = lp.saveInterval; p.options.StateSaveInterval > 0 {
			lp.stepsUntilSave = int32(p.options.StateSaveInterval)
		}
	}
	lp.stepsUntilSave--
	lp.steps = append(lp.steps, step)
	lp.handles = append(lp.handles, p.inputs...)
	p.historyBytes += int64(stepRecordBytes + step.inputCount*handleBytes + step.snapshotSize)
}

// logOutput adds an output, with one reference, to the current step of lp.
func (p *Partition) logOutput(lp *localLP, handle int32) {
	lp.handles = append(lp.handles, handle)
	lp.steps[len(lp.steps)-1].outputCount++
	p.historyBytes += handleBytes
}

// logCalls keeps the calls of a logged step for coast-forward, and commits those of any other step.
func (p *Partition) logCalls(lp *localLP, calls []sim.Call) {
	if !lp.logging {
		p.executor.CommitCalls(calls)
		return
	}
	lp.calls = append(lp.calls, calls...)
	lp.steps[len(lp.steps)-1].callCount = int32(len(calls))
	p.historyBytes += measureCalls(calls)
}

// rollBackLP undoes the steps of lp at or after target. Their inputs will be executed again, and
// their outputs await lazy cancellation.
func (p *Partition) rollBackLP(lp *localLP, target sim.Time) error {
	if lp.committedStepTime >= target {
		return fmt.Errorf("causality violation: LP %d must roll back to %d but has committed time %d",
			lp.ID, target, lp.committedStepTime)
	}
	keptCount, sizeBefore, eventsBefore := len(lp.steps), lp.measureArrays(), lp.Counters.EventCount
	end := historyOffsets{handle: len(lp.handles), snapshot: len(lp.snapshots), call: len(lp.calls)}
	for ; keptCount > 0 && lp.steps[keptCount-1].time >= target; keptCount-- {
		step := &lp.steps[keptCount-1]
		end.rewindStep(step)
		handles := lp.handles[end.handle:]
		lp.redoInputs = appendReversed(lp.redoInputs, handles[:step.inputCount])
		lp.lazyOutputs = appendReversed(lp.lazyOutputs, handles[step.inputCount:][:step.outputCount])
	}
	if err := p.reconstructState(lp, keptCount, end); err != nil {
		return err
	}
	if lp.lastStepTime = lp.committedStepTime; keptCount > 0 {
		lp.lastStepTime = lp.steps[keptCount-1].time
	}
	p.historyBytes -= measureCalls(lp.calls[end.call:])
	lp.steps, lp.handles, lp.snapshots = lp.steps[:keptCount], lp.handles[:end.handle], lp.snapshots[:end.snapshot]
	lp.calls = slices.Delete(lp.calls, end.call, len(lp.calls))
	p.historyBytes -= sizeBefore - lp.measureArrays()
	lp.saveInterval, lp.stepsUntilSave = lp.saveInterval/2, 0
	p.stats.Rollbacks++
	p.throttle.undoneCount += eventsBefore - lp.Counters.EventCount
	return nil
}

func appendReversed(stack, handles []int32) []int32 {
	for _, handle := range slices.Backward(handles) {
		stack = append(stack, handle)
	}
	return stack
}

// reconstructState puts lp in its state before step stepIndex, whose data is at offsets: it restores
// the latest snapshot up to that step and coasts forward.
func (p *Partition) reconstructState(lp *localLP, stepIndex int, offsets historyOffsets) error {
	first := stepIndex
	for lp.steps[first].snapshotSize == 0 {
		first--
		offsets.rewindStep(&lp.steps[first])
	}
	snapshot := lp.snapshots[offsets.snapshot:][:lp.steps[first].snapshotSize]
	if err := lp.RestoreSnapshot(snapshot, lp.steps[first].time); err != nil {
		return err
	}
	for index := first; index < stepIndex; index++ {
		step := &lp.steps[index]
		p.copyToInbox(lp.handles[offsets.handle:][:step.inputCount])
		if err := p.executor.Replay(&lp.Process, step.time, p.inbox, lp.calls[offsets.call:][:step.callCount]); err != nil {
			return err
		}
		offsets.skipStep(step)
	}
	if lp.Counters.Hash.Left != lp.steps[stepIndex].traceCheck {
		return fmt.Errorf("LP %d is not deterministic: its trace from virtual time %d to %d differs in coast-forward",
			lp.ID, lp.steps[first].time, lp.steps[stepIndex].time)
	}
	return nil
}

// RollBack undoes all steps at or after target, or after the earliest later time at which that is
// consistent with GVT. It never changes the result. Tests use it to force rollbacks.
func (p *Partition) RollBack(target sim.Time) error {
	return p.rollBackAll(max(target, p.safeTime, p.gvt.bounds.minimum, p.gvt.reportedMinimum))
}

func (p *Partition) rollBackAll(target sim.Time) error {
	for index := range p.lps {
		if lp := &p.lps[index]; lp.lastStepTime >= target {
			if err := p.rollBackLP(lp, target); err != nil {
				return err
			}
			p.scheduleVisit(lp)
		}
	}
	return nil
}

// collectFossils discards the steps of lp that are committed and not needed for coast-forward.
func (p *Partition) collectFossils(lp *localLP) {
	commitTime, count := min(p.gvt.bounds.minimum, p.cutTime), len(lp.steps)
	if lp.lastStepTime >= commitTime {
		count = 0
		for index := 1; index < len(lp.steps) && lp.steps[index-1].time < commitTime; index++ {
			if lp.steps[index].snapshotSize > 0 {
				count = index
			}
		}
	}
	if count > 0 {
		p.discardSteps(lp, count)
	}
}

// collectAllFossils sweeps every LP. An active LP collects its own fossils when it saves its state,
// so a sweep is needed only under memory pressure, and to commit calls.
func (p *Partition) collectAllFossils() {
	for index := range p.lps {
		p.collectFossils(&p.lps[index])
	}
}

// discardSteps commits and removes the first count steps, at least one, of the history of lp.
func (p *Partition) discardSteps(lp *localLP, count int) {
	var end historyOffsets
	for index := range count {
		end.skipStep(&lp.steps[index])
	}
	lp.committedStepTime = lp.steps[count-1].time
	p.store.releaseAll(lp.handles[:end.handle])
	if end.call > 0 {
		p.executor.CommitCalls(lp.calls[:end.call])
		p.historyBytes -= measureCalls(lp.calls[:end.call])
		lp.calls = slices.Delete(lp.calls, 0, end.call)
	}
	p.historyBytes -= int64(count*stepRecordBytes + end.handle*handleBytes + end.snapshot)
	lp.steps = removePrefix(lp.steps, count)
	lp.handles = removePrefix(lp.handles, end.handle)
	lp.snapshots = removePrefix(lp.snapshots, end.snapshot)
	if len(lp.steps) == 0 {
		lp.stepsUntilSave = 0
	}
}

// removePrefix is slices.Delete for pointer-free elements: it does not clear the vacated tail.
func removePrefix[T any](elements []T, count int) []T {
	if count == len(elements) {
		return elements[:0]
	}
	return elements[:copy(elements, elements[count:])]
}
