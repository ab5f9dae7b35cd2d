package timewarp

import (
	"fmt"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
)

// undoneSteps holds the events of an LP's rolled-back steps, as stacks with the earliest on top.
// The inputs are executed again. The outputs are cancelled only if they are not sent again.
type undoneSteps struct {
	inputs, outputs []sim.Event
}

// acquireUndoneSteps returns the stacks of lp. An LP without any gets the most recently emptied
// ones, which are still in the cache.
func (p *Partition) acquireUndoneSteps(lp *localLP) *undoneSteps {
	index, last := p.getLocalIndex(lp), len(p.freeUndone)-1
	switch {
	case lp.hasUndoneSteps:
	case last >= 0:
		p.undone[index], p.freeUndone = p.freeUndone[last], p.freeUndone[:last]
	default:
		p.undone[index] = &undoneSteps{}
	}
	lp.hasUndoneSteps = true
	return p.undone[index]
}

func appendReversed(stack, events []sim.Event) []sim.Event {
	for index := range slices.Backward(events) {
		stack = append(stack, events[index])
	}
	return stack
}

// rollBackLP undoes the steps of lp at or after target, of which there is at least one.
func (p *Partition) rollBackLP(lp *localLP, target sim.Time) error {
	undone, eventCount := p.acquireUndoneSteps(lp), lp.Counters.EventCount
	var earliest stepLink
	for lp.lastStep.time >= target {
		if earliest = lp.lastStep; earliest.segment == unloggedSegment {
			return fmt.Errorf("causality violation: LP %d must roll back to %d but has committed time %d", lp.ID, target, earliest.time)
		}
		segment, step := p.history.getStep(earliest)
		undone.inputs = appendReversed(undone.inputs, selectRange(segment.events, step.inputs))
		undone.outputs = appendReversed(undone.outputs, selectRange(segment.events, step.outputs))
		lp.lastStep, step.calls = step.previous, indexRange{}
	}
	if err := p.reconstructState(lp, earliest); err != nil {
		return err
	}
	lp.saveInterval, lp.stepsUntilSave = lp.saveInterval/2, 0
	p.stats.Rollbacks++
	if p.history.segments[earliest.segment].generation >= p.throttle.shrinkGeneration {
		p.throttle.undoneCount += eventCount - lp.Counters.EventCount
	}
	return nil
}

// reconstructState puts lp in its state before the step of link: it restores the latest snapshot up
// to that step and coasts forward.
func (p *Partition) reconstructState(lp *localLP, link stepLink) error {
	segment, target := p.history.getStep(link)
	saved, savedTime := target, link.time
	for p.coastSteps = p.coastSteps[:0]; saved.snapshot.end == 0; saved = &segment.steps[saved.previous.index] {
		p.coastSteps, savedTime = append(p.coastSteps, saved.previous), saved.previous.time
	}
	if err := lp.RestoreSnapshot(selectRange(segment.snapshots, saved.snapshot), savedTime); err != nil {
		return err
	}
	for _, coasted := range slices.Backward(p.coastSteps) {
		step := &segment.steps[coasted.index]
		err := p.executor.Replay(&lp.Process, coasted.time, selectRange(segment.events, step.inputs), selectRange(segment.calls, step.calls))
		if err != nil {
			return err
		}
	}
	if lp.Counters.Hash.Left != target.traceCheck {
		return fmt.Errorf("LP %d is not deterministic: its trace from virtual time %d to %d differs in coast-forward", lp.ID, savedTime, link.time)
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
		if lp := &p.lps[index]; lp.lastStep.time >= target {
			if err := p.rollBackLP(lp, target); err != nil {
				return err
			}
			p.scheduleVisit(lp)
		}
	}
	for _, segment := range p.history.segments {
		segment.maxTime = min(segment.maxTime, target-1)
	}
	return nil
}

// appendUndoneInputs moves the rolled-back inputs of lp at now that are not cancelled to events,
// and sorts them together with the new inputs, events[start:].
func (p *Partition) appendUndoneInputs(events []sim.Event, start int, lp *localLP, now sim.Time) []sim.Event {
	undone, newEnd := p.undone[p.getLocalIndex(lp)], len(events)
	for top := len(undone.inputs) - 1; top >= 0 && undone.inputs[top].ReceiveTime == now; top-- {
		if !p.isCancelled(&undone.inputs[top]) {
			events = append(events, undone.inputs[top])
		}
		undone.inputs = undone.inputs[:top]
	}
	if start < newEnd && newEnd < len(events) {
		p.sorter.SortEvents(events[start:])
	}
	return events
}

// resendLazily compares the outputs of the step of lp at now with those that it had sent at now
// before a rollback. It cancels those that it no longer sends and sends only the new ones.
func (p *Partition) resendLazily(lp *localLP, now sim.Time, outputs []sim.Event) {
	undone := p.undone[p.getLocalIndex(lp)]
	for top := len(undone.outputs) - 1; top >= 0 && undone.outputs[top].SendTime == now; top-- {
		previous := &undone.outputs[top]
		for ; len(outputs) > 0 && sim.CompareEvents(&outputs[0], previous) < 0; outputs = outputs[1:] {
			p.sendEvent(&outputs[0])
		}
		if len(outputs) > 0 && outputs[0] == *previous {
			outputs = outputs[1:]
			p.stats.LazyHits++
		} else {
			p.sendAntiMessage(previous)
		}
		undone.outputs = undone.outputs[:top]
	}
	for index := range outputs {
		p.sendEvent(&outputs[index])
	}
	if len(undone.inputs)+len(undone.outputs) == 0 {
		lp.hasUndoneSteps, p.undone[p.getLocalIndex(lp)], p.freeUndone = false, nil, append(p.freeUndone, undone)
	}
}

// getNextTime returns the time of the earliest rolled-back step with an event. Its outputs must be
// resolved at that time even if the LP no longer has a step then.
func (u *undoneSteps) getNextTime() sim.Time {
	next := sim.Never
	if top := len(u.inputs) - 1; top >= 0 {
		next = u.inputs[top].ReceiveTime
	}
	if top := len(u.outputs) - 1; top >= 0 {
		next = min(next, u.outputs[top].SendTime)
	}
	return next
}
