package rehearsal

import (
	"context"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/spec"
	"github.com/kobaltline/twin/internal/verdict"
)

// smallestStages is the plan of the inert push whose harm no change can avoid.
var smallestStages = []spec.Stage{{Budget: spec.Budget{Fraction: spec.One / 50}, Bake: 10 * spec.Minute}}

// Pair is a candidate run and its control, compared.
type Pair struct {
	Control      *verdict.Control
	Candidate    *sim.Result
	Measurements []verdict.Measurement
	// Placebo compares the placebo changes with the control. It is set only in replicate 0, and only
	// if a measurement is violated.
	Placebo       []verdict.Measurement
	storedControl *storedRun
	// budgetViolations fail the scenario without confirmation: the candidate run is incomplete.
	budgetViolations []verdict.Measurement
	// hasPushExemption is true if a violation was dismissed because an inert push has it too.
	hasPushExemption bool
}

// RunPair executes and compares one candidate run and its control, as Evaluate does per replicate.
func RunPair(ctx context.Context, runner Runner, fleet *Fleet, candidate model.RunSpec, options Options) (*Pair, error) {
	e := &executor{runner: runner, fleet: fleet, options: options}
	pair, err := e.runPair(ctx, verdict.NewJudge(fleet.Prepared, candidate.Change), candidate)
	if err == nil && candidate.Replicate == 0 && pair.hasViolation() {
		err = e.measurePlacebo(ctx, candidate, pair)
	}
	return pair, err
}

func (e *executor) runPair(ctx context.Context, judge *verdict.Judge, run model.RunSpec) (*Pair, error) {
	control, candidate, err := e.getPair(ctx, run)
	if err != nil {
		return nil, err
	}
	pair := &Pair{Control: control.control, Candidate: candidate, storedControl: control}
	if _, err := judge.CheckFailures(pair.Control.Result); err != nil {
		return nil, fmt.Errorf("control run: %w", err)
	}
	if pair.budgetViolations, err = judge.CheckFailures(pair.Candidate); err != nil {
		return nil, err
	}
	pair.Measurements = judge.CompareRuns(pair.Control.Result, pair.Candidate)
	if run.Mode != spec.ModeDeployed {
		err = pair.comparePush(judge, run, func(stages []spec.Stage) (*reference, error) {
			return e.getReference(ctx, run, control, &spec.Change{Services: run.Change.Services, Rollout: stages}, run.Mode)
		})
	}
	return pair, err
}

func (p *Pair) hasViolation() bool { return len(verdict.ListViolated(p.Measurements)) > 0 }

// measurePlacebo sets pair.Placebo. It runs a further placebo only while a violation remains.
func (e *executor) measurePlacebo(ctx context.Context, run model.RunSpec, pair *Pair) error {
	for _, change := range verdict.ListPlacebos(run.Change) {
		placebo, err := e.getReference(ctx, run, pair.storedControl, change, spec.ModeDeployed)
		if err != nil {
			return err
		}
		pair.Placebo = append(pair.Placebo, placebo.measurements...)
		if len(verdict.ListViolated(verdict.AllowSensitivity(pair.Measurements, pair.Placebo))) == 0 {
			break
		}
	}
	return nil
}

// reference is the comparison of a control with a change that is known to be harmless.
type reference struct {
	measurements []verdict.Measurement
}

// getReference compares control with the variant of run that has the given change and mode.
func (e *executor) getReference(ctx context.Context, run model.RunSpec, control *storedRun, change *spec.Change, mode spec.ChangeMode) (*reference, error) {
	run.Change, run.Mode = change, mode
	if mode != spec.ModeDeployed && run.Replicate == 0 {
		e.inertPushes = append(e.inertPushes, change)
	}
	stored, err := e.getStoredRun(ctx, run, storedSummary, func(ctx context.Context) (*storedRun, error) {
		result, err := e.getReferenceRun(ctx, run, control)
		if err != nil {
			return nil, err
		}
		judge := verdict.NewJudge(e.fleet.Prepared, change)
		if _, err := judge.CheckFailures(result); err != nil {
			return nil, err
		}
		measurements := judge.CompareRuns(control.control.Result, result)
		if measurement, isViolated := judge.CheckRollout(result, mode); isViolated && mode != spec.ModeDeployed {
			measurements = append(measurements, measurement)
		}
		return &storedRun{reference: &reference{measurements}}, nil
	})
	if err != nil {
		return nil, err
	}
	return stored.reference, nil
}

// comparePush separates what the change does to a staged push from what any push would do.
func (p *Pair) comparePush(judge *verdict.Judge, run model.RunSpec, runInertPush func([]spec.Stage) (*reference, error)) error {
	if measurement, isViolated := judge.CheckRollout(p.Candidate, run.Mode); isViolated && len(run.Faults) == 0 {
		p.Measurements = append(p.Measurements, measurement)
	}
	violationCount := len(verdict.ListViolated(p.Measurements))
	// Harm that smaller stages would avoid counts against the change. But the end of a push, and one
	// scaling step per stage, are properties of the plan, so they are compared under the same plan.
	for _, usesOwnPlan := range []bool{true, false} {
		isCovered := func(m verdict.Measurement) bool {
			return usesOwnPlan == (m.Check == verdict.CheckRollout || m.Check == verdict.CheckOscillation)
		}
		if !slices.ContainsFunc(verdict.ListViolated(p.Measurements), isCovered) {
			continue
		}
		stages := smallestStages
		if usesOwnPlan {
			stages = run.Change.Rollout
		}
		inert, err := runInertPush(stages)
		if err != nil {
			return err
		}
		covered := slices.DeleteFunc(slices.Clone(inert.measurements), func(m verdict.Measurement) bool { return !isCovered(m) })
		p.Measurements = verdict.AllowPushCost(p.Measurements, covered)
	}
	p.hasPushExemption = len(verdict.ListViolated(p.Measurements)) < violationCount
	return nil
}
