package worker

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"log/slog"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/differential"
)

// loggingRunner writes one debug line per run. The lines of all workers are the timeline of a burst.
type loggingRunner struct {
	runner rehearsal.Runner
	logger *slog.Logger
}

// logRuns returns runner itself unless debug lines are logged. scenarioName is empty for a delegated run.
func (w *Worker) logRuns(runner rehearsal.Runner, scenarioName string) rehearsal.Runner {
	if !w.config.Logger.Enabled(w.ctx, slog.LevelDebug) {
		return runner
	}
	return loggingRunner{runner, w.config.Logger.With("scenario", scenarioName)}
}

func (w *Worker) logTask(assignment *twinv1.Assignment, result *twinv1.TaskResult) {
	if !w.config.Logger.Enabled(w.ctx, slog.LevelDebug) {
		return
	}
	var change, scenario struct{ Name string }
	// The names stay empty for a task without a change or a scenario.
	_, _ = json.Unmarshal(assignment.GetChangeJson(), &change), json.Unmarshal(assignment.GetScenarioJson(), &scenario)
	w.config.Logger.Debug("task ended", "change", change.Name, "scenario", scenario.Name, "expects_violation", assignment.GetExpectsViolation(),
		"seconds", result.GetElapsedSeconds(), "cpu_seconds", result.GetCpuSeconds(), "error", result.GetFailure().GetMessage())
}

func (r loggingRunner) Run(
	ctx context.Context, fleet *rehearsal.Fleet, request rehearsal.RunRequest, options rehearsal.Options,
) (*sim.Result, verdict.Stats, error) {
	startTime := time.Now()
	result, stats, err := r.runner.Run(ctx, fleet, request, options)
	r.logRun(request, startTime, &stats, err)
	return result, stats, err
}

func (r loggingRunner) RunDifferential(
	ctx context.Context, fleet *rehearsal.Fleet, request rehearsal.RunRequest, base *differential.Log, keepLog bool,
) (*sim.Result, *differential.Log, verdict.Stats, error) {
	startTime := time.Now()
	result, log, stats, err := r.runner.RunDifferential(ctx, fleet, request, base, keepLog)
	r.logRun(request, startTime, &stats, err)
	return result, log, stats, err
}

func (r loggingRunner) logRun(request rehearsal.RunRequest, startTime time.Time, stats *verdict.Stats, err error) {
	job := rehearsal.Job{Request: request}
	r.logger.Debug("run ended", "run", hex.EncodeToString(job.ComputeKey()[:6]), "seconds", time.Since(startTime).Seconds(),
		"change", request.Change, "replicate", request.Replicate, "fault_count", len(request.Faults),
		"events_executed", stats.EventsExecuted, "error", err)
}
