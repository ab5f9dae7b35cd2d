package gate

import (
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func TestRevertReturnsAHostToTheValueOfAnAbortedRollout(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	aborted, host := c.pushCanary("set: {mode: first}")
	c.runCommand("rollout", "abort", aborted)
	later := c.pushChange("set: {mode: second}", "rollout: [{budget: 2, bake: 0s}, {budget: 1, bake: 1h}]")
	c.waitUntil("all hosts are updated", func() bool { return c.getRollout(later).UpdatedHostCount == hostsPerService })
	c.revertRollout(later)

	testsupport.AssertEqual(t, "mode of "+host, c.readValue(host, "mode"), `"first"`)
	config := clustertest.RunJSON[api.Config](t, c.Cluster, 0, "config", "show")
	testsupport.AssertEqual(t, "values of single hosts in the mix", len(config.Overrides), 1)
	testsupport.AssertEqual(t, "hosts that are behind", config.BehindCount, 0)
}

// A permit carries the desired config and no history, so such a host has no apply for the earlier rollouts.
func TestHostThatMissesARevertAndTwoRolloutsReloadsOnce(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	id, host := c.pushCanary("set: {mode: reverted}")
	c.agents[host].Kill()
	c.revertRollout(id)
	problems := c.getRollout(id).HostProblems
	testsupport.AssertEqual(t, "problems", problems, []api.HostProblem{{Host: host, Service: "api", Problem: api.HostDisconnected}})
	c.completeChange("set: {mode: skipped}")
	c.completeChange("set: {mode: last}")
	c.startAgent(host, "api")
	c.waitUntil("the host has reloaded", func() bool { return len(c.readReloads(host)) > 1 })
	testsupport.AssertEqual(t, "second loaded value", string(c.readReloads(host)[1].Config["mode"]), `"last"`)
}

func TestRevertNamesADisconnectedHolderThatTheRecordingLacks(t *testing.T) {
	const host = "api-unrecorded"
	c := startCluster(t, localcluster.Options{})
	c.startAgent(host, "api")
	c.waitForAgents()
	id, _ := c.pushCanary("set: {mode: reverted}")
	c.agents[host].Kill()
	c.startAgent("api-0000", "api")
	c.revertRollout(id)
	problems := c.getRollout(id).HostProblems
	testsupport.AssertEqual(t, "problems", problems, []api.HostProblem{{Host: host, Service: "api", Problem: api.HostDisconnected}})
}

func TestRevertNamesADisconnectedHolderThatNoStageListed(t *testing.T) {
	const host = "api-unrecorded"
	c := startCluster(t, localcluster.Options{}, "api")
	id := c.completeChange("set: {mode: reverted}")
	c.startAgent(host, "api")
	c.waitForValue("mode", `"reverted"`, host)
	c.agents[host].Kill()
	c.revertRollout(id)
	problems := c.getRollout(id).HostProblems
	testsupport.AssertEqual(t, "problems", problems, []api.HostProblem{{Host: host, Service: "api", Problem: api.HostDisconnected}})
}

func TestAHostThatGetsItsRollbackLateNoLongerCountsAsUpdated(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	id, hosts := c.completeChange("set: {mode: reverted}"), listHosts("api")[:2]
	for _, host := range hosts {
		c.agents[host].Kill()
	}
	c.revertRollout(id)
	for index, host := range hosts {
		testsupport.AssertEqual(t, "updated hosts", c.getRollout(id).UpdatedHostCount, len(hosts)-index)
		c.startAgent(host, "api")
		c.waitForValue("mode", "", host)
		c.waitUntil(host+" no longer counts as updated", func() bool { return c.getRollout(id).UpdatedHostCount < len(hosts)-index })
	}
}
