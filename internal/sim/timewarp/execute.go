package timewarp

import (
	"slices"

	"github.com/kobaltline/twin/internal/sim"
)

// localLP is an LP of this partition with its rollback data.
type localLP struct {
	sim.Process
	index int32
	// logging is true if the current step is recorded in history.
	logging bool
	// lastStepTime is the time of the latest step that is not rolled back, and committedStepTime that
	// of the latest step that is not in history. They are -1 if there is none.
	lastStepTime, committedStepTime sim.Time
	// costNanoseconds estimates the execution time of all steps, from sampleCount timed ones.
	costNanoseconds, sampleCount int64
	// redoInputs holds the inputs of rolled-back steps, and lazyOutputs their outputs, which are
	// cancelled only if they are not sent again. Both are stacks with the earliest event on top.
	redoInputs, lazyOutputs []int32
	history
}

// executeTime visits every LP that has an event, a cancellation, a timer or a lazy output at now.
func (p *Partition) executeTime(now sim.Time) error {
	handles := p.fillInboxes(now)
	active := p.inboxes.ListActive()
	p.visitCount += int64(len(active))
	for _, index := range active {
		if err := p.visitLP(&p.lps[index], now); err != nil {
			return err
		}
	}
	p.inboxes.Reset()
	p.store.releaseAll(handles)
	return p.executor.ResumeSuspended(func(process *sim.Process, outputs []sim.Event, calls []sim.Call) {
		localLPs, _ := p.routes.resolve(sim.LPTarget(process.ID))
		p.completeStep(&p.lps[localLPs[0]], now, outputs, calls)
	})
}

// fillInboxes fans the queue's items at now out to the local LPs and returns the event handles.
func (p *Partition) fillInboxes(now sim.Time) []int32 {
	p.items = p.queue.PopEarliest(p.items[:0])
	handles := p.inboxes.ActivateTimers(p.items, p.visitTimes, now)
	p.store.pool.SortHandles(handles)
	for _, handle := range slices.Backward(handles) {
		localLPs, _ := p.routes.resolve(p.store.pool.Get(handle).Target)
		switch status := &p.store.statuses[handle]; {
		case !status.cancelled:
			status.delivered = true
			p.inboxes.PrependAll(localLPs, handle)
		case status.delivered:
			for _, index := range localLPs {
				p.inboxes.Activate(index)
			}
		}
	}
	return handles
}

// visitLP rolls lp back if it is already past now, and executes its step at now if it has one.
// Stragglers and cancellations thus take effect when they reach the front of the queue, so an LP
// rolls back once for a whole batch of them.
func (p *Partition) visitLP(lp *localLP, now sim.Time) error {
	if lp.lastStepTime >= now {
		if err := p.rollBackLP(lp, now); err != nil {
			return err
		}
	}
	saveDue := lp.stepsUntilSave <= 0
	// A safe step extends a usable history, which is cheaper than saving the state again later.
	lp.logging = now >= p.safeTime || !saveDue
	if lp.logging || len(lp.redoInputs) > 0 {
		p.collectInputs(lp, now)
	} else {
		p.inputs, p.inbox = p.inputs[:0], p.inboxes.AppendEvents(p.inbox[:0], lp.index, &p.store.pool)
	}
	if len(p.inbox) == 0 && lp.WakeTime != now {
		p.completeStep(lp, now, nil, nil)
		return nil
	}
	if lp.logging {
		p.logStep(lp, now, saveDue)
	} else {
		p.store.releaseAll(p.inputs)
		if len(lp.steps) > 0 {
			p.discardSteps(lp, len(lp.steps))
		}
		lp.committedStepTime = now
	}
	lp.lastStepTime = now
	sampled := p.sampler.begin()
	outputs, completed := p.executor.Step(&lp.Process, now, p.inbox)
	if completed {
		p.completeStep(lp, now, outputs, nil)
	}
	if sampled {
		p.sampler.end(lp, len(p.inbox))
	}
	return nil
}

// collectInputs merges the new and the rolled-back inputs of lp at now into p.inputs, which then
// holds one reference to each, and copies the events to p.inbox.
func (p *Partition) collectInputs(lp *localLP, now sim.Time) {
	inputs := p.inboxes.AppendHandles(p.inputs[:0], lp.index)
	for _, handle := range inputs {
		p.store.retain(handle)
	}
	newCount := len(inputs)
	for top := len(lp.redoInputs) - 1; top >= 0 && p.store.pool.Get(lp.redoInputs[top]).ReceiveTime == now; top-- {
		if handle := lp.redoInputs[top]; p.store.statuses[handle].cancelled {
			p.store.release(handle)
		} else {
			inputs = append(inputs, handle)
		}
		lp.redoInputs = lp.redoInputs[:top]
	}
	if newCount > 0 && len(inputs) > newCount {
		p.store.pool.SortHandles(inputs)
	}
	p.inputs = inputs
	p.copyToInbox(inputs)
}

func (p *Partition) copyToInbox(handles []int32) {
	inbox := p.inbox[:0]
	for _, handle := range handles {
		inbox = append(inbox, *p.store.pool.Get(handle))
	}
	p.inbox = inbox
}

// completeStep sends the outputs of the step of lp at now, except those that it had already sent
// before a rollback, and cancels the earlier outputs of that time that it did not reproduce.
func (p *Partition) completeStep(lp *localLP, now sim.Time, outputs []sim.Event, calls []sim.Call) {
	speculative := now >= p.safeTime
	for index := range outputs {
		event := &outputs[index]
		handle, reproduced := int32(0), false
		if len(lp.lazyOutputs) > 0 {
			handle, reproduced = p.resolveLazyOutputs(lp, now, event)
		}
		switch {
		case reproduced && speculative:
			p.logOutput(lp, handle)
		case reproduced:
			p.store.release(handle)
		case speculative:
			p.logOutput(lp, p.sendSpeculative(event))
		default:
			p.sendFinal(event)
		}
	}
	if len(lp.lazyOutputs) > 0 {
		p.resolveLazyOutputs(lp, now, &sim.Event{ReceiveTime: sim.Never})
	}
	if len(calls) > 0 {
		p.logCalls(lp, calls)
	}
	p.scheduleVisit(lp)
}

// resolveLazyOutputs pops the lazy outputs sent at now that do not sort after event. It returns the
// one that equals event, with its reference, and cancels the others.
func (p *Partition) resolveLazyOutputs(lp *localLP, now sim.Time, event *sim.Event) (handle int32, found bool) {
	for top := len(lp.lazyOutputs) - 1; top >= 0; top-- {
		handle = lp.lazyOutputs[top]
		previous := p.store.pool.Get(handle)
		if previous.SendTime != now || sim.CompareEvents(previous, event) > 0 {
			break
		}
		lp.lazyOutputs = lp.lazyOutputs[:top]
		if *previous == *event {
			p.stats.LazyHits++
			return handle, true
		}
		p.cancelOutput(handle)
	}
	return 0, false
}

// scheduleVisit queues the next visit of lp: for its timer, a rolled-back input, or a lazy output,
// which must be resolved even if the LP has no step at its send time.
func (p *Partition) scheduleVisit(lp *localLP) {
	next := lp.WakeTime
	if top := len(lp.redoInputs) - 1; top >= 0 {
		next = min(next, p.store.pool.Get(lp.redoInputs[top]).ReceiveTime)
	}
	if top := len(lp.lazyOutputs) - 1; top >= 0 {
		next = min(next, p.store.pool.Get(lp.lazyOutputs[top]).SendTime)
	}
	if next != p.visitTimes[lp.index] {
		if p.visitTimes[lp.index] = next; next < p.model.EndTime {
			p.queue.Push(next, ^lp.index)
		}
	}
}
