package worker

import (
	"errors"
	"time"
)

// A disk is stalled once one operation has outlasted stallCheckCount checks. Counting checks and not time keeps a pause of the
// whole process from being a stall.
const (
	stallCheckInterval = 250 * time.Millisecond
	stallCheckCount    = 20
)

var errDiskStalled = errors.New("the worker's disk is stalled")

// watchDisk withdraws the worker from its peers and from the leader's placement while its disk is stalled. Its heartbeats
// would otherwise keep every run that has a shard here waiting. pollProgress is a diskwatch.Tracker's.
func (w *Worker) watchDisk(pollProgress func() uint64, checkInterval time.Duration) {
	var previous uint64
	checkCount, wasStalled := 0, false
	for {
		select {
		case <-w.ctx.Done():
			return
		case <-time.After(checkInterval):
		}
		checkCount++
		if current := pollProgress(); current != previous {
			previous, checkCount = current, 0
		}
		isStalled := checkCount >= stallCheckCount
		if isStalled == wasStalled {
			continue
		}
		wasStalled = isStalled
		if w.isDiskStalled.Store(isStalled); isStalled {
			w.node.SuspendLinks(errDiskStalled)
		} else {
			w.node.ResumeLinks()
		}
		w.client.SendHeartbeat()
		// The log may be on the same disk.
		go w.config.Logger.Warn("the state of the disk has changed", "directory", w.config.DataDirectory, "is_stalled", isStalled)
	}
}
