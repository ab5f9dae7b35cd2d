package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/runqueue"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// errNeedsExactPair ends a cone pair whose differences no small cone contains. Whether that happens follows from its RunSpec.
var errNeedsExactPair = errors.New("the pair cannot be executed as a cone")

// conePair executes both runs of a pair that has a model.Cone.
type conePair struct {
	*execution
	cone *model.Cone
	// run is the result of GetScopedRun.
	run model.RunSpec
	// The boundaries are the same log unless the cone is wide.
	controlBoundary, candidateBoundary *model.Log
	// control and candidate are the logs of the latest execution of scope.
	scope              []int
	control, candidate *model.Log
	// seconds sums the CPU time of all executions of scope.
	seconds float64
}

// RepeatFirstCone returns the digests of the first pair of a verdict with the note verdict.NoteTargetsOnly.
func (e Executor) RepeatFirstCone(ctx context.Context, fleet *Fleet, change *spec.Change, source *spec.Scenario, part int) (control, candidate string, _ error) {
	rule, err := fleet.selectPart(change, source, part)
	if err != nil {
		return "", "", err
	}
	pair, _, err := e.ExecutePair(ctx, fleet, rule.NewFirstConeRequest().Run)
	if err != nil {
		return "", "", err
	}
	runs := pair.ListRuns()
	return runs[0].Digest.String(), runs[1].Digest.String(), nil
}

func (x *execution) executeConePair(ctx context.Context, run model.RunSpec) (_ *verdict.PairResult, err error) {
	p := &conePair{execution: x, cone: run.Cone, run: run.GetScopedRun(), scope: run.Cone.Services}
	boundary, err := x.getBoundary(ctx, verdict.ControlOf(run.GetBoundary()))
	if err != nil {
		return nil, err
	}
	defer func() { x.coneCosts.add(boundary.cost.Seconds, p.seconds) }()
	p.controlBoundary, p.candidateBoundary = boundary.log, boundary.log
	if p.cone.IsWide {
		err = p.executeCauses(ctx, run.GetBoundary())
	} else {
		err = p.executeEffects(ctx)
	}
	if err != nil {
		return nil, err
	}
	defer x.startMeter()()
	control := boundary.Control // It may have its summary already.
	if p.control != boundary.log {
		control = verdict.NewControl(p.control.GetResult())
	}
	result, err := verdict.ComparePair(x.fleet.Prepared, p.run, control, control.Result.Overlay(p.candidate.GetResult(), p.scope))
	if err == nil {
		result.ConeSize = len(p.scope)
	}
	return result, err
}

// executeCauses adds the services whose differences reach the cone in its boundaries. A difference by chance would otherwise
// recur in every pair that has those boundaries. If they are many, it adds the nearest: exact pairs in place of only the harmful
// boundaries would bias the mean.
func (p *conePair) executeCauses(ctx context.Context, boundary model.RunSpec) error {
	stored, err := p.getBoundary(ctx, boundary)
	if err != nil {
		return err
	}
	p.candidateBoundary = stored.log
	if !p.cone.IsFixed {
		stopMeter := p.startMeter()
		p.scope = p.fleet.Prepared.CompareLogs(p.candidateBoundary, p.controlBoundary).ListCauses(p.scope)
		stopMeter()
	}
	return p.executeScope(ctx)
}

// executeEffects executes a growing cone, until no material difference leaves it.
func (p *conePair) executeEffects(ctx context.Context) error {
	for {
		if err := p.executeScope(ctx); err != nil || p.cone.IsFixed {
			return err
		}
		scope, affectsPlatform := p.listAffected()
		switch {
		case affectsPlatform || !p.fleet.Prepared.IsSmallCone(scope):
			return errNeedsExactPair
		case len(scope) == len(p.scope):
			return nil
		}
		p.scope = scope
	}
}

// listAffected returns the scope with the neighbors that it affects.
func (p *conePair) listAffected() (scope []int, affectsPlatform bool) {
	defer p.startMeter()()
	prepared := p.fleet.Prepared
	change, faults := prepared.CompareLogs(p.candidate, p.control), prepared.CompareLogs(p.control, p.controlBoundary)
	scope = slices.Clone(p.scope)
	for _, service := range p.scope {
		scope = append(scope, change.ListAffected(service)...)
		// The load of a fault that the boundary lacks returns as the errors of the callees.
		if len(p.run.Faults) > len(p.cone.Faults) && slices.Contains(p.cone.Services, service) {
			scope = append(scope, faults.ListLoadedCallees(service)...)
		}
	}
	return model.MergeServices(scope), change.AffectsPlatform(p.scope)
}

func (p *conePair) executeScope(ctx context.Context) (err error) {
	p.control = p.controlBoundary
	if p.run.Replicate != p.cone.Replicate || len(p.run.Faults) > len(p.cone.Faults) {
		if p.control, err = p.executeScopedRun(ctx, verdict.ControlOf(p.run), p.controlBoundary); err != nil {
			return err
		}
	}
	p.candidate, err = p.executeScopedRun(ctx, p.run, p.candidateBoundary)
	return err
}

func (p *conePair) executeScopedRun(ctx context.Context, run model.RunSpec, boundary *model.Log) (*model.Log, error) {
	outcome, err := p.executeRun(ctx, p.Ticket, run, runPlan{boundary: boundary, scope: p.scope, requiresLog: true})
	p.seconds += outcome.Stats.CPUSeconds
	if err == nil && outcome.Result.Failure != nil { // Only an exact run shows whether a controller really gets such inputs.
		return nil, errNeedsExactPair
	}
	return outcome.Log, err
}

// getBoundary returns a run with its log, under any settings. The execution keeps it, because many of its cones have the same.
func (x *execution) getBoundary(ctx context.Context, run model.RunSpec) (*storedControl, error) {
	load := sync.OnceValues(func() (*storedControl, error) { return x.loadBoundary(ctx, run) })
	stored, _ := x.boundaries.LoadOrStore(x.computeKey(run, true), load)
	return stored.(func() (*storedControl, error))()
}

func (x *execution) loadBoundary(ctx context.Context, run model.RunSpec) (_ *storedControl, err error) {
	execute := func(ctx context.Context, ticket *runqueue.Ticket) (*storedControl, error) {
		outcome, err := x.executeRun(ctx, ticket, run, runPlan{requiresLog: true})
		if err != nil {
			return nil, err
		}
		return &storedControl{Control: verdict.NewControl(outcome.Result), log: outcome.Log, cost: measureCost(outcome.Stats)}, nil
	}
	var stored *storedControl
	if x.usesLogs() {
		// Executing a missing base first would take longer than a full run.
		stored, err = x.getControl(ctx, x.Ticket, run, controlPlan{needsLog: true, isFull: x.findLatestLog(removeFaults(run)) == nil})
	} else {
		stored, err = x.Cache.getOrRun(ctx, x.Ticket, x.computeKey(run, true), execute)
	}
	if err == nil && stored.log == nil && stored.Result.Failure == nil { // It has used peers or a checkpoint.
		key := x.computeKey(run, true)
		key.isRepeated = true
		stored, err = x.Cache.getOrRun(ctx, x.Ticket, key, execute)
	}
	switch {
	case err != nil:
		return nil, err
	case stored.Result.Failure != nil && run.Change == nil:
		return nil, fmt.Errorf("control run: %w", stored.Result.Failure)
	case stored.Result.Failure != nil:
		return nil, stored.Result.Failure
	}
	return stored, nil
}

// hasBoundaries reports whether the cache holds the boundaries of a run with a Cone, or will soon.
func (x *execution) hasBoundaries(run model.RunSpec) bool {
	boundary := run.GetBoundary()
	return x.Cache.contains(x.computeKey(verdict.ControlOf(boundary), true)) && (!run.Cone.IsWide || x.Cache.contains(x.computeKey(boundary, true)))
}
