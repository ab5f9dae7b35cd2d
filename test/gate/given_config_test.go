package gate

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/spec"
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

func TestFleetYAMLMayStateARevertedValueLater(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.revertRollout(c.completeChange("set: {threads: 32}"))
	c.storeRecording(fleetConfig)
	c.storeRecording(strings.Replace(fleetConfig, "threads: 16", "threads: 32", 1))
	c.assertCommitted("threads", api.ConfigValue{Value: "32", Origin: spec.OriginGiven})
}

func TestRevertRestoresNoExpiredCorrection(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.revertRollout(c.completeChange("set: {threads: 32}"))
	later := c.completeChange("set: {threads: 64}")
	c.storeRecording(fleetConfig)
	c.revertRollout(later)
	c.storeRecording(strings.Replace(fleetConfig, "threads: 16", "threads: 32", 1))
	c.assertCommitted("threads", api.ConfigValue{Value: "32", Origin: spec.OriginGiven})
}
