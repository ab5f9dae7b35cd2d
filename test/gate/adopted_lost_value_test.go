package gate

import (
	"testing"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestStageIsRehearsedWithoutAnAdoptedValueOnTheHostThatLacksIt(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	backupPath := c.Directory.Join("backup.zip")
	c.runCommand("backup", "create", backupPath)
	lost := c.pushChange("set: {second_load: 5}", "rollout: [{budget: 2, bake: 1h}]")
	c.waitUntil("two hosts are updated", func() bool { return c.getRollout(lost).UpdatedHostCount == 2 })
	c.restoreBackup(backupPath)
	c.waitUntil("the lost values are drift", func() bool { return c.getStatus().DriftCount == 2 })
	c.runCommand("rollout", "resume", "--all")
	rehearsalID := c.rehearseChange("services: [api]", "set: {second_load: 22}", canaryPlan).ID
	c.runCommand("approve", "--reason=test", rehearsalID)
	id := c.startRollout(rehearsalID)
	c.waitUntil("the canary is updated", func() bool { return c.getRollout(id).UpdatedHostCount == 1 })
	pushed := c.getRollout(id)
	canary := pushed.Stages[0].Hosts[0]
	candidate := (&randomRun{testCluster: c}).readCandidate(pushed, pushed.Stages[0].Snapshot)
	for _, host := range listHosts("api") {
		if host != canary {
			testsupport.AssertEqual(t, "rehearsed value of "+host, candidate[[2]string{host, "second_load"}], c.readValue(host, "second_load"))
		}
	}
}
