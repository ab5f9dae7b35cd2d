package gate

import (
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestProposerSupersedesNoHaltedOrRevertingRollout(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.restartWithBlockableReloads("api")
	proposer := c.newMember("pipeline", "--role", "proposer")
	rehearseMode := func(mode string) string {
		return c.rehearseChange("services: [api], set: {mode: "+mode+"}", slowPlan).ID
	}
	c.startRollout(rehearseMode("first"))
	second, third := proposer.readID("rollout", "start", rehearseMode("second"), "--supersede"), rehearseMode("third")
	c.runCommand("halt", second)
	assertContains(t, proposer.expectExit(1, "rollout", "start", third, "--supersede"), "only an operator may supersede")
	testsupport.AssertEqual(t, "status of the halted rollout", c.getRollout(second).Status, api.RolloutHalted)

	id := c.startRollout(third, "--supersede")
	c.waitUntil("the canary is updated", func() bool { return c.getRollout(id).UpdatedHostCount == 1 })
	fourth := rehearseMode("fourth")
	defer c.blockReloads()()
	c.runCommand("rollout", "revert", id)
	assertContains(t, proposer.expectExit(1, "rollout", "start", fourth, "--supersede"), "only an operator may supersede")
}
