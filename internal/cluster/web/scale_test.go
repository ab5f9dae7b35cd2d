package web

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
)

const largeWorkerCount = 4000

// signInToLargeCluster returns the URL of a mock API whose status lists largeWorkerCount workers.
func signInToLargeCluster(tab browserTab) string {
	status := api.Status{Leader: "server:1", Replicas: []api.Replica{{Address: "server:1", State: "leader"}}, Alarms: []api.Alarm{}, Quarantines: []api.Quarantine{}}
	for index := range largeWorkerCount {
		status.Workers = append(status.Workers, api.Worker{
			Address: fmt.Sprintf("worker-%04d:1", index), Cores: 4, Load: float64(index*index%7%5) / 4, MemoryBytes: uint64(index) << 20,
			Slowdown: 1, Snapshots: []string{strings.Repeat("0", 64)},
		})
	}
	router := http.NewServeMux()
	router.Handle("/{$}", NewHandler())
	router.Handle("/assets/{name}", NewHandler())
	token := api.Token{Token: "secret", Name: "mock", Role: api.RoleViewer}
	for path, document := range map[string]any{"status": status, "activity": api.Activity{Tasks: []api.RunningTask{}}, "sign-in": token, "identity": token} {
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

// BenchmarkPageLoad prints page load times on a busy fleet of 40,000 hosts. Run it with -benchtime 1x.
func BenchmarkPageLoad(b *testing.B) {
	const workerCount = 4
	fleetDirectory := generateFleet(b, "--profile=busy", "--hosts=40000")
	c := startConsole(b, fleetDirectory, localcluster.Options{WorkerCount: workerCount, CoresPerWorker: max(2, runtime.GOMAXPROCS(0)/workerCount)})
	b.Run("safe", func(*testing.B) { c.logRehearsalLoadTimes(c.rehearseSample("safe", 0)) })
	b.Run("slow-start", func(*testing.B) { c.logRehearsalLoadTimes(c.rehearseSample("slow-start", 1)) })
	b.Run("fleet-wide", func(*testing.B) { c.logRehearsalLoadTimes(c.rehearseSample("fleet-wide", 0)) })
	b.Run("overview", func(*testing.B) {
		c.logLoadTimes("queue", "[aria-label=Finished] td", repeatURL(c.cluster.WebURL+"/#/rehearsals"))
		c.logLoadTimes("rollouts", ".empty:not(.loading)", repeatURL(c.cluster.WebURL+"/#/rollouts"))
		c.logLoadTimes("services", "td", repeatURL(c.cluster.WebURL+"/#/services"))
		c.logLoadTimes("service", "[aria-label='Current config'] td", repeatURL(c.cluster.WebURL+"/#/services/checkout"))
		c.logLoadTimes("cluster", "[aria-label=Workers] td", repeatURL(c.cluster.WebURL+"/#/cluster"))
		c.logLoadTimes("cluster, 4,000 mock workers", ".heat-map", repeatURL(signInToLargeCluster(c.browserTab)+"/#/cluster"))
	})
}
