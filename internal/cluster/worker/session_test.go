package worker

import (
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestSessionOutlastsSkippedHeartbeats(t *testing.T) {
	const skipCount = 2 * maxUnansweredHeartbeats
	t.Parallel()
	leader := startLeader(t)
	leader.startWorker()
	leader.assignTask("invalid", &twinv1.Assignment{ChangeJson: []byte("{")})
	leader.waitForResult("invalid", twinv1.FailureKind_FAILURE_KIND_PERMANENT)
	leader.acknowledgeResult("invalid")
	waitForHeartbeat := func() *twinv1.Heartbeat {
		previous := leader.heartbeat.Load()
		testsupport.WaitUntil(t, "another heartbeat arrives", func() bool { return leader.heartbeat.Load() != previous })
		return leader.heartbeat.Load()
	}
	leader.skipCount.Store(skipCount)
	start := time.Now()
	waitForHeartbeat()
	// A new session would count no assignment.
	if count := waitForHeartbeat().GetAssignmentsReceived(); count != 1 || time.Since(start) < skipCount*heartbeatInterval {
		t.Errorf("the second heartbeat came after %v and counts %d assignments", time.Since(start), count)
	}
}
