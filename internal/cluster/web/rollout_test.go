package web

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

// startRollout pushes a change that stays in the bake of its third stage.
func (c consoleTest) startRollout() api.Rollout {
	for path, content := range map[string]string{
		"policy.yaml": "{max_snapshot_age: 87600h, min_bake: 1s, scenarios: [{name: no-fault, change: staged}]}",
		"changes/staged.yaml": fmt.Sprintf("{name: %q, services: [catalog], set: {worker_threads: 18}, ", markupName) +
			"rollout: [{budget: 1, bake: 1s}, {budget: 1, bake: 1s}, {budget: 25%, bake: 30m}]}",
	} {
		if err := os.WriteFile(filepath.Join(c.fleetDirectory, path), []byte(content), 0o600); err != nil {
			c.t.Fatal(err)
		}
	}
	clustertest.RunJSON[any](c.t, c.cluster, 0, "policy", "apply", filepath.Join(c.fleetDirectory, "policy.yaml"))
	return clustertest.RunJSON[api.Rollout](c.t, c.cluster, 0, "rollout", "start", c.rehearseSample("staged", 0).ID)
}

func TestHaltButtonShowsWhichAgentsHaveConfirmed(t *testing.T) {
	fleetDirectory := generateSmallFleet(t)
	c := startConsole(t, fleetDirectory, localcluster.Options{ServerCount: 1, WorkerCount: 1, AgentFleetDirectory: fleetDirectory})
	rollout := c.startRollout()
	c.clickText("Rollouts")
	c.waitForText("td", markupName)
	c.saveScreenshot("rollouts")
	c.clickText(markupName)
	c.waitForCount("[aria-label=Stages] tbody tr", 3)

	agentCount := clustertest.RunJSON[api.Status](t, c.cluster, 0, "status").AgentCount
	pausedAgents := c.cluster.ListProcesses(pki.RoleAgent)[:1]
	c.signalProcesses(pausedAgents, syscall.SIGSTOP)
	c.clickText("Halt rollout")
	c.waitForText(".page-header .badge", "halted")
	c.waitForCount(".hosts:has(li)", 2)
	c.saveScreenshot("rollout")
	c.signalProcesses(pausedAgents, syscall.SIGCONT)
	c.waitForCount("[aria-label='Not confirmed'] li", 0)
	c.waitForCount("[aria-label=Confirmed] li", agentCount)
	if shown := clustertest.RunJSON[api.Rollout](t, c.cluster, 0, "rollout", "show", rollout.ID); len(shown.Halts) != 1 || shown.Halts[0].All {
		t.Errorf("halts = %+v; expected one halt of this rollout", shown.Halts)
	}

	c.clickText("Rollouts")
	c.clickText("Halt all rollouts")
	c.waitForText("[aria-label='Halt of all rollouts']", fmt.Sprintf("%d of %[1]d agents confirmed", agentCount))
	c.saveScreenshot("rollouts-halted")
}
