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
	*execution
	judge *verdict.Judge
	test  verdict.SequentialTest
	// candidate describes the candidate run of replicate 0.
	candidate model.RunSpec
	source    *spec.Scenario
}

// Outcome is a verdict with the statistics of its runs.
type Outcome struct {
	Verdict verdict.Verdict
	Stats   verdict.Stats
}

// Evaluate returns the verdict of one scenario, with the frozen controllers making no decision in any run.
// An error that wraps *spec.InputError or *sim.Failure is permanent.
func (e Executor) Evaluate(ctx context.Context, fleet *Fleet, change *spec.Change, source *spec.Scenario, frozen ...spec.ControllerName) (Outcome, error) {
	request, err := fleet.PlanCandidate(change, source)
	if err != nil {
		return Outcome{}, err
	}
	request.Frozen = frozen
	current := &evaluation{execution: e.newExecution(fleet), judge: verdict.NewJudge(fleet.Prepared, change), candidate: request.RunSpec, source: source}
	result, err := current.computeVerdict(ctx)
	if err != nil {
		return Outcome{}, fmt.Errorf("scenario %s: %w", source.Name, err)
	}
	return Outcome{result, current.getStats()}, nil
}

func (e *evaluation) getReplicate(ctx context.Context, index int) (*Pair, error) {
	return e.runReplicate(ctx, e.judge, scenario.DeriveReplicate(e.candidate, index, e.source.Vary, e.fleet.Snapshot.Duration()), &e.test)
}

// confirmViolations passes replicates to e.test, starting with first, and returns the violations that block the change.
func (e *evaluation) confirmViolations(ctx context.Context, first *Pair) ([]verdict.Measurement, error) {
	if len(first.Violations) > 0 {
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

// CheckFidelity replays a snapshot without change or fault, and compares the replay with the recording.
func (e Executor) CheckFidelity(ctx context.Context, fleet *Fleet) (*verdict.Fidelity, error) {
	return e.newExecution(fleet).getFidelity(ctx)
}

func (x *execution) getFidelity(ctx context.Context) (*verdict.Fidelity, error) {
	if stored := x.fleet.fidelity.Load(); stored != nil && !x.NoReuse {
		return stored, nil
	}
	outcome, err := x.executeRun(ctx, x.Ticket, model.RunSpec{MeasureUtilization: true}, runPlan{})
	if err != nil {
		return nil, err
	}
	if outcome.Result.Failure != nil {
		return nil, outcome.Result.Failure
	}
	fidelity := verdict.MeasureFidelity(x.fleet.Prepared, outcome.Result)
	x.fleet.fidelity.Store(fidelity)
	return fidelity, nil
}
