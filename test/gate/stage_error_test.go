package gate

import (
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestRolloutOfARetiredServiceHaltsWithTheCause(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	id := c.startRollout(c.rehearseChange("services: [api, web], set: {mode: fast}", fastPlan).ID)
	fleet := snapshottest.Fleet{ConfigYAML: fleetConfig, SparesPerZone: 1, End: c.recordingEnd.Add(time.Minute)}
	fleet.Services = []snapshottest.Service{{Name: "api", HostCount: hostsPerService, CPU: 0.4}}
	testsupport.RequireValue(c.Client.UploadSnapshot(t.Context(), snapshottest.New(t, fleet)))
	for _, host := range listHosts("api") {
		c.startAgent(host, "api")
	}
	if halted := c.waitForStatus(id, api.RolloutHalted); !strings.Contains(halted.WaitingFor, `no service "web"`) || !strings.Contains(halted.WaitingFor, "--supersede") {
		t.Errorf("waiting_for = %q; expected the retired service and the remedy", halted.WaitingFor)
	}
}
