package server

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// sendWithKey sends a request with one constant idempotency key, and returns the response body.
func (c *testCluster) sendWithKey(method, path, body string) string {
	c.Helper()
	response := c.sendRequest(rawRequest{method: method, path: path, token: c.clientConfig.Token, requestID: "build-4711", body: body})
	if response.statusCode != http.StatusOK {
		c.Fatalf("%s %s = %d %s; expected 200", method, path, response.statusCode, response.body)
	}
	return response.body
}

func (c *testCluster) uploadRecording(retryCount int) string {
	fleet := snapshottest.Fleet{ConfigYAML: fmt.Sprintf("defaults: {max_retries: %d}", retryCount)}
	return testsupport.RequireValue(c.operator.UploadSnapshot(c.Context(), newTestSnapshot(c.T, fleet))).ID
}

func TestRetriesChangeNothing(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	first := c.uploadRecording(1)
	sendRequests := func(pruneBody string) []string {
		return []string{
			c.sendWithKey(http.MethodPost, "/v1/snapshots", `{"id": "`+first+`"}`),
			c.sendWithKey(http.MethodPost, "/v1/snapshots/prune", pruneBody),
			c.sendWithKey(http.MethodPost, "/v1/rehearsals/cancel", `{"submitter": "operator"}`),
		}
	}
	responses := sendRequests(`{"older_than_seconds": 0, "ended_rollouts": true}`)
	second, rehearsal := c.uploadRecording(2), c.submitRehearsal(newRequest(30))
	testsupport.AssertEqual(t, "responses", sendRequests(`{"ended_rollouts":true,"older_than_seconds":0}`), responses)
	recordings := testsupport.RequireValue(c.operator.ListSnapshots(t.Context())).Snapshots
	if len(recordings) != 2 || recordings[0].ID != second {
		t.Errorf("recordings %+v; expected %s and then %s", recordings, second, first)
	}
	testsupport.AssertEqual(t, "status", testsupport.RequireValue(c.operator.GetRehearsal(t.Context(), rehearsal)).Status, api.StatusQueued)
}

func TestReusedKeyDoesNotSkipAnotherRequest(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	expectConflict := func(method, path, body string) {
		response := c.sendRequest(rawRequest{method: method, path: path, token: c.clientConfig.Token, requestID: "build-4711", body: body})
		testsupport.AssertEqual(t, method+" "+path, response.statusCode, http.StatusConflict)
	}
	testsupport.RequireValue(c.operator.CreateToken(t.Context(), "bob", api.RoleViewer))
	c.sendWithKey(http.MethodPost, "/v1/tokens", `{"name": "alice", "role": "viewer"}`)
	expectConflict(http.MethodPost, "/v1/tokens", `{"name": "carol", "role": "viewer"}`)
	c.sendWithKey(http.MethodDelete, "/v1/tokens/alice", "")
	expectConflict(http.MethodDelete, "/v1/tokens/bob", "")
	testsupport.RequireValue(c.operator.RevokeTokens(t.Context(), "bob"))
	testsupport.AssertEqual(t, "token count", len(testsupport.RequireValue(c.operator.ListTokens(t.Context())).Tokens), 1)

	c.sendWithKey(http.MethodPost, "/v1/snapshots/prune", `{"older_than_seconds": 0, "dry_run": true}`)
	c.sendWithKey(http.MethodPost, "/v1/snapshots/prune", `{"older_than_seconds": 0}`)
}

func TestResumeThatIsRetriedWithAnotherBodyClearsNoLaterHalt(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	c.sendWithKey(http.MethodPost, "/v1/halts", `{"id": "first", "all": true}`)
	c.sendWithKey(http.MethodPost, "/v1/rollouts/resume", `{"halts": ["first"]}`)
	c.sendWithKey(http.MethodPost, "/v1/halts", `{"id": "second", "all": true}`)
	c.sendRequest(rawRequest{method: http.MethodPost, path: "/v1/rollouts/resume", token: c.clientConfig.Token, requestID: "build-4711", body: `{"halts": ["second"]}`})
	if halts := c.sendWithKey(http.MethodGet, "/v1/halts", ""); !strings.Contains(halts, `"second"`) {
		t.Errorf("halts = %s; expected the second", halts)
	}
}

func TestGateStoresNothingOfADeletedRecording(t *testing.T) {
	c := startCluster(t, 1, Config{})
	id := c.uploadRecording(1)
	testsupport.RequireValue(c.operator.DeleteSnapshot(t.Context(), id))
	c.servers[0].stop()
	s := testsupport.RequireValue(openServer(c.servers[0].config, nil))
	defer func() { c.requireCode(s.close(), "") }()
	c.waitUntil("the ledger answers", func() bool {
		return s.ledger.ReadWithTimeout(t.Context(), func(*ledger.View) error { return nil }) == nil
	})
	recording := testsupport.RequireValue(s.catalog.GetTopology(t.Context(), id))
	for _, pinned := range []snapshot.Mix{{}, {Pushes: []snapshot.Push{{Service: "checkout"}}}} {
		_, err := s.catalog.DeriveSnapshot(t.Context(), recording, pinned)
		testsupport.RequireError(t, err, ledger.ErrNotFound)
	}
}

func TestDeletionIncludesOtherModelVersions(t *testing.T) {
	c := startCluster(t, 1, Config{})
	kept, copyID := c.uploadRecording(1), c.uploadRecording(2)
	c.servers[0].stop()
	s := testsupport.RequireValue(openServer(c.servers[0].config, nil))
	c.waitUntil("the ledger answers", func() bool {
		return s.ledger.ReadWithTimeout(t.Context(), func(*ledger.View) error { return nil }) == nil
	})
	// An older release has stored the original, and no link between the two.
	manifest := testsupport.RequireValue(snapshot.OpenManifest(t.Context(), copyID, s.blobs.Get))
	manifest.ModelVersion--
	encoded := testsupport.RequireValue(json.Marshal(manifest))
	original := ledger.Snapshot{ID: snapshot.ComputeDigest(encoded), RecordingEnd: manifest.EndTime()}
	original.Summary = testsupport.RequireValue(json.Marshal(api.Snapshot{ID: original.ID, RecordingEnd: original.RecordingEnd, ModelVersion: manifest.ModelVersion}))
	c.requireCode(s.blobs.Put(original.ID, encoded), "")
	testsupport.RequireValue(s.ledger.AddSnapshot(t.Context(), "", original, []string{original.ID}, s.blobs))
	c.requireCode(s.close(), "")
	c.runServer(c.servers[0], testsupport.RequireValue(net.Listen("tcp", c.servers[0].config.Address)))

	testsupport.RequireValue(c.operator.DeleteSnapshot(t.Context(), copyID))
	if remaining := testsupport.RequireValue(c.operator.ListAllSnapshots(t.Context())).Snapshots; len(remaining) != 1 || remaining[0].ID != kept {
		t.Errorf("remaining snapshots %+v; expected only %s", remaining, kept)
	}
}
