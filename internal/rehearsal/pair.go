package rehearsal

import (
	"context"

	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// executePair executes and compares the runs of one pair.
func (x *execution) executePair(ctx context.Context, request verdict.PairRequest) (*verdict.PairResult, error) {
	run := request.Run
	control, err := x.getControl(ctx, x.Ticket, verdict.ControlOf(run), x.isDifferential(run) || run.Replicate == 0)
	if err != nil {
		return nil, err
	}
	plan := runPlan{isPaced: request.Key.IsFirst()}
	if x.isDifferential(run) {
		plan.base = control
	}
	outcome, err := x.executeRun(ctx, x.Ticket, run, plan)
	if err != nil {
		return nil, err
	}
	return verdict.ComparePair(x.fleet.Prepared, run, control.Control, outcome.Result)
}
