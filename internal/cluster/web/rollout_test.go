package web

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/go-rod/rod/lib/input"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

// rehearseStagedChange passes a change whose rollout stays in the bake of its third stage.
func (c consoleTest) rehearseStagedChange(name, maxSnapshotAge string) api.Rehearsal {
	for path, content := range map[string]string{
		"policy.yaml": "{max_snapshot_age: " + maxSnapshotAge + ", min_bake: 1s, scenarios: [{name: no-fault, change: staged}]}",
		"changes/staged.yaml": fmt.Sprintf("{name: %q, services: [catalog], set: {worker_threads: 18}, ", name) +
			"rollout: [{budget: 1, bake: 1s}, {budget: 1, bake: 1s}, {budget: 25%, bake: 30m}]}",
	} {
		if err := os.WriteFile(filepath.Join(c.fleetDirectory, path), []byte(content), 0o600); err != nil {
			c.t.Fatal(err)
		}
	}
	clustertest.RunJSON[any](c.t, c.cluster, 0, "policy", "apply", filepath.Join(c.fleetDirectory, "policy.yaml"))
	return c.rehearseSample("staged", 0)
}

func TestHaltButtonShowsWhichAgentsHaveConfirmed(t *testing.T) {
	fleetDirectory := generateSmallFleet(t)
	c := startConsole(t, fleetDirectory, localcluster.Options{ServerCount: 1, WorkerCount: 1, AgentFleetDirectory: fleetDirectory})
	rollout := clustertest.RunJSON[api.Rollout](t, c.cluster, 0, "rollout", "start", c.rehearseStagedChange(markupName, "87600h").ID)
	c.clickText("Rollouts")
	c.waitForText("td", markupName)
	c.checkAppearance("rollouts")
	c.clickText(markupName)
	c.waitForCount("[aria-label=Stages] tbody tr", 3)

	agentCount := clustertest.RunJSON[api.Status](t, c.cluster, 0, "status").AgentCount
	pausedAgents := c.cluster.ListProcesses(pki.RoleAgent)[:1]
	c.signalProcesses(pausedAgents, syscall.SIGSTOP)
	c.MustElementR("button", "Halt rollout").MustClick().MustEval(`function () { setTimeout(() => this.click(), 200) }`)
	c.waitForText(".page-header .badge", "halted")
	c.waitForCount(".hosts:has(li)", 2)
	c.checkAppearance("rollout")
	c.signalProcesses(pausedAgents, syscall.SIGCONT)
	c.waitForCount("[aria-label='Not confirmed'] li", 0)
	c.waitForCount("[aria-label=Confirmed] li", agentCount)
	if shown := clustertest.RunJSON[api.Rollout](t, c.cluster, 0, "rollout", "show", rollout.ID); len(shown.Halts) != 1 || shown.Halts[0].All {
		t.Errorf("halts = %+v; expected one halt of this rollout", shown.Halts)
	}

	c.clickText("Rollouts")
	c.clickText("Halt all rollouts")
	c.waitForText("[aria-label='Halt of all rollouts']", fmt.Sprintf("%d of %[1]d agents confirmed", agentCount))
	c.checkAppearance("rollouts-halted")

	relay := c.cluster.ListProcesses(pki.RoleRelay)[0]
	c.signalProcesses(append(pausedAgents, relay), syscall.SIGKILL)
	c.clickText("Cluster")
	c.waitForText(".notice", "Halt of all rollouts by operator")
	c.waitForText(".notice", "DISCONNECTED: 1 relay: "+relay.Address)
	c.waitForText(".notice", " agents: ")
	c.checkAppearance("cluster-warnings")

	// The killed agents still count after a restart of the server.
	server := c.cluster.ListProcesses(pki.RoleServer)[0]
	server.Kill()
	c.waitForText("[role=alert]", "This view is out of date")
	testsupport.RequireNoError(t, server.Start())
	c.waitForCount("[role=alert]", 0)
	c.waitUntil(`() => {
		const [, confirmedCount, agentCount] = document.body.textContent.match(/(\d+) of (\d+) agents have confirmed/) ?? [];
		const [, missingCount] = document.body.innerText.match(/DISCONNECTED: (\d+) agents/) ?? [];
		return confirmedCount > 2 * missingCount && agentCount - confirmedCount === Number(missingCount);
	}`)
}

func TestHaltPanelShowsItsReason(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{ServerCount: 1, WorkerCount: 1})
	clustertest.RunJSON[api.Halt](t, c.cluster, 0, "halt", "--all", "--reason", markupName)
	c.clickText("Rollouts")
	c.waitForText("main p", "Reason: "+markupName)
	c.waitForText("[aria-label=History]", markupName)
}

func TestRolloutPageDistinguishesUnknownFromUnsetOldValues(t *testing.T) {
	rollout := api.Rollout{
		RolloutSummary: api.RolloutSummary{ID: "p1", Status: api.RolloutComplete, StartedAt: time.Now(), Halts: []api.Halt{}},
		Stages:         []api.RolloutStage{},
		Edits:          []api.KeyEdit{{Service: "web", Key: "migrated", IsOldUnknown: true}, {Service: "web", Key: "added"}},
	}
	for index := range rollout.Edits {
		rollout.Edits[index].New = new(spec.Value("1"))
	}
	tab := openBrowser(t)
	tab.loadURL(signInToMockAPI(tab, map[string]any{"rollouts/p1": rollout}) + "/#/rollouts/p1")
	tab.waitForText("[aria-label=Edits] tbody tr:first-child", "(unknown)")
	tab.waitForText("[aria-label=Edits] tbody tr:last-child", "(not stated)")
}

func TestUnconfirmedHaltStaysVisibleAndIsNotSentLater(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{ServerCount: 1, WorkerCount: 1})
	c.clickText("Rollouts")
	server := c.cluster.ListProcesses(pki.RoleServer)[0]
	server.Kill()
	c.clickText("Halt all rollouts")
	c.clickText("Services")
	c.waitForText(".banner", "The halt of all rollouts is not confirmed")
	c.waitForText(".banner", "This page no longer sends it")
	c.checkAppearance("halt-unconfirmed")
	testsupport.RequireNoError(t, server.Start())
	c.waitForText("td", "catalog")
	if halts := clustertest.RunJSON[api.Status](t, c.cluster, 0, "status").Halts; len(halts) > 0 {
		t.Errorf("halts = %+v; expected none", halts)
	}
}

func TestOperatorApprovesStartsResumesAndRevertsByKeyboard(t *testing.T) {
	fleetDirectory := generateSmallFleet(t)
	c := startConsole(t, fleetDirectory, localcluster.Options{ServerCount: 1, WorkerCount: 1, AgentFleetDirectory: fleetDirectory})
	longName := strings.Repeat("0123456789", 10)
	c.rehearseStagedChange(longName, "1h") // The recording is older.
	confirmByKeyboard := func(label string) {
		c.activateByKeyboard(label)
		c.activateByKeyboard("Confirm")
	}
	c.waitForText("td", longName)
	c.checkAppearance("queue-long-name")
	c.activateByKeyboard(longName)
	c.waitForText("[aria-label='What to do']", "is stale")
	c.checkAppearance("rehearsal-pass")
	c.activateByKeyboard("Approve")
	c.waitForCount("dialog input:focus", 1)
	c.MustInsertText("monitoring is down")
	c.checkAppearance("approval")
	c.Keyboard.MustType(input.Enter)
	confirmByKeyboard("Start rollout")

	c.waitForCount("[aria-label=Stages] tbody tr", 3)
	c.waitForText("[aria-label=Edits] td:last-child", "18")
	c.waitForText("[aria-label=Stages]", "Still to come")
	c.waitForText(".statistics", "in 29m")
	c.activateByKeyboard("Show 1 host")
	c.waitForCount(".hosts li", 1)
	c.checkAppearance("rollout-running")
	c.activateByKeyboard("Halt rollout")
	c.waitForText(".page-header .badge", "halted")
	confirmByKeyboard("Resume")
	c.waitForText(".page-header .badge", "running")

	// With the agents paused, the rollback cannot end.
	clustertest.RunJSON[any](t, c.cluster, 0, "halt", "--all")
	c.waitForText(".page-header .badge", "halted")
	agents := c.cluster.ListProcesses(pki.RoleAgent)
	c.signalProcesses(agents, syscall.SIGSTOP)
	confirmByKeyboard("Revert")
	c.waitForText(".page-header .badge.error", "back")
	c.waitForText("[aria-label='Halt of all rollouts']", "does not stop the rollback")
	c.checkAppearance("rollout-reverting")
	c.signalProcesses(agents, syscall.SIGCONT)
	for _, action := range []string{"started", "halted", "resumed", "reverted"} {
		c.waitForText("[aria-label=History] tr", action+"operator")
	}

	c.activateByKeyboard("catalog")
	c.waitForText("[aria-label='Past changes']", longName)
	c.waitForText("[aria-label='Current config']", "in fleet.yaml")
	c.checkAppearance("service")
}
