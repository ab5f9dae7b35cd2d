package web

import (
	"encoding/json"
	"net/http"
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

func TestListsFilterByStatusAndService(t *testing.T) {
	c := startConsoleWithAgents(t)
	c.runRolloutCommand("start", c.rehearseStagedChange("failover-threads", "87600h").ID)
	c.rehearseSample("slow-start", 1)
	requireOnlyRow := func(text string) {
		c.waitUntil(`(text) => {
			const rows = document.querySelectorAll(":is([aria-label=Matches], [aria-label='Recent rollouts']) tbody tr");
			return rows.length === 1 && rows[0].textContent.includes(text);
		}`, text)
	}
	c.openPage("rehearsals?matches-page=2")
	c.enterText("[type=search]", "fail")
	requireOnlyRow("slow-start")
	testsupport.AssertEqual(t, "fragment", c.MustEval(`() => location.hash`).Str(), "#/rehearsals?q=fail")
	c.openPage("rehearsals?service=checkout")
	requireOnlyRow("slow-start")
	c.MustElement("select").MustSelect("pass")
	c.waitForText("main", "No match")
	c.checkAppearance("rehearsals-filtered")
	c.openPage("rollouts?service=catalog")
	requireOnlyRow("failover-threads")
	c.enterText("[aria-label='Exact service']", "checkout")
	c.waitForText("main", "No match")
	c.openPage("rollouts?status=aborted")
	c.waitForText("[aria-label=Status]", "aborted")
	c.waitForText("main", "No match")
	c.checkAppearance("rollouts-filtered")
}

func TestSecondTapSendsNoSecondHaltAndKeepsTheFocus(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{ServerCount: 1, WorkerCount: 1})
	c.openPage("rollouts/unknown")
	c.waitForText("[role=alert]", "does not exist")
	c.waitForCount("button.danger", 0)
	c.openPage("rollouts")
	c.activateByKeyboard("Halt all rollouts")
	c.waitForText("button:focus", "Halted by you")
	time.Sleep(1100 * time.Millisecond) // A click within a second is ignored anyway.
	c.MustEval(`() => document.activeElement.click()`)
	c.clickText("Cluster")
	c.waitForText(".notice", "Halt of all rollouts")
	testsupport.AssertEqual(t, "halt count", len(clustertest.RunJSON[api.Status](t, c.cluster, 0, "status").Halts), 1)
}

func TestApprovalKeepsItsReasonAfterANetworkError(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{ServerCount: 1, WorkerCount: 1})
	c.openPage("rehearsals/" + c.rehearseStagedChange("more-threads", "1s").ID)
	c.clickText("^Approve$")
	c.enterText("dialog input", "monitoring is down")
	server := c.cluster.ListProcesses(pki.RoleServer)[0]
	server.Kill()
	c.clickText("^Confirm$")
	c.waitForText("dialog [role=alert]", "does not answer")
	testsupport.RequireNoError(t, server.Start())
	clustertest.RunJSON[any](t, c.cluster, 0, "history")
	c.clickText("^Confirm$")
	c.waitForText("[aria-label='What to do']", "monitoring is down")
}

func TestQueuedRehearsalSaysThatNoWorkerIsConnected(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{ServerCount: 1, WorkerCount: 1})
	c.cluster.ListProcesses(pki.RoleWorker)[0].Kill()
	c.openPage("rehearsals/" + c.rehearseSample("safe", 0, "--detach").ID)
	c.waitForText(".notice", "no worker that takes tasks is connected")
}

func TestLongValueFitsAndAHangingServerIsMarked(t *testing.T) {
	image := new(spec.Value("registry.example.com/" + strings.Repeat("0123456789", 4)))
	rollout := api.Rollout{
		RolloutSummary: api.RolloutSummary{ID: "p1", Status: api.RolloutRunning, StartedAt: time.Now(), Halts: []api.Halt{}},
		Stages:         []api.RolloutStage{}, Edits: []api.KeyEdit{{Service: "web", Key: "image", Old: image, New: image}},
	}
	var isHanging atomic.Bool
	tab := openBrowser(t)
	tab.loadURL(signInToMockAPI(tab, map[string]any{"rollouts/p1": http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isHanging.Load() {
			select {
			case <-r.Context().Done():
			case <-t.Context().Done():
			}
		}
		_ = json.NewEncoder(w).Encode(rollout)
	})}) + "/#/rollouts/p1")
	tab.waitForText("[aria-label=Edits]", "registry")
	tab.waitForText(".page-header", "needs the operator role")
	tab.checkAppearance("rollout-long-value")
	isHanging.Store(true)
	tab.waitForText("[role=alert]", "is slow to answer")
}

func TestPlaybackFollowsAChangedURL(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{ServerCount: 1, WorkerCount: 1})
	path := "rehearsals/" + c.rehearseSample("safe", 0, "--scenario=no-fault").ID + "/no-fault/"
	c.openPage(path + "?t=60")
	c.waitForText("[role=timer]", "0:01:00")
	c.openPage(path + "?t=600")
	c.waitForText("[role=timer]", "0:10:00")
}

func TestDriftWarningNamesItsServicesAndItsImport(t *testing.T) {
	keys := []api.KeyDifference{{Key: "threads", Desired: new(spec.Value("4")), Held: new(spec.Value("8"))}}
	status := api.Status{Replicas: []api.Replica{}, Workers: []api.Worker{}, HostDifferences: api.HostDifferences{DriftCount: 2, ImportedDriftCount: 1, Drift: []api.HostDifference{
		{Host: "a1", Service: "web", Keys: keys}, {Host: "imported.yaml", Service: "cart", Keys: keys, IsImported: true},
	}}}
	tab := openBrowser(t)
	tab.loadURL(signInToMockAPI(tab, map[string]any{"status": status}) + "/#/cluster")
	tab.waitForText(".notice", "on 1 host and 1 imported service: a1 of web (threads is 8, not 4), the newest import of cart (")
}
