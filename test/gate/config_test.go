package gate

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func (c *testCluster) assertCommitted(key string, expected api.ConfigValue) {
	c.Helper()
	config := clustertest.RunJSON[api.Config](c, c.Cluster, 0, "config", "show", "api")
	testsupport.AssertEqual(c, "committed "+key, config.Services["api"][key], expected)
}

func TestCommittedConfigOutlastsRecordingsAndReturnsOnARevert(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	outdated := c.rehearseChange("services: [api], multiply: {threads: 0.5}", fastPlan)
	testsupport.AssertEqual(t, "edits", outdated.Edits, []verdict.KeyEdit{{Service: "api", Key: "threads", Old: "16", New: "8"}})
	first := c.completeChange("set: {threads: 12, mode: fast}")
	c.storeRecording(fleetConfig)
	c.assertCommitted("threads", api.ConfigValue{Value: "12", Origin: spec.OriginPushed})
	c.assertRefusal("rehearsed as threads of api from 16 to 8, and would now be threads of api from 12 to 6", "rollout", "start", outdated.ID)

	second := c.completeChange("multiply: {threads: 0.5}, unset: [mode]")
	c.waitForValue("threads", "6", listHosts("api")...)
	c.waitForValue("mode", "", listHosts("api")...)
	c.assertRefusal(second+" has since changed key", "rollout", "revert", first)
	c.revertRollout(second)
	c.waitForValue("mode", `"fast"`, listHosts("api")...)

	// The exported fleet.yaml states the pushed value, which the revert then outdates.
	c.storeRecording(c.runCommand("config", "export"))
	c.revertRollout(first)
	c.waitForValue("threads", "16", listHosts("api")...)
	c.waitForValue("local", "true", listHosts("api")...)
	testsupport.AssertEqual(t, "doubled threads", c.rehearseChange("services: [api], multiply: {threads: 2}").Edits[0].New, "32")
	testsupport.AssertEqual(t, "differences", c.getStatus().HostDifferences, api.HostDifferences{})
}

func TestSupersededValueStaysUntilALaterRolloutCoversItsHost(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	first, canary := c.pushCanary("set: {threads: 32, mode: slow}")
	second := c.rehearseChange("services: [api], multiply: {threads: 0.5}", fastPlan).ID
	c.assertRefusal(first+" owns key threads", "rollout", "start", second)
	superseding := c.waitForStatus(c.startRollout(second, "--supersede"), api.RolloutComplete).ID
	c.waitForStatus(first, api.RolloutAborted)
	c.waitForValue("threads", "8", listHosts("api")...)
	expected := []api.ConfigOverride{{Service: "api", Key: "mode", Value: new(spec.Value("slow")), Hosts: []string{canary}, Rollout: first}}
	testsupport.AssertEqual(t, "overrides", testsupport.RequireValue(c.Client.GetConfig(t.Context(), "api")).Overrides, expected)
	c.assertRefusal("rollout "+superseding+" has pushed this change", "rollout", "start", second)

	c.revertRollout(first)
	c.waitForValue("mode", "", canary)
	testsupport.AssertEqual(t, "threads of the canary", c.readValue(canary, "threads"), "8")
	c.revertRollout(superseding)
	c.waitForValue("threads", "16", listHosts("api")...)
}

// pushHaltedCanary returns an unfinished rollout whose stage soon frees its host for other rollouts.
func (c *testCluster) pushHaltedCanary(edit string) string {
	c.Helper()
	id := c.pushChange(edit, "rollout: [{budget: 1, bake: 3s}]")
	c.waitUntil("the canary is updated", func() bool { return c.getRollout(id).UpdatedHostCount > 0 })
	c.runCommand("halt", id)
	return id
}

func (c *testCluster) waitForDriftCount(expected int) {
	c.Helper()
	c.waitUntil(fmt.Sprint(expected, " hosts have drift"), func() bool { return c.getStatus().DriftCount == expected })
}

func TestDriftRefusesStartsUntilItIsAdoptedOrApproved(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	hosts := listHosts("api")
	for _, host := range hosts {
		c.writeHostConfig(host, `{"threads": 20}`)
	}
	c.waitForDriftCount(len(hosts))
	other := c.rehearseChange("services: [api], set: {mode: fast}", fastPlan).ID
	c.assertRefusal("host api-0000 of api has threads = 20 instead of 16", "rollout", "start", other)
	c.runCommand("rollout", "start", c.rehearseChange("services: [web], set: {mode: fast}").ID, "--dry-run")
	c.runCommand("config", "adopt", "api")
	c.runCommand("rollout", "start", other, "--dry-run")
	c.completeChange("multiply: {threads: 2}")
	c.waitForValue("threads", "40", hosts...)

	// The value of a minority stays on its host.
	c.writeHostConfig(hosts[1], `{"threads": 7}`)
	c.waitForDriftCount(1)
	c.runCommand("config", "adopt", "api")
	c.waitForDriftCount(0)
	c.assertCommitted("threads", api.ConfigValue{Value: "40", Origin: spec.OriginPushed})
	testsupport.AssertEqual(t, "differences", c.getStatus().HostDifferences, api.HostDifferences{})

	// An approval does not cover drift that follows it.
	overwrite := c.rehearseChange("services: [api], set: {threads: 24}", fastPlan).ID
	c.runCommand("approve", overwrite, "--reason", "before the drift")
	c.writeHostConfig(hosts[2], `{"threads": 9}`)
	c.waitForDriftCount(1)
	c.assertRefusal("has drift", "rollout", "start", overwrite)
	c.runCommand("approve", overwrite, "--reason", "after the drift")
	c.waitForStatus(c.startRollout(overwrite), api.RolloutComplete)
	c.waitForValue("threads", "24", hosts...)
	c.waitForDriftCount(0)
}

func TestNewReimagedAndMovedHostsGetTheirDesiredConfig(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.completeChange("set: {mode: fast}")
	latest := c.completeChange("set: {threads: 12}")
	c.runCommand("halt", "--all")
	c.startAgent("api-new", "api")
	c.waitUntil("the status names the new host", func() bool { return strings.Contains(c.runCommand("status"), "host api-new of api lacks mode") })
	testsupport.AssertEqual(t, "threads under a halt", c.readValue("api-new", "threads"), "16")
	c.runCommand("rollout", "resume", "--all")
	c.waitUntil("the new host reloads", func() bool { return len(c.readReloads("api-new")) > 0 })
	first := c.readReloads("api-new")[0].Config
	testsupport.AssertEqual(t, "values of its first reload", fmt.Sprintf("%s %s", first["threads"], first["mode"]), `12 "fast"`)

	const reimaged, moved, withoutState = "api-0000", "api-0001", "api-0002"
	for _, host := range []string{reimaged, moved, withoutState} {
		c.agents[host].Kill()
	}
	testsupport.RequireNoError(t, os.RemoveAll(filepath.Dir(c.getConfigPath(reimaged))))
	testsupport.RequireNoError(t, os.RemoveAll(c.agents[withoutState].DataDirectory))
	c.startAgent(reimaged, "api")
	c.startAgent(moved, "web")
	c.startAgent(withoutState, "api")
	c.waitForValue("mode", `"fast"`, reimaged)
	c.waitForValue("threads", "12", reimaged)
	c.waitForValue("mode", "", moved)
	c.waitForValue("threads", "16", moved)
	stages := c.getRollout(latest).Stages
	if last := stages[len(stages)-1]; !last.CatchUp || fmt.Sprint(last.Hosts) != "["+reimaged+"]" {
		t.Errorf("stages = %+v; expected a catch-up stage of the reimaged host", stages)
	}
	c.revertRollout(latest)
	c.waitForValue("threads", "16", reimaged, withoutState, "api-new")
}

func TestRestoredLedgerIsHaltedAndFindsLostRolloutsAsDrift(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	backup := c.Directory.Join("backup.zip")
	c.runCommand("backup", "create", backup)
	c.completeChange("set: {first_load: 1000}")
	c.restoreBackup(backup)
	second := c.rehearseChange("services: [api], set: {second_load: 1000}", fastPlan).ID
	c.assertRefusal("resume --all", "rollout", "start", second)
	c.waitForDriftCount(hostsPerService)
	c.runCommand("rollout", "resume", "--all")
	c.assertRefusal("first_load = 1000 instead of (absent)", "rollout", "start", second)
	c.runCommand("config", "adopt", "api")
	c.assertRefusal("the change fails", "rollout", "start", second)
	c.startAgent("api-new", "api")
	c.waitForValue("first_load", "1000", "api-new")
}

func TestMappingAndItsMembersAreChangedByDifferentRollouts(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	const original = `{"host":"a","pool":5}`
	for _, host := range append(listHosts("api"), "api-new") {
		c.writeHostConfig(host, `{"db": `+original+`}`)
	}
	var ids []string
	steps := []struct{ edit, expected string }{
		{"", original}, {"set: {db.pool: 10}", `{"host":"a","pool":10}`}, {"unset: [db]", ""}, {"set: {db.user: b}", `{"user":"b"}`},
	}
	for _, step := range steps[1:] {
		ids = append(ids, c.completeChange(step.edit))
		c.waitForValue("db", step.expected, listHosts("api")...)
	}
	c.startAgent("api-new", "api")
	c.waitForValue("db", `{"user":"b"}`, "api-new")
	c.waitForAgents()
	for index, id := range slices.Backward(ids) {
		c.revertRollout(id)
		c.waitUntil("the hosts have db = "+steps[index].expected, func() bool {
			// An empty mapping may remain where the last member was.
			return !slices.ContainsFunc(append(listHosts("api"), "api-new"), func(host string) bool {
				return strings.TrimPrefix(c.readValue(host, "db"), "{}") != steps[index].expected
			})
		})
		testsupport.AssertEqual(t, "differences", c.getStatus().HostDifferences, api.HostDifferences{})
	}
}

func TestNewHostGetsTheDottedNamesOfAManagedMappingAndLosesOnlyItsEmptyOne(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	const original = `{"app":"debug","example.com":"info"}`
	for _, host := range listHosts("api") {
		c.writeHostConfig(host, `{"loggers": `+original+`}`)
	}
	c.revertRollout(c.completeChange("unset: [loggers]"))
	c.waitForValue("loggers", original, listHosts("api")...)
	c.pushHaltedCanary("unset: [loggers]") // Without a rollout of the key, an image would keep its own members.
	c.writeHostConfig("api-new", `{"loggers": {"": "warn", "app": "debug"}}`)
	c.startAgent("api-new", "api")
	c.waitForValue("loggers", original, "api-new")
}

func TestControllerAgentGetsOnlyCommittedValues(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.writeHostConfig("api-controllers", `{"autoscaler.max_hosts": 10}`)
	c.startAgent("api-controllers", "api", "--controller")
	canary := c.pushHaltedCanary("set: {mode: slow}")
	id := c.completeChange("set: {autoscaler.max_hosts: 20}")
	c.waitForValue("autoscaler.max_hosts", "20", "api-controllers")
	testsupport.AssertEqual(t, "value of rollout "+canary, c.readValue("api-controllers", "mode"), "")
	c.revertRollout(id)
	c.waitForValue("autoscaler.max_hosts", "10", "api-controllers")
	c.waitUntil("the hook has run twice", func() bool { return len(c.readReloads("api-controllers")) == 2 })
}

func TestEditsOfOneZoneAndOfThePlatform(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, services...)
	var ids []string
	for _, fields := range []string{
		"edits: [{services: [api], zones: [east-2], multiply: {threads: 2}}]", "services: all, multiply: {threads: 0.5}, set: {platform.push_rate: 3000}", "services: all, set: {mode: fast}",
	} {
		id := c.rehearseChange(fields, fastPlan).ID
		c.runCommand("approve", id, "--reason", "test")
		ids = append(ids, c.waitForStatus(c.startRollout(id), api.RolloutComplete).ID)
	}
	c.waitForValue("threads", "16", "api-0001")
	c.waitForValue("threads", "8", "api-0000", "api-0002", "web-0001")
	c.revertRollout(ids[1])
	c.waitForValue("threads", "32", "api-0001")
	c.waitForValue("threads", "16", "api-0000", "api-0002", "web-0001")
}

func TestLocalRehearsalOfAnExportHasTheCommittedConfig(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.completeChange("unset: [threads]")
	c.completeChange("zones: [east-1], set: {threads: 137}")
	directory := t.TempDir()
	recording := testsupport.RequireValue(snapshot.Open(t.Context(), c.storeRecording(fleetConfig), c.Client.FetchChunk))
	testsupport.RequireNoError(t, recording.WriteRecording(t.Context(), directory, snapshot.TelemetryFileNames[0]))
	testsupport.RequireNoError(t, os.WriteFile(filepath.Join(directory, snapshot.ConfigFileName), []byte(c.runCommand("config", "export")), 0o600))

	change := "services: [api], set: {threads: 20}"
	local := clustertest.RunJSON[api.Rehearsal](c, c.Cluster, 0, "rehearse", c.writeFile("change.yaml", "{"+change+"}"), "--local", directory, "--scenario", "steady-state")
	testsupport.AssertEqual(t, "local edits", local.Edits, c.rehearseChange(change).Edits)
	testsupport.AssertEqual(t, "local overrides", clustertest.RunJSON[api.Config](c, c.Cluster, 0, "config", "show", "api", "--local", directory).Overrides,
		[]api.ConfigOverride{{Service: "api", Key: "threads"}, {Service: "api", Key: "threads", Value: new(spec.Value("137")), Zone: "east-1"}})
	testsupport.AssertEqual(t, "an upload warns of the overrides", strings.Contains(c.runCommand("snapshot", "create", directory), "`overrides`"), true)
}
