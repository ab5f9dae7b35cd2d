package rehearsal

import (
	"context"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// CheckFidelity replays a snapshot without change or fault, and compares the replay with the recording.
func (e Executor) CheckFidelity(ctx context.Context, fleet *Fleet) (*verdict.Fidelity, error) {
	x := e.newExecution(fleet)
	control, err := x.getControl(ctx, x.Ticket, model.RunSpec{}, controlPlan{})
	if err != nil {
		return nil, err
	}
	if control.Result.Failure != nil {
		return nil, control.Result.Failure
	}
	return control.GetFidelity(fleet.Prepared), nil
}
