package rehearsal

import (
	"cmp"
	"context"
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

// PairCosts holds the core-seconds of a candidate run, and of its control on a worker that lacks it.
type PairCosts struct{ Control, Candidate float64 }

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

// executePair applies Options.Speed and FetchControl only to the first pair of an execution.
func (x *execution) executePair(ctx context.Context, run model.RunSpec, isFirst bool) (_ *verdict.PairResult, _ PairCosts, err error) {
	defer recoverPanic(&err)
	var control *storedControl
	var candidate engine.Outcome
	controlRun := verdict.ControlOf(run)
	switch {
	case isFirst && x.FetchControl != nil && !x.Cache.contains(x.computeKey(controlRun, true)):
		control, candidate, err = x.executeWithRemoteControl(ctx, run)
	case x.isDifferential(run):
		control, err = x.getControl(ctx, x.Ticket, controlRun, true)
		if err == nil {
			candidate, err = x.executeRun(ctx, x.Ticket, run, runPlan{base: control})
		}
	default:
		control, candidate, err = x.executeBesideControl(ctx, run, isFirst)
	}
	if err != nil {
		return nil, PairCosts{}, err
	}
	defer x.startMeter()()
	result, err := verdict.ComparePair(x.fleet.Prepared, run, control.Control, candidate.Result)
	return result, PairCosts{Control: cmp.Or(control.cpuSeconds, candidate.Stats.CPUSeconds), Candidate: candidate.Stats.CPUSeconds}, err
}

// executeBesideControl executes a full run and its control concurrently.
func (x *execution) executeBesideControl(ctx context.Context, run model.RunSpec, isFirst bool) (control *storedControl, candidate engine.Outcome, err error) {
	group, ctx := errgroup.WithContext(ctx)
	if x.Options.Speed > 0 { // The reported progress is then that of one run at a time.
		group.SetLimit(1)
	}
	group.Go(func() (err error) {
		control, err = x.getControl(ctx, x.Ticket, verdict.ControlOf(run), true)
		return err
	})
	group.Go(func() (err error) {
		candidate, err = x.executeRun(ctx, x.Ticket, run, runPlan{isPaced: isFirst})
		return err
	})
	err = group.Wait()
	return control, candidate, err
}

// executeWithRemoteControl executes a full run while it fetches the result of its control. If that fails or is late,
// as it is when the holder has frozen, the control executes here too, and the first result is used.
func (x *execution) executeWithRemoteControl(ctx context.Context, run model.RunSpec) (*storedControl, engine.Outcome, error) {
	controlRun := verdict.ControlOf(run)
	// controlContext ends once the fetch has succeeded.
	controlContext, cancel := context.WithCancel(ctx)
	defer cancel()
	fetched, fetchEnded := make(chan *storedControl, 1), make(chan struct{})
	go func() {
		defer close(fetchEnded)
		if control, err := x.fetchControl(controlContext, controlRun); err == nil {
			fetched <- control
			cancel()
		}
	}()
	candidate, err := x.executeRun(ctx, x.Ticket, run, runPlan{})
	if err != nil {
		return nil, candidate, err
	}
	select {
	case <-fetchEnded:
	case <-time.After(minFetchDelay + time.Duration(candidate.Stats.CPUSeconds*float64(time.Second))):
	}
	control, err := x.getControl(controlContext, x.Ticket, controlRun, false)
	select {
	case control = <-fetched:
		return control, candidate, nil
	default:
		return control, candidate, err
	}
}

func (x *execution) fetchControl(ctx context.Context, control model.RunSpec) (*storedControl, error) {
	key := x.computeKey(control, false)
	key.isFetched = true
	return x.Cache.getOrRun(ctx, x.Ticket, key, func(ctx context.Context, _ *runqueue.Ticket) (*storedControl, error) {
		result, err := x.FetchControl(ctx, control)
		if err != nil {
			return nil, err
		}
		return &storedControl{Control: verdict.NewControl(result)}, nil
	})
}
