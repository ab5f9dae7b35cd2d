package rehearsal

import (
	"context"
	"fmt"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// evaluation computes the verdict of one scenario.
type evaluation struct {
	executor
	judge *verdict.Judge
	test  verdict.SequentialTest
	// candidate describes the candidate run of replicate 0.
	candidate model.RunSpec
	source    *spec.Scenario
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
		judge:    verdict.NewJudge(fleet.Prepared, change), candidate: request.RunSpec, source: source,
	}
	e.isDivergent = options.ExpectsViolation
	ctx, cancelOffers := context.WithCancel(ctx)
	defer cancelOffers()
	e.prefetchFirstPair(ctx)
	result, err := e.computeVerdict(ctx)
	e.addDelegatedStats()
	if err != nil {
		return verdict.Verdict{}, e.stats, fmt.Errorf("scenario %s: %w", source.Name, err)
	}
	return result, e.stats, nil
}

// confirmViolations passes replicates to e.test, starting with first, and returns the violations that block the change.
func (e *evaluation) confirmViolations(ctx context.Context, first *Pair) ([]verdict.Measurement, error) {
	if len(first.Violations) > 0 {
		e.prefetchConfirmation(ctx, first.Violations)
		if err := e.measurePlacebo(ctx, e.candidate, first, &e.test); err != nil {
			return nil, err
		}
	}
	latest := first
	for !e.test.AddReplicate(latest.BeforePlacebo, latest.Violations) && len(latest.budgetViolations) == 0 {
		var err error
		if latest, err = e.getReplicate(ctx, e.test.ReplicateCount); err != nil {
			return nil, err
		}
	}
	if len(latest.budgetViolations) > 0 {
		return latest.budgetViolations, nil
	}
	return e.test.ListConfirmed(), nil
}

func (e *evaluation) computeVerdict(ctx context.Context) (verdict.Verdict, error) {
	first, err := e.runPair(ctx, e.judge, e.candidate)
	if err != nil {
		return verdict.Verdict{}, err
	}
	confirmed, err := e.confirmViolations(ctx, first)
	if err != nil {
		return verdict.Verdict{}, err
	}
	result := e.judge.BuildVerdict(e.source, first.Control, first.Candidate, confirmed)
	result.Replicates = e.test.ReplicateCount
	result.Notes = append(result.Notes, e.describeMissedFaults()...)
	if len(confirmed) == 0 && e.test.CountNominated() > 0 {
		result.Notes = append(result.Notes, verdict.Note{Code: verdict.NoteUnconfirmed,
			Message: fmt.Sprintf("the first pair of runs had violations (%d), and further replicates confirmed none", e.test.CountNominated())})
	}
	if count := len(first.BeforePlacebo) - e.test.CountNominated(); count > 0 {
		result.Notes = append(result.Notes, verdict.Note{Code: verdict.NoteControlSaturated,
			Message: fmt.Sprintf("the control run is at a limit, where a negligible change in CPU cost has an effect comparable to the change's; dismissed violations: %d", count)})
	}
	if first.hasPushExemption {
		result.Notes = append(result.Notes, verdict.Note{Code: verdict.NoteUnavoidablePushCost,
			Message: "an inert push to the same services has some of the same violations; they are not held against the change"})
	}
	if e.reportsFidelity() {
		fidelity, err := e.getFidelity(ctx)
		if err != nil {
			return verdict.Verdict{}, err
		}
		result.Fidelity = fidelity.ListChanged(e.candidate.Change)
	}
	return result, nil
}

func (e *evaluation) reportsFidelity() bool {
	return len(e.candidate.Faults) == 0 && e.candidate.Mode == spec.ModeStaged
}

func (e *evaluation) describeMissedFaults() (notes []verdict.Note) {
	for index, fault := range e.candidate.Faults {
		// A series of faults over zone ranks may be longer than the fleet's list of zones.
		if index > 0 && e.candidate.Faults[index-1].Kind == fault.Kind && fault.Zones != nil && len(fault.Zones) == 0 {
			continue
		}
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
	faults, err := fleet.resolver.ResolveFaults(source, nil, nil)
	if err != nil {
		return verdict.Stats{}, err
	}
	e := &executor{runner: runner, fleet: fleet, options: options}
	_, err = e.getControl(ctx, model.RunSpec{Faults: faults})
	if err == nil && len(faults) == 0 && source.Mode == spec.ModeStaged {
		_, err = e.getFidelity(ctx)
	}
	return e.stats, err
}
