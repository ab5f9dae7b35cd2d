package worker

import (
	"context"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestSupersededPreloadIsCanceledAndNeverReported(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	worker, latestID := leader.startWorker(), leader.input.snapshot.ID
	// The load of the older snapshot ends only when it is canceled. The preload joins it in place of its first waiter.
	call := worker.fleets.loads.joinCall(t.Context(), "older", blockUntilCanceled)
	call.waiterCount--
	worker.StartPreload(&twinv1.Preload{SnapshotId: "older"})
	worker.StartPreload(&twinv1.Preload{SnapshotId: latestID})
	testsupport.WaitUntil(t, "the older load is canceled", func() bool {
		select {
		case <-call.done:
			return true
		default:
			return false
		}
	})
	testsupport.WaitUntil(t, "the latest preload has ended", func() bool { return worker.BuildHeartbeat().GetPreloadedSnapshotId() == latestID })
}

func blockUntilCanceled[T any](ctx context.Context) (value T, _ error) {
	<-ctx.Done()
	return value, context.Cause(ctx)
}

func TestPreloadsThatEndOutOfOrderReportTheLatest(t *testing.T) {
	var state preloadState
	older, latest := state.startPreload(t.Context(), "older"), state.startPreload(t.Context(), "latest")
	state.finishPreload(latest)
	state.finishPreload(older)
	testsupport.AssertEqual(t, "ended preload", state.getEndedID(), "latest")
}

func TestLoadThatATaskAwaitsOutlivesASupersededPreload(t *testing.T) {
	var loads sharedCalls[any]
	call := loads.joinCall(t.Context(), "snapshot", blockUntilCanceled)
	ctx, cancel := context.WithCancelCause(t.Context())
	cancel(errSuperseded)
	_, _ = loads.waitForCall(ctx, t.Context(), "snapshot", nil)
	if loads.joinCall(t.Context(), "snapshot", blockUntilCanceled) != call {
		t.Error("the load was canceled")
	}
}
