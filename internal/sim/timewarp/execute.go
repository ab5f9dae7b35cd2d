package timewarp

import (
	"slices"

	"github.com/kobaltline/twin/internal/base/prefetch"
	"github.com/kobaltline/twin/internal/sim"
)

const (
	// maxSaveInterval bounds coast-forward. An LP reaches it only if its state has at least
	// stateBytesPerStep bytes per step of the interval: small states are cheaper to save than to replay.
	maxSaveInterval   = 64
	stateBytesPerStep = 16
)

// localLP is an LP of this partition with the data that every step uses. It fills two cache lines.
type localLP struct {
	sim.Process
	// lastStep is the latest step that is not rolled back. Its time is -1 if there is none.
	lastStep stepLink
	// generation is the history's generation at the latest saved state.
	generation uint32
	// saveInterval grows by one per saved state, up to maxInterval, and halves per rollback, so it
	// settles near the optimum, the inverse square root of the rollback probability.
	saveInterval, maxInterval, stepsUntilSave int8
	hasUndoneSteps                            bool
}

func (p *Partition) getLocalIndex(lp *localLP) int32 { return p.routes.locations[lp.ID] }

// executeTime visits every LP that has an event, an anti-message, a timer or an undone step at now.
func (p *Partition) executeTime(now sim.Time) error {
	if p.queue.IsPreviewDue() {
		p.prefetchVisits()
	}
	var err error
	if p.items = p.queue.PopEarliest(p.items[:0]); len(p.items) == 1 && p.items[0]>>antiMessageShift == 0 {
		err = p.deliverEvent(p.items[0], now)
	} else {
		err = p.deliverItems(p.items, now)
	}
	if err == nil && p.executor.HasSuspended() {
		err = p.executor.ResumeSuspended(func(process *sim.Process, outputs []sim.Event, calls []sim.Call) {
			lp := &p.lps[p.routes.locations[process.ID]]
			p.completeStep(lp, now, outputs, calls)
			p.scheduleVisit(lp)
		})
	}
	if p.history.isSegmentFull() {
		p.history.closeSegment()
	}
	return err
}

// deliverEvent visits the receivers of the only item at now, which needs no sorting or grouping.
func (p *Partition) deliverEvent(handle int32, now sim.Time) error {
	for _, index := range p.listLocalReceivers(p.pool.Get(handle).Target) {
		if err := p.visitLP(index, now, p.pool.GetSlice(handle)); err != nil {
			return err
		}
	}
	p.pool.Release(handle)
	return nil
}

// deliverItems visits the LPs that the queue's items at now concern.
func (p *Partition) deliverItems(items []int32, now sim.Time) error {
	handles := p.annihilate(p.inboxes.ActivateTimers(items, p.visitTimes, now))
	for _, handle := range p.antiMessages {
		for _, index := range p.listLocalReceivers(p.pool.Get(handle).Target) {
			p.inboxes.Activate(index)
		}
	}
	active := p.inboxes.DeliverEvents(&p.pool, handles, p.listLocalReceivers)
	describeStep := func(index int32) (*sim.Process, sim.KindSet) {
		prefetch.AddValue(&p.prefetches, &p.visitTimes[index])
		return &p.lps[index].Process, p.inboxes.PrefetchEvents(&p.prefetches, index)
	}
	for group := range slices.Chunk(active, sim.PrefetchGroupSize) {
		sim.PrefetchSteps(&p.prefetches, now, group, describeStep)
		for _, index := range group {
			if err := p.visitLP(index, now, p.inboxes.ListEvents(index)); err != nil {
				return err
			}
		}
	}
	p.inboxes.Reset()
	p.pool.ReleaseAll(handles)
	p.pool.ReleaseAll(p.antiMessages)
	p.antiMessages = p.antiMessages[:0]
	return nil
}

// prefetchVisits loads upcoming events and their receivers into the cache. Each loop follows one
// more pointer for the whole batch, so that its cache misses overlap.
func (p *Partition) prefetchVisits() {
	p.items = p.queue.AppendPreview(p.items[:0])
	ids := p.items[:0]
	for _, item := range p.items {
		if item>>antiMessageShift == 0 && !p.pool.Get(item).Target.IsTopic() {
			ids = append(ids, int32(p.pool.Get(item).Target.LP()))
		}
	}
	indexes := ids[:0]
	for _, id := range ids {
		if index := p.routes.locations[id]; index >= 0 {
			indexes = append(indexes, index)
			prefetch.Value(&p.lps[index])
		}
	}
	for _, index := range indexes {
		prefetch.DynamicValue(p.lps[index].LP)
	}
}

func (p *Partition) listLocalReceivers(target sim.Target) []int32 {
	localLPs, _ := p.routes.resolve(target)
	return localLPs
}

// visitLP rolls an LP back if it is already past now, and executes its step at now if it has one.
// Stragglers and anti-messages thus take effect when they reach the front of the queue, so an LP
// rolls back once for a whole batch of them. inbox holds the LP's new events.
func (p *Partition) visitLP(index int32, now sim.Time, inbox []sim.Event) error {
	p.visitCount++
	lp := &p.lps[index]
	if lp.lastStep.time >= now {
		if err := p.rollBackLP(lp, now); err != nil {
			return err
		}
	}
	segment, wakeTime, hadUndoneSteps := p.history.current, lp.WakeTime, lp.hasUndoneSteps
	start := len(segment.events)
	if hadUndoneSteps {
		segment.events = p.appendUndoneInputs(append(segment.events, inbox...), start, lp, now)
		inbox = segment.events[start:]
	}
	if len(inbox) == 0 && lp.WakeTime != now {
		p.sendOutputs(lp, now, nil)
		p.scheduleVisit(lp)
		return nil
	}
	// A safe step is logged only to extend a usable snapshot, which is cheaper than a new one later.
	if saveDue := lp.stepsUntilSave <= 0 || lp.generation != p.history.generation; now >= p.safeTime || !saveDue {
		if !hadUndoneSteps {
			segment.events = append(segment.events, inbox...)
		}
		p.logStep(lp, now, indexRange{int32(start), int32(len(segment.events))}, saveDue)
	} else {
		lp.lastStep, segment.events = stepLink{time: now, segment: unloggedSegment}, segment.events[:start]
	}
	sampled := p.sampler.begin()
	if outputs, completed := p.executor.Step(&lp.Process, now, inbox); completed {
		p.completeStep(lp, now, outputs, nil)
		if hadUndoneSteps || lp.WakeTime != wakeTime {
			p.scheduleVisit(lp)
		}
	}
	if sampled {
		p.sampler.end(&p.costs[index], len(inbox))
	}
	return nil
}

// logStep appends the step of lp at now to the history.
func (p *Partition) logStep(lp *localLP, now sim.Time, inputs indexRange, saveState bool) {
	segment := p.history.current
	segment.steps = append(segment.steps, stepRecord{})
	step := &segment.steps[len(segment.steps)-1]
	step.previous, step.traceCheck, step.inputs = lp.lastStep, lp.Counters.Hash.Left, inputs
	lp.lastStep = stepLink{time: now, segment: p.history.currentIndex, index: int32(len(segment.steps) - 1)}
	if saveState {
		start := len(segment.snapshots)
		segment.snapshots = lp.AppendSnapshot(segment.snapshots)
		step.snapshot = indexRange{int32(start), int32(len(segment.snapshots))}
		p.stats.StatesSaved++
		stateSize := len(segment.snapshots) - start - sim.SnapshotHeaderSize
		lp.generation, lp.maxInterval = p.history.generation, int8(min(max(stateSize/stateBytesPerStep, 1), maxSaveInterval))
		if lp.saveInterval = min(lp.saveInterval+1, lp.maxInterval); p.options.StateSaveInterval > 0 {
			lp.saveInterval = int8(min(p.options.StateSaveInterval, maxSaveInterval))
		}
		lp.stepsUntilSave = lp.saveInterval
	}
	lp.stepsUntilSave--
	segment.maxTime = max(segment.maxTime, now)
	segment.load += int(maxSaveInterval / uint8(lp.maxInterval))
}

// completeStep logs and sends the outputs of the step of lp at now. It keeps the calls of a logged
// step for coast-forward, and commits those of any other step.
func (p *Partition) completeStep(lp *localLP, now sim.Time, outputs []sim.Event, calls []sim.Call) {
	if lp.lastStep.segment == unloggedSegment {
		p.executor.CommitCalls(calls)
	} else {
		segment, step := p.history.getStep(lp.lastStep)
		step.outputs = appendRange(&segment.events, outputs)
		if len(calls) > 0 {
			step.calls = appendRange(&segment.calls, calls)
		}
		for index := range calls {
			segment.callBytes += len(calls[index].Request) + len(calls[index].Reply)
		}
	}
	p.sendOutputs(lp, now, outputs)
}

func (p *Partition) sendOutputs(lp *localLP, now sim.Time, outputs []sim.Event) {
	if lp.hasUndoneSteps {
		p.routeOutbox() // An event must precede its anti-message.
		p.resendLazily(lp, now, outputs)
		return
	}
	for index := range outputs {
		p.outbox = append(p.outbox, outputs[index])
		p.outboxTime = min(p.outboxTime, outputs[index].ReceiveTime)
		p.routes.prefetchRoute(outputs[index].Target)
	}
}

// scheduleVisit queues the next visit of lp, for its timer or for an undone step.
func (p *Partition) scheduleVisit(lp *localLP) {
	index, next := p.getLocalIndex(lp), lp.WakeTime
	if lp.hasUndoneSteps {
		next = min(next, p.undone[index].getNextTime())
	}
	if next != p.visitTimes[index] {
		if p.visitTimes[index] = next; next < p.model.EndTime {
			p.queue.Push(next, ^index)
		}
	}
}
