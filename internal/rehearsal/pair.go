package rehearsal

import (
	"context"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/sim"
)

// smallestStages is the plan of the inert push whose harm no change can avoid.
var smallestStages = []spec.Stage{{Budget: spec.Budget{Fraction: spec.One / 50}, Bake: 10 * spec.Minute}}

// Pair is a candidate run and its control, compared.
type Pair struct {
	Control   *verdict.Control
	Candidate *sim.Result
	// BeforePlacebo lists the violations that neither contention nor an inert push explains, and
	// Violations those that no placebo explains either.
	BeforePlacebo, Violations []verdict.Measurement

	comparison    *verdict.Comparison
	storedControl *storedControl
	// budgetViolations fail the scenario without confirmation: the candidate run is incomplete.
	budgetViolations []verdict.Measurement
	// hasPushExemption is true if a violation was dismissed because an inert push has it too.
	hasPushExemption bool
}

// RunPair executes and compares one candidate run and its control, as Evaluate does per replicate.
func (e Executor) RunPair(ctx context.Context, fleet *Fleet, candidate model.RunSpec) (*Pair, error) {
	x := e.newExecution(fleet)
	return x.runReplicate(ctx, verdict.NewJudge(fleet.Prepared, candidate.Change), candidate, &verdict.SequentialTest{})
}

// runReplicate executes a pair and the placebos that test needs.
func (x *execution) runReplicate(ctx context.Context, judge *verdict.Judge, candidate model.RunSpec, test *verdict.SequentialTest) (*Pair, error) {
	pair, err := x.runPair(ctx, judge, candidate)
	if err != nil {
		return nil, err
	}
	return pair, x.measurePlacebo(ctx, candidate, pair, test)
}

func (x *execution) runPair(ctx context.Context, judge *verdict.Judge, run model.RunSpec) (*Pair, error) {
	control, err := x.getControl(ctx, x.Ticket, planControl(run), x.isDifferential(run) || run.Replicate == 0)
	if err != nil {
		return nil, err
	}
	candidate, err := x.executeCandidate(ctx, run, control, run.Replicate == 0)
	if err != nil {
		return nil, err
	}
	pair := &Pair{Control: control.Control, Candidate: candidate, storedControl: control}
	if _, err := judge.CheckFailures(pair.Control.Result); err != nil {
		return nil, fmt.Errorf("control run: %w", err)
	}
	if pair.budgetViolations, err = judge.CheckFailures(pair.Candidate); err != nil {
		return nil, err
	}
	pair.comparison = judge.CompareRuns(pair.Control.Result, pair.Candidate)
	if run.Mode != spec.ModeDeployed {
		err = pair.comparePush(judge, run, func(stages []spec.Stage) (*reference, error) {
			push := &spec.Change{Services: run.Change.Services, Rollout: stages}
			return x.getReference(ctx, run, control, push, run.Mode)
		})
	}
	pair.BeforePlacebo = pair.comparison.ListViolations()
	pair.Violations = pair.BeforePlacebo
	return pair, err
}

// measurePlacebo removes from pair.Violations what the placebos explain. It runs a placebo only while
// a violation remains that affects test.
func (x *execution) measurePlacebo(ctx context.Context, run model.RunSpec, pair *Pair, test *verdict.SequentialTest) error {
	for _, placebo := range listPlaceboRuns(run) {
		if !test.IsAffectedBy(pair.Violations) {
			break
		}
		effect, err := x.getPlaceboEffect(ctx, placebo, pair.storedControl)
		if err != nil {
			return err
		}
		pair.comparison.AllowSensitivity(effect)
		pair.Violations = pair.comparison.ListViolations()
	}
	return nil
}

// listPlaceboRuns returns the placebo runs of a candidate run. They are deployed, except that those of
// a broad change in a staged scenario are pushed as the change is.
func listPlaceboRuns(candidate model.RunSpec) (runs []model.RunSpec) {
	for _, placebo := range verdict.ListPlacebos(candidate.Change, candidate.Replicate) {
		run := candidate
		if run.Change = placebo; run.Mode != spec.ModeDeployed && candidate.Change.IsBroad() {
			placebo.Services, placebo.Rollout = candidate.Change.Services, candidate.Change.Rollout
		} else {
			run.Mode = spec.ModeDeployed
		}
		runs = append(runs, run)
	}
	return runs
}

// getPlaceboEffect returns what a placebo does to control. What an inert push with the same stages
// does is not its effect, or a plan with too large stages would excuse itself.
func (x *execution) getPlaceboEffect(ctx context.Context, placebo model.RunSpec, control *storedControl) (effect []verdict.Measurement, err error) {
	inert := &reference{}
	if placebo.Mode != spec.ModeDeployed {
		push := &spec.Change{Services: placebo.Change.Services, Rollout: placebo.Change.Rollout}
		if inert, err = x.getReference(ctx, placebo, control, push, placebo.Mode); err != nil {
			return nil, err
		}
	}
	result, err := x.getReference(ctx, placebo, control, placebo.Change, placebo.Mode)
	if err != nil {
		return nil, err
	}
	return verdict.SubtractEffect(result.measurements, inert.measurements), nil
}

// reference is the comparison of a control with a change that is known to be harmless.
type reference struct {
	measurements []verdict.Measurement
}

// getReference compares control with the variant of run that has the given change and mode.
func (x *execution) getReference(ctx context.Context, run model.RunSpec, control *storedControl, change *spec.Change, mode spec.ChangeMode) (*reference, error) {
	run.Change, run.Mode = change, mode
	result, err := x.executeCandidate(ctx, run, control, false)
	if err != nil {
		return nil, err
	}
	judge := verdict.NewJudge(x.fleet.Prepared, change)
	if _, err := judge.CheckFailures(result); err != nil {
		return nil, err
	}
	measurements := judge.CompareRuns(control.Result, result).Measurements
	if measurement, isViolated := judge.CheckRollout(result, mode); isViolated && mode != spec.ModeDeployed {
		measurements = append(measurements, measurement)
	}
	return &reference{measurements}, nil
}

func (x *execution) executeCandidate(ctx context.Context, run model.RunSpec, control *storedControl, isPaced bool) (*sim.Result, error) {
	plan := runPlan{isPaced: isPaced}
	if x.isDifferential(run) {
		plan.base = control
	}
	outcome, err := x.executeRun(ctx, x.Ticket, run, plan)
	return outcome.Result, err
}

// comparePush separates what the change does to a staged push from what any push would do.
func (p *Pair) comparePush(judge *verdict.Judge, run model.RunSpec, runInertPush func([]spec.Stage) (*reference, error)) error {
	if measurement, isViolated := judge.CheckRollout(p.Candidate, run.Mode); isViolated && len(run.Faults) == 0 {
		p.comparison.Measurements = append(p.comparison.Measurements, measurement)
	}
	violationCount := len(p.comparison.ListViolations())
	// Harm that smaller stages would avoid counts against the change. But the end of a push, and one
	// scaling step per stage, are properties of the plan, so they are compared under the same plan.
	for _, usesOwnPlan := range []bool{true, false} {
		isCovered := func(m verdict.Measurement) bool {
			return usesOwnPlan == (m.Check == verdict.CheckRollout || m.Check == verdict.CheckOscillation)
		}
		if !slices.ContainsFunc(p.comparison.ListViolations(), isCovered) {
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
		p.comparison.AllowPushCost(covered)
	}
	p.hasPushExemption = len(p.comparison.ListViolations()) < violationCount
	return nil
}
