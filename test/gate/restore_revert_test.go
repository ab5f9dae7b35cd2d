package gate

import (
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
)

func TestRevertAfterARestoreReachesTheHostsOfLaterStages(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	hosts, backup := listHosts("api"), c.Directory.Join("backup.zip")
	// The backup is from before the first stage, which needs an agent.
	id := c.pushChange("set: {mode: fast, threads: 12}", fastPlan)
	c.runCommand("backup", "create", backup)
	for _, host := range hosts {
		c.startAgent(host, "api")
	}
	c.waitForStatus(id, api.RolloutComplete)
	c.waitForValue("mode", `"fast"`, hosts...) // An agent that connects after the completion catches up.
	c.restoreBackup(backup)
	c.waitUntil("the agents report the later values", func() bool { return c.getRollout(id).UpdatedHostCount == len(hosts) })
	c.runCommand("rollout", "revert", id)
	c.runCommand("rollout", "resume", "--all")
	c.waitForStatus(id, api.RolloutReverted)
	c.waitForValue("mode", "", hosts...)
	c.waitForValue("threads", "16", hosts...)
	c.waitUntil("no host has drift or is behind", func() bool { return c.getStatus().DriftCount+c.getStatus().BehindCount == 0 })
}

func TestHostThatMissesARevertAfterARestoreShowsDrift(t *testing.T) {
	const host = "api-0000"
	c := startCluster(t, localcluster.Options{})
	backup, id := c.Directory.Join("backup.zip"), c.pushChange("set: {mode: fast}", canaryPlan)
	c.runCommand("backup", "create", backup)
	c.startAgent(host, "api")
	c.waitUntil("the host is updated", func() bool { return c.getRollout(id).UpdatedHostCount == 1 })
	c.agents[host].Kill()
	delete(c.agents, host)
	c.restoreBackup(backup)
	c.revertRollout(id)
	c.runCommand("rollout", "resume", "--all")
	c.startAgent(host, "api")
	c.waitForDriftCount(1)
	c.assertRefusal(`mode = "fast" instead of (absent)`, "rollout", "start", c.rehearseChange("services: [api], set: {threads: 8}").ID)
}

func TestRevertAfterARestoreIsRefusedIfALostRolloutDependsOnIt(t *testing.T) {
	for name, test := range map[string]struct{ earlier, lost, expectedMessage, expectedAfterAdoption string }{
		"shared key": {"set: {mode: fast, threads: 12}", "set: {mode: faster}", "changed key mode on host", "was adopted since"},
		"other key":  {"set: {first_load: 1}", "set: {second_load: 1000}", "changed key second_load on host", "its revert was rehearsed"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Options{}, "api")
			c.completeChange("set: {first_load: 1000}")
			backup, id := c.Directory.Join("backup.zip"), c.completeChange(test.earlier)
			c.runCommand("backup", "create", backup)
			c.completeChange(test.lost)
			c.restoreBackup(backup)
			c.waitForDriftCount(hostsPerService)
			c.assertRefusal(test.expectedMessage, "rollout", "revert", id)
			c.runCommand("config", "adopt", "api")
			c.assertRefusal(test.expectedAfterAdoption, "rollout", "revert", id)
		})
	}
}

func TestRevertThatARestoreLostCanBeRepeated(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	// The hosts' own value of local equals the pushed one, so the revert does not write it.
	backup, id := c.Directory.Join("backup.zip"), c.completeChange("set: {mode: fast, threads: 12, local: true}")
	c.runCommand("backup", "create", backup)
	c.revertRollout(id)
	c.restoreBackup(backup)
	c.waitForDriftCount(hostsPerService)
	c.revertRollout(id)
	c.waitForDriftCount(0)
}

func TestRevertOfAPushOverALostRolloutRestoresItsValue(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	hosts, backup := listHosts("api"), c.Directory.Join("backup.zip")
	c.completeChange("set: {mode: slow}")
	c.runCommand("backup", "create", backup)
	c.completeChange("set: {mode: fast}")
	c.agents[hosts[0]].Kill()
	delete(c.agents, hosts[0])
	c.restoreBackup(backup)
	c.waitForDriftCount(hostsPerService - 1)
	c.runCommand("rollout", "resume", "--all")
	id := c.completeChange("set: {mode: faster, threads: 12}")
	c.startAgent(hosts[0], "api")
	c.waitForDriftCount(1)
	c.revertRollout(id)
	c.waitForValue("threads", "16", hosts...)
	c.waitForValue("mode", `"fast"`, hosts...)
	c.waitForDriftCount(1) // The start has adopted the value of the connected hosts.
	c.runCommand("config", "adopt", "api")
	c.waitForDriftCount(0)
	c.assertCommitted("mode", api.ConfigValue{Value: "fast", Origin: spec.OriginPushed})
}
