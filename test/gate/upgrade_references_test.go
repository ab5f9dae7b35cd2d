package gate

import (
	"bytes"
	"os/exec"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
)

// readDrainTimes returns the drain_time of web in the current config, in its baseline and in its latest fix, as a new rehearsal has them.
func (u *rollingUpgrade) readDrainTimes() (values [3]spec.Value) {
	id := u.rehearseChange("services: [web]", "set: {mode: 1}").Snapshot
	pushes := testsupport.RequireValue(snapshot.Open(u.Context(), id, u.Client.FetchChunk)).Mix.Pushes
	push := pushes[slices.IndexFunc(pushes, func(push snapshot.Push) bool { return push.Service == "web" })]
	values[0], values[1] = push.Set["drain_time"], push.Baseline.Set["drain_time"]
	for _, fix := range push.LatestFix {
		values[2] = fix.Set["drain_time"]
	}
	return values
}

func TestReferenceConfigsOutlastARollingUpgrade(t *testing.T) {
	if version, _ := exec.Command(*releasedExecutable, "version").Output(); !bytes.Contains(version, []byte("model version 6")) {
		t.Skip("needs -released with a binary of 5bbaea3b; scripts/check-upgrade passes it")
	}
	u := startVersion2Cluster(t)
	u.completeOnWeb("set: {drain_time: 4m}, accept: [{service: web, check: cost, up_to: 100}]", true)
	u.completeOnWeb("set: {drain_time: 5m}", true)
	last := u.completeOnWeb("set: {drain_time: 6m}", true)
	u.upgradeAll()
	// The verdicts of an earlier model version do not say which rollouts were fixes, so each is one.
	testsupport.AssertEqual(t, "after the upgrade", u.readDrainTimes(), [3]spec.Value{"6m", "4m", "6m"})
	u.revertRollout(last)
	testsupport.AssertEqual(t, "after the revert", u.readDrainTimes(), [3]spec.Value{"5m", "4m", "5m"})
}
