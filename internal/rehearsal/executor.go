package rehearsal

import (
	"context"
	"unsafe"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/verdict"
)

// executor executes the runs of one task, one at a time, and sums their statistics.
type executor struct {
	runner  Runner
	fleet   *Fleet
	options Options
	stats   verdict.Stats
}

func (e *executor) newRequest(run model.RunSpec) RunRequest {
	return RunRequest{SnapshotID: e.fleet.Snapshot.ID, RunSpec: run}
}

// executeRun executes every event of a run. Only a run with isPaced follows Options.Speed.
func (e *executor) executeRun(ctx context.Context, run model.RunSpec, isPaced bool) (*sim.Result, error) {
	options := e.options
	if !isPaced {
		options.Speed = 0
	}
	result, stats, err := e.runner.Run(ctx, e.fleet, e.newRequest(run), options)
	AddStats(&e.stats, stats)
	return result, err
}

// getStoredRun returns a run from the cache if the options allow that, and otherwise executes it.
func (e *executor) getStoredRun(ctx context.Context, run model.RunSpec) (*storedRun, error) {
	execute := func() (*storedRun, error) {
		result, err := e.executeRun(ctx, run, false)
		if err != nil {
			return nil, err
		}
		if !run.MeasureUtilization {
			return &storedRun{control: verdict.NewControl(e.fleet.Prepared, result), sizeBytes: result.SizeBytes()}, nil
		}
		if result.Failure != nil {
			return nil, result.Failure
		}
		fidelity := verdict.MeasureFidelity(e.fleet.Prepared, result)
		return &storedRun{fidelity: fidelity, sizeBytes: int64(cap(fidelity.Services)) * int64(unsafe.Sizeof(verdict.ServiceFidelity{}))}, nil
	}
	if e.options.NoReuse || e.options.Cache == nil {
		return execute()
	}
	return e.options.Cache.getOrRun(ctx, e.newRequest(run), execute)
}

// CheckFidelity replays a snapshot without change or fault, and compares the replay with the recording.
func CheckFidelity(ctx context.Context, runner Runner, fleet *Fleet, options Options) (*verdict.Fidelity, error) {
	return (&executor{runner: runner, fleet: fleet, options: options}).getFidelity(ctx)
}

func (e *executor) getFidelity(ctx context.Context) (*verdict.Fidelity, error) {
	run, err := e.getStoredRun(ctx, model.RunSpec{MeasureUtilization: true})
	if err != nil {
		return nil, err
	}
	return run.fidelity, nil
}
