package web

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func (c consoleTest) writeFleetFile(name, content string) string {
	path := filepath.Join(c.fleetDirectory, name)
	testsupport.RequireNoError(c.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestAlternativesToAPartialRehearsalPassEveryScenario(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{ServerCount: 1})
	failed := c.rehearseSample("slow-start", 1, "--scenario", "no-fault")
	c.loadURL(c.cluster.WebURL + "/#/rehearsals/" + failed.ID)
	c.clickText("Find alternatives")
	c.waitForText("[aria-label='What to do']", "these pass every scenario")
	c.clickText("Rehearse this change")
	c.waitForText(".page-header .badge.success", "pass")
}

func TestRehearsalPageShowsThePolicysStagesAndTheAcceptedScenarios(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{ServerCount: 1, WorkerCount: 1})
	policy := c.writeFleetFile("policy.yaml", "{min_bake: 7m, max_stage_hosts: 1, scenarios: [{name: calm}]}")
	clustertest.RunJSON[any](t, c.cluster, 0, "policy", "apply", policy)
	c.writeFleetFile("changes/fast.yaml", "{services: [catalog], set: {worker_threads: 18}, rollout: [{budget: 100%, bake: 1s}], "+
		"accept: [{service: catalog, check: cost, up_to: 10, scenarios: [calm]}]}")
	c.loadURL(c.cluster.WebURL + "/#/rehearsals/" + c.rehearseSample("fast", 0).ID)
	c.waitForText("[aria-label='What changes']", "stages of 1 host (bake 7\u00a0min)")
	c.waitForText("[aria-label='What changes']", "up to 10.0 host-hours in calm")
}

func TestRolloutPageKeepsSpacesAndWarnsOfLaterHalts(t *testing.T) {
	rollout := api.Rollout{
		RolloutSummary: api.RolloutSummary{ID: "p1", Status: api.RolloutRunning, StartedAt: time.Now(), Halts: []api.Halt{}},
		Stages:         []api.RolloutStage{},
		Edits:          []api.KeyEdit{{Service: "web", Key: "greeting", New: new(spec.Value(`"two  spaces"`))}},
	}
	tab := openBrowser(t)
	tab.loadURL(signInToMockAPIAs(tab, api.RoleOperator, map[string]any{"rollouts/p1": rollout}) + "/#/rollouts/p1")
	tab.waitForText("[aria-label=Edits] tbody", "greeting")
	if shown := tab.MustElement("[aria-label=Edits] tbody").MustText(); !strings.Contains(shown, "two  spaces") {
		t.Errorf("edits = %q; expected both spaces", shown)
	}
	tab.clickText("Revert")
	tab.waitForText("dialog", "A halt that was sent after this dialog opened stops it")
}

func TestBannerReportsAHaltThatCommitsLate(t *testing.T) {
	var hasMajority atomic.Bool
	tab := openBrowser(t)
	serverURL := signInToMockAPIAs(tab, api.RoleOperator, map[string]any{
		"rollouts": api.RolloutList{Rollouts: []api.RolloutSummary{}},
		"halts":    http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }),
		"halts/{id}": http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(api.Halt{Committed: hasMajority.Load()})
		}),
	})
	tab.loadURL(serverURL + "/#/rollouts")
	tab.clickText("Halt all rollouts")
	tab.waitForText(".banner", "This page no longer sends it")
	hasMajority.Store(true)
	tab.waitForText(".banner", "The halt of all rollouts has committed")
}

// startAgent runs a host of the service catalog with an empty disk.
func (c consoleTest) startAgent(arguments ...string) (process *localcluster.Process, configPath string) {
	directory := c.t.TempDir()
	relay, agent := c.cluster.ListProcesses(pki.RoleRelay)[0], &localcluster.Process{Role: pki.RoleAgent, LogPath: filepath.Join(directory, "log")}
	agent.Argv = append([]string{
		relay.Argv[0], "agent", "--data-dir", directory, "--credentials", c.cluster.Directory.CredentialsPath(pki.RoleAgent), "--relays", relay.Address,
		"--host", "canary", "--service", "catalog",
	}, arguments...)
	testsupport.RequireNoError(c.t, agent.Start())
	c.t.Cleanup(agent.Kill)
	return agent, filepath.Join(directory, "config.json")
}

func TestEvidenceIsShownAsUnmeasuredUntilItIsDue(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{ServerCount: 1, WorkerCount: 1, RelayCount: 1})
	// The reload lasts until the test's directory is removed, so the stage stays in its first state.
	c.startAgent("--command-timeout", "1h", "--reload-command", `while [ -e "$TWIN_HOST_CONFIG" ]; do sleep 1; done`)
	policy := c.writeFleetFile("policy.yaml", "{max_snapshot_age: 87600h, max_service_percent: 100, scenarios: [{name: calm}]}")
	clustertest.RunJSON[any](t, c.cluster, 0, "policy", "apply", policy)
	c.writeFleetFile("changes/slow.yaml", "{services: [catalog], set: {worker_threads: 18}, rollout: [{budget: 1, bake: 30m}]}")
	rehearsalID := c.rehearseSample("slow", 0).ID
	id := clustertest.RunJSON[api.Rollout](t, c.cluster, 0, "rollout", "start", rehearsalID).ID
	c.loadURL(c.cluster.WebURL + "/#/rollouts/" + id)
	assertUnmeasured := func() {
		c.waitForText("[aria-label=Measurements]", "Not measured: hosts without evidence")
		c.waitForCount("[aria-label=Measurements] .error", 0)
		output := clustertest.RunCommand(t, c.cluster, "rollout", "show", id).Stdout
		if !regexp.MustCompile(`Not measured:\s+hosts_without_evidence`).MatchString(output) {
			t.Errorf("the CLI shows %s; expected hosts_without_evidence as not measured", output)
		}
	}
	assertUnmeasured()
	c.confirmAction("Abort")
	c.waitForText(".page-header .badge", "aborted")
	assertUnmeasured()
}
