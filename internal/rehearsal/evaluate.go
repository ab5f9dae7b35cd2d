package rehearsal

import (
	"cmp"
	"context"
	"fmt"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/scenario"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/spec"
	"github.com/kobaltline/twin/internal/verdict"
)

// evaluation computes the verdict of one scenario.
type evaluation struct {
	executor
	judge *verdict.Judge
	// candidate describes the candidate run of replicate 0.
	candidate model.RunSpec
}

// pair is one paired replicate.
type pair struct {
	control      *verdict.Control
	candidate    *sim.Result
	measurements []verdict.Measurement
	// budgetViolations fail the scenario without confirmation: the candidate run is incomplete.
	budgetViolations []verdict.Measurement
}

// Evaluate returns the verdict of one scenario. The statistics describe the work done, also when
// there is an error. An error that wraps *spec.InputError or *sim.Failure is permanent.
func Evaluate(
	ctx context.Context, runner Runner, fleet *Fleet, change *spec.Change, source *spec.Scenario, options Options,
) (verdict.Verdict, verdict.Stats, error) {
	request, err := fleet.PlanCandidate(change, source)
	if err != nil {
		return verdict.Verdict{}, verdict.Stats{}, err
	}
	e := &evaluation{
		executor: executor{runner: runner, fleet: fleet, options: options},
		judge:    verdict.NewJudge(fleet.Prepared, change), candidate: request.RunSpec,
	}
	result, err := e.computeVerdict(ctx, source)
	if err != nil {
		return verdict.Verdict{}, e.stats, fmt.Errorf("scenario %s: %w", source.Name, err)
	}
	return result, e.stats, nil
}

func (e *evaluation) computeVerdict(ctx context.Context, source *spec.Scenario) (verdict.Verdict, error) {
	var test verdict.SequentialTest
	var first, latest *pair
	for isDone := false; !isDone; {
		var err error
		if latest, err = e.runPair(ctx, test.ReplicateCount); err != nil {
			return verdict.Verdict{}, err
		}
		first = cmp.Or(first, latest)
		isDone = test.AddReplicate(latest.measurements) || len(latest.budgetViolations) > 0
	}
	confirmed := latest.budgetViolations
	if len(confirmed) == 0 {
		confirmed = test.ListConfirmed()
	}
	result := e.judge.BuildVerdict(source, first.control, first.candidate, confirmed)
	result.Replicates = test.ReplicateCount
	result.Notes = append(result.Notes, e.describeMissedFaults()...)
	if len(confirmed) == 0 && test.NominatedCount > 0 {
		result.Notes = append(result.Notes, verdict.Note{Code: verdict.NoteUnconfirmed,
			Message: fmt.Sprintf("the first pair of runs had violations (%d), and further replicates confirmed none", test.NominatedCount)})
	}
	if len(e.candidate.Faults) == 0 && e.candidate.Mode == spec.ModeStaged {
		fidelity, err := e.getFidelity(ctx)
		if err != nil {
			return verdict.Verdict{}, err
		}
		result.Fidelity = fidelity.ListChanged(e.candidate.Change)
	}
	return result, nil
}

func (e *evaluation) runPair(ctx context.Context, replicate int) (*pair, error) {
	stored, err := e.getStoredRun(ctx, model.RunSpec{Faults: e.candidate.Faults, Replicate: replicate})
	if err != nil {
		return nil, err
	}
	if _, err := e.judge.CheckFailures(stored.control.Result); err != nil {
		return nil, fmt.Errorf("control run: %w", err)
	}
	run := e.candidate
	run.Replicate = replicate
	result := &pair{control: stored.control}
	if result.candidate, err = e.executeRun(ctx, run, replicate == 0); err != nil {
		return nil, err
	}
	if result.budgetViolations, err = e.judge.CheckFailures(result.candidate); err != nil {
		return nil, err
	}
	result.measurements = e.judge.CompareRuns(stored.control.Result, result.candidate)
	if run.Mode == spec.ModeDeployed || len(run.Faults) > 0 {
		return result, nil
	}
	if measurement, isViolated := e.judge.CheckRollout(result.candidate, run.Mode); isViolated {
		run.Change = &spec.Change{Services: run.Change.Services, Rollout: run.Change.Rollout}
		inert, err := e.getStoredRun(ctx, run)
		if err != nil {
			return nil, err
		}
		if _, isInertViolated := e.judge.CheckRollout(inert.control.Result, run.Mode); !isInertViolated {
			result.measurements = append(result.measurements, measurement)
		}
	}
	return result, nil
}

func (e *evaluation) describeMissedFaults() (notes []verdict.Note) {
	for index, fault := range e.candidate.Faults {
		if cause := e.fleet.resolver.DescribeMiss(&fault); cause != "" {
			notes = append(notes, verdict.Note{Code: verdict.NoteFaultHitNothing, Message: fmt.Sprintf("fault %d (%s) %s", index+1, fault.Kind, cause)})
		}
	}
	return notes
}

// Prewarm stores the first control run of a scenario in options.Cache, unless it depends on the change.
func Prewarm(ctx context.Context, runner Runner, fleet *Fleet, source *spec.Scenario, options Options) (verdict.Stats, error) {
	if scenario.IsRelative(source) {
		return verdict.Stats{}, nil
	}
	faults, err := fleet.resolver.ResolveFaults(source, nil)
	if err != nil {
		return verdict.Stats{}, err
	}
	e := &executor{runner: runner, fleet: fleet, options: options}
	_, err = e.getStoredRun(ctx, model.RunSpec{Faults: faults})
	if err == nil && len(faults) == 0 && source.Mode == spec.ModeStaged {
		_, err = e.getFidelity(ctx)
	}
	return e.stats, err
}
