package gate

import (
	"testing"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestStageIsRehearsedWithoutACapturedDefaultOnTheHostThatLacksIt(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	backupPath := c.Directory.Join("backup.zip")
	c.runCommand("backup", "create", backupPath)
	lost := c.pushChange("set: {second_load: 5}", "rollout: [{budget: 2, bake: 1h}]")
	c.waitUntil("two hosts are updated", func() bool { return c.getRollout(lost).UpdatedHostCount == 2 })
	c.restoreBackup(backupPath)
	c.waitUntil("the lost values are drift", func() bool { return c.getStatus().DriftCount == 2 })
	c.runCommand("rollout", "resume", "--all")
	// This start captures the lost value as the default, which is then the old value of the next change.
	rehearsalID := c.rehearseChange("services: [api]", "set: {second_load: 15}", canaryPlan).ID
	c.runCommand("approve", "--reason=test", rehearsalID)
	c.revertRollout(c.startRollout(rehearsalID))
	id, canary := c.pushCanary("set: {second_load: 22}")
	pushed := c.getRollout(id)
	candidate := (&randomRun{testCluster: c}).readCandidate(pushed, pushed.Stages[0])
	for _, host := range listHosts("api") {
		if host != canary {
			testsupport.AssertEqual(t, "rehearsed value of "+host, candidate[[2]string{host, "second_load"}], c.readValue(host, "second_load"))
		}
	}
}

func TestStageIsRehearsedWithoutAnAdoptedBuiltInKeyOnTheHostThatLacksIt(t *testing.T) {
	const key = "max_retries"
	c := startCluster(t, localcluster.Options{}, "api")
	backupPath := c.Directory.Join("backup.zip")
	c.runCommand("backup", "create", backupPath)
	lost := c.pushChange("set: {max_retries: 1}", "rollout: [{budget: 2, bake: 1h}]")
	c.waitUntil("two hosts are updated", func() bool { return c.getRollout(lost).UpdatedHostCount == 2 })
	c.restoreBackup(backupPath)
	c.waitUntil("the lost values are drift", func() bool { return c.getStatus().DriftCount == 2 })
	c.runCommand("config", "adopt", "api")
	c.runCommand("rollout", "resume", "--all")
	id, canary := c.pushCanary("set: {max_retries: 0}")
	pushed := c.getRollout(id)
	candidate := (&randomRun{testCluster: c}).readCandidate(pushed, pushed.Stages[0])
	for _, host := range listHosts("api") {
		if host != canary {
			testsupport.AssertEqual(t, "rehearsed value of "+host, candidate[[2]string{host, key}], c.readValue(host, key))
		}
	}
}
