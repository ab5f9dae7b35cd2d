package gate

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestReleasedKeyIsNeitherWrittenNorCompared(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	hosts := listHosts("api")
	c.completeChange("set: {threads: 12}")
	id := c.pushHaltedCanary("set: {mode: fast}")
	c.assertRefusal(id, "config", "release", "api", "mode")
	c.runCommand("rollout", "resume", id)
	c.waitForStatus(id, api.RolloutComplete)
	c.assertRefusal("does not manage", "config", "release", "api", "local")
	c.runCommand("config", "release", "api", "mode")
	c.assertRefusal("was released since", "rollout", "revert", id)

	c.writeHostConfig(hosts[0], `{"threads": 12, "mode": "edited"}`)
	c.startAgent("api-new", "api")
	c.waitForValue("threads", "12", "api-new")
	c.completeChange("set: {threads: 8}")
	c.waitForValue("mode", `"edited"`, hosts[0])
	c.waitForValue("mode", `"fast"`, hosts[1:]...)
	c.waitForValue("mode", "", "api-new")
	testsupport.AssertEqual(t, "hosts with drift", c.getStatus().DriftCount, 0)
	if history := c.runCommand("history"); !strings.Contains(history, "released") {
		t.Errorf("the history lacks the release:\n%s", history)
	}
}
