package rehearsal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/internal/base/runqueue"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// minFetchDelay is the least time after the end of a candidate run for which its control may still come from its holder.
const minFetchDelay = 500 * time.Millisecond

// ExecutePair executes run and its control, and compares them. The runs are not paced.
func (e Executor) ExecutePair(ctx context.Context, fleet *Fleet, run model.RunSpec) (*verdict.PairResult, verdict.Stats, error) {
	e.Options.Speed = 0
	x := e.newExecution(fleet)
	result, _, err := x.executePair(ctx, run, true)
	return result, x.getStats(), err
}

// recoverPanic must be deferred. A panic on a goroutine of one task must not end the worker.
func recoverPanic(err *error) {
	if value := recover(); value != nil {
		*err = fmt.Errorf("internal error: %v\n%s", value, debug.Stack())
	}
}

// pairExecution executes a candidate run and its control.
type pairExecution struct {
	*execution
	run, controlRun model.RunSpec
	controlPlan     controlPlan
	candidatePlan   runPlan

	control   *storedControl
	candidate engine.Outcome
}

// executePair applies Options.Speed, FullRuns, StopsOnSpread and FetchControl only to the first pair of an execution.
func (x *execution) executePair(ctx context.Context, run model.RunSpec, isFirst bool) (_ *verdict.PairResult, _ PairCosts, err error) {
	defer recoverPanic(&err)
	stopsOnSpread := isFirst && x.StopsOnSpread
	p := &pairExecution{
		execution: x, run: run, controlRun: verdict.ControlOf(run),
		controlPlan:   controlPlan{needsLog: true, isFull: isFirst && x.FullRuns.Control, stopsOnSpread: stopsOnSpread},
		candidatePlan: runPlan{isPaced: isFirst, stopsOnSpread: stopsOnSpread},
	}
	switch {
	case isFirst && x.FetchControl != nil && !x.Cache.contains(x.computeKey(p.controlRun, true)):
		err = p.executeWithRemoteControl(ctx)
	case x.isPredicted(run):
		err = p.executeAfterControl(ctx)
	case isFirst && x.FullRuns.Candidate || !x.isDifferential(run):
		err = p.executeBesideControl(ctx)
	default:
		err = p.executeAfterControl(ctx)
	}
	if err != nil {
		return nil, PairCosts{}, err
	}
	defer x.startMeter()()
	result, err := verdict.ComparePair(x.fleet.Prepared, run, p.control.Control, p.candidate.Result)
	costs := PairCosts{Control: p.control.cost, Candidate: measureCost(p.candidate.Stats)}
	costs.Control.Seconds = cmp.Or(costs.Control.Seconds, costs.Candidate.Seconds) // That of a fetched control is unknown.
	return result, costs, err
}

func (p *pairExecution) executeControl(ctx context.Context) (err error) {
	p.control, err = p.getControl(ctx, p.Ticket, p.controlRun, p.controlPlan)
	return err
}

func (p *pairExecution) executeCandidate(ctx context.Context) (err error) {
	p.candidate, err = p.executeRun(ctx, p.Ticket, p.run, p.candidatePlan)
	return err
}

// executeAfterControl starts the candidate from the log of its control.
func (p *pairExecution) executeAfterControl(ctx context.Context) error {
	err := p.executeControl(ctx)
	if errors.Is(err, engine.ErrSpread) {
		return &SpreadError{Run: p.run, FullRuns: FullRuns{Control: true}}
	}
	if err != nil {
		return err
	}
	p.candidatePlan.base = p.control
	err = p.executeCandidate(ctx)
	if errors.Is(err, engine.ErrSpread) {
		return &SpreadError{Run: p.run, FullRuns: FullRuns{Control: p.controlPlan.isFull, Candidate: true}}
	}
	return err
}

// executeBesideControl executes a full run and its control concurrently.
func (p *pairExecution) executeBesideControl(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	if p.Options.Speed > 0 { // The reported progress is then that of one run at a time.
		group.SetLimit(1)
	}
	group.Go(func() error { return p.executeControl(ctx) })
	group.Go(func() error { return p.executeCandidate(ctx) })
	return group.Wait()
}

// executeWithRemoteControl executes a full run while it fetches the result of its control. If the fetch fails or is
// late, the control executes here too.
func (p *pairExecution) executeWithRemoteControl(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	fetchContext, endFetch := context.WithCancel(ctx)
	group.Go(func() (err error) {
		p.control, err = p.fetchControl(fetchContext)
		endFetch()
		if err != nil {
			return p.executeControl(ctx)
		}
		return nil
	})
	group.Go(func() error {
		defer endFetch()
		if err := p.executeCandidate(ctx); err != nil {
			return err
		}
		select {
		case <-fetchContext.Done():
		case <-time.After(minFetchDelay + time.Duration(p.candidate.Stats.CPUSeconds*float64(time.Second))):
		}
		return nil
	})
	return group.Wait()
}

func (p *pairExecution) fetchControl(ctx context.Context) (*storedControl, error) {
	key := p.computeKey(p.controlRun, false)
	key.isFetched = true
	return p.Cache.getOrRun(ctx, p.Ticket, key, func(ctx context.Context, _ *runqueue.Ticket) (*storedControl, error) {
		result, isFull, err := p.FetchControl(ctx, p.controlRun)
		if err != nil {
			return nil, err
		}
		return &storedControl{Control: verdict.NewControl(result), cost: RunCost{IsFull: isFull}}, nil
	})
}
