package ledger_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/ledgertest"
)

// fixture is one replica that contains the snapshot of newVerdict.
type fixture struct {
	*ledger.Ledger
	t       *testing.T
	cluster *ledgertest.Cluster
}

func newFixture(t *testing.T) (*fixture, context.Context) {
	t.Parallel()
	cluster := ledgertest.Start(t, 1)
	f := &fixture{Ledger: cluster.Servers[0].Ledger, t: t, cluster: cluster}
	f.addSnapshot(ledger.Snapshot{ID: "snapshot", Controllers: []string{"controller"}})
	return f, ledgertest.NewContext(t)
}

func (f *fixture) addSnapshot(snapshot ledger.Snapshot) {
	_, err := f.AddSnapshot(f.t.Context(), "", snapshot, nil, f.cluster.Servers[0].Blobs)
	testsupport.RequireNoError(f.t, err)
}

// newRehearsal requests the scenarios of newVerdict(0) and newVerdict(1).
func newRehearsal(id, submitter string) ledger.Rehearsal {
	return ledger.Rehearsal{ID: id, Submitter: submitter, Change: "change", Snapshot: "snapshot", Scenarios: []ledger.ScenarioReference{
		{Name: "first", Digest: "scenario-0"}, {Name: "second", Digest: "scenario-1"},
	}}
}

func (f *fixture) acceptRehearsal(requestID, id, submitter string) string {
	rehearsal, err := f.AcceptRehearsal(f.t.Context(), requestID, newRehearsal(id, submitter))
	testsupport.RequireNoError(f.t, err)
	return rehearsal.ID
}

func (f *fixture) requireOutcome(verdict ledger.Verdict, expected ledger.SaveOutcome) {
	f.t.Helper()
	if outcome, err := ledgertest.SaveVerdict(f.t.Context(), f.Ledger, verdict); err != nil || outcome != expected {
		f.t.Fatalf("SaveVerdict = %q, %v; expected %q", outcome, err, expected)
	}
}

func (f *fixture) requireFinalStatus(completion ledger.Completion, expected string) {
	f.t.Helper()
	if rehearsal, err := f.FinishRehearsal(f.t.Context(), completion); err != nil || rehearsal.Status != expected {
		f.t.Fatalf("FinishRehearsal = %+v, %v; expected status %s", rehearsal, err, expected)
	}
}

func TestDifferentResultRaisesAlarmAndNeverOverwrites(t *testing.T) {
	f, _ := newFixture(t)
	f.requireOutcome(newVerdict(0), ledger.VerdictCreated)
	f.requireOutcome(newVerdict(1), ledger.VerdictCreated)
	otherStats, otherBytes, otherResult := newVerdict(0), newVerdict(0), newVerdict(0)
	otherStats.Stats, otherBytes.Canonical, otherResult.Result = json.RawMessage(`{"attempts":2}`), []byte("other"), ledger.ResultFail
	f.requireOutcome(otherStats, ledger.VerdictConfirmed)
	for _, verdict := range []ledger.Verdict{otherBytes, otherResult, otherBytes} {
		f.requireOutcome(verdict, ledger.VerdictMismatch)
	}
	requireVerdicts(t, f.cluster, 0, 2)
	f.cluster.Read(0, func(view *ledger.View) {
		if len(view.ListAlarms("change")) != 2 || len(view.ListAlarms("")) != 2 || len(view.ListAlarms("chan")) != 0 {
			t.Errorf("alarms = %+v, expected two for the change", view.ListAlarms(""))
		}
	})
	f.requireFinalStatus(ledger.Completion{ID: f.acceptRehearsal("", "r1", "alice")}, ledger.StatusIncomplete)
}

func TestInvalidVerdictsAreRefused(t *testing.T) {
	f, ctx := newFixture(t)
	for _, modify := range []func(*ledger.Verdict){
		func(v *ledger.Verdict) { v.Result = "timeout" },
		func(v *ledger.Verdict) { v.Key.Change = "" },
		func(v *ledger.Verdict) { v.Key.Scenario = "a\x00b" },
		func(v *ledger.Verdict) { v.Canonical = nil },
		func(v *ledger.Verdict) { v.Canonical = make([]byte, 16<<20) },
	} {
		verdict := newVerdict(0)
		modify(&verdict)
		_, err := ledgertest.SaveVerdict(ctx, f.Ledger, verdict)
		testsupport.RequireError(t, err, ledger.ErrInvalid)
	}
}

func TestRehearsalPassesOnlyWithAllVerdicts(t *testing.T) {
	f, ctx := newFixture(t)
	complete, cancelled := f.acceptRehearsal("", "r1", "alice"), f.acceptRehearsal("", "r2", "alice")
	f.requireOutcome(newVerdict(0), ledger.VerdictCreated)
	_, err := f.FinishRehearsal(ctx, ledger.Completion{ID: complete})
	testsupport.RequireError(t, err, ledger.ErrConflict)
	f.requireFinalStatus(ledger.Completion{ID: cancelled, IncompleteReason: "cancelled"}, ledger.StatusIncomplete)

	f.requireOutcome(newVerdict(1), ledger.VerdictCreated)
	f.requireFinalStatus(ledger.Completion{ID: complete}, ledger.StatusPass)
	f.requireFinalStatus(ledger.Completion{ID: complete, IncompleteReason: "cancelled"}, ledger.StatusPass)
	f.requireFinalStatus(ledger.Completion{ID: cancelled}, ledger.StatusIncomplete)
	ended := testsupport.RequireValue(f.FinishRehearsal(ctx, ledger.Completion{ID: cancelled}))
	testsupport.AssertEqual(t, "scenarios without a verdict at the cancellation", ended.UnansweredIndexes, []int{1})

	testsupport.RequireNoError(t, f.QuarantineController(ctx, "controller", "reads the clock"))
	f.requireFinalStatus(ledger.Completion{ID: f.acceptRehearsal("", "r3", "alice")}, ledger.StatusIncomplete)
}

func TestRehearsalFailsWithOneFailedVerdict(t *testing.T) {
	f, _ := newFixture(t)
	failed := newVerdict(0)
	failed.Result = ledger.ResultFail
	f.requireOutcome(failed, ledger.VerdictCreated)
	f.requireOutcome(newVerdict(1), ledger.VerdictCreated)
	f.requireFinalStatus(ledger.Completion{ID: f.acceptRehearsal("", "r1", "alice")}, ledger.StatusFail)
}

func TestRequestIDActsOncePerSubmitter(t *testing.T) {
	f, ctx := newFixture(t)
	ids := []string{
		f.acceptRehearsal("request", "r1", "alice"), f.acceptRehearsal("request", "r2", "alice"),
		f.acceptRehearsal("request", "r3", "alice2"), f.acceptRehearsal("", "r4", "alice"),
	}
	if expected := []string{"r1", "r1", "r3", "r4"}; !slices.Equal(ids, expected) {
		t.Errorf("IDs = %q, expected %q", ids, expected)
	}
	// A fit may replace the change before an attempt reads its rehearsal back.
	testsupport.RequireNoError(t, f.FitRehearsal(ctx, ledger.RehearsalFit{ID: "r1", Change: "fitted"}))
	testsupport.AssertEqual(t, "the rehearsal of an attempt that follows a fit", f.acceptRehearsal("request", "r1", "alice"), "r1")

	f.requireFinalStatus(ledger.Completion{ID: "r3", IncompleteReason: "cancelled"}, ledger.StatusIncomplete)
	f.cluster.Read(0, func(view *ledger.View) {
		requireIDs(t, view.ListRehearsals("", 2), "r4", "r3")
		requireIDs(t, view.ListRehearsals("alice", 10), "r4", "r1")
		requireIDs(t, view.ListUnfinishedRehearsals(), "r1", "r4")
	})
}

func requireIDs(t *testing.T, rehearsals []ledger.Rehearsal, expected ...string) {
	t.Helper()
	if !slices.EqualFunc(rehearsals, expected, func(rehearsal ledger.Rehearsal, id string) bool { return rehearsal.ID == id }) {
		t.Errorf("rehearsals = %+v, expected IDs %q", rehearsals, expected)
	}
}

func TestSnapshotCatalog(t *testing.T) {
	f, ctx := newFixture(t)
	f.addSnapshot(ledger.Snapshot{ID: "newer", RecordingEnd: time.Unix(2000, 0)})
	f.addSnapshot(ledger.Snapshot{ID: "derived", Parent: "newer", RecordingEnd: time.Unix(2000, 0)})
	f.addSnapshot(ledger.Snapshot{ID: "older", RecordingEnd: time.Unix(1000, 0)})
	f.cluster.Read(0, func(view *ledger.View) {
		if latest, _ := view.GetLatestRecording(); latest.ID != "newer" {
			t.Errorf("latest recording = %q, expected newer", latest.ID)
		}
	})
	id := f.acceptRehearsal("", "r1", "alice")
	f.requireOutcome(newVerdict(0), ledger.VerdictCreated)
	deleteSnapshot := func(requestID string) error {
		_, err := f.DeleteSnapshot(ctx, requestID, "snapshot")
		return err
	}
	testsupport.RequireError(t, deleteSnapshot(""), ledger.ErrConflict)
	f.requireFinalStatus(ledger.Completion{ID: id, IncompleteReason: "cancelled"}, ledger.StatusIncomplete)
	testsupport.RequireNoError(t, deleteSnapshot("request"))
	testsupport.RequireNoError(t, deleteSnapshot("request"))
	testsupport.RequireError(t, deleteSnapshot(""), ledger.ErrNotFound)
	_, err := f.AcceptRehearsal(ctx, "", newRehearsal("r2", "alice"))
	testsupport.RequireError(t, err, ledger.ErrNotFound)
	requireVerdicts(t, f.cluster, 0, 1)
}

func TestRetriedPolicyDoesNotReplaceNewerOne(t *testing.T) {
	f, ctx := newFixture(t)
	changed, unsubscribe := f.Subscribe(ledger.TablePolicy)
	defer unsubscribe()
	for _, document := range []string{`{"max_stage_hosts":1}`, `{"max_stage_hosts":2}`, `{"max_stage_hosts":1}`} {
		_, err := f.SetPolicy(ctx, "request"+document, json.RawMessage(document), "operator", nil)
		testsupport.RequireNoError(t, err)
	}
	testsupport.WaitUntil(t, "the subscriber is notified", func() bool { return len(changed) > 0 })
	f.cluster.Read(0, func(view *ledger.View) {
		if policy, _ := view.GetPolicy(); policy.Revision != 2 || string(policy.Document) != `{"max_stage_hosts":2}` {
			t.Errorf("policy = %+v, expected the second one", policy)
		}
	})
}

func TestTokenLifecycle(t *testing.T) {
	f, ctx := newFixture(t)
	requireRole := func(secret, expected string) {
		t.Helper()
		f.cluster.Read(0, func(view *ledger.View) {
			if token, valid := view.AuthenticateToken(secret); token.Role != expected || valid != (expected != "") {
				t.Errorf("token = %+v, valid = %t; expected role %q", token, valid, expected)
			}
		})
	}
	createToken := func() string {
		_, secret, err := f.CreateToken(ctx, "request", "ci", ledger.RoleProposer, 0, ledger.TokenOrigin{})
		testsupport.RequireNoError(t, err)
		return secret
	}
	secret, retriedSecret := createToken(), createToken()
	requireRole(secret, ledger.RoleProposer)
	requireRole(retriedSecret, ledger.RoleProposer)
	requireRole("unknown", "")
	if revoked, err := f.RevokeTokens(ctx, "", "ci", "operator"); err != nil || len(revoked) != 1 {
		t.Fatalf("RevokeTokens = %+v, %v; expected one token", revoked, err)
	}
	for _, revokedSecret := range []string{secret, retriedSecret, createToken()} {
		requireRole(revokedSecret, "")
	}
	_, err := f.RevokeTokens(ctx, "", "operator", "operator")
	testsupport.RequireError(t, err, ledger.ErrConflict)
	requireRole(ledgertest.OperatorSecret, ledger.RoleOperator) // The refusal discarded its writes.

	var stream bytes.Buffer
	testsupport.RequireNoError(t, f.Read(ctx, func(view *ledger.View) error { return view.WriteState(&stream) }))
	if state, err := io.ReadAll(s2.NewReader(&stream)); err != nil || bytes.Contains(state, []byte(secret)) {
		t.Errorf("the state contains a token secret, or is unreadable: %v", err)
	}
}

func TestTokenRetryFindsTheTokenOfAnOlderRelease(t *testing.T) {
	f, ctx := newFixture(t)
	createToken := func(requestID string, validity time.Duration) string {
		token, _, err := f.CreateToken(ctx, requestID, "pipeline", ledger.RoleViewer, validity, ledger.TokenOrigin{})
		testsupport.RequireNoError(t, err)
		return token.ID
	}
	first := createToken("key", time.Hour)
	testsupport.AssertEqual(t, "ID of the retry", createToken(ledger.FormatRequestID("request", "key"), time.Hour), first)
	if createToken(ledger.FormatRequestID("other", "key"), 0) == first {
		t.Error("a request with another validity returned the first token")
	}
}
