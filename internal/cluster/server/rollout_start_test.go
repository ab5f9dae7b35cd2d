package server

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// copyToPreviousModelVersion stores what the previous release would have saved for a passed rehearsal.
func (c *testCluster) copyToPreviousModelVersion(stopped *testServer, rehearsalID string) (copyID string) {
	s := testsupport.RequireValue(openServer(stopped.config, nil))
	defer func() { c.requireCode(s.close(), "") }()
	manifest := newTestSnapshot(c.T, snapshottest.Fleet{}).Manifest
	manifest.ModelVersion--
	encoded := testsupport.RequireValue(json.Marshal(manifest))
	snapshotID := fmt.Sprintf("%x", sha256.Sum256(encoded))
	c.requireCode(s.blobs.Put(snapshotID, encoded), "")

	var record ledger.Rehearsal
	var reports []ledger.VerdictReport
	c.waitUntil("the ledger answers", func() bool {
		return s.ledger.ReadWithTimeout(c.Context(), func(view *ledger.View) error {
			record, _ = view.GetRehearsal(rehearsalID)
			for _, saved := range view.GetVerdicts(record.Change, record.Snapshot) {
				saved.Key.Snapshot = snapshotID
				reports = append(reports, ledger.VerdictReport{Verdict: saved})
			}
			return nil
		}) == nil
	})
	record.ID, record.Snapshot = strings.Repeat("0", rehearsalrecord.IDLength), snapshotID
	stored := ledger.Snapshot{ID: snapshotID, RecordingEnd: time.Now()}
	testsupport.RequireValue(s.ledger.AddSnapshot(c.Context(), "", stored, []string{snapshotID}, s.blobs))
	testsupport.RequireValue(s.ledger.AcceptRehearsal(c.Context(), record.ID, record))
	testsupport.RequireValue(s.ledger.SaveVerdicts(c.Context(), reports))
	return record.ID
}

func TestVerdictsOfAnotherModelVersionStartNoRollout(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	c.startWorker(reportVerdicts("a", ""))
	id := c.submitRehearsal(newRequest(1))
	c.waitForStatus(id, api.StatusPass)

	s := c.servers[0]
	s.stop()
	id = c.copyToPreviousModelVersion(s, id)
	c.runServer(s, testsupport.RequireValue(net.Listen("tcp", s.config.Address)))
	c.waitForStatus(id, api.StatusPass)

	_, err := c.operator.StartRollout(t.Context(), api.RolloutRequest{Rehearsal: id})
	c.requireCode(err, api.CodeGateRefused)
	if !strings.Contains(err.Error(), "model version") {
		t.Errorf("error %q; expected it to name the model version", err)
	}
}
