package cli_test

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cli"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func runFleetCommand(ctx context.Context, t *testing.T, expectedExitCode int, arguments ...string) (document map[string]any, stderr string) {
	t.Helper()
	var output, progress bytes.Buffer
	exitCode := cli.Run(ctx, append([]string{"fleet", "--json"}, arguments...), &output, &progress)
	if err := json.Unmarshal(output.Bytes(), &document); err != nil || exitCode != expectedExitCode {
		t.Fatalf("%q: got exit code %d, expected %d; JSON error: %v\n%s%s", arguments, exitCode, expectedExitCode, err, &output, &progress)
	}
	return document, progress.String()
}

func TestFleetGenerateIsReproducibleInEveryFormat(t *testing.T) {
	directory, ids := t.TempDir(), map[any]bool{}
	for _, format := range []string{"csv", "parquet", "csv.gz"} {
		runFleetCommand(t.Context(), t, 0, "generate", "--hosts", "50", "--end", "2026-01-05T12:00:00Z", "--format", format, "--out", directory)
		report, _ := runFleetCommand(t.Context(), t, 0, "validate", directory)
		if ids[report["id"]] = true; len(ids) != 1 || report["hosts"] != 50.0 || report["end"] != "2026-01-05T12:00:00Z" {
			t.Errorf("format %s: got report %v after IDs %v", format, report, ids)
		}
	}
}

func TestFleetValidateRejectsARecordingFromTheFuture(t *testing.T) {
	directory := t.TempDir()
	runFleetCommand(t.Context(), t, 0, "generate", "--hosts", "5", "--end", time.Now().Add(time.Hour).Format(time.RFC3339), "--out", directory)
	if _, stderr := runFleetCommand(t.Context(), t, 2, "validate", directory); !strings.Contains(stderr, "is in the future") {
		t.Errorf("got message %q", stderr)
	}
}

func TestFleetImportEveryStoresSnapshotsAndSurvivesAFailedCycle(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	t.Setenv("TWIN_CONFIG", cluster.ClientConfigPath)
	oldFleet := t.TempDir()
	runFleetCommand(t.Context(), t, 0, "generate", "--hosts", "5", "--end", time.Now().Add(-72*time.Hour).Format(time.RFC3339), "--out", oldFleet)
	oldID := clustertest.RunJSON[api.Snapshot](t, cluster, 0, "snapshot", "create", oldFleet).ID
	t.Setenv("TWIN_TOKEN", clustertest.RunJSON[map[string]any](t, cluster, 0, "token", "create", "--name", "importer", "--role", "importer")["token"].(string))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var cycleCount atomic.Int64
	prometheus := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var data any = []string{"web-1"}
		if query := request.FormValue("query"); query != "" && !strings.Contains(query, "idle") {
			data = map[string]any{"resultType": "matrix", "result": []any{}}
		} else if query != "" {
			switch cycleCount.Add(1) {
			case 2:
				writer.WriteHeader(http.StatusUnauthorized)
				return
			case 4:
				cancel()
			}
			start, _ := strconv.Atoi(request.FormValue("start"))
			var points [][]any
			for sample := range 720 {
				points = append(points, []any{start + 30*sample, "0." + strconv.FormatInt(cycleCount.Load(), 10)})
			}
			series := map[string]any{"metric": map[string]string{"instance": "web-1", "job": "web"}, "values": points}
			data = map[string]any{"resultType": "matrix", "result": []any{series}}
		}
		_ = json.NewEncoder(writer).Encode(map[string]any{"status": "success", "data": data})
	}))
	defer prometheus.Close()

	report, log := runFleetCommand(ctx, t, 0, "import", "--prometheus", prometheus.URL, "--up-query=", "--every", "1s", "--keep", "2d", "--out", t.TempDir())
	if strings.Count(log, "stored snapshot") != 2 || strings.Count(log, "import failed") != 1 {
		t.Errorf("expected two stored snapshots and one failure in the log:\n%s", log)
	}
	clustertest.RunJSON[any](t, cluster, 4, "snapshot", "prune", "--older-than", "1s", "--ended-rollouts")
	t.Setenv("TWIN_TOKEN", "")
	id, _ := report["id"].(string)
	if list := clustertest.RunCommand(t, cluster, "snapshot", "list", "--json").Stdout; id == "" || !strings.Contains(list, id) || strings.Contains(list, oldID) {
		t.Errorf("expected snapshot %q and not %q in the cluster's list:\n%s", id, oldID, list)
	}
}
