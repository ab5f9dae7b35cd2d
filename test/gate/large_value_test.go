package gate

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
)

func TestAbortedPushOverAnOversizedValueBlocksNoOtherKey(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	oversized := `"` + strings.Repeat("x", 1<<20) + `"`
	for _, host := range listHosts("api") {
		c.writeHostConfig(host, `{"mode": `+oversized+`}`)
		c.startAgent(host, "api")
	}
	c.waitForAgents()
	id := c.pushChange("set: {mode: fast}", "rollout: [{budget: 1, bake: 2s}]")
	c.waitUntil("the hosts of the first stage have departed", func() bool { return c.getRollout(id).StageCount == 2 })
	c.runCommand("rollout", "abort", id)
	c.completeChange("set: {threads: 8}")
	c.waitForValue("threads", "8", listHosts("api")...)
	c.waitForValue("mode", oversized, listHosts("api")...)
}
