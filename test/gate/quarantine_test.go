package gate

import (
	"os"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

// randomAutoscaler does nothing, and is nondeterministic only for a max_hosts of 7777.
const randomAutoscaler = `#!/usr/bin/env python3
import base64, json, os, sys
for line in sys.stdin:
    batch = json.loads(line)
    decisions = [{"state": base64.b64encode(os.urandom(8)).decode()} if request["settings"]["max_hosts"] == 7777 else {} for request in batch["autoscaler"]]
    print(json.dumps({"id": batch["id"], "decisions": decisions}), flush=True)
`

func TestRunningUpgradeStopsAtTheQuarantineOfItsController(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	executable := c.writeFile("autoscaler", randomAutoscaler)
	testsupport.RequireNoError(t, os.Chmod(executable, 0o700))
	upgrade := "services: all, controllers: {autoscaler: {executable: " + executable + ", codec: json}}"
	rehearsalID := clustertest.RunJSON[api.Rehearsal](t, c.Cluster, 0, "rehearse", c.writeFile("upgrade.yaml", "{"+upgrade+", set: {mode: fast}, "+fastPlan+"}")).ID
	c.runCommand("approve", rehearsalID, "--reason", "test")
	id := c.startRollout(rehearsalID) // Its first stage waits for an agent.

	trigger := c.writeFile("trigger.yaml", "{"+upgrade+", set: {autoscaler.enabled: true, autoscaler.max_hosts: 7777}}")
	output := clustertest.RunCommand(t, c.Cluster, "rehearse", trigger)
	assertContains(t, output.Stdout+output.Stderr, "nondeterministic")
	for _, host := range listHosts("api") {
		c.startAgent(host, "api")
	}
	c.waitUntil("the rollout has a stage or names the quarantine", func() bool {
		current := c.getRollout(id)
		return current.StageCount > 0 || strings.Contains(current.WaitingFor, "of the change is quarantined")
	})
	testsupport.AssertEqual(t, "stage count", c.getRollout(id).StageCount, 0)
}
