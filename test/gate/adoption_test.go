package gate

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestRecordingReflectsARolloutThatWasAdoptedAfterARestore(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	openTopology := func(id string) *snapshot.Snapshot {
		return testsupport.RequireValue(snapshot.OpenTopology(t.Context(), id, c.Client.FetchChunk))
	}
	interval := openTopology(c.storeRecording(fleetConfig)).Interval.Standard()
	backup := c.Directory.Join("backup.zip")
	c.runCommand("backup", "create", backup)
	c.completeChange("set: {cpu_cost: 0.5}")
	lastSampleTime := time.Now().Add(interval).Truncate(interval)
	c.waitUntil("the recording's last sample has begun", func() bool { return time.Now().After(lastSampleTime) })
	c.restoreBackup(backup)
	c.waitForDriftCount(hostsPerService)
	c.runCommand("config", "adopt", "api")
	c.recordingEnd = lastSampleTime.Add(interval - 30*time.Second) // storeRecording adds that.
	c.storeRecording(fleetConfig)
	derived := openTopology(c.rehearseChange("services: [api], set: {mode: fast}").Snapshot)
	for sample, expected := range map[int]bool{0: false, derived.SampleCount - 1: true} {
		isReflected := slices.ContainsFunc(derived.ListRecordedEdits("api", nil, sample), func(edit spec.Edit) bool { return edit.Set["cpu_cost"] == "0.5" })
		testsupport.AssertEqual(t, fmt.Sprint("sample ", sample, " reflects the value"), isReflected, expected)
	}
}
