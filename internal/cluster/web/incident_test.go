package web

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func TestAnIncidentStartsUnderAHaltAndGetsAnOutcome(t *testing.T) {
	fleetDirectory := generateSmallFleet(t)
	c := startConsole(t, fleetDirectory, localcluster.Options{ServerCount: 1, WorkerCount: 1, AgentFleetDirectory: fleetDirectory})
	for path, content := range map[string]string{
		"policy.yaml":      "{max_snapshot_age: 87600h, min_bake: 0s, scenarios: [{name: steady}]}",
		"changes/fix.yaml": "{name: fix, services: [catalog], set: {banner_text: sorry}, rollout: [{budget: 25%, bake: 30m}]}",
	} {
		testsupport.RequireNoError(t, os.WriteFile(filepath.Join(fleetDirectory, path), []byte(content), 0o600))
	}
	clustertest.RunJSON[any](t, c.cluster, 0, "policy", "apply", filepath.Join(fleetDirectory, "policy.yaml"))
	c.rehearseSample("fix", 0)
	clustertest.RunJSON[any](t, c.cluster, 0, "halt", "--all", "--reason", "overload")
	c.clickText("^fix$")
	c.clickText("Declare incident")
	c.waitForText("dialog", "overrides the halt of all rollouts by operator: overload")
	c.enterText("[name=incident]", "4711")
	c.clickText("^Confirm$")
	c.waitForText(".notice", "Started as an incident: 4711")
	c.waitForText("[aria-label=Outcome]", "No recording has")
	c.checkAppearance("rollout-incident")
	c.clickText("Rollouts")
	c.clickText("Outcomes")
	c.waitForText("[aria-label='Completed rollouts'] .badge", "pending")
	c.checkAppearance("outcomes")
}
