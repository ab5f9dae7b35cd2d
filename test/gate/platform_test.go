package gate

import (
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestStageIsBlockedByItsCombinationWithAnUncommittedPlatformValue(t *testing.T) {
	const platformEdit, repairEdit = "set: {platform.reimage_time: 2h}", "set: {repair.restarts_before_reimage: 0}"
	const hangPolicy = `{min_bake: 0s, max_service_percent: 100, scenarios: [{name: hangs, faults: [
		{kind: hang, services: changed, cohort: 1, at: 1h}, {kind: hang, services: changed, cohort: 2, at: 1h30m},
		{kind: hang, services: changed, cohort: 3, at: 2h}, {kind: hang, services: changed, cohort: 4, at: 2h30m}]}]}`
	for name, test := range map[string]struct {
		firstEdit, secondEdit string
		isFirstAborted        bool
	}{
		"unfinished platform value": {platformEdit, repairEdit, false},
		"aborted platform value":    {platformEdit, repairEdit, true},
		"own platform value":        {repairEdit, platformEdit, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Options{}, services...)
			c.runCommand("policy", "apply", c.writeFile("policy.yaml", hangPolicy))
			// A reimage takes hardly longer than a restart until the platform value changes.
			c.storeRecording("defaults: {autoscaler.enabled: false, platform.reimage_time: 1s, platform.max_repairing: 1}")
			pushToAllServices := func(edit, plan string) string {
				rehearsed := c.rehearseChange("services: all", edit, plan)
				testsupport.AssertEqual(t, edit+" alone", rehearsed.Status, api.StatusPass)
				c.runCommand("approve", rehearsed.ID, "--reason", "test")
				return c.startRollout(rehearsed.ID)
			}
			plan := canaryPlan
			if test.isFirstAborted {
				plan = wholeServicePlan
			}
			first := pushToAllServices(test.firstEdit, plan)
			c.waitUntil("the first stage is applied", func() bool {
				current := c.getRollout(first)
				return len(current.Stages) > 0 && current.UpdatedHostCount == len(current.Stages[0].Hosts)
			})
			if test.isFirstAborted {
				c.runCommand("rollout", "abort", first)
			}
			c.waitUntilBlocked(pushToAllServices(test.secondEdit, wholeServicePlan), "the change fails")
		})
	}
}
