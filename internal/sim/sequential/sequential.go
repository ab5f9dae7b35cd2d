// Package sequential is the reference engine: one goroutine executes all steps in virtual-time
// order and never rolls back. Every other engine must reproduce its results.
package sequential

import (
	"context"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/eventqueue"
)

// cancellationInterval is the count of events between two checks of the context.
const cancellationInterval = 4096

// Options holds the optional observers of a run. An error from an observer aborts the run.
type Options struct {
	// BeforeTime is called before the steps of each virtual time. It may block to pace the run.
	BeforeTime func(now sim.Time) error
	// OnEvent receives every event that will be delivered, when it is sent; a publication once.
	OnEvent func(event sim.Event) error
	// OnRecord receives every record, traced or not, after the step that emitted it.
	OnRecord func(id sim.LPID, record sim.Record) error
}

type engine struct {
	model     *sim.Model
	options   Options
	executor  *sim.Executor
	processes []sim.Process
	// timers holds, per LP, the time of its latest timer entry in queue.
	timers []sim.Time
	// recordOffsets holds, per LP, the length of the records already passed to OnRecord.
	recordOffsets []int
	// queue holds event handles, and timers as complemented LP IDs.
	queue       eventqueue.Queue
	pool        eventqueue.Pool
	inboxes     *eventqueue.Inboxes
	items       []int32
	inbox       []sim.Event
	observerErr error
}

// Run executes model to its end time. The failure of an LP is part of the result; an error means
// that there is no result.
func Run(ctx context.Context, model sim.Model, options Options) (*sim.Result, error) {
	if err := model.Validate(); err != nil {
		return nil, err
	}
	e := &engine{
		model:         &model,
		options:       options,
		executor:      sim.NewExecutor(&model),
		processes:     make([]sim.Process, model.LPCount),
		timers:        slices.Repeat([]sim.Time{sim.Never}, model.LPCount),
		recordOffsets: make([]int, model.LPCount),
		inboxes:       eventqueue.NewInboxes(model.LPCount),
	}
	for id := range e.processes {
		e.processes[id] = sim.NewProcess(&model, sim.LPID(id))
		e.scheduleTimer(&e.processes[id])
	}
	for nextCheck := int64(0); e.queue.MinTime() < model.EndTime; {
		if e.executor.ExecutedCount >= nextCheck {
			if ctx.Err() != nil {
				return nil, context.Cause(ctx)
			}
			nextCheck = e.executor.ExecutedCount + cancellationInterval
		}
		if err := e.executeTime(e.queue.MinTime()); err != nil {
			return nil, err
		}
	}
	if err := e.executor.VerifyCalls(); err != nil {
		return nil, err
	}
	results := make([]sim.LPResult, model.LPCount)
	var scratch []byte
	for id := range results {
		results[id] = e.processes[id].BuildResult(&scratch)
	}
	return sim.NewResult(results, sim.Stats{EventsExecuted: e.executor.ExecutedCount}), nil
}

// executeTime executes the steps of all LPs that have an event or a timer at now.
func (e *engine) executeTime(now sim.Time) error {
	if e.options.BeforeTime != nil {
		if err := e.options.BeforeTime(now); err != nil {
			return err
		}
	}
	handles := e.fillInboxes(now)
	for _, id := range e.inboxes.ListActive() {
		e.inbox = e.inboxes.AppendEvents(e.inbox[:0], id, &e.pool)
		if outputs, completed := e.executor.Step(&e.processes[id], now, e.inbox); completed {
			e.completeStep(&e.processes[id], outputs, nil)
		}
	}
	e.inboxes.Reset()
	for _, handle := range handles {
		e.pool.Release(handle)
	}
	if err := e.executor.ResumeSuspended(e.completeStep); err != nil {
		return err
	}
	return e.observerErr
}

// fillInboxes moves the queue's items at now to the inboxes and returns the event handles.
func (e *engine) fillInboxes(now sim.Time) []int32 {
	e.items = e.queue.PopEarliest(e.items[:0])
	handles := e.inboxes.ActivateTimers(e.items, e.timers, now)
	e.pool.SortHandles(handles)
	for _, handle := range slices.Backward(handles) {
		target := e.pool.Get(handle).Target
		if !target.IsTopic() {
			e.inboxes.Prepend(int32(target.LP()), handle)
			continue
		}
		for _, id := range e.model.Subscribers[target.Topic()] {
			e.inboxes.Prepend(int32(id), handle)
		}
	}
	return handles
}

func (e *engine) completeStep(process *sim.Process, outputs []sim.Event, calls []sim.Call) {
	for index := range outputs {
		e.queue.Push(outputs[index].ReceiveTime, e.pool.Add(&outputs[index]))
	}
	e.scheduleTimer(process)
	e.executor.CommitCalls(calls)
	if e.options.OnRecord != nil {
		e.reportRecords(process)
	}
	for index := 0; e.options.OnEvent != nil && e.observerErr == nil && index < len(outputs); index++ {
		e.observerErr = e.options.OnEvent(outputs[index])
	}
}

func (e *engine) reportRecords(process *sim.Process) {
	for record := range process.Records[e.recordOffsets[process.ID]:].All() {
		if e.observerErr == nil {
			e.observerErr = e.options.OnRecord(process.ID, record)
		}
	}
	e.recordOffsets[process.ID] = len(process.Records)
}

// scheduleTimer queues a changed timer. The superseded entry stays and is ignored when it is popped.
func (e *engine) scheduleTimer(process *sim.Process) {
	if process.WakeTime == e.timers[process.ID] {
		return
	}
	e.timers[process.ID] = process.WakeTime
	if process.WakeTime < e.model.EndTime {
		e.queue.Push(process.WakeTime, ^int32(process.ID))
	}
}
