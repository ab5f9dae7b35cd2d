package server

import (
	"bytes"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestSnapshotUploadSendsOnlyMissingChunksAndSurvivesItsServer(t *testing.T) {
	c := startCluster(t, 3, Config{})
	for _, address := range c.clientConfig.Servers {
		testsupport.RequireValue(c.newClient(address).ListSnapshots(t.Context()))
	}
	uploader, source := c.newClient(c.servers[0].config.Address), newTestSnapshot(t, snapshottest.Fleet{})
	first := testsupport.RequireValue(uploader.UploadSnapshot(t.Context(), source))
	second := testsupport.RequireValue(uploader.UploadSnapshot(t.Context(), newTestSnapshot(t, snapshottest.Fleet{ConfigYAML: "defaults: {max_retries: 1}"})))
	if first.UploadedChunks != first.TotalChunks || second.UploadedChunks != 2 {
		t.Fatalf("uploads %+v and %+v; expected only the config and the manifest in the second", first, second)
	}
	c.servers[0].stop()
	downloaded := testsupport.RequireValue(snapshot.Open(t.Context(), first.ID, c.operator.FetchChunk))
	if !reflect.DeepEqual(downloaded.Services[0].CPU, source.Services[0].CPU) {
		t.Fatal("the downloaded telemetry differs")
	}
	if latest := testsupport.RequireValue(c.operator.GetSnapshot(t.Context(), "latest")); latest.ID != second.ID {
		t.Fatalf("latest snapshot %s; expected %s", latest.ID, second.ID)
	}
	c.submitRehearsal(newRequest(30))
	_, err := c.operator.DeleteSnapshot(t.Context(), second.ID)
	c.requireCode(err, api.CodeConflict)
	testsupport.RequireValue(c.operator.DeleteSnapshot(t.Context(), first.ID[:12]))
	if remaining := testsupport.RequireValue(c.operator.ListSnapshots(t.Context())).Snapshots; len(remaining) != 1 || remaining[0].HostCount != 6 {
		t.Fatalf("remaining snapshots: %+v", remaining)
	}
}

func TestInvalidSnapshotsAreRefused(t *testing.T) {
	c := startCluster(t, 1, Config{})
	_, err := c.operator.UploadSnapshot(t.Context(), newTestSnapshot(t, snapshottest.Fleet{End: time.Now().Add(time.Hour)}))
	c.requireCode(err, api.CodeInvalidInput)
	digest := snapshot.ComputeDigest([]byte("no manifest"))
	create := rawRequest{method: http.MethodPost, path: "/v1/snapshots", token: c.clientConfig.Token, body: `{"id": "` + digest + `"}`}
	put := rawRequest{method: http.MethodPut, path: "/v1/chunks/" + digest, token: c.clientConfig.Token, body: "other content"}
	c.requireCode(c.sendRequest(put).Error, api.CodeInvalidInput)
	c.requireCode(c.sendRequest(create).Error, api.CodeNotFound)
	put.body = "no manifest"
	c.sendRequest(put)
	c.requireCode(c.sendRequest(create).Error, api.CodeInvalidInput)
}

func TestTelemetryThatIsMalformedOrContradictsItsSummariesIsRefused(t *testing.T) {
	c := startCluster(t, 1, Config{})
	source := snapshottest.New(t, snapshottest.Fleet{Services: []snapshottest.Service{{
		Name: "checkout", HostCount: 64, Failures: []snapshot.Failure{{Slot: 3, FirstSample: 12, LastSample: 14}},
		GetCPU: func(slot int, at time.Duration) float64 { return float64(slot+int(at.Minutes())%7) / 100 },
	}}})
	testsupport.RequireValue(c.operator.UploadSnapshot(t.Context(), source))
	chunks, digest := source.Chunks(), source.Manifest.Telemetry[0].BlockChunks[1]
	manifest, original := chunks[source.ID], chunks[digest]
	const firstSumOffset = 8 // after the header, the host count and the highest CPU
	wrongSummary := slices.Clone(original)
	wrongSummary[firstSumOffset] ^= 1
	for expected, chunk := range map[string][]byte{`the summaries of service "checkout"`: wrongSummary, "truncated": original[:len(original)/2]} {
		edited := bytes.ReplaceAll(manifest, []byte(digest), []byte(snapshot.ComputeDigest(chunk)))
		source.ID = snapshot.ComputeDigest(edited)
		chunks[source.ID], chunks[snapshot.ComputeDigest(chunk)] = edited, chunk
		_, err := c.operator.UploadSnapshot(t.Context(), source)
		if c.requireCode(err, api.CodeInvalidInput); !strings.Contains(err.Error(), expected) {
			t.Errorf("error %q; expected it to contain %q", err, expected)
		}
	}
}

func TestRetriedDeletionReturnsTheFirstOutcome(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	testsupport.RequireValue(c.operator.UploadSnapshot(t.Context(), newTestSnapshot(t, snapshottest.Fleet{ConfigYAML: "defaults: {max_retries: 1}"})))
	for _, expected := range testsupport.RequireValue(c.operator.ListSnapshots(t.Context())).Snapshots {
		request := rawRequest{method: http.MethodDelete, path: "/v1/snapshots/latest", token: c.clientConfig.Token, requestID: expected.ID}
		if first, retry := c.sendRequest(request), c.sendRequest(request); first.ID != expected.ID || retry.ID != expected.ID {
			t.Fatalf("first response %s, retry %s; expected snapshot %s", first.body, retry.body, expected.ID)
		}
	}
}

func TestUploadIsAnnouncedToWorkers(t *testing.T) {
	c := startCluster(t, 3, Config{})
	worker := c.startWorker(reportNothing)
	c.waitUntil("the worker is connected", func() bool { return len(c.getStatus().Workers) == 1 })
	source := newTestSnapshot(t, snapshottest.Fleet{})
	testsupport.RequireValue(c.operator.UploadSnapshot(t.Context(), source))
	c.waitUntil("the worker is told to download", func() bool {
		worker.mutex.Lock()
		defer worker.mutex.Unlock()
		return worker.announcedSnapshotID == source.ID
	})
	_, err := client.Call[struct{}](t.Context(), c.operator, http.MethodPost, "/v1/snapshots/announce", api.SnapshotRequest{ID: "latest"})
	c.requireCode(err, api.CodeInvalidInput)
}
