package rehearsal

import (
	"context"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// CheckFidelity replays a snapshot without change or fault, and compares the replay with the recording.
func (e Executor) CheckFidelity(ctx context.Context, fleet *Fleet) (*verdict.Fidelity, error) {
	return e.newExecution(fleet).getFidelity(ctx)
}

func (x *execution) getFidelity(ctx context.Context) (*verdict.Fidelity, error) {
	if stored := x.fleet.fidelity.Load(); stored != nil && !x.NoReuse {
		return stored, nil
	}
	replay, err := x.getControl(ctx, x.Ticket, model.RunSpec{}, true)
	if err != nil {
		return nil, err
	}
	if replay.Result.Failure != nil {
		return nil, replay.Result.Failure
	}
	fidelity := verdict.MeasureFidelity(x.fleet.Prepared, replay.Result)
	x.fleet.fidelity.Store(fidelity)
	return fidelity, nil
}
