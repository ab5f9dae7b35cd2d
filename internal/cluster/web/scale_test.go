package web

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

const largeWorkerCount = 4000

var benchmarkFleetDirectory = flag.String("fleet", "", "use this generated fleet in BenchmarkPageLoad")

// signInToLargeCluster returns the URL of a mock API whose status lists largeWorkerCount workers.
func signInToLargeCluster(tab browserTab) string {
	status := api.Status{Leader: "server:1", Replicas: []api.Replica{{Address: "server:1", State: "leader"}}, Alarms: []api.Alarm{}, Quarantines: []api.Quarantine{}}
	for index := range largeWorkerCount {
		status.Workers = append(status.Workers, api.Worker{
			Address: fmt.Sprintf("worker-%04d:1", index), Cores: 4, Load: float64(index*index%7%5) / 4, MemoryBytes: uint64(index) << 20,
			Slowdown: 1, Snapshots: []string{strings.Repeat("0", 64)},
		})
	}
	return signInToMockAPI(tab, map[string]any{"status": status, "activity": api.Activity{Tasks: []api.RunningTask{}}})
}

// signInToMockAPI returns the URL of a server that answers with documents, which are keyed by their paths below /v1/.
// A document that is an http.Handler answers by itself.
func signInToMockAPI(tab browserTab, documents map[string]any) string {
	return signInToMockAPIAs(tab, api.RoleViewer, documents)
}

func signInToMockAPIAs(tab browserTab, role api.Role, documents map[string]any) string {
	router := http.NewServeMux()
	router.Handle("/{$}", NewHandler())
	router.Handle("/assets/{name}", NewHandler())
	token := api.Token{Token: "secret", Name: "mock", Role: role}
	documents["sign-in"], documents["identity"] = token, token
	for path, document := range documents {
		if handler, isHandler := document.(http.Handler); isHandler {
			router.Handle("/v1/"+path, handler)
			continue
		}
		router.HandleFunc("/v1/"+path, func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(document) })
	}
	server := httptest.NewServer(router)
	tab.t.Cleanup(server.Close)
	tab.loadURL(server.URL + "/#/sign-in/code")
	tab.waitForText("nav", token.Name)
	return server.URL
}

func TestClusterPageSortsAndFiltersThousandsOfWorkers(t *testing.T) {
	const rows = "[aria-label=Workers] tbody tr"
	tab := openBrowser(t)
	tab.loadURL(signInToLargeCluster(tab) + "/#/cluster")
	tab.waitForCount(".heat-map i", largeWorkerCount)
	tab.checkAppearance("cluster-large")
	tab.MustElement("select").MustSelect("Sort by memory")
	tab.waitForText(rows+":first-child", "worker-3999")
	tab.clickText("Next")
	tab.waitForText(rows+":first-child", "worker-3984")
	tab.enterText("[type=search]", "worker-123")
	tab.waitForCount(rows, 10)
}

func TestLeavingTheConsoleCancelsItsRequestsUntilItReturns(t *testing.T) {
	var openCount atomic.Int64
	tab := openBrowser(t)
	origin := signInToMockAPI(tab, map[string]any{"services": http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		openCount.Add(1)
		defer openCount.Add(-1)
		select {
		case <-r.Context().Done():
		case <-t.Context().Done():
		}
	})})
	// The browser also ends the request by itself, after a minute.
	tab.MustEvalOnNewDocument(`const sendFetch = fetch;
		window.fetch = (path, options) => {
			options.signal?.addEventListener("abort", () => localStorage.setItem(path, "aborted"));
			return sendFetch(path, options);
		};`)
	tab.loadURL(origin + "/#/services")
	testsupport.WaitUntil(t, "the request is open", func() bool { return openCount.Load() == 1 })
	tab.loadURL(origin + "/#/scan")
	tab.waitUntil(`() => localStorage.getItem("/v1/services") === "aborted"`)
	testsupport.WaitUntil(t, "the request is canceled", func() bool { return openCount.Load() == 0 })
	tab.MustEval(`() => { setTimeout(() => history.back()); }`)
	testsupport.WaitUntil(t, "the request is repeated", func() bool { return openCount.Load() == 1 })
}

// logLoadTimes logs the time from a full page load of each URL until an element matches selector.
func (b browserTab) logLoadTimes(name, selector string, urls []string) {
	var durations []time.Duration
	for _, url := range urls {
		start := time.Now()
		b.loadURL(url)
		b.waitForText(selector, "")
		durations = append(durations, time.Since(start).Round(time.Millisecond))
	}
	slowestURL := urls[slices.Index(durations, slices.Max(durations))]
	slices.Sort(durations)
	withinTargetCount, _ := slices.BinarySearch(durations, time.Second)
	fmt.Printf("%-36s median %7v  max %7v  %d of %d within 1s  (slowest: %s)\n",
		name, durations[len(urls)/2], slices.Max(durations), withinTargetCount, len(urls), path.Base(slowestURL))
}

func repeatURL(url string) []string { return slices.Repeat([]string{url}, 5) }

func (c consoleTest) logRehearsalLoadTimes(rehearsal api.Rehearsal) {
	rehearsalURL := c.cluster.WebURL + "/#/rehearsals/" + rehearsal.ID
	var scenarioURLs []string
	for _, verdict := range rehearsal.Verdicts {
		scenarioURLs = append(scenarioURLs, rehearsalURL+"/"+verdict.Scenario)
	}
	c.logLoadTimes(rehearsal.ChangeName+": rehearsal", ".answer", repeatURL(rehearsalURL))
	c.logLoadTimes(rehearsal.ChangeName+": charts, first view", ".chart canvas", scenarioURLs)
	c.logLoadTimes(rehearsal.ChangeName+": charts, second view", ".chart canvas", scenarioURLs[:5])
}

// logRolloutLoadTimes measures the pages of a change to every service, under a policy that it passes.
func (c consoleTest) logRolloutLoadTimes() {
	directory := c.t.TempDir()
	policyPath, changePath := filepath.Join(directory, "policy.yaml"), filepath.Join(directory, "change.yaml")
	testsupport.RequireNoError(c.t, os.WriteFile(policyPath, []byte("{max_snapshot_age: 87600h, scenarios: [{name: steady-state}]}"), 0o600))
	testsupport.RequireNoError(c.t, os.WriteFile(changePath, []byte("{services: all, set: {banner_text: hello}}"), 0o600))
	clustertest.RunJSON[any](c.t, c.cluster, 0, "policy", "apply", policyPath)
	rehearsal := clustertest.RunJSON[api.Rehearsal](c.t, c.cluster, 0, "rehearse", changePath)
	rehearsalURLs := repeatURL(c.cluster.WebURL + "/#/rehearsals/" + rehearsal.ID)
	c.logLoadTimes("all services: start button", ".answer button", rehearsalURLs)
	c.logLoadTimes("all services: rehearsal", ".answer", rehearsalURLs)
	rollout := clustertest.RunJSON[api.Rollout](c.t, c.cluster, 0, "rollout", "start", rehearsal.ID)
	c.logLoadTimes("all services: rollout", "[aria-label=Edits] td", repeatURL(c.cluster.WebURL+"/#/rollouts/"+rollout.ID))
}

// BenchmarkPageLoad prints page load times on a busy fleet of 40,000 hosts. Run it with -benchtime 1x.
func BenchmarkPageLoad(b *testing.B) {
	const workerCount = 4
	fleetDirectory := *benchmarkFleetDirectory
	if fleetDirectory == "" {
		fleetDirectory = generateFleet(b, "--profile=busy", "--hosts=40000")
	}
	c := startConsole(b, fleetDirectory, localcluster.Options{WorkerCount: workerCount, CoresPerWorker: max(2, runtime.GOMAXPROCS(0)/workerCount)})
	for _, name := range []string{"safe", "slow-start", "fleet-wide"} {
		b.Run(name, func(b *testing.B) {
			id := c.rehearseSample(name, 0, "--detach").ID
			c.logRehearsalLoadTimes(testsupport.RequireValue(c.cluster.Client.WaitForRehearsal(b.Context(), id, nil)))
		})
	}
	b.Run("rollout", func(*testing.B) { c.logRolloutLoadTimes() })
	b.Run("scan", func(*testing.B) {
		clustertest.RunJSON[any](c.t, c.cluster, 0, "scan", "--time-limit=10s")
		c.logLoadTimes("scan", "main progress", repeatURL(c.cluster.WebURL+"/#/scan"))
	})
	b.Run("overview", func(*testing.B) {
		c.logLoadTimes("queue", "[aria-label=Finished] td", repeatURL(c.cluster.WebURL+"/#/rehearsals"))
		c.logLoadTimes("rollouts", "[aria-label='Recent rollouts'] td", repeatURL(c.cluster.WebURL+"/#/rollouts"))
		c.logLoadTimes("services", "td", repeatURL(c.cluster.WebURL+"/#/services"))
		c.logLoadTimes("service", "[aria-label='Current config'] td", repeatURL(c.cluster.WebURL+"/#/services/checkout"))
		c.logLoadTimes("cluster", "[aria-label=Workers] td", repeatURL(c.cluster.WebURL+"/#/cluster"))
		c.logLoadTimes("cluster, 4,000 mock workers", ".heat-map", repeatURL(signInToLargeCluster(c.browserTab)+"/#/cluster"))
	})
}
