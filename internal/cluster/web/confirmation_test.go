package web

import (
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func TestSupersedeAbortsOnlyTheRolloutsOfItsConfirmation(t *testing.T) {
	fleetDirectory := generateSmallFleet(t)
	c := startConsole(t, fleetDirectory, localcluster.Options{ServerCount: 1, WorkerCount: 1, AgentFleetDirectory: fleetDirectory})
	id := c.rehearseStagedChange("more-threads", "87600h").ID
	first := clustertest.RunJSON[api.Rollout](t, c.cluster, 0, "rollout", "start", id)
	c.MustEval(`(id) => location.assign("#/rehearsals/" + id)`, id)
	c.clickText("Supersede and start")
	c.waitForText("dialog", first.ID)
	second := clustertest.RunJSON[api.Rollout](t, c.cluster, 0, "rollout", "start", id, "--supersede")
	c.clickText("Confirm")
	c.waitForText(".notice", "This would now abort rollout "+second.ID)
	testsupport.AssertEqual(t, "status", clustertest.RunJSON[api.Rollout](t, c.cluster, 0, "rollout", "show", second.ID).Status, api.RolloutRunning)
}
