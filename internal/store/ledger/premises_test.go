package ledger_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestACommandIsRefusedOnceItsPremisesAreOutdated(t *testing.T) {
	f, ctx := newFixture(t)
	saveConsent := func(id string, lifetime time.Duration) {
		consent := ledger.Consent{Key: "key", Name: "ann", Role: ledger.RoleProposer, ID: id, ExpiresAt: time.Now().Add(lifetime)}
		testsupport.RequireValue(f.SaveConsent(ctx, "", consent, ledger.EventApproved))
	}
	commitStart := func(premises ledger.Premises) error {
		premises.ApprovalKey = "key"
		return f.CommitDecision(ctx, "", ledger.Decision{Premises: &premises, ConsumedApprovals: []string{"key"}})
	}
	saveConsent("expired", -time.Second)
	testsupport.RequireError(t, commitStart(ledger.Premises{Consents: []string{"expired"}}), ledger.ErrOutdated)
	saveConsent("valid", time.Hour)
	f.addSnapshot(ledger.Snapshot{ID: "newer", RecordingEnd: time.Now()})
	testsupport.RequireError(t, commitStart(ledger.Premises{Recording: "snapshot"}), ledger.ErrOutdated)
	testsupport.RequireNoError(t, commitStart(ledger.Premises{Recording: "newer", Consents: []string{"valid"}}))
	testsupport.RequireError(t, commitStart(ledger.Premises{Consents: []string{"valid"}}), ledger.ErrOutdated)

	for _, role := range []string{ledger.RoleProposer, ledger.RoleOperator} {
		token, _, err := f.CreateToken(ctx, "", role, role, 0, ledger.TokenOrigin{})
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, commitStart(ledger.Premises{TokenID: token.ID}))
	}
	revoked := testsupport.RequireValue(f.RevokeTokens(ctx, "", ledger.RoleProposer, "operator"))
	testsupport.RequireError(t, commitStart(ledger.Premises{TokenID: revoked[0].ID}), ledger.ErrOutdated)

	setPolicy := func(comparedRevision uint64, requestID string) error {
		_, err := f.SetPolicy(ctx, requestID, json.RawMessage("{}"), "operator", &ledger.PolicyDifference{Revision: comparedRevision})
		return err
	}
	testsupport.RequireNoError(t, setPolicy(0, "first"))
	testsupport.RequireError(t, setPolicy(0, "second"), ledger.ErrOutdated)
	testsupport.RequireNoError(t, setPolicy(1, "second"))
	testsupport.RequireError(t, commitStart(ledger.Premises{PolicyRevision: 1}), ledger.ErrOutdated)

	// Two admissions that were checked on the same admitted edits.
	testsupport.RequireNoError(t, f.SaveAdmission(ctx, "first", ledger.ObjectAdmission{Sequence: 1}))
	testsupport.RequireError(t, f.SaveAdmission(ctx, "late", ledger.ObjectAdmission{Sequence: 1}), ledger.ErrOutdated)
	testsupport.RequireNoError(t, f.SaveAdmission(ctx, "late", ledger.ObjectAdmission{Sequence: 2}))
}

func TestALateFitChangesNoEndedRehearsal(t *testing.T) {
	f, ctx := newFixture(t)
	rehearsal := ledger.Rehearsal{ID: "late", Submitter: "ann", Change: "stated", Snapshot: "snapshot", Scenarios: []ledger.ScenarioReference{{Name: "calm", Digest: "calm"}}}
	testsupport.RequireValue(f.AcceptRehearsal(ctx, "", rehearsal))
	for range 2 { // Both leaders derive the same fit from the saved verdicts.
		testsupport.RequireNoError(t, f.FitRehearsal(ctx, ledger.RehearsalFit{ID: "late", Change: "fitted"}))
	}
	ended := testsupport.RequireValue(f.FinishRehearsal(ctx, ledger.Completion{ID: "late", IncompleteReason: "canceled"}))
	testsupport.RequireNoError(t, f.FitRehearsal(ctx, ledger.RehearsalFit{ID: "late", Change: "other"}))
	testsupport.AssertEqual(t, "change", ended.Change, "fitted")
	testsupport.AssertEqual(t, "rehearsal", testsupport.RequireValue(f.FinishRehearsal(ctx, ledger.Completion{ID: "late"})), ended)
}
