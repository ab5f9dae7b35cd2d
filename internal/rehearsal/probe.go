package rehearsal

import (
	"context"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// ExecuteProbe executes a run that no verdict shares, as a difference from the fault-free run. It stores only the
// latter, so that many probes do not evict the controls of rehearsals. A run's Failure is an error.
// scope is engine.Options.Scope.
func (e Executor) ExecuteProbe(ctx context.Context, fleet *Fleet, run model.RunSpec, scope []int) (_ *model.Result, err error) {
	e.Options.Peers = nil
	x := e.newExecution(fleet)
	var base *storedControl
	if control := removeFaults(verdict.ControlOf(run)); scope != nil { // Without a log, the engine would execute all services.
		base, err = x.loadBoundary(ctx, control)
	} else {
		base, err = x.getControl(ctx, x.Ticket, control, controlPlan{needsLog: true})
	}
	if err != nil {
		return nil, err
	}
	result := base.Result
	if run.Change != nil || len(run.Faults) > 0 {
		outcome, err := x.executeRun(ctx, x.Ticket, run, runPlan{base: base, scope: scope})
		if err != nil {
			return nil, err
		}
		result = outcome.Result
	}
	if result.Failure != nil {
		return nil, result.Failure
	}
	return result, nil
}
