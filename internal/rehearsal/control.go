package rehearsal

import (
	"context"

	"github.com/kobaltline/twin/internal/base/runqueue"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// commonReplicateCount replicates are needed by every passing verdict.
const commonReplicateCount = 4

func (x *execution) computeKey(control model.RunSpec, hasLog bool) controlKey {
	key := controlKey{recordingID: x.fleet.GetRecordingID(), snapshotID: x.fleet.Snapshot.ID, hasLog: hasLog}
	key.isTransient = control.Change != nil || control.Replicate >= commonReplicateCount
	if control.Reference != "" {
		key.referenceRun, control.Change = x.fleet.ComputeRunID(control), nil
	}
	key.run = x.fleet.ComputeRunID(control)
	return key
}

// controlPlan says how to execute a control run that the cache lacks.
type controlPlan struct {
	needsLog bool
	// isFull rules out the fault-free control as a base.
	isFull        bool
	stopsOnSpread bool
}

// getControl returns a control run from the cache, or executes it. It may have a log that plan does not need.
func (x *execution) getControl(ctx context.Context, ticket *runqueue.Ticket, control model.RunSpec, plan controlPlan) (*storedControl, error) {
	key := x.computeKey(control, true)
	plan.needsLog = x.usesLogs() && (plan.needsLog || x.Cache.contains(key))
	key.hasLog = plan.needsLog
	return x.Cache.getOrRun(ctx, ticket, key, func(ctx context.Context, ticket *runqueue.Ticket) (*storedControl, error) {
		base, err := x.findBase(ctx, ticket, control, plan)
		if err != nil {
			return nil, err
		}
		// Any holder of the same run on an earlier config would find that it spreads.
		stopsOnSpread := plan.stopsOnSpread && base != nil && base.key.run != key.run
		outcome, err := x.executeRun(ctx, ticket, control, runPlan{base: base, keepLog: key.hasLog, stopsOnSpread: stopsOnSpread})
		if err != nil {
			return nil, err
		}
		stored := &storedControl{Control: verdict.NewControl(outcome.Result), log: outcome.Log, cost: measureCost(outcome.Stats)}
		if !stored.cost.IsFull {
			stored.base = base
			stored.cost = RunCost{Seconds: max(stored.cost.Seconds, base.cost.Seconds), IsFull: base.key.run == key.run && base.cost.IsFull}
		}
		return stored, nil
	})
}

// findBase returns the control from which another starts, or nil: the same run on an earlier config, or else the
// fault-free run, which many scenarios share.
func (x *execution) findBase(ctx context.Context, ticket *runqueue.Ticket, control model.RunSpec, plan controlPlan) (*storedControl, error) {
	if !x.usesLogs() {
		return nil, nil
	}
	earlier := x.findLatestLog(control)
	if earlier == nil && control.Reference != "" {
		return x.findReferenceBase(ctx, ticket, control)
	}
	if earlier != nil || plan.isFull || !hasOnlyNarrowFaults(control) {
		return earlier, nil
	}
	if plan.needsLog {
		return x.getControl(ctx, ticket, removeFaults(control), controlPlan{needsLog: true})
	}
	return x.findLatestLog(removeFaults(control)), nil
}

// findLatestLog returns a run with its log on any snapshot of the recording, or nil.
func (x *execution) findLatestLog(run model.RunSpec) *storedControl {
	return x.Cache.findLatestLog(x.computeKey(run, true).run)
}

// findReferenceBase is findBase for a reference run that no earlier config has.
func (x *execution) findReferenceBase(ctx context.Context, ticket *runqueue.Ticket, run model.RunSpec) (*storedControl, error) {
	control := x.findLatestLog(verdict.ControlOf(run))
	// Faults that spread in the control do so in the reference too.
	if hasOnlyNarrowFaults(run) && (control == nil || !control.cost.IsFull) {
		return x.getControl(ctx, ticket, removeFaults(run), controlPlan{needsLog: true})
	}
	baseline := run
	baseline.Reference = model.ReferenceBaseline
	if stored := x.findLatestLog(baseline); stored != nil || !IsNarrow(&x.fleet.Snapshot.Fleet, run.Change) {
		return stored, nil
	}
	return control, nil
}

// StoreControl executes a control run with its log, unless e.Cache has it.
func (e Executor) StoreControl(ctx context.Context, fleet *Fleet, control model.RunSpec) (*model.Result, RunCost, error) {
	x := e.newExecution(fleet)
	stored, err := x.getControl(ctx, x.Ticket, control, controlPlan{needsLog: true, isFull: e.FullRuns.Control})
	if err != nil {
		return nil, RunCost{}, err
	}
	return stored.Result, stored.cost, nil
}

// ExecuteRun executes any run. If e has a Cache, a narrow run starts from the log of its control.
func (e Executor) ExecuteRun(ctx context.Context, fleet *Fleet, run model.RunSpec) (_ *model.Result, err error) {
	x, plan := e.newExecution(fleet), runPlan{isPaced: true}
	if e.Cache != nil && x.isDifferential(run) {
		if plan.base, err = x.getControl(ctx, x.Ticket, verdict.ControlOf(run), controlPlan{needsLog: true}); err != nil {
			return nil, err
		}
	}
	outcome, err := x.executeRun(ctx, x.Ticket, run, plan)
	return outcome.Result, err
}
