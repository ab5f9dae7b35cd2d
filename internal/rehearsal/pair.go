package rehearsal

import (
	"context"
	"fmt"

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
	// budgetViolations fail the scenario without confirmation: the candidate run is incomplete.
	budgetViolations []verdict.Measurement
	// hasPushExemption is true if a violation was dismissed because an inert push has it too.
	hasPushExemption bool
}

// RunPair executes and compares one candidate run and its control, as Evaluate does per replicate.
func RunPair(ctx context.Context, runner Runner, fleet *Fleet, candidate model.RunSpec, options Options) (*Pair, error) {
	e := &executor{runner: runner, fleet: fleet, options: options}
	return e.runPair(ctx, verdict.NewJudge(fleet.Prepared, candidate.Change), candidate)
}

func (e *executor) runPair(ctx context.Context, judge *verdict.Judge, run model.RunSpec) (*Pair, error) {
	control, err := e.getControl(ctx, run.Faults, run.Replicate)
	if err != nil {
		return nil, err
	}
	pair := &Pair{Control: control.control}
	if _, err := judge.CheckFailures(pair.Control.Result); err != nil {
		return nil, fmt.Errorf("control run: %w", err)
	}
	if pair.Candidate, err = e.executeCandidate(ctx, run, control, run.Replicate == 0); err != nil {
		return nil, err
	}
	if pair.budgetViolations, err = judge.CheckFailures(pair.Candidate); err != nil {
		return nil, err
	}
	pair.Measurements = judge.CompareRuns(pair.Control.Result, pair.Candidate)
	if run.Mode == spec.ModeDeployed {
		return pair, nil
	}
	return pair, pair.comparePush(judge, run, func(stages []spec.Stage) (*sim.Result, error) {
		inert, err := e.getInertPush(ctx, run, control, stages)
		if err == nil {
			_, err = judge.CheckFailures(inert)
		}
		return inert, err
	})
}

// comparePush separates what the change does to a staged push from what any push would do.
func (p *Pair) comparePush(judge *verdict.Judge, run model.RunSpec, runInertPush func([]spec.Stage) (*sim.Result, error)) error {
	if violationCount := p.countViolations(); violationCount > 0 {
		inert, err := runInertPush(smallestStages)
		if err != nil {
			return err
		}
		verdict.ExemptPushCost(p.Measurements, judge.CompareRuns(p.Control.Result, inert))
		p.hasPushExemption = p.countViolations() < violationCount
	}
	measurement, isViolated := judge.CheckRollout(p.Candidate, run.Mode)
	if !isViolated || len(run.Faults) > 0 {
		return nil
	}
	inert, err := runInertPush(run.Change.Rollout)
	if err != nil {
		return err
	}
	if _, isInertViolated := judge.CheckRollout(inert, run.Mode); isInertViolated {
		p.hasPushExemption = true
	} else {
		p.Measurements = append(p.Measurements, measurement)
	}
	return nil
}

func (p *Pair) countViolations() (count int) {
	for _, measurement := range p.Measurements {
		if measurement.IsViolated() {
			count++
		}
	}
	return count
}
