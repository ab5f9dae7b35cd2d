package rehearsal

import (
	"cmp"
	"context"
	"fmt"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/scenario"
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
	var first, latest *Pair
	for isDone := false; !isDone; {
		var err error
		if latest, err = e.runPair(ctx, e.judge, scenario.DeriveReplicate(e.candidate, test.ReplicateCount, source.Vary)); err != nil {
			return verdict.Verdict{}, err
		}
		first = cmp.Or(first, latest)
		isDone = test.AddReplicate(verdict.AllowSensitivity(latest.Measurements, latest.Placebo)) || len(latest.budgetViolations) > 0
	}
	confirmed := latest.budgetViolations
	if len(confirmed) == 0 {
		confirmed = test.ListConfirmed()
	}
	result := e.judge.BuildVerdict(source, first.Control, first.Candidate, confirmed)
	result.Replicates = test.ReplicateCount
	result.Notes = append(result.Notes, e.describeMissedFaults()...)
	if len(confirmed) == 0 && test.NominatedCount > 0 {
		result.Notes = append(result.Notes, verdict.Note{Code: verdict.NoteUnconfirmed,
			Message: fmt.Sprintf("the first pair of runs had violations (%d), and further replicates confirmed none", test.NominatedCount)})
	}
	if count := len(verdict.ListViolated(first.Measurements)) - test.NominatedCount; count > 0 {
		result.Notes = append(result.Notes, verdict.Note{Code: verdict.NoteControlSaturated,
			Message: fmt.Sprintf("the control run is at a limit, where 1%% more CPU has an effect comparable to the change's; dismissed violations: %d", count)})
	}
	if first.hasPushExemption {
		result.Notes = append(result.Notes, verdict.Note{Code: verdict.NoteUnavoidablePushCost,
			Message: "an inert push to the same services has some of the same violations; they are not held against the change"})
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
	_, err = e.getControl(ctx, faults, 0)
	if err == nil && len(faults) == 0 && source.Mode == spec.ModeStaged {
		_, err = e.getFidelity(ctx)
	}
	return e.stats, err
}
