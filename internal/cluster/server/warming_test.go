package server

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestRecordingBecomesCurrentOnceItIsWarm(t *testing.T) {
	c := startCluster(t, 3, Config{})
	worker := c.startWorker(reportNothing)
	c.waitUntil("the worker is connected", func() bool { return len(c.getStatus().Workers) == 1 })
	end := time.Now().Add(-time.Hour).Truncate(time.Minute)
	uploadNext := func(config string, maxWarming time.Duration) api.SnapshotUpload {
		end = end.Add(time.Minute)
		upload, err := c.operator.UploadWarmSnapshot(t.Context(), newTestSnapshot(t, snapshottest.Fleet{End: end, ConfigYAML: config}), maxWarming)
		if err != nil {
			t.Error(err)
		}
		return upload
	}
	getCurrentID := func() string { return testsupport.RequireValue(c.operator.GetSnapshot(t.Context(), "latest")).ID }

	// Neither the first recording nor one with another config waits for the controls.
	worker.delaysControls.Store(true)
	uploadNext("", time.Hour)
	const config = "defaults: {max_retries: 7}"
	current := uploadNext(config, time.Hour)
	testsupport.AssertEqual(t, "current recording", getCurrentID(), current.ID)

	current = uploadNext(config, 300*time.Millisecond)
	if current.WarmingSeconds < 0.3 || getCurrentID() != current.ID {
		t.Errorf("upload %+v; expected it to be current after 0.3 s", current)
	}

	// The leader prewarms the current recording at any time after its upload. Those controls must not keep all cores.
	worker.mutex.Lock()
	worker.undelayedSnapshotID = current.ID
	worker.mutex.Unlock()
	uploads := make(chan api.SnapshotUpload)
	go func() { uploads <- uploadNext(config, time.Hour) }()
	c.waitUntil("the worker executes controls of the next recording", func() bool {
		worker.mutex.Lock()
		defer worker.mutex.Unlock()
		for _, assignment := range worker.tasks {
			if id := assignment.GetTask().GetSnapshotId(); id == worker.preloadedSnapshotID && id != current.ID {
				return true
			}
		}
		return false
	})
	testsupport.AssertEqual(t, "current recording during the warming", getCurrentID(), current.ID)
	worker.delaysControls.Store(false)
	next := <-uploads
	testsupport.AssertEqual(t, "current recording after the warming", getCurrentID(), next.ID)
}
