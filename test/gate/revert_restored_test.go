package gate

import (
	"testing"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestRevertIsRehearsedWithTheRestoredValuesOfSingleHosts(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	aborted := c.pushChange("set: {first_load: 1000}", "rollout: [{budget: 2, bake: 0s}, {budget: 1, bake: 1h}]")
	c.waitUntil("all hosts are updated", func() bool { return c.getRollout(aborted).UpdatedHostCount == hostsPerService })
	c.runCommand("rollout", "abort", aborted)
	replacing := c.completeChange("set: {first_load: 1}")
	c.completeChange("set: {second_load: 1000}")
	c.assertRefusal("its revert was rehearsed", "rollout", "revert", replacing)
	c.completeChange("set: {second_load: 1}")
	c.revertRollout(replacing)
	c.waitForValue("first_load", "1000", listHosts("api")...)
}

func TestRevertIsRehearsedWithTheValuesOfHostsThatAreBehind(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.completeChange("set: {first_load: 1000}")
	relief := c.completeChange("set: {first_load: 1}")
	c.completeChange("set: {second_load: 1000}")
	absentHosts := listHosts("api")[1:]
	for _, host := range absentHosts {
		c.agents[host].Kill()
	}
	c.completeChange("set: {second_load: 1}")
	c.assertRefusal("its revert was rehearsed", "rollout", "revert", relief)
	for _, host := range absentHosts {
		c.startAgent(host, "api")
	}
	c.waitForValue("second_load", "1", absentHosts...)
	c.waitForAgents()
	c.waitUntil("no host is behind", func() bool { return c.getStatus().BehindCount == 0 })
	c.revertRollout(relief)
}

func TestRevertIsRehearsedWhileAConnectedHostLacksALaterRevert(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.completeChange("set: {first_load: 1000}")
	relief := c.completeChange("set: {first_load: 1}")
	later := c.completeChange("set: {second_load: 1000}")
	absentHosts := listHosts("api")[1:]
	for _, host := range absentHosts {
		c.agents[host].Kill()
	}
	c.revertRollout(later)
	// The halt keeps the hosts from catching up.
	c.runCommand("halt", "--all")
	for _, host := range absentHosts {
		c.startAgent(host, "api")
	}
	c.waitForAgents()
	c.assertRefusal("its revert was rehearsed", "rollout", "revert", relief)
}

func TestRevertOfAFixGivesNoHaltedValueToHostsThatHaveSkippedIt(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.completeChange("set: {first_load: 1000}")
	absentHosts := listHosts("api")[1:]
	for _, host := range absentHosts {
		c.agents[host].Kill()
	}
	halted := c.completeChange("set: {first_load: 1}")
	c.runCommand("halt", halted)
	for _, host := range absentHosts {
		c.startAgent(host, "api")
	}
	c.waitForAgents()
	fix := c.completeChange("set: {first_load: 2}")
	c.completeChange("set: {second_load: 1000}")
	c.revertRollout(fix)
	c.waitForValue("first_load", "1", "api-0000")
	// They get neither the halted value nor their earlier one, which fails beside second_load.
	for _, host := range absentHosts {
		testsupport.AssertEqual(t, "first_load of "+host, c.readValue(host, "first_load"), "2")
	}
	c.runCommand("rollout", "resume", halted)
	c.waitForValue("first_load", "1", absentHosts...)
}
