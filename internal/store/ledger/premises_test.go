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
