package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/spill"
	"github.com/kobaltline/twin/internal/distributed"
	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/sim"
)

const corruptionCheckInterval = 50 * time.Millisecond

var (
	errCanceled    = errors.New("the leader canceled the task")
	errMemoryLimit = errors.New("memory limit")
)

// retryableError marks a failure of this worker or its network, not of the task.
type retryableError struct{ error }

// memoryRefusalError marks an errMemoryLimit of work that has not started.
type memoryRefusalError struct{ error }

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
	case errors.As(err, new(memoryRefusalError)):
		failure.Kind, failure.ErrorCode = twinv1.FailureKind_FAILURE_KIND_RETRYABLE, string(api.CodeOverloaded)
	case errors.Is(err, errMemoryLimit):
		failure.Kind, failure.ErrorCode = twinv1.FailureKind_FAILURE_KIND_RETRYABLE, string(api.CodeTooLarge)
	case errors.Is(err, errCanceled):
		failure.Kind = twinv1.FailureKind_FAILURE_KIND_CANCELED
	case errors.As(err, new(retryableError)), errors.As(err, new(*distributed.PeerError)), errors.Is(err, distributed.ErrClosed),
		errors.Is(err, spill.ErrDamaged), errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded), errors.As(err, new(syscall.Errno)):
		failure.Kind = twinv1.FailureKind_FAILURE_KIND_RETRYABLE
	case api.HasCode(err, api.CodeUnavailable):
		failure.ErrorCode = string(api.CodeInternal)
	default:
		failure.ErrorCode = string(api.ConvertError(err).Code)
	}
	return failure
}

// classifyErrorForPeer makes a coordinator continue without this worker if a controller has only ever crashed here,
// as it does on a machine without its interpreter. If it fails everywhere, the coordinator reports its own fault.
func classifyErrorForPeer(err error) *twinv1.TaskFailure {
	if fault, isFault := errors.AsType[*process.Fault](err); isFault && fault.Kind == process.FaultCrash && fault.HasNeverAnswered {
		return &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_RETRYABLE, Message: err.Error()}
	}
	return classifyError(err)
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

// recoverPanic must be deferred. Work that crashed its worker would be retried on every worker in turn.
func recoverPanic(logger *slog.Logger, err *error) {
	if value := recover(); value != nil {
		logger.Error("task panicked", "stack", string(debug.Stack()))
		*err = fmt.Errorf("internal error: %w", sim.ConvertPanic(value))
	}
}

// evictDamagedData empties the caches that use temporary files after each damaged read, so that a retry computes their data again.
func (w *Worker) evictDamagedData() {
	handledCount := spill.CountDamagedReads()
	for {
		select {
		case <-w.ctx.Done():
			return
		case <-time.After(corruptionCheckInterval):
		}
		if count := spill.CountDamagedReads(); count != handledCount {
			handledCount = count
			w.fleets.discardFleets()
			cache := w.runs.getCurrentCache()
			cache.Resize(0)
			cache.Resize(w.runs.maxBytes)
		}
	}
}
