package gate

import (
	"testing"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
)

// The rollout changes nothing in the committed config, and only this host has other values.
func TestAbortKeepsTheValuesOfAHostThatMissedTheCapture(t *testing.T) {
	const host = "api-0000"
	c := startCluster(t, localcluster.Options{}, "api")
	c.agents[host].Kill()
	c.writeHostConfig(host, `{"threads": 16, "mode": "own"}`)
	c.revertRollout(c.completeChange("set: {mode: fast}"))
	c.startAgent(host, "api")
	c.waitForAgents()
	id := c.pushChange("unset: [mode]", wholeServicePlan)
	c.waitForValue("mode", "", host)
	c.waitUntil("all hosts have reported the removal", func() bool { return c.getRollout(id).UpdatedHostCount == hostsPerService })
	c.runCommand("rollout", "abort", id)
	c.completeChange("set: {threads: 8}")
	testsupport.AssertEqual(t, "mode after the abort", c.readValue(host, "mode"), "")
	c.revertRollout(id)
	c.waitForValue("mode", `"own"`, host)
}
