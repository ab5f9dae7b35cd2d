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

func TestConfigShowsCapturedDefaultsAndRemovals(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	hosts := listHosts("api")
	c.writeHostConfig(hosts[0], `{"color": "blue", "db_password": "shared-secret"}`)
	for _, host := range hosts[1:] {
		c.writeHostConfig(host, `{"color": "green", "db_password": "shared-secret"}`)
	}
	c.revertRollout(c.completeChange("set: {color: red, db_password: pushed-secret}"))
	removal := c.completeChange("unset: [banner]")
	output := strings.Join(strings.Fields(c.runCommand("config", "show", "api")), " ")
	for _, row := range []string{
		`api color "green" all hosts (found on hosts)`, `api color "blue" ` + hosts[0] + " (found on hosts)",
		`api db_password "(secret)" all hosts`, "api banner " + api.FormatValue(nil) + " all hosts " + removal,
	} {
		if !strings.Contains(output, row) {
			t.Errorf("config show lacks the row %q: %s", row, output)
		}
	}
	c.runCommand("config", "release", "api", "color")
	if output := c.runCommand("config", "show", "api"); strings.Contains(output, "color") || strings.Contains(output, "shared-secret") {
		t.Errorf("config show has a released key or a secret value:\n%s", output)
	}
}
