package gate

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestRevertDuringACatchUpPromptsTheControllerAgent(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.startAgent("api-controllers", "api", "--controller")
	// The bake is shorter than the least time between two polls of an agent.
	id := c.pushChange("set: {mode: fast}", "rollout: [{budget: 100%, bake: 20s}]")
	c.waitForStatus(id, api.RolloutComplete)
	c.waitForValue("mode", `"fast"`, "api-controllers")
	// Reverse stages then have one host each.
	c.runCommand("policy", "apply", c.writeFile("policy.yaml", "{min_bake: 0s, max_service_percent: 25, scenarios: [{name: steady-state}]}"))
	const reimaged = "api-0000"
	c.agents[reimaged].Kill()
	testsupport.RequireNoError(t, os.RemoveAll(filepath.Dir(c.getConfigPath(reimaged))))
	c.startAgent(reimaged, "api")
	c.waitForValue("mode", `"fast"`, reimaged)
	c.runCommand("rollout", "revert", id)
	c.waitForValue("mode", "", "api-controllers")
	reverseStages := slices.DeleteFunc(c.getRollout(id).Stages, func(stage api.RolloutStage) bool { return stage.Direction != api.DirectionReverse })
	testsupport.AssertEqual(t, "the hook ran before the second reverse stage", len(reverseStages) < 2, true)
}
