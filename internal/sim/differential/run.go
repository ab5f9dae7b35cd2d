package differential

import (
	"context"
	"errors"

	"github.com/kobaltline/twin/internal/base/prefetch"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/eventqueue"
	"github.com/kobaltline/twin/internal/sim/sequential"
)

// run is one execution. An LP is awake if it is attached to the stepper, and dormant otherwise.
type run struct {
	model   sim.Model
	shape   runShape
	stepper *sequential.Stepper
	// base is nil in a full run.
	base *Log
	// recorded is the log under construction, or nil.
	recorded *Log
	states   stateArena

	lps []lpStatus
	// touched lists the LPs that are or have been awake.
	touched  []sim.LPID
	channels []channelStatus
	// channelQueue holds the index of each watched channel at the time of its next logged event.
	channelQueue eventqueue.Queue
	segment      int

	// Scratch buffers.
	prefetches                              prefetch.Batch
	sorter                                  sim.EventSorter
	handles, dueChannels, differingChannels []int32
	expected, reused, coastInputs           []sim.Event
	executedLPs                             []sim.LPID
	calls                                   []sim.Call
	state                                   []byte
}

// Run executes model as a difference from base, which must be the log of a run over the same base
// data; see sim.Model.AppendParameters. It executes everything if base is nil or of no use. The
// result shares the records of unaffected LPs with the base run's.
func Run(ctx context.Context, model sim.Model, base *Log) (*sim.Result, error) {
	result, _, err := execute(ctx, model, base, false)
	return result, err
}

// Record is Run, and also returns the log of this run.
func Record(ctx context.Context, model sim.Model, base *Log) (*sim.Result, *Log, error) {
	return execute(ctx, model, base, true)
}

func execute(ctx context.Context, model sim.Model, base *Log, recording bool) (*sim.Result, *Log, error) {
	r, err := newRun(model, base, recording)
	if err != nil {
		return nil, nil, err
	}
	r.recordBoundary()
	for r.segment < r.shape.segmentCount {
		segmentEnd := r.shape.getSegmentStart(r.segment + 1)
		for now := r.getNextTime(); now < segmentEnd; now = r.getNextTime() {
			if err := r.executeTime(ctx, now); err != nil {
				return nil, nil, err
			}
		}
		r.segment++
		r.recordBoundary()
		r.rejoinLPs()
	}
	result, err := r.buildResult()
	if err != nil {
		return nil, nil, err
	}
	return result, r.recorded, nil
}

func newRun(model sim.Model, base *Log, recording bool) (*run, error) {
	if err := model.Validate(); err != nil {
		return nil, err
	}
	if model.AppendParameters == nil {
		return nil, errors.New("differential execution requires Model.AppendParameters")
	}
	r := &run{
		model: model, shape: newRunShape(&model),
		lps: make([]lpStatus, model.LPCount), channels: make([]channelStatus, len(model.Subscribers)+model.LPCount),
	}
	parameters := hashParameters(&model)
	if base.isUsefulFor(&r.shape, parameters) {
		r.base = base
	}
	var onStep sim.CompletionFunc
	if recording {
		r.recorded = &Log{shape: r.shape, lps: make([]*lpLog, len(r.lps)), channels: make([]*channelLog, len(r.channels))}
		onStep = r.recordReplies
	}
	r.stepper = sequential.NewStepper(&r.model, onStep)
	for id := range sim.LPID(model.LPCount) {
		if r.base == nil || r.base.lps[id].parameters != parameters[id] {
			r.startChangedLP(id, parameters[id])
		}
	}
	if r.base == nil {
		r.stepper.AttachAll()
	}
	return r, nil
}

func (r *run) getNextTime() sim.Time { return min(r.stepper.NextTime(), r.channelQueue.MinTime()) }

// executeTime wakes the LPs whose inputs at now differ from the log's and executes all awake LPs.
func (r *run) executeTime(ctx context.Context, now sim.Time) error {
	r.handles = r.stepper.PopEvents(r.handles[:0], now)
	r.stepper.Pool.SortHandles(r.handles)
	if r.base != nil {
		r.compareWithLog(now)
		for _, index := range r.differingChannels {
			if err := r.wakeReceivers(index, now); err != nil {
				return err
			}
		}
		r.handles = r.stepper.PopEvents(r.handles, now) // Timers of the LPs just woken.
		r.addReusedEvents()
	}
	if r.recorded != nil {
		r.recordEvents()
	}
	return r.stepper.Execute(ctx, now, r.handles)
}

// addReusedEvents merges into r.handles the reused events that an awake LP or the new log needs.
// The others are on channels that are watched only for a sender.
func (r *run) addReusedEvents() {
	ownCount := len(r.handles)
	for index := range r.reused {
		if event := &r.reused[index]; len(r.stepper.ListReceivers(event.Target)) > 0 || r.channels[r.shape.getChannelIndex(event.Target)].writer != nil {
			r.handles = append(r.handles, r.stepper.Pool.Add(event))
		}
	}
	if len(r.handles) > ownCount {
		r.stepper.Pool.SortHandles(r.handles)
	}
}

// buildResult combines the results of the touched LPs with the base run's, and finishes the log.
func (r *run) buildResult() (*sim.Result, error) {
	executor := r.stepper.Executor
	if err := executor.VerifyCalls(); err != nil {
		return nil, err
	}
	results := make([]sim.LPResult, len(r.lps))
	for id := range sim.LPID(len(r.lps)) {
		process := &r.stepper.Processes[id]
		if process.LP == nil {
			results[id] = r.base.lps[id].result
			continue
		}
		if !r.stepper.IsAttached(id) {
			if err := r.restoreBoundary(id); err != nil {
				return nil, err
			}
		}
		results[id] = process.BuildResult(&r.state)
	}
	if r.recorded != nil {
		r.finishLog(results)
	}
	result := sim.NewResult(results, sim.Stats{EventsExecuted: executor.ExecutedCount, EventsCoasted: executor.CoastedCount})
	result.Stats.EventsReused = result.Stats.EventsCommitted - result.Stats.EventsExecuted
	return result, nil
}
