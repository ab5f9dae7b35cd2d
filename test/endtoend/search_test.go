package endtoend

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func writeTemporaryFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "document.yaml")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestSearchesOnAClusterEqualLocalOnes(t *testing.T) {
	const directory = "../../examples/incidents/slack-2022"
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 2})
	clustertest.RunJSON[any](t, cluster, 2, "scan")
	clustertest.RunJSON[any](t, cluster, 0, "snapshot", "create", directory)

	t.Run("scan", func(t *testing.T) {
		scan, local := clustertest.RunJSON[api.Scan](t, cluster, 0, "scan"), clustertest.RunJSON[api.Scan](t, nil, 0, "scan", "--local", directory)
		if len(scan.Findings) != 1 || !reflect.DeepEqual(scan.Findings, local.Findings) {
			t.Fatalf("the findings are %+v on the cluster, and %+v locally", scan.Findings, local.Findings)
		}
		clustertest.RunJSON[any](t, cluster, 0, "rehearse", writeTemporaryFile(t, testsupport.RequireValue(json.Marshal(scan.Findings[0].Fix))))
		if repeated := clustertest.RunJSON[api.Scan](t, cluster, 0, "scan"); repeated.ID != scan.ID {
			t.Errorf("a second scan of the same config has the ID %s: expected %s", repeated.ID, scan.ID)
		}
		clustertest.RunJSON[any](t, cluster, 2, "scan", "--service", "memcache")
		clustertest.RunJSON[any](t, nil, 2, "scan", "--local", directory, "--service", "memcache")
		if limited := clustertest.RunJSON[api.Scan](t, cluster, 0, "scan", "--service=vitess", "--time-limit=1us"); limited.Status != api.SearchIncomplete {
			t.Errorf("a scan that reached its time limit is %+v", limited)
		}
	})

	t.Run("suggest", func(t *testing.T) {
		failed := clustertest.RunJSON[api.Rehearsal](t, cluster, 1, "rehearse", directory+"/change.yaml")
		result := clustertest.RunJSON[api.Suggestions](t, cluster, 0, "suggest", failed.ID)
		local := clustertest.RunJSON[api.Suggestions](t, nil, 0, "suggest", directory+"/change.yaml", "--local", directory)
		if len(result.Suggestions) == 0 || !reflect.DeepEqual(result.Suggestions, local.Suggestions) {
			t.Fatalf("the suggestions are %+v on the cluster, and %+v locally", result.Suggestions, local.Suggestions)
		}
		changePath := writeTemporaryFile(t, testsupport.RequireValue(json.Marshal(result.Suggestions[0].Change)))
		passed := clustertest.RunJSON[api.Rehearsal](t, cluster, 0, "rehearse", changePath)
		if result := clustertest.RunJSON[api.Suggestions](t, cluster, 0, "suggest", passed.ID); len(result.Suggestions) > 0 {
			t.Errorf("a passing change has the suggestions %+v", result.Suggestions)
		}
		clustertest.RunJSON[any](t, cluster, 2, "suggest", "unknown")
	})

	t.Run("secret", func(t *testing.T) {
		change := "{services: [memcached], set: {consul_version: 2, db_password: example-value}, envelope: {cpu_cost: 1, startup_time: 1}, " +
			"rollout: [{budget: 1}, {budget: 1%}, {budget: 10%}, {budget: 25%}]}"
		changePath := writeTemporaryFile(t, []byte(change))
		failed := clustertest.RunJSON[api.Rehearsal](t, cluster, 1, "rehearse", changePath)
		for _, arguments := range [][]string{{"suggest", failed.ID}, {"suggest", changePath, "--local", directory}} {
			output := clustertest.RunCommand(t, cluster, arguments...).Stdout
			if !strings.Contains(output, "not shown: db_password") || strings.Contains(output, "db_password:") || strings.Contains(output, "example-value") {
				t.Errorf("twin %q prints %s: expected suggestions without the secret key", arguments, output)
			}
		}
	})
}

func TestSearchesSurviveLeaderChanges(t *testing.T) {
	const directory = "../../examples/incidents/slack-2022"
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, CoresPerWorker: 1})
	clustertest.RunJSON[any](t, cluster, 0, "snapshot", "create", directory)
	failed := clustertest.RunJSON[api.Rehearsal](t, cluster, 1, "rehearse", directory+"/change.yaml")
	suggestionsPath := "/v1/rehearsals/" + failed.ID + "/suggestions"
	callSearches := func(method, scanPath string, body any) (api.Scan, api.Suggestions) {
		return testsupport.RequireValue(client.Call[api.Scan](t.Context(), cluster.Client, method, scanPath, body)),
			testsupport.RequireValue(client.Call[api.Suggestions](t.Context(), cluster.Client, method, suggestionsPath, body))
	}
	worker, servers := cluster.ListProcesses(pki.RoleWorker)[0], cluster.ListProcesses(pki.RoleServer)
	worker.Kill()
	startedScan, startedSuggestions := callSearches(http.MethodPost, "/v1/scans", struct{}{})
	leaderAddress := clustertest.RunJSON[api.Status](t, cluster, 0, "status").Leader
	servers[slices.IndexFunc(servers, func(server *localcluster.Process) bool { return server.Address == leaderAddress })].Kill()
	scan, suggestions := callSearches(http.MethodGet, "/v1/scans/latest", nil)
	if scan.Status != api.SearchRunning || suggestions.Status != api.SearchRunning {
		t.Fatalf("without a worker, the new leader returns %+v and %+v: expected running searches", scan, suggestions)
	}
	testsupport.RequireNoError(t, worker.Start())
	testsupport.WaitUntil(t, "both searches have ended", func() bool {
		scan, suggestions = callSearches(http.MethodGet, "/v1/scans/"+startedScan.ID+"?wait=1s", nil)
		return scan.Status != api.SearchRunning && suggestions.Status != api.SearchRunning
	})
	testsupport.AssertEqual(t, "findings", scan.Findings, clustertest.RunJSON[api.Scan](t, nil, 0, "scan", "--local", directory).Findings)
	local := clustertest.RunJSON[api.Suggestions](t, nil, 0, "suggest", directory+"/change.yaml", "--local", directory)
	testsupport.AssertEqual(t, "suggestions", suggestions.Suggestions, local.Suggestions)
	testsupport.AssertEqual(t, "start of the search for suggestions", suggestions.StartedAt, startedSuggestions.StartedAt)

	for _, server := range servers {
		server.Kill()
	}
	for _, server := range servers {
		testsupport.RequireNoError(t, server.Start())
	}
	testsupport.RequireNoError(t, cluster.WaitUntilReady(t.Context()))
	storedScan, storedSuggestions := callSearches(http.MethodGet, "/v1/scans/latest", nil)
	testsupport.AssertEqual(t, "scan after a restart of all servers", storedScan, scan)
	testsupport.AssertEqual(t, "suggestions after a restart of all servers", storedSuggestions, suggestions)
}
