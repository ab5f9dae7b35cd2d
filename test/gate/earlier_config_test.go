package gate

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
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

func TestADiffIsNotMultipliedTwiceWithAnotherFit(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	const first = "multiply: {threads: 2}, set: {image: v2}, previous: {api: {threads: 16}}"
	c.completeChange(first)
	c.applyPolicy(", envelope: {cpu_cost: 1.3, startup_time: 1.3}")
	c.assertRefusal("has already pushed this change", "rollout", "start", c.rehearseChange("services: [api]", first, fastPlan).ID)
}

func TestAnOlderDiffIsNotMultipliedTwice(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	const first = "multiply: {threads: 2}, previous: {api: {threads: 16}}"
	c.completeChange(first)
	c.completeChange("multiply: {threads: 3}, previous: {api: {threads: 32}}")
	c.assertRefusal("has already pushed this change", "rollout", "start", c.rehearseChange("services: [api]", first, fastPlan).ID)
	c.completeChange("set: {threads: 16}")
	c.completeChange(first)
	c.assertCommitted("threads", api.ConfigValue{Value: "32", Origin: spec.OriginPushed})
}

func TestADiffAppliesOnlyWhileItsOldResourcesRun(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	formatChange := func(edit, oldResources, newResources string) string {
		return fmt.Sprintf("%s, previous: {api: {pod.resources: %s, pod.new_resources: %s}}", edit, oldResources, newResources)
	}
	first := formatChange("multiply: {threads: 2}", "a", "b")
	c.completeChange(first)
	c.completeChange(formatChange("multiply: {threads: 3}", "b", "c"))
	// As with a sidecar's limit, the edit that restores the resources does not have the inverse factor.
	restoring := formatChange("set: {mode: fast}", "c", "a")
	c.revertRollout(c.completeChange(restoring))
	for _, outdated := range []string{first, formatChange("multiply: {threads: 1.5}", "a", "d")} {
		c.assertRefusal("would multiply threads of api again", "rollout", "start", c.rehearseChange("services: [api]", outdated, fastPlan).ID)
	}
	c.completeChange(restoring)
	c.completeChange(first)
	// Another branch of the same base undoes its own edit, which does not undo the first.
	c.completeChange(formatChange("set: {mode: slow}", "a", "e"))
	c.completeChange(formatChange("set: {mode: fast}", "e", "a"))
	c.assertRefusal("would multiply threads of api again", "rollout", "start", c.rehearseChange("services: [api]", first, fastPlan).ID)
	// Two branches may undo their edits in either order.
	c.completeChange(formatChange("set: {mode: slow}", "a", "f"))
	c.completeChange(formatChange("set: {mode: safe}", "b", "a"))
	c.completeChange(formatChange("set: {mode: fast}", "f", "a"))
	c.completeChange(first)
}

func TestUndoOfAnEarlierBranchRestoresNoOtherDiff(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	const repeated = "multiply: {threads: 2}, previous: {api: {pod.resources: a, pod.new_resources: b}}"
	c.completeChange("set: {mode: slow}, previous: {api: {pod.resources: a, pod.new_resources: c}}")
	c.completeChange(repeated)
	c.completeChange("set: {mode: fast}, previous: {api: {pod.resources: c, pod.new_resources: a}}")
	c.assertRefusal("would multiply threads of api again", "rollout", "start", c.rehearseChange("services: [api]", repeated, fastPlan).ID)
}

func TestHandWrittenTargetFollowsTheAssumedCapacity(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	storeImport := func(cores float64) {
		c.storeRecording(fmt.Sprintf("{defaults: {startup_time: 20s, platform.provision_time: 1m}, imported: {api: "+
			"{autoscaler.enabled: true, autoscaler.min_hosts: 3, autoscaler.max_hosts: 3, assumed_cpu_cores: %g, autoscaler.target_cpu: %g}}}", cores, 1/cores))
	}
	assertTarget := func(expected spec.Value) {
		t.Helper()
		config := clustertest.RunJSON[api.Config](c, c.Cluster, 0, "config", "show", "api")
		testsupport.AssertEqual(t, "target", config.Services["api"]["autoscaler.target_cpu"].Value, expected)
	}
	storeImport(1)
	id := c.completeChange("set: {autoscaler.target_cpu: 0.9}")
	storeImport(2)
	assertTarget("0.45")
	c.revertRollout(id)
	assertTarget("0.5")
}
