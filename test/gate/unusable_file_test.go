package gate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func TestAbortedPushOverAnOversizedValueBlocksNoOtherKey(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	oversized := `"` + strings.Repeat("x", 1<<20) + `"`
	for _, host := range listHosts("api") {
		c.writeHostConfig(host, `{"mode": `+oversized+`}`)
		c.startAgent(host, "api")
	}
	c.waitForAgents()
	id := c.pushChange("set: {mode: fast}", "rollout: [{budget: 1, bake: 2s}]")
	c.waitUntil("the hosts have reported their errors", func() bool { return strings.Contains(c.getRollout(id).WaitingFor, "a usable config file") })
	c.runCommand("rollout", "abort", id)
	c.completeChange("set: {threads: 8}")
	c.waitForValue("threads", "8", listHosts("api")...)
	c.waitForValue("mode", oversized, listHosts("api")...)
}

func TestUnreadableFileKeepsAHostInAnAbortedRollout(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	aborted, host := c.pushCanary("set: {mode: first}")
	c.runCommand("rollout", "abort", aborted)
	later := c.pushChange("set: {mode: second}", "rollout: [{budget: 3, bake: 1h}]")
	c.waitUntil("all hosts are updated", func() bool { return c.getRollout(later).UpdatedHostCount == hostsPerService })
	countBehindHosts := func() int { return clustertest.RunJSON[api.Config](t, c.Cluster, 0, "config", "show").BehindCount }
	c.agents[host].Kill() // An agent reads its file at once when it starts.
	c.writeHostConfig(host, `{"mode": `)
	c.startAgent(host, "api")
	c.waitUntil("the host is behind", func() bool { return countBehindHosts() == 1 })
	c.writeHostConfig(host, `{"threads": 16, "mode": "second"}`)
	c.waitUntil("the host is current", func() bool { return countBehindHosts() == 0 })
	c.revertRollout(later)
	testsupport.AssertEqual(t, "mode of "+host, c.readValue(host, "mode"), `"first"`)
}

func TestPushOfMoreThanAHostCanReportIsReversedWithTheCause(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	var edits []string
	for index := range 20 {
		edits = append(edits, fmt.Sprintf("table%d: %s", index, strings.Repeat("x", 60<<10)))
	}
	id := c.pushChange("set: {"+strings.Join(edits, ", ")+"}", "rollout: [{budget: 1, bake: 1s}]")
	c.waitUntil("the rollout is reverted", func() bool { return c.getRollout(id).Status == "reverted" })
	if reason := c.getRollout(id).Reason; !strings.Contains(reason, "the limit is") {
		t.Errorf("the reason %q does not name the limit", reason)
	}
	c.waitForValue("table0", "", listHosts("api")...)
	c.completeChange("set: {threads: 8}")
	c.waitForValue("threads", "8", listHosts("api")...)
}

func TestOwnValueOverHalfOfTheReportLimitIsReplacedAndRestored(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	large := `"` + strings.Repeat("x", 900<<10) + `"`
	for _, host := range listHosts("api") {
		c.writeHostConfig(host, `{"mode": `+large+`}`)
		c.startAgent(host, "api")
	}
	c.waitForAgents()
	id := c.completeChange("set: {mode: fast}")
	c.runCommand("rollout", "revert", id)
	c.waitForValue("mode", large, listHosts("api")...)
	c.waitUntil("the rollout is reverted", func() bool { return c.getRollout(id).Status == "reverted" })
	c.completeChange("set: {threads: 8}")
	c.waitForValue("threads", "8", listHosts("api")...)
}
