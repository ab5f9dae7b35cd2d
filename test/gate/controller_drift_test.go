package gate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
)

func TestStageIsRehearsedWithTheValuesOfTheLiveController(t *testing.T) {
	for _, isAdopted := range []bool{false, true} {
		t.Run(fmt.Sprint("adopted ", isAdopted), func(t *testing.T) {
			c := startCluster(t, localcluster.Options{}, "api")
			c.runCommand("policy", "apply", c.writeFile("staged.yaml", "{min_bake: 0s, max_service_percent: 100, scenarios: [{name: push, change: staged}]}"))
			c.startAgent("api-controllers", "api", "--controller")
			c.completeChange("set: {repair.startup_grace: 10m}")
			c.waitForValue("repair.startup_grace", `"10m"`, "api-controllers")
			c.writeHostConfig("api-controllers", `{"repair.startup_grace": "1s"}`)
			c.waitForDriftCount(1)
			if isAdopted {
				c.runCommand("config", "adopt", "api")
			}
			rehearsal := c.rehearseChange("services: [api], set: {startup_time: 90s, reload: restart}", fastPlan).ID
			c.runCommand("approve", rehearsal, "--reason", "the drift is known")
			id := c.startRollout(rehearsal)
			var current api.Rollout
			c.waitUntil("a stage fails its rehearsal, or the rollout ends", func() bool {
				current = c.getRollout(id)
				return strings.Contains(current.WaitingFor, "the change fails") || current.Status == api.RolloutComplete
			})
			if current.Status == api.RolloutComplete {
				t.Errorf("rollout %+v completed: expected a failed rehearsal of a stage", current)
			}
		})
	}
}

func TestRevertIsRehearsedWithoutAbortedKeysThatTheLiveControllerNeverGot(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.runCommand("policy", "apply", c.writeFile("steady.yaml", "{min_bake: 0s, max_service_percent: 100, scenarios: [{name: steady}]}"))
	c.storeRecording(strings.Replace(fleetConfig, "threads: 16", "threads: 16, replicas: 4", 1))
	c.startAgent("api-controllers", "api", "--controller")
	saving := c.completeChange("set: {cpu_cost: 0.1}")
	c.completeChange("set: {replicas: 1}")
	c.waitForValue("replicas", "1", "api-controllers")
	aborted := c.pushChange("set: {replicas: 4}", wholeServicePlan)
	c.waitUntil("all hosts are updated", func() bool {
		current := c.getRollout(aborted)
		return current.UpdatedHostCount > 0 && current.UpdatedHostCount == current.TargetHostCount
	})
	c.assertRefusal("the change fails", "rollout", "revert", saving) // The keys of a running rollout have not reached it either.
	c.runCommand("rollout", "abort", aborted)
	c.assertRefusal("the change fails", "rollout", "revert", saving)
}

func TestStageIsAlsoRehearsedWithoutKeysThatTheLiveControllerHasNotGotYet(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.runCommand("policy", "apply", c.writeFile("surge.yaml",
		`{min_bake: 0s, max_service_percent: 100, scenarios: [{name: surge, faults: [{kind: traffic_surge, factor: 1.5, at: 3h, duration: 1h}]}]}`))
	c.storeRecording(strings.ReplaceAll(fleetConfig, "1.8", "1.45"))
	c.startAgent("api-controllers", "api", "--controller")
	c.completeChange("set: {mode: 1}")
	c.waitForValue("mode", "1", "api-controllers")
	c.pushAndAbort("set: {first_load: 1000}")
	// The service bears the second load only with these replicas, which the controller gets at their commit.
	c.pushCanary("set: {replicas: 6}")
	c.waitUntilBlocked(c.pushChange("set: {second_load: 1000}", "rollout: [{budget: 1, bake: 0s}]"), "fails")
}
