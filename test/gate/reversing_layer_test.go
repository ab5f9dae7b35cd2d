package gate

import (
	"os"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestStageMustPassWithoutTheValuesOfAnUnfinishedRevert(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	c.storeRecording(strings.Replace(fleetConfig, "threads: 16", "threads: 16, autoscaler.min_hosts: 1, autoscaler.max_hosts: 3", 1))
	marker := c.Directory.Join("reloads-block")
	for _, host := range listHosts("api") {
		c.startAgent(host, "api", "--reload-command", "while [ -e "+marker+" ]; do sleep 0.1; done")
	}
	c.waitForAgents()
	minimum := c.waitForStatus(c.pushChange("set: {autoscaler.min_hosts: 3}", "rollout: [{budget: 1, bake: 0s}]"), api.RolloutComplete).ID
	c.writeFile("reloads-block", "")
	rehearsalID := c.rehearseChange("services: [api], set: {autoscaler.enabled: true, autoscaler.target_cpu: 5}, rollout: [{budget: 1, bake: 0s}]").ID
	c.runCommand("approve", rehearsalID, "--reason", "test")
	// The halt must precede the first stage, after which the revert would fail its rehearsal. Without agents, no stage starts.
	relay := c.ListProcesses(pki.RoleRelay)[0]
	relay.Kill()
	c.waitUntil("no agent is connected", func() bool { return c.getStatus().AgentCount == 0 })
	dependent := c.startRollout(rehearsalID)
	c.runCommand("halt", dependent)
	testsupport.RequireNoError(t, relay.Start())
	c.waitForAgents()
	c.runCommand("rollout", "revert", minimum)
	c.runCommand("halt", minimum)
	testsupport.RequireNoError(t, os.Remove(marker))
	c.runCommand("rollout", "resume", dependent)
	c.waitUntil("the dependent rollout stops", func() bool {
		r := c.getRollout(dependent)
		return r.Status == api.RolloutComplete || strings.Contains(r.WaitingFor, "the change fails")
	})
	testsupport.AssertEqual(t, "the dependent rollout is complete", c.getRollout(dependent).Status == api.RolloutComplete, false)
}
