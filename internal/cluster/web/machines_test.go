package web

import (
	"path/filepath"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func TestScenarioPageShowsTheNodeAutoscaler(t *testing.T) {
	c := startConsole(t, "../../../examples/machines/consolidation", localcluster.Options{ServerCount: 1, WorkerCount: 1})
	rehearsal := clustertest.RunJSON[api.Rehearsal](t, c.cluster, 1, "rehearse", filepath.Join(c.fleetDirectory, "change.yaml"), "--scenario", "steady-state")
	c.openPage("rehearsals/" + rehearsal.ID + "/steady-state")
	c.waitForCount(".track-group.node_autoscaler [data-run=candidate] i", 1)
	c.waitForCount(".track-group.node_autoscaler [data-run=control] i", 0)
	c.waitForCount("[aria-label=Ablation] .badge:is(.success, .error)", 5)
	c.waitForText("[aria-label=Ablation]", "Necessary for the failure in this scenario: node_autoscaler")
	c.checkAppearance("shared-machines")
}
