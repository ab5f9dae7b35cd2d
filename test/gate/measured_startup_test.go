package gate

import (
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestRehearsalsGetTheStartupTimeThatAgentsMeasuredUntilItsRevert(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	c.storeRecording(fleetConfig + "services: {api: {startup_time: 4s}}")
	for _, host := range listHosts("api") {
		c.startAgent(host, "api", "--reload-command", "sleep 3", "--health-command", "true")
	}
	c.waitForAgents()
	isMeasured := func(push snapshot.Push) bool {
		return push.Service == "api" && push.MeasuredStartupTime >= 3*spec.Second
	}
	// The envelope admits a start of any plausible length, also on a loaded machine.
	c.applyPolicy(", envelope: {startup_time: 10}")
	id := c.waitForStatus(c.pushChange("set: {version: 2}", "rollout: [{budget: 100%, bake: 0s}]"), api.RolloutComplete).ID
	testsupport.AssertEqual(t, "measured startup time", c.hasRehearsedPush(isMeasured), true)
	c.revertRollout(id)
	testsupport.AssertEqual(t, "measured startup time after the revert", c.hasRehearsedPush(isMeasured), false)
}
