package worker

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/base/diskwatch"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestWorkerLeavesItsPeersWhileAFileOperationBlocks(t *testing.T) {
	t.Parallel()
	leader := startLeader(t)
	worker, peer := leader.startWorker(), leader.startSibling().startWorker()
	var tracker diskwatch.Tracker
	worker.goroutines.Go(func() { worker.watchDisk(tracker.PollProgress, time.Millisecond) })
	waitForState := func(isStalled bool) {
		testsupport.WaitUntil(t, "the leader and the peer see the state of the disk", func() bool {
			_, err := peer.node.FetchInventory(t.Context(), worker.config.Address, "snapshot")
			return leader.heartbeat.Load().GetDiskStalled() == isStalled && (err != nil) == isStalled
		})
	}
	blocked := tracker.StartOperation()
	waitForState(true)
	blocked.Finish()
	waitForState(false)
}
