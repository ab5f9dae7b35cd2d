package gate

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// importInterval is short, so that a recording can soon follow a push.
const importInterval = 10 * time.Second

// storeImport stores a recording whose last sample is at importedAt, and whose import reports settings for api.
func (c *testCluster) storeImport(importedAt time.Time, settings string) {
	c.waitUntil("the import's time has come", func() bool { return time.Now().After(importedAt) })
	fleet := snapshottest.Fleet{
		ConfigYAML:    fleetConfig + "  pool: {effects: {concurrency: value}}\nimported: {api: {" + settings + "}}",
		SparesPerZone: 1, Duration: 2 * time.Hour, Interval: importInterval, End: importedAt.Add(importInterval),
	}
	for _, service := range services {
		fleet.Services = append(fleet.Services, snapshottest.Service{Name: service, HostCount: hostsPerService, CPU: 0.4})
	}
	testsupport.RequireValue(c.Client.UploadSnapshot(c.Context(), snapshottest.New(c, fleet)))
}

func getNextImportTime() time.Time { return time.Now().Truncate(importInterval).Add(importInterval) }

// assertImportedDrift checks `twin config show`, which reads the newest recording, and then `twin status`. expected is "" for no drift.
func (c *testCluster) assertImportedDrift(expected string) {
	c.Helper()
	hasExpectedDrift := func(output string) bool {
		return strings.Contains(output, "DRIFT") == (expected != "") && strings.Contains(output, expected)
	}
	if output := c.runCommand("config", "show", "api"); !hasExpectedDrift(output) {
		c.Fatalf("expected the drift %q in:\n%s", expected, output)
	}
	c.waitUntil(fmt.Sprintf("the status has the drift %q", expected), func() bool { return hasExpectedDrift(c.runCommand("status")) })
}

func TestImportedValueAfterAPushIsDriftUntilItIsAdopted(t *testing.T) {
	const drift = "api has autoscaler.max_hosts = 8 instead of 30"
	c := startCluster(t, localcluster.Options{}, "api")
	c.startAgent("api-controllers", "api", "--controller")
	earlier := getNextImportTime().Add(-2 * importInterval)
	c.storeImport(earlier, "autoscaler.max_hosts: 16")
	c.completeChange("set: {autoscaler.max_hosts: 30}")
	c.storeImport(earlier.Add(importInterval), "autoscaler.max_hosts: 8")
	c.assertImportedDrift("")
	c.storeImport(getNextImportTime(), "autoscaler.max_hosts: 30")
	c.assertImportedDrift("")
	c.storeImport(getNextImportTime(), "autoscaler.max_hosts: 8")
	c.assertImportedDrift(drift)

	approved, other := c.rehearseChange("services: [api], set: {mode: fast}", fastPlan).ID, c.rehearseChange("services: [api], set: {threads: 8}", fastPlan).ID
	c.assertRefusal(drift, "rollout", "start", approved)
	c.runCommand("rollout", "start", c.rehearseChange("services: [web], set: {mode: fast}").ID, "--dry-run")
	c.runCommand("approve", approved, "--reason", "the drift is known")
	c.waitForStatus(c.startRollout(approved), api.RolloutComplete)
	c.assertRefusal(drift, "rollout", "start", other)

	c.runCommand("config", "adopt", "api")
	c.assertCommitted("autoscaler.max_hosts", api.ConfigValue{Value: "8", Origin: spec.OriginPushed})
	c.waitForValue("autoscaler.max_hosts", "8", append(listHosts("api"), "api-controllers")...)
	c.storeImport(getNextImportTime(), "autoscaler.max_hosts: 8")
	c.assertImportedDrift("")
	c.waitForStatus(c.startRollout(other), api.RolloutComplete)
}

func TestImportedValueOfARevertedPushIsDriftOnlyAfterTheRevert(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.storeImport(getNextImportTime().Add(-importInterval), "autoscaler.max_hosts: 16")
	id := c.completeChange("set: {autoscaler.max_hosts: 30}")
	c.storeImport(getNextImportTime(), "autoscaler.max_hosts: 30")
	c.revertRollout(id)
	c.assertImportedDrift("")
	c.storeImport(getNextImportTime(), "autoscaler.max_hosts: 30")
	c.assertImportedDrift("api has autoscaler.max_hosts = 30 instead of 16")
	c.runCommand("config", "adopt", "api")
	c.assertImportedDrift("")
	testsupport.AssertEqual(t, "value in a file", c.readValue("api-0000", "autoscaler.max_hosts"), "")
}

func TestImportedValueIsComparedWithTheEffectOfAPushedKey(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.storeImport(getNextImportTime().Add(-importInterval), "concurrency: 8")
	c.completeChange("set: {pool: 20}")
	c.storeImport(getNextImportTime(), "concurrency: 12")
	c.assertImportedDrift("api has concurrency = 12 instead of 20")
	c.runCommand("config", "adopt", "api")
	c.assertImportedDrift("")
	c.assertCommitted("concurrency", api.ConfigValue{Value: "12", Origin: spec.OriginPushed})
}

func TestStageIsRehearsedWithImportedDrift(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.completeChange("set: {repair.startup_grace: 10m}")
	c.storeImport(getNextImportTime(), "repair.startup_grace: 5m")
	for index, stage := range c.getRollout(c.completeChange("set: {first_load: 5}")).Stages {
		rehearsed := testsupport.RequireValue(snapshot.OpenTopology(t.Context(), stage.Snapshot, c.Client.FetchChunk))
		values := testsupport.RequireValue(rehearsed.Config.ResolveValues("api", spec.Inferred{}, rehearsed.ListServiceEdits("api")...))
		testsupport.AssertEqual(t, fmt.Sprint("repair.startup_grace in stage ", index), values["repair.startup_grace"].Value, "5m")
	}
}

func TestImportedSizeIsComparedWithPushedReplicas(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	formatSize := func(addedCount int) string {
		return fmt.Sprint(spec.DesiredReplicasKey, ": ", hostsPerService+addedCount)
	}
	c.storeImport(getNextImportTime().Add(-importInterval), formatSize(0))
	change := fmt.Sprintf("set: {replicas: %d}", hostsPerService+2)
	c.revertRollout(c.completeChange(change))
	c.storeImport(getNextImportTime(), formatSize(0))
	c.assertImportedDrift("")
	c.completeChange(change)
	c.storeImport(getNextImportTime(), formatSize(2))
	c.assertImportedDrift("")
	c.storeImport(getNextImportTime(), formatSize(1))
	c.assertImportedDrift(fmt.Sprintf("api has replicas = %d instead of %d", hostsPerService+1, hostsPerService+2))
	c.runCommand("config", "adopt", "api")
	c.assertImportedDrift("")
	c.assertCommitted("replicas", api.ConfigValue{Value: spec.EncodeValue(hostsPerService + 1), Origin: spec.OriginPushed})
}

func TestImportedValueOfOneZoneIsNoDrift(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.completeChange("set: {repair.startup_grace: 10m}")
	c.completeChange("zones: [east-1], set: {repair.startup_grace: 20m}")
	c.storeImport(getNextImportTime(), "repair.startup_grace: 20m")
	c.assertImportedDrift("")
	c.completeChange("zones: [east-1], set: {repair.startup_grace: 30m}")
	c.assertImportedDrift("")
	c.storeImport(getNextImportTime(), "repair.startup_grace: 20m")
	c.assertImportedDrift(`api has repair.startup_grace = "20m" instead of "10m"`)
	testsupport.AssertEqual(t, "services with imported drift", c.getStatus().ImportedDriftCount, 1)
}
