package gate

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

func TestOldValueOfAZoneIsShownAndBoundByAnApproval(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	earlier := c.completeChange("zones: [east-1], set: {threads: 4}")
	rehearsed := c.rehearseChange("services: [api], multiply: {threads: 2}", fastPlan)
	if !slices.Contains(rehearsed.Edits, verdict.KeyEdit{Service: "api", Zone: "east-1", Key: "threads", Old: "4", New: "8"}) {
		t.Errorf("edits = %+v; expected threads from 4 to 8 in east-1", rehearsed.Edits)
	}
	c.runCommand("approve", rehearsed.ID, "--reason", "test")
	c.revertRollout(earlier)
	c.assertRefusal("in east-1 from 4 to 8", "rollout", "start", rehearsed.ID)
	c.waitForValue("threads", "16", listHosts("api")...)
}
