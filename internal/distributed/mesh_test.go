package distributed

import (
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestFrameOfAnEarlierAttemptIsNeverReceived(t *testing.T) {
	runInCluster(t, 2, func(t *testing.T, cluster *testCluster) {
		connect := func(index int, attemptID uint64) *mesh {
			plan := &twinv1.AttemptPlan{AttemptId: attemptID, Addresses: cluster.addresses}
			connected, err := cluster.nodes[index].connectMesh(t.Context(), plan, index)
			testsupport.RequireNoError(t, err)
			return connected
		}
		// Node 0 dials, so both links wait at node 1 before it starts the later attempt.
		connect(0, 1).Send(1, []byte("earlier"))
		connect(0, 2).Send(1, []byte("later"))
		testsupport.AssertEqual(t, "frame of attempt 2", string(testsupport.RequireValue(connect(1, 2).Receive(0))), "later")
		testsupport.AssertEqual(t, "frame of attempt 1", string(testsupport.RequireValue(connect(1, 1).Receive(0))), "earlier")
	})
}
