package rehearsal

import (
	"context"
	"slices"

	"github.com/kobaltline/twin/internal/base/runqueue"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

func removeFaults(run model.RunSpec) model.RunSpec {
	run.Faults = nil
	return run
}

// hasOnlyNarrowFaults reports whether a control run is worth executing as a difference from the fault-free one.
func hasOnlyNarrowFaults(run model.RunSpec) bool {
	reachesEveryService := func(fault model.Fault) bool { return fault.Services == nil && fault.Racks == nil && fault.Hosts == nil }
	return len(run.Faults) > 0 && !slices.ContainsFunc(run.Faults, reachesEveryService)
}

func (x *execution) computeKey(control model.RunSpec, hasLog bool) controlKey {
	return controlKey{run: x.fleet.ComputeRunID(control), snapshotID: x.fleet.Snapshot.ID, hasLog: hasLog}
}

// getControl returns a control run from the cache, or executes it. It may have a log although needsLog is false.
func (x *execution) getControl(ctx context.Context, ticket *runqueue.Ticket, control model.RunSpec, needsLog bool) (*storedControl, error) {
	key := x.computeKey(control, true)
	key.hasLog = x.usesLogs() && (needsLog || x.Cache.contains(key))
	return x.Cache.getOrRun(ctx, ticket, key, func(ctx context.Context, ticket *runqueue.Ticket) (*storedControl, error) {
		base, err := x.findBase(ctx, ticket, control, key)
		if err != nil {
			return nil, err
		}
		outcome, err := x.executeRun(ctx, ticket, control, runPlan{base: base, keepLog: key.hasLog})
		if err != nil {
			return nil, err
		}
		stored := &storedControl{Control: verdict.NewControl(outcome.Result), log: outcome.Log, base: base, cpuSeconds: outcome.Stats.CPUSeconds}
		if base != nil {
			stored.cpuSeconds = max(stored.cpuSeconds, base.cpuSeconds)
		}
		return stored, nil
	})
}

// findBase returns the control from which another starts, or nil: the same run on an earlier config, or else the
// fault-free run, which many scenarios share.
func (x *execution) findBase(ctx context.Context, ticket *runqueue.Ticket, control model.RunSpec, key controlKey) (*storedControl, error) {
	if !x.usesLogs() {
		return nil, nil
	}
	if earlier := x.Cache.findLatestLog(key.run); earlier != nil || !hasOnlyNarrowFaults(control) {
		return earlier, nil
	}
	if key.hasLog {
		return x.getControl(ctx, ticket, removeFaults(control), true)
	}
	return x.Cache.findLatestLog(x.fleet.ComputeRunID(removeFaults(control))), nil
}

// PlanSharedControl returns the control run that the verdicts of a scenario share, whatever their change. For a
// scenario that selects relative to the change, that is the fault-free run.
func (f *Fleet) PlanSharedControl(source *spec.Scenario) (control model.RunSpec, err error) {
	if !scenario.IsRelative(source) {
		control.Faults, err = f.resolver.ResolveFaults(source, nil, f.Prepared)
	}
	return control, err
}

// StoreControl executes a control run with its log, unless e.Cache has it, and returns its cost in core-seconds.
func (e Executor) StoreControl(ctx context.Context, fleet *Fleet, control model.RunSpec) (_ *model.Result, cpuSeconds float64, _ error) {
	x := e.newExecution(fleet)
	stored, err := x.getControl(ctx, x.Ticket, control, true)
	if err != nil {
		return nil, 0, err
	}
	return stored.Result, stored.cpuSeconds, nil
}

// ExecuteRun executes any run. If e has a Cache, a narrow run starts from the log of its control.
func (e Executor) ExecuteRun(ctx context.Context, fleet *Fleet, run model.RunSpec) (_ *model.Result, err error) {
	x, plan := e.newExecution(fleet), runPlan{isPaced: true}
	if e.Cache != nil && x.isDifferential(run) {
		if plan.base, err = x.getControl(ctx, x.Ticket, verdict.ControlOf(run), true); err != nil {
			return nil, err
		}
	}
	outcome, err := x.executeRun(ctx, x.Ticket, run, plan)
	return outcome.Result, err
}
