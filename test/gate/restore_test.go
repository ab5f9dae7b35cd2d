package gate

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestAgentsConfirmResumedHaltsAfterEachRestoreOfOneBackup(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	id := c.pushHaltedCanary("set: {mode: fast}")
	backup := c.Directory.Join("backup.zip")
	c.runCommand("backup", "create", backup)
	c.runCommand("rollout", "resume", id)
	c.completeChange("set: {threads: 12}")
	for range 2 {
		c.restoreBackup(backup)
		c.waitUntil("the agents confirm both halts", func() bool {
			halts := c.getStatus().Halts
			return len(halts) == 2 && !slices.ContainsFunc(halts, func(halt api.HaltProgress) bool { return halt.ConfirmedCount < len(c.agents) })
		})
		c.waitUntil("the agents report the later value", func() bool { return c.getStatus().DriftCount == len(c.agents) })
		c.runCommand("rollout", "resume", "--all")
		testsupport.AssertEqual(t, "status", c.getRollout(id).Status, api.RolloutHalted)
		c.runCommand("rollout", "resume", id)
		// A host applies only after it has learned of the resume.
		c.runCommand("config", "adopt", "api")
		c.completeChange("multiply: {threads: 2}")
	}
}
