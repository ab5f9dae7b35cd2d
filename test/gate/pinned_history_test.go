package gate

import (
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
)

// hasRehearsedPush reports whether a new rehearsal gets a snapshot with a matching push.
func (c *testCluster) hasRehearsedPush(isMatch func(snapshot.Push) bool) bool {
	id := c.rehearseChange("services: [web]", "set: {mode: 1}").Snapshot
	return slices.ContainsFunc(testsupport.RequireValue(snapshot.Open(c.Context(), id, c.Client.FetchChunk)).Mix.Pushes, isMatch)
}

func TestRehearsalsSeeARolloutThatEndsWithoutACommit(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	id, _ := c.pushCanary("set: {cpu_cost: 0.5}")
	// The recording has a sample between the push and its revert, and ends after both.
	sampleTime := time.Now().Add(32 * time.Second).Truncate(30 * time.Second)
	// A recording may end at most 75 s in the future.
	time.Sleep(time.Until(sampleTime.Add(-10 * time.Second)))
	c.recordingEnd = sampleTime.Add(time.Minute)
	recording := testsupport.RequireValue(snapshot.OpenTopology(c.Context(), c.storeRecording(fleetConfig), c.Client.FetchChunk))
	// Until the revert, the recording has the value to its end.
	isReverted := func(push snapshot.Push) bool {
		return push.Set["cpu_cost"] == "0.5" && push.RemovedUnixMilli != 0 && push.RemovedUnixMilli != recording.SampleTime(recording.SampleCount).UnixMilli()
	}
	testsupport.AssertEqual(t, "reverted push before the revert", c.hasRehearsedPush(isReverted), false)
	time.Sleep(time.Until(sampleTime))
	c.revertRollout(id)
	testsupport.AssertEqual(t, "reverted push", c.hasRehearsedPush(isReverted), true)
}
