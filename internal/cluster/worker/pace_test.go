package worker

import (
	"slices"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestPacedTaskOfADividedFleetDoesNotOccupyItsGroup(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	leader.startWorker().fleets.maxUndividedBytes = 0
	leader.assignTask("real-time", &twinv1.Assignment{Speed: 1})
	testsupport.WaitUntil(t, "the task awaits its pace", func() bool {
		return slices.ContainsFunc(leader.heartbeat.Load().GetTasks(), (*twinv1.TaskProgress).GetAwaitsPace)
	})
	const paceSeconds = 2
	leader.assignTask("fast", &twinv1.Assignment{Speed: leader.input.snapshot.Duration().Standard().Seconds() / paceSeconds})
	result := leader.waitForResult("fast", noFailure)
	if leader.input.checkVerdict(t, result.GetOutput()); result.GetElapsedSeconds() < paceSeconds {
		t.Errorf("the task ended after %g s, expected at least %d", result.GetElapsedSeconds(), paceSeconds)
	}
	leader.responses <- &twinv1.SessionResponse{Message: &twinv1.SessionResponse_Cancellation{Cancellation: &twinv1.Cancellation{TaskId: "real-time"}}}
	leader.waitForResult("real-time", twinv1.FailureKind_FAILURE_KIND_CANCELED)
}
