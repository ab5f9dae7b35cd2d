package gate

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestRecordingReflectsAValueUntilItsRevert(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	id := c.completeChange("set: {cpu_cost: 0.5}")
	c.recordingEnd = time.Now().Add(30 * time.Second).Truncate(30 * time.Second) // the next recording's last sample
	time.Sleep(time.Until(c.recordingEnd))
	c.storeRecording(fleetConfig)
	c.revertRollout(id)
	rehearsed := c.rehearseChange("services: [api]", "set: {mode: fast}").Snapshot
	pinned := testsupport.RequireValue(snapshot.Open(t.Context(), rehearsed, c.Client.FetchChunk))
	for sample, expected := range map[int]spec.Ratio{0: spec.One, pinned.SampleCount - 1: spec.One / 2} {
		config := testsupport.RequireValue(pinned.Config.Resolve("api", spec.Inferred{}, pinned.ListRecordedEdits("api", nil, sample)...))
		testsupport.AssertEqual(t, "recorded cpu_cost", config.CPUCost, expected)
	}
	testsupport.AssertEqual(t, "current edits", len(pinned.ListCurrentEdits("api", nil)), 0)
}

func TestAcceptedHarmIsNotChargedAgain(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	const surgePolicy = `{min_bake: 0s, max_service_percent: 100, scenarios: [{name: surge, faults: [{kind: traffic_surge, factor: 2, at: 3h, duration: 30m}]}]}`
	c.runCommand("policy", "apply", c.writeFile("policy.yaml", surgePolicy))
	failed := c.rehearseChange("services: [api]", "set: {cpu_cost: 1.5}")
	testsupport.AssertEqual(t, "status without an accept", failed.Status, api.StatusFail)
	c.completeChange("set: {cpu_cost: 1.5}, accept: " + string(testsupport.RequireValue(json.Marshal(failed.SuggestedAccept))))
	testsupport.AssertEqual(t, "status of a small step", c.rehearseChange("services: [api]", "set: {cpu_cost: 1.505}").Status, api.StatusPass)
	testsupport.AssertEqual(t, "status of a large step", c.rehearseChange("services: [api]", "set: {cpu_cost: 2.2}").Status, api.StatusFail)
}

func TestADiffIsNotMultipliedTwice(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	const first = "multiply: {threads: 2}, previous: {api: {threads: 16}}"
	c.revertRollout(c.completeChange(first))
	c.completeChange(first)
	c.assertRefusal("has already pushed this change", "rollout", "start", c.rehearseChange("services: [api]", first, fastPlan).ID)
	c.completeChange("multiply: {threads: 2}, previous: {api: {threads: 32}}")
	c.assertCommitted("threads", api.ConfigValue{Value: "64", Origin: spec.OriginPushed})
}

func TestAnOlderDiffIsNotMultipliedTwice(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	const first = "multiply: {threads: 2}, previous: {api: {threads: 16}}"
	c.completeChange(first)
	c.completeChange("multiply: {threads: 3}, previous: {api: {threads: 32}}")
	repeated := c.rehearseChange("services: [api]", first, fastPlan).ID
	output := clustertest.RunCommand(t, c.Cluster, "rollout", "start", repeated, "--dry-run")
	knownbug.Expect(t, "older-diff-multiplies-again", output.ExitCode == 0, "the gate is open for the repeated diff")
}
