// Package sequential is the reference engine: one goroutine executes all steps in virtual-time
// order and never rolls back. Every other engine must reproduce its results.
package sequential

import (
	"context"

	"github.com/kobaltline/twin/internal/sim"
)

// Options holds the optional observers of a run. An error from an observer aborts the run.
type Options struct {
	// BeforeTime is called before the steps of each virtual time. It may block to pace the run.
	BeforeTime func(now sim.Time) error
	// OnEvent receives every event that will be delivered, when it is sent; a publication once.
	OnEvent func(event sim.Event) error
	// OnRecord receives every record, traced or not, after the step that emitted it.
	OnRecord func(id sim.LPID, record sim.Record) error
}

// Run executes model to its end time. The failure of an LP is part of the result; an error means
// that there is no result.
func Run(ctx context.Context, model sim.Model, options Options) (*sim.Result, error) {
	if err := model.Validate(); err != nil {
		return nil, err
	}
	observer := &stepObserver{options: options, recordOffsets: make([]int, model.LPCount)}
	stepper := NewStepper(&model, observer.observeStep)
	for id := range sim.LPID(model.LPCount) {
		stepper.Processes[id] = sim.NewProcess(&model, id)
	}
	stepper.AttachAll()
	var handles []int32
	for now := stepper.NextTime(); now < model.EndTime && observer.err == nil; now = stepper.NextTime() {
		if options.BeforeTime != nil {
			if err := options.BeforeTime(now); err != nil {
				return nil, err
			}
		}
		handles = stepper.PopEvents(handles[:0], now)
		stepper.Pool.SortHandles(handles)
		if err := stepper.Execute(ctx, now, handles); err != nil {
			return nil, err
		}
	}
	if observer.err != nil {
		return nil, observer.err
	}
	if err := stepper.Executor.VerifyCalls(); err != nil {
		return nil, err
	}
	results := make([]sim.LPResult, model.LPCount)
	var scratch []byte
	for id := range results {
		results[id] = stepper.Processes[id].BuildResult(&scratch)
	}
	return sim.NewResult(results, sim.Stats{EventsExecuted: stepper.Executor.ExecutedCount}), nil
}

// stepObserver passes each step's records and events to the observers until one returns an error.
type stepObserver struct {
	options Options
	// recordOffsets holds, per LP, the length of the records already passed to OnRecord.
	recordOffsets []int
	err           error
}

func (o *stepObserver) observeStep(process *sim.Process, outputs []sim.Event, _ []sim.Call) {
	if o.options.OnRecord != nil {
		o.reportRecords(process)
	}
	for index := 0; o.options.OnEvent != nil && o.err == nil && index < len(outputs); index++ {
		o.err = o.options.OnEvent(outputs[index])
	}
}

func (o *stepObserver) reportRecords(process *sim.Process) {
	for record := range process.Records[o.recordOffsets[process.ID]:].All() {
		if o.err == nil {
			o.err = o.options.OnRecord(process.ID, record)
		}
	}
	o.recordOffsets[process.ID] = len(process.Records)
}
