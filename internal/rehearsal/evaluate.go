package rehearsal

import (
	"context"
	"fmt"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// Outcome is a verdict with the statistics of its runs.
type Outcome struct {
	Verdict verdict.Verdict
	Stats   verdict.Stats
}

// Evaluate returns the verdict of one scenario, with the frozen controllers making no decision in any run.
// An error that wraps *spec.InputError or *sim.Failure is permanent.
func (e Executor) Evaluate(ctx context.Context, fleet *Fleet, change *spec.Change, source *spec.Scenario, frozen ...spec.ControllerName) (Outcome, error) {
	evaluation, err := verdict.NewEvaluation(fleet.Prepared, fleet.resolver, change, source, frozen...)
	if err != nil {
		return Outcome{}, err
	}
	x := e.newExecution(fleet)
	result, err := x.driveEvaluation(ctx, evaluation)
	if err != nil {
		return Outcome{}, fmt.Errorf("scenario %s: %w", source.Name, err)
	}
	return Outcome{*result, x.getStats()}, nil
}

// driveEvaluation executes the pairs that evaluation needs, one after another.
func (x *execution) driveEvaluation(ctx context.Context, evaluation *verdict.Evaluation) (*verdict.Verdict, error) {
	if evaluation.NeedsFidelity() {
		fidelity, err := x.getFidelity(ctx)
		if err != nil {
			return nil, err
		}
		evaluation.SetFidelity(fidelity)
	}
	for {
		step := evaluation.Next()
		if step.Verdict != nil {
			return step.Verdict, nil
		}
		result, err := x.executePair(ctx, step.Needed[0])
		if err != nil {
			return nil, err
		}
		evaluation.Add(step.Needed[0], result)
	}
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
