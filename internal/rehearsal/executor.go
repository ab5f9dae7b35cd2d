package rehearsal

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/differential"
)

// executor executes or delegates the runs of one task, and sums their statistics. It is not safe for concurrent use.
type executor struct {
	runner  Runner
	fleet   *Fleet
	options Options
	stats   verdict.Stats
	// offers holds the prefetched runs, and urgency applies to the next ones.
	offers          map[runKey]*Offer
	urgency         Urgency
	speculationTime time.Time
	// isDivergent reports that the change reaches too much of the fleet for delegated runs to be differential.
	isDivergent bool
	// inertPushes holds the inert pushes that replicate 0 needed.
	inertPushes []*spec.Change
}

// fidelityRun is the replay that is compared with the recording.
var fidelityRun = model.RunSpec{MeasureUtilization: true}

func (e *executor) newRequest(run model.RunSpec) RunRequest {
	return RunRequest{SnapshotID: e.fleet.Snapshot.ID, RunSpec: run}
}

// executeRun executes every event of a run. Only a run with isPaced follows Options.Speed.
func (e *executor) executeRun(ctx context.Context, run model.RunSpec, isPaced bool) (*sim.Result, error) {
	options := e.options
	if !isPaced {
		options.Speed = 0
	}
	waitForVirtualTime := NewPacer(ctx, options.Speed)
	result, stats, err := e.runner.Run(ctx, e.fleet, e.newRequest(run), options)
	AddStats(&e.stats, stats)
	// An engine returns after the last event, which on a quiet fleet is long before the window ends.
	// A run that resumed from a checkpoint, or had further attempts, did not start at virtual time 0.
	if err == nil && waitForVirtualTime != nil && stats.Attempts <= 1 {
		err = waitForVirtualTime(sim.Time(e.fleet.Snapshot.Duration()))
	}
	return result, err
}

// canStartFromLog reports whether run can be a difference from control, which may be nil. A fleet-wide
// change reaches every LP, so its run is a full one, which the Runner can partition.
func canStartFromLog(run model.RunSpec, control *storedRun) bool {
	return control != nil && control.log != nil && !run.Change.Services.IsAll()
}

// executeCandidate executes a run, from the log of control if it can.
func (e *executor) executeCandidate(ctx context.Context, run model.RunSpec, control *storedRun, isPaced bool) (*sim.Result, error) {
	if !canStartFromLog(run, control) {
		return e.executeRun(ctx, run, isPaced)
	}
	result, _, stats, err := e.runner.RunDifferential(ctx, e.fleet, e.newRequest(run), control.log, false)
	AddStats(&e.stats, stats)
	return result, err
}

// getStoredRun returns a run from the cache if the options allow that, and otherwise from execute.
func (e *executor) getStoredRun(ctx context.Context, run model.RunSpec, kind storedKind, execute func(context.Context) (*storedRun, error)) (*storedRun, error) {
	if e.options.NoReuse || e.options.Cache == nil {
		return execute(ctx)
	}
	stopWaiting := func() {}
	if kind == storedSummary && e.options.Delegator != nil {
		// The evaluation that computes the summary may itself wait for the core of this one.
		stopWaiting = sync.OnceFunc(e.options.Delegator.StartWaiting())
		defer stopWaiting()
	}
	return e.options.Cache.getOrRun(ctx, computeRunKey(e.newRequest(run), kind), func(ctx context.Context) (*storedRun, error) {
		stopWaiting()
		return execute(ctx)
	})
}

// isStored reports whether getStoredRun would start no execution.
func (e *executor) isStored(run model.RunSpec, kind storedKind) bool {
	return !e.options.NoReuse && e.options.Cache != nil && e.options.Cache.containsRun(computeRunKey(e.newRequest(run), kind))
}

// getControl returns the control of run.
func (e *executor) getControl(ctx context.Context, run model.RunSpec) (*storedRun, error) {
	run = e.newRequest(run).ToControl().RunSpec
	if !e.options.isDifferential() {
		return e.getSharedRun(ctx, run)
	}
	return e.getStoredRun(ctx, run, storedLog, func(ctx context.Context) (*storedRun, error) { return e.recordControl(ctx, run) })
}

// recordControl executes a control run and keeps its log. The run is a difference from the parent
// snapshot's or, unless a fault reaches every service, from the control without faults.
func (e *executor) recordControl(ctx context.Context, run model.RunSpec) (stored *storedRun, err error) {
	reachesEveryService := func(fault model.Fault) bool { return fault.Services == nil && fault.Racks == nil && fault.Hosts == nil }
	stored = &storedRun{base: e.findParentControl(run)}
	var baseLog *differential.Log
	if stored.base != nil {
		baseLog = stored.base.log
	} else if len(run.Faults) > 0 && e.options.Cache != nil && !slices.ContainsFunc(run.Faults, reachesEveryService) {
		if stored.base, err = e.getControl(ctx, model.RunSpec{Replicate: run.Replicate, ExtraCPU: run.ExtraCPU}); err != nil {
			return nil, err
		}
		baseLog = stored.base.log
	}
	result, log, stats, err := e.runner.RunDifferential(ctx, e.fleet, e.newRequest(run), baseLog, true)
	AddStats(&e.stats, stats)
	if err != nil {
		return nil, err
	}
	stored.control, stored.log = verdict.NewControl(result), log
	return stored, nil
}

// CheckFidelity replays a snapshot without change or fault, and compares the replay with the recording.
func CheckFidelity(ctx context.Context, runner Runner, fleet *Fleet, options Options) (*verdict.Fidelity, error) {
	return (&executor{runner: runner, fleet: fleet, options: options}).getFidelity(ctx)
}

func (e *executor) getFidelity(ctx context.Context) (*verdict.Fidelity, error) {
	stored, err := e.getStoredRun(ctx, fidelityRun, storedSummary, func(ctx context.Context) (*storedRun, error) {
		result, err := e.getReferenceRun(ctx, fidelityRun, nil)
		if err != nil {
			return nil, err
		}
		if result.Failure != nil {
			return nil, result.Failure
		}
		return &storedRun{fidelity: verdict.MeasureFidelity(e.fleet.Prepared, result)}, nil
	})
	if err != nil {
		return nil, err
	}
	return stored.fidelity, nil
}
