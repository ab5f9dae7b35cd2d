package server

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/fakeworker"
)

func TestDocumentEncodesAsTheAPIType(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text, seconds := rapid.StringMatching(`[a-z"\\\né]*`).Draw(t, "text"), rapid.Float64Range(1e-3, 1e6).Draw(t, "seconds")
		entry := api.Verdict{Verdict: verdict.Verdict{Scenario: text, Notes: []verdict.Note{{Message: text}}}, Saved: true, Stats: verdict.Stats{CPUSeconds: seconds}}
		expected := api.Rehearsal{
			RehearsalSummary: api.RehearsalSummary{ChangeName: text, SubmittedAt: time.Unix(1e9, 1).UTC(), ElapsedSeconds: seconds, Error: api.Errorf(api.CodeTimeout, "%s", text)},
			MissingRequired:  []string{text}, Verdicts: []api.Verdict{entry}, Pending: []api.PendingScenario{{Scenario: text}},
		}
		saved := ledger.Verdict{Canonical: testsupport.RequireValue(json.Marshal(entry.Verdict)), Stats: testsupport.RequireValue(json.Marshal(entry.Stats))}
		document := rehearsalDocument{expected.RehearsalSummary, expected.Assessment, expected.MissingRequired, nil, []json.RawMessage{encodeSavedVerdict(saved)}, expected.Pending, nil, nil}
		var actual bytes.Buffer
		testsupport.RequireNoError(t, document.writeJSON(&actual))
		if encoded := testsupport.RequireValue(json.Marshal(expected)); !bytes.Equal(bytes.TrimSpace(actual.Bytes()), encoded) {
			t.Fatalf("document is %s\nexpected    %s", &actual, encoded)
		}
	})
}

func TestManyWorkersDrainABacklogAcrossALeaderChange(t *testing.T) {
	const machineCount, changeCount = 30, 150
	c := startRehearsalCluster(t, 3, Config{})
	identity := c.issueIdentity(t.TempDir(), pki.Request{Role: pki.RoleWorker, Name: "worker"})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() {
		fakeworker.Run(ctx, fakeworker.Config{
			Servers: c.clientConfig.Servers, Identity: identity, Logger: slog.New(slog.DiscardHandler),
			MachineCount: machineCount, Speed: 5,
		})
	})
	var ids []string
	for index := range changeCount {
		request := newRequest(index + 1)
		request.ChangeFile.Text += fmt.Sprint("name: load-", index)
		if ids = append(ids, c.submitRehearsal(request)); index == changeCount*2/3 {
			c.findLeader().stop()
		}
	}
	for _, id := range ids {
		testsupport.AssertEqual(t, "verdict count", len(c.waitForStatus(id, api.StatusFail).Verdicts), 3)
	}
	c.waitUntil("all workers are connected and the queue is empty", func() bool {
		status := c.getStatus()
		return len(status.Workers) == machineCount && status.QueueDepth == 0
	})
}
