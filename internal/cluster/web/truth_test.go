package web

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func TestARehearsalShowsWhatBecameOfItsChange(t *testing.T) {
	const nextSteps = "[aria-label='What to do']"
	c := startConsoleWithAgents(t)
	c.applyPolicy("{max_snapshot_age: 87600h, min_bake: 0s, max_service_percent: 100, scenarios: [{name: calm}]}")
	c.writeFleetFile("changes/less.yaml", "{services: [catalog], multiply: {memory_limit: 0.9}, rollout: [{budget: 100%, bake: 0s}]}")
	id := c.rehearseSample("less", 0).ID
	countMatches := func(query string) int {
		return len(testsupport.RequireValue(client.Call[api.RehearsalList](t.Context(), c.cluster.Client, http.MethodGet, "/v1/rehearsals/search?q="+query, nil)).Rehearsals)
	}
	testsupport.AssertEqual(t, "matches before the approval", countMatches(id+"+needs+approval"), 1)
	c.openPage("rehearsals/" + id)
	c.clickText("^Approve$")
	c.enterText("dialog input", "  ")
	c.waitUntil(`() => !document.querySelector("dialog form").checkValidity()`)
	c.enterText("dialog input", "reviewed")
	c.clickText("^Confirm$")
	c.waitForText(nextSteps, "A rollout can start")
	rolloutID := c.runRolloutCommand("start", id).ID
	c.runRolloutCommand("wait", rolloutID)
	testsupport.AssertEqual(t, "matches after the push", countMatches(id+"+needs+approval"), 0)
	assertContains(t, "the rollout's history", clustertest.RunCommand(t, c.cluster, "history", rolloutID).Stdout, "approved", "reviewed")
	assertContains(t, "the CLI's report", clustertest.RunCommand(t, c.cluster, "rehearsal", "show", id).Stdout, "has pushed this change")
	if refusal := clustertest.RunCommand(t, c.cluster, "rollout", "start", id).Stderr; !strings.Contains(refusal, "has pushed this change") {
		t.Errorf("refusal %q; expected one that names the rollout", refusal)
	}
	c.loadURL(c.MustInfo().URL)
	c.waitForText(nextSteps, "This change has been pushed")
	testsupport.AssertEqual(t, "buttons", len(c.MustElements(nextSteps+" button")), 0)

	c.runRolloutCommand("revert", rolloutID)
	testsupport.WaitUntil(t, "the rollback ends", func() bool { return c.runRolloutCommand("show", rolloutID).Status == api.RolloutReverted })
	c.loadURL(c.MustInfo().URL)
	c.waitForText(nextSteps, "reverted by operator")
	c.waitForCount(nextSteps+" .notice.success", 0)

	c.openPage("services")
	c.waitForText("td", "catalog")
	c.cluster.ListProcesses(pki.RoleServer)[0].Kill()
	c.waitForText("[role=alert]", "This view is out of date")
}

func TestDialogsAndBadgesFollowARolloutsState(t *testing.T) {
	fleetHalt, ownHalt := api.Halt{Committed: true, CreatedBy: "ann"}, api.Halt{Committed: true}
	fleetHalt.ID, fleetHalt.All, ownHalt.ID, ownHalt.Rollout = "fleet", true, "own", "reversing"
	buildRollout := func(id string, status api.RolloutStatus, phase api.Phase, halts ...api.Halt) api.Rollout {
		return api.Rollout{Stages: []api.RolloutStage{}, RolloutSummary: api.RolloutSummary{
			ID: id, Status: status, Phase: phase, StartedAt: time.Now(), Halts: append([]api.Halt{}, halts...),
		}}
	}
	reversing, harmed := buildRollout("reversing", api.RolloutHalted, api.PhaseRollbackHalted, ownHalt), buildRollout("harmed", api.RolloutComplete, "complete")
	reversing.Direction, harmed.Harm = api.DirectionReverse, "errors"
	tab := openBrowser(t)
	serverURL := signInToMockAPIAs(tab, api.RoleOperator, map[string]any{
		"rollouts/reversing": reversing, "rollouts/queued": buildRollout("queued", api.RolloutRunning, api.PhaseQueued),
		"rollouts/refused": buildRollout("refused", api.RolloutAborted, api.PhaseRefused), "halts": map[string]any{"halts": []api.Halt{ownHalt, fleetHalt}},
		"services/web": api.Service{Callers: []api.ServiceCall{}, Callees: []api.ServiceCall{}, Changes: []api.ServiceChange{{RolloutSummary: harmed.RolloutSummary}}},
	})
	tab.loadURL(serverURL + "/#/rollouts/reversing")
	tab.clickText("^Resume$")
	tab.waitForText("dialog", "The halt of all rollouts by ann does not stop this rollback")
	tab.loadURL(serverURL + "/#/rollouts/queued")
	tab.clickText("^Abort$")
	tab.waitForText("dialog", "No host has changed")
	tab.loadURL(serverURL + "/#/rollouts/refused")
	tab.waitForText(".page-header .badge", "refused")
	tab.waitForCount(".page-header button", 0)
	tab.loadURL(serverURL + "/#/services/web")
	tab.waitForText(".badge", "harmed")
}

func TestTablesExplainIdleWorkersOriginsAndMeasurements(t *testing.T) {
	rollout := api.Rollout{Stages: []api.RolloutStage{}, RolloutSummary: api.RolloutSummary{ID: "live", Status: api.RolloutRunning, StartedAt: time.Now(), Halts: []api.Halt{}}}
	rollout.Health, rollout.Phase, rollout.NextStep = []api.HealthCheck{{Check: "cpu_cost", Measured: 1.31, Allowed: 1.2}}, "baking", "in 5s"
	status := api.Status{Leader: "server:1", Replicas: []api.Replica{{Address: "server:1", State: "leader"}}, Alarms: []api.Alarm{}, Quarantines: []api.Quarantine{}}
	status.Workers = []api.Worker{{Address: "a:1", DiskStalled: true}, {Address: "b:1", Incompatible: true}}
	tab := openBrowser(t)
	serverURL := signInToMockAPI(tab, map[string]any{
		"status":        status,
		"activity":      api.Activity{Tasks: []api.RunningTask{}},
		"services/web":  api.Service{Callers: []api.ServiceCall{}, Callees: []api.ServiceCall{}, Changes: []api.ServiceChange{}},
		"config":        api.Config{Services: map[string]map[string]api.ConfigValue{"web": {"threads": {Value: "16", Origin: spec.OriginFound}}}},
		"rollouts/live": rollout,
	})
	tab.loadURL(serverURL + "/#/cluster")
	tab.waitForText("[aria-label=Workers] .badge.error", "disk_stalled")
	tab.waitForText("[aria-label=Workers] .badge.error", "incompatible")
	tab.loadURL(serverURL + "/#/services/web")
	tab.waitForText("[aria-label='Current config']", "on the hosts, when a rollout started")
	tab.loadURL(serverURL + "/#/rollouts/live")
	tab.waitForText("[aria-label=Measurements] .error", "1.31×")
}

func TestTheQueueButtonAbortsNoRollout(t *testing.T) {
	c := startConsoleWithAgents(t)
	holder := c.runRolloutCommand("start", c.rehearseStagedChange("more-threads", "87600h").ID).ID
	c.writeFleetFile("changes/other.yaml", "{services: [catalog], set: {worker_threads: 17}}")
	c.openPage("rehearsals/" + c.rehearseSample("other", 0).ID)
	c.confirmAction("^Queue$")
	c.waitForText(".page-header .badge", "queued")
	testsupport.AssertEqual(t, "status", c.runRolloutCommand("show", holder).Status, api.RolloutRunning)
}
