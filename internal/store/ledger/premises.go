package ledger

import "slices"

// ErrOutdated refuses a command whose Premises no longer hold. Its proposer decides again.
var ErrOutdated = &RefusalError{Code: "outdated", Message: "the state on which the command was decided has changed"}

// Premises names the state on which a proposer has decided, so that the command checks it at its commit. It needs version5.
type Premises struct {
	PolicyRevision uint64 `json:"policy_revision"`
	// Recording is the ID of the latest recording, or empty if that does not matter.
	Recording string `json:"recording,omitempty"`
	// Consents holds the IDs of those of ApprovalKey that must still be valid.
	ApprovalKey string   `json:"approval_key,omitempty"`
	Consents    []string `json:"consents,omitempty"`
	// TokenID, unless it is empty, is that of the requester, which must not have been withdrawn.
	TokenID string `json:"token_id,omitempty"`
}

// selectPremises returns nil while a replica may be unable to decode premises.
func (l *Ledger) selectPremises(premises *Premises) *Premises {
	if !l.hasVersion(version5) {
		return nil
	}
	return premises
}

// checkPremises accepts nil.
func (tx *transaction) checkPremises(premises *Premises) error {
	if premises == nil {
		return nil
	}
	if revision := tx.GetPolicyRevision(); revision != premises.PolicyRevision {
		return newRefusal(ErrOutdated, "the decision rests on policy revision %d; the current one is %d", premises.PolicyRevision, revision)
	}
	if premises.Recording != "" {
		if latest, _ := tx.GetLatestRecording(); latest.ID != premises.Recording {
			return newRefusal(ErrOutdated, "the decision rests on recording %.12s; the latest one is %.12s", premises.Recording, latest.ID)
		}
	}
	if tx.IsTokenWithdrawn(premises.TokenID) {
		return newRefusal(ErrOutdated, "token %s was revoked", premises.TokenID)
	}
	for _, id := range premises.Consents {
		if !slices.ContainsFunc(tx.ListConsents(premises.ApprovalKey, tx.now), func(consent Consent) bool { return consent.ID == id }) {
			return newRefusal(ErrOutdated, "approval %s was consumed, replaced or revoked, or has expired", id)
		}
	}
	return nil
}
