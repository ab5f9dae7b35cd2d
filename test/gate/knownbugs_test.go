package gate

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestNewHostGetsNoConfigThatFailsALaterPolicy(t *testing.T) {
	const edit, joining = "set: {cpu_cost: 2}", "api-0009"
	c := startCluster(t, localcluster.Options{}, "api")
	surgePolicy := c.writeFile("surge.yaml", "{min_bake: 0s, scenarios: [{name: surge, faults: [{kind: traffic_surge, factor: 2, at: 3h, duration: 30m}]}]}")
	c.runCommand("policy", "apply", surgePolicy)
	testsupport.AssertEqual(t, "status under the later policy", c.rehearseChange("services: [api]", edit).Status, api.StatusFail)
	c.applyPolicy("")
	id := c.completeChange(edit)
	c.runCommand("policy", "apply", surgePolicy)
	c.startAgent(joining, "api")
	c.waitUntil("the gate decides on the new host", func() bool {
		return c.readValue(joining, "cpu_cost") != "" || strings.Contains(c.getRollout(id).WaitingFor, "the change fails")
	})
	knownbug.Expect(t, "new-host-skips-later-policy", c.readValue(joining, "cpu_cost") == "2", "a new host gets a value that fails the current policy")
}
