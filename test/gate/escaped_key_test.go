package gate

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestStartRefusesTheOtherFormOfAPushedKey(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	testsupport.RequireValue(c.Client.UploadSnapshot(c.Context(), snapshottest.New(c, snapshottest.Fleet{
		ConfigYAML: "{defaults: {cpu_cost: 1}, keys: {.cpu_cost: {inert: true}}}", End: c.recordingEnd.Add(time.Minute), Duration: 2 * time.Hour,
		Services: []snapshottest.Service{{Name: "web", HostCount: 8, CPU: 0.2}},
	})))
	const stages = "rollout: [{budget: 25%, bake: 10m}]"
	own, builtIn := c.rehearseChange("services: [web], set: {.cpu_cost: low}", stages), c.rehearseChange("services: [web], set: {cpu_cost: 0.9}", stages)
	c.startRollout(own.ID)
	c.assertRefusal("one member of a config file", "rollout", "start", builtIn.ID)
}
