package gate

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestAnOwnerFollowsTheIncidentGuideOverAManualFix(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.completeChange("set: {mode: old}")
	c.completeChange("set: {mode: broken}")
	c.applyPolicy(teamsPolicy)
	ann := c.newMember("ann", "--team", "backend")
	c.writeHostConfig("api-0000", `{"threads": 16, "local": true, "mode": "old"}`)
	c.waitForDriftCount(1)
	fix := c.writeFile("fix.yaml", "{services: [api], set: {mode: old}, "+fastPlan+"}")
	ann.expectExit(4, "rehearse", fix, "--priority", "urgent")
	ann.expectExit(0, "halt", "--all")
	ann.expectExit(4, "rehearse", c.writeFile("wide.yaml", "{services: [api, web], set: {mode: old}}"), "--priority", "urgent")
	assertContains(t, ann.expectExit(1, "rollout", "start", ann.rehearseFile("services: [api], set: {mode: other}"), "--incident", "4711"), "has drift")
	c.waitForStatus(ann.readID("rollout", "start", ann.readID("rehearse", fix, "--priority", "urgent"), "--incident", "4711"), api.RolloutComplete)
	c.waitForValue("mode", `"old"`, listHosts("api")...)
	c.waitForDriftCount(0)
}

func TestADryRunHasTheRefusalsOfTheStart(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	held := c.pushChange("set: {mode: new}", "rollout: [{budget: 3, bake: 1h}]")
	c.waitForValue("mode", `"new"`, listHosts("api")...)
	c.waitUntil("all hosts have confirmed", func() bool { return c.getRollout(held).UpdatedHostCount == hostsPerService })
	same := c.rehearseChange("services: [api], set: {mode: new}", fastPlan).ID
	c.assertRefusal("whose last stage has not passed", "rollout", "start", same, "--supersede", "--dry-run")
	c.runCommand("rollout", "start", c.rehearseChange("services: [api], set: {mode: other}", fastPlan).ID, "--supersede", "--dry-run")
	testsupport.AssertEqual(t, "status after the dry runs", c.getRollout(held).Status, api.RolloutRunning)
}

func TestAMultipleOfAnotherValueThanTheHostsHaveIsRefused(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	c.storeRecording(fleetConfig + "services: {api: {request_timeout: 1s}}")
	c.startAgentsWithFile("config.json", `{"request_timeout": "5s"}`, listHosts("api")...)
	id := c.rehearseChange("services: [api], multiply: {request_timeout: 2}", fastPlan).ID
	c.runCommand("approve", id, "--reason", "test")
	c.assertRefusal("its hosts have another value", "rollout", "start", id, "--dry-run")
	c.assertRefusal("its hosts have another value", "rollout", "start", id)
	// The hosts' reports are no drift, and stop no other change.
	c.waitForDriftCount(0)
	c.storeRecording(fleetConfig + "services: {api: {request_timeout: 5s}}")
	id = c.rehearseChange("services: [api], multiply: {request_timeout: 2}", fastPlan).ID
	c.runCommand("approve", id, "--reason", "test")
	c.runCommand("rollout", "start", id, "--dry-run")
}

func TestARetiredHostAwaitsNoCatchUp(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.completeChange("set: {mode: first}")
	c.removeAgents("api-0002")
	testsupport.RequireValue(c.Client.UploadSnapshot(t.Context(), snapshottest.New(t, snapshottest.Fleet{
		ConfigYAML: fleetConfig, End: c.recordingEnd.Add(time.Minute), Services: []snapshottest.Service{{Name: "api", HostCount: 2, CPU: 0.4}},
	})))
	id := c.completeChange("set: {mode: second}")
	c.waitUntil("the phase is complete", func() bool { return c.getRollout(id).Phase == api.Phase(api.RolloutComplete) })
}

func TestAnEndedRolloutNamesTheValuesThatItsRevertRestores(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.completeChange("set: {mode: first}")
	broken, _ := c.pushCanary("set: {mode: broken}")
	c.runCommand("rollout", "abort", broken)
	assertContains(t, c.runCommand("rollout", "show", c.completeChange("set: {mode: fix}")), `from "first" to "fix"`, `on 1 of its hosts from "broken" to "fix"`)
}

func TestAControllerGetsItsOldValueAndIsNamedWhileItsHookFails(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.storeRecording(fleetConfig + "services: {api: {repair.startup_grace: 3m}}")
	marker := c.Directory.Join("hook-fails")
	c.startAgent("api-controllers", "api", "--controller", "--reload-command", "test ! -e "+marker+` && cp "$TWIN_HOST_CONFIG" `+marker+".loaded")
	c.completeChange("set: {mode: first}")
	c.waitUntil("the hook has accepted the first value", func() bool {
		loaded, _ := os.ReadFile(marker + ".loaded")
		return strings.Contains(string(loaded), `"first"`)
	})
	c.writeFile("hook-fails", "")
	id := c.completeChange("set: {repair.startup_grace: 10m}")
	isNamed := func() bool {
		return strings.Contains(c.runCommand("status"), "have not confirmed repair.startup_grace")
	}
	c.waitUntil("the status names the setting", isNamed)
	testsupport.RequireNoError(t, os.Remove(marker))
	c.waitUntil("the hook has confirmed the setting", func() bool { return !isNamed() })
	c.revertRollout(id)
	c.waitUntil("the controller has the old value", func() bool {
		return strings.Contains(string(testsupport.RequireValue(os.ReadFile(c.getConfigPath("api-controllers")))), `"3m"`)
	})
}
