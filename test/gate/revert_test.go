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
