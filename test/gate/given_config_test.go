package gate

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestRevertIsRehearsedAfterAChangeOfFleetYAML(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	for config, isExpected := range map[string]bool{fleetConfig: false, strings.Replace(fleetConfig, "threads: 16", "threads: 16, first_load: 1", 1): true} {
		c.storeRecording(fleetConfig)
		id := c.completeChange("set: {mode: fast}")
		c.storeRecording(config)
		c.revertRollout(id)
		isRehearsed := strings.Contains(c.runCommand("rehearsal", "list", "--json"), "revert of rollout "+id)
		testsupport.AssertEqual(t, "the revert was rehearsed", isRehearsed, isExpected)
	}
}

func TestFleetYAMLDecidesARevertedKeyOnceItIsReleased(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.revertRollout(c.completeChange("set: {threads: 32}"))
	c.assertCommitted("threads", api.ConfigValue{Value: "16", Origin: spec.OriginGiven})
	c.storeRecording(strings.Replace(fleetConfig, "threads: 16", "threads: 32", 1))
	c.assertCommitted("threads", api.ConfigValue{Value: "16", Origin: spec.OriginFound})
	testsupport.AssertEqual(t, "hosts with drift while they have the committed value", c.getStatus().DriftCount, 0)
	c.runCommand("config", "release", "api", "threads")
	c.assertCommitted("threads", api.ConfigValue{Value: "32", Origin: spec.OriginGiven})
	c.waitForDriftCount(hostsPerService)
	for _, host := range listHosts("api") {
		c.writeHostConfig(host, `{"threads": 32}`)
	}
	c.waitForDriftCount(0)
}

func TestAnAdoptionEndsTheOverrideOfARevertedKey(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.revertRollout(c.completeChange("set: {threads: 32}"))
	c.revertRollout(c.completeChange("set: {threads: 64}"))
	c.storeRecording(strings.Replace(fleetConfig, "threads: 16", "threads: 32", 1))
	c.editAllHosts(`{"threads": 32}`)
	c.runCommand("config", "adopt", "api")
	c.assertCommitted("threads", api.ConfigValue{Value: "32", Origin: spec.OriginPushed})
	c.waitForDriftCount(0)
}

func TestAnAdoptedValueOutlastsEveryRecordingUntilItsRelease(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	storeThreads := func(value string) string {
		return c.storeRecording(strings.Replace(fleetConfig, "threads: 16", "threads: "+value, 1))
	}
	assertThreads := func(expected spec.Value) {
		t.Helper()
		c.assertCommitted("threads", api.ConfigValue{Value: expected, Origin: spec.OriginPushed})
	}
	for _, host := range listHosts("api") {
		c.writeHostConfig(host, strings.Replace(initialConfig, "16", "20", 1))
	}
	c.waitForDriftCount(hostsPerService)
	c.runCommand("config", "adopt", "api")
	assertThreads("20")
	for _, order := range [][]int{{1, 0}, {0, 1}} {
		mistyped := []string{storeThreads("61"), storeThreads("62")}
		for _, index := range order {
			c.runCommand("snapshot", "delete", mistyped[index])
		}
		assertThreads("20")
	}
	c.waitForDriftCount(0)
	mistyped := storeThreads("61")
	storeThreads("16")
	c.runCommand("snapshot", "delete", mistyped)
	assertThreads("20")

	storeThreads("20")
	c.assertCommitted("threads", api.ConfigValue{Value: "20", Origin: spec.OriginGiven})
	storeThreads("16")
	assertThreads("20")
	c.runCommand("config", "release", "api", "threads")
	c.assertCommitted("threads", api.ConfigValue{Value: "16", Origin: spec.OriginGiven})
}
