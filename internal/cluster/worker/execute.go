package worker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"runtime/debug"
	"syscall"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/cluster/distributed"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/rpc/transport"
)

// retryableError marks a failure of this worker or its network, not of the task.
type retryableError struct{ error }

// classifyError tells the leader, or a coordinating peer, what to do about err.
func classifyError(err error) *twinv1.TaskFailure {
	if remote, ok := errors.AsType[*distributed.RemoteError](err); ok && remote.Failure != nil {
		return remote.Failure
	}
	failure := &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_PERMANENT, Message: err.Error()}
	fault, isControllerFault := errors.AsType[*process.Fault](err)
	switch {
	case isControllerFault && fault.IsKilled:
		failure.Kind = twinv1.FailureKind_FAILURE_KIND_RETRYABLE
	case isControllerFault:
		failure.Kind, failure.ControllerName, failure.ControllerDigest = twinv1.FailureKind_FAILURE_KIND_CONTROLLER_FAULT, fault.Role.String(), fault.Digest
		if fault.Kind == process.FaultNondeterministic {
			failure.Kind = twinv1.FailureKind_FAILURE_KIND_NONDETERMINISTIC_CONTROLLER
		}
	case errors.Is(err, errCanceled):
		failure.Kind = twinv1.FailureKind_FAILURE_KIND_CANCELED
	case errors.As(err, new(retryableError)), errors.As(err, new(*transport.PeerError)), errors.Is(err, transport.ErrClosed),
		errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded), errors.As(err, new(syscall.Errno)):
		failure.Kind = twinv1.FailureKind_FAILURE_KIND_RETRYABLE
	}
	return failure
}

func (w *Worker) startTask(assignment *twinv1.Assignment) {
	started, ctx := w.tasks.addTask(w.ctx, assignment, w.meter.NewAccount())
	if started == nil {
		return
	}
	w.goroutines.Go(func() {
		stopActivity := started.account.StartActivities(1)
		result, err := w.executeTask(ctx, started)
		stopActivity()
		if err != nil {
			result = &twinv1.TaskResult{Failure: classifyTaskError(ctx, err)}
			if kind := result.GetFailure().GetKind(); kind != twinv1.FailureKind_FAILURE_KIND_CANCELED {
				w.config.Logger.Warn("task failed", "task", assignment.GetTask().GetId(), "kind", kind.String(), "error", err)
			}
		}
		w.tasks.finishTask(started, result)
		w.metrics.recordTask(result)
		w.logTask(assignment, result)
	})
}

// classifyTaskError accounts for the task's context: a task that was interrupted
// fails for that cause, and a task is not canceled along with a run that it shared.
func classifyTaskError(ctx context.Context, err error) *twinv1.TaskFailure {
	failure := classifyError(err)
	switch {
	case failure.GetKind() == twinv1.FailureKind_FAILURE_KIND_NONDETERMINISTIC_CONTROLLER:
	case ctx.Err() != nil:
		failure = classifyError(context.Cause(ctx))
	case failure.GetKind() == twinv1.FailureKind_FAILURE_KIND_CANCELED:
		failure.Kind = twinv1.FailureKind_FAILURE_KIND_RETRYABLE
	}
	return failure
}

// decodeDocument returns nil for an empty encoding.
func decodeDocument[T any](encoded []byte) (document *T, err error) {
	if len(encoded) > 0 {
		if err = json.Unmarshal(encoded, &document); err != nil {
			err = fmt.Errorf("decode %T of the assignment: %w", document, err)
		}
	}
	return document, err
}

// recoverPanic must be deferred. Work that crashed its worker would be retried on every worker in turn.
func (w *Worker) recoverPanic(err *error) {
	if value := recover(); value != nil {
		w.config.Logger.Error("task panicked", "stack", string(debug.Stack()))
		*err = fmt.Errorf("internal error: %v", value)
	}
}

func (w *Worker) executeTask(ctx context.Context, current *task) (_ *twinv1.TaskResult, err error) {
	defer w.recoverPanic(&err)
	assignment, kind := current.assignment, current.assignment.GetTask().GetKind()
	change, changeErr := decodeDocument[spec.Change](assignment.GetChangeJson())
	scenario, scenarioErr := decodeDocument[spec.Scenario](assignment.GetScenarioJson())
	if err := errors.Join(w.checkAdmission(), changeErr, scenarioErr); err != nil {
		return nil, err
	}
	if assignment.GetDownloadOnly() {
		return &twinv1.TaskResult{}, w.chunks.downloadSnapshot(ctx, assignment.GetTask().GetSnapshotId(), assignment.GetChunkSources())
	}
	fleet, err := w.fleets.getFleet(ctx, assignment.GetTask().GetSnapshotId(), assignment.GetChunkSources())
	if err != nil {
		return nil, err
	}
	if scenario == nil && kind == twinv1.TaskKind_TASK_KIND_PREWARM {
		return &twinv1.TaskResult{}, nil
	}
	if scenario == nil || change == nil && kind != twinv1.TaskKind_TASK_KIND_PREWARM {
		return nil, errors.New("assignment has no change or no scenario")
	}
	runner := w.logRuns(&taskRunner{worker: w, task: current}, scenario.Name)
	options := rehearsal.Options{
		Engine: assignment.GetEngine(), Partitions: int(assignment.GetPartitions()), Speed: assignment.GetSpeed(),
		NoReuse: assignment.GetNoReuse() || kind == twinv1.TaskKind_TASK_KIND_AUDIT, Cache: w.controls,
	}
	if kind == twinv1.TaskKind_TASK_KIND_PREWARM {
		stats, err := rehearsal.Prewarm(ctx, runner, fleet, scenario, options)
		w.metrics.recordStats(stats)
		return &twinv1.TaskResult{}, err
	}
	if options.Partitions == 0 {
		current.delegator.worker, current.delegator.account, current.delegator.controlHolder = w, current.account, assignment.GetControlHolder()
		options.Delegator, options.ExpectsViolation = &current.delegator, assignment.GetExpectsViolation()
	}
	outcome, stats, err := rehearsal.Evaluate(ctx, runner, fleet, change, scenario, options)
	w.metrics.recordStats(stats)
	if err != nil {
		return nil, err
	}
	stats.CPUSeconds = current.account.ReadTotal().Seconds()
	verdictJSON, verdictErr := json.Marshal(outcome)
	statsJSON, statsErr := json.Marshal(stats)
	return &twinv1.TaskResult{VerdictJson: verdictJSON, Passed: outcome.Result == verdict.Pass, StatsJson: statsJSON}, errors.Join(verdictErr, statsErr)
}
