package rehearsal

import (
	"context"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
)

// RepeatRun executes one control or candidate run of a verdict again. Unless cache is nil or the
// change is fleet-wide, it executes only what differs from the control log, which it stores if
// cache lacks it.
func RepeatRun(ctx context.Context, runner Runner, fleet *Fleet, run model.RunSpec, cache *ControlCache) (*sim.Result, error) {
	e := &executor{runner: runner, fleet: fleet, options: Options{Cache: cache}}
	if cache == nil || run.Change != nil && run.Change.Services.IsAll() {
		return e.executeRun(ctx, run, false)
	}
	control, err := e.getControl(ctx, run)
	if err != nil {
		return nil, err
	}
	result, _, _, err := runner.RunDifferential(ctx, fleet, e.newRequest(run), control.log, false)
	return result, err
}
