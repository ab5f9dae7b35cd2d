package ledger

import (
	"context"
	"time"
)

// EventAdmitted is an edit of a Kubernetes object that the gate has admitted. Its Rehearsal is the review.
const EventAdmitted EventKind = "admitted"

// ObjectAdmission is an edit of a Kubernetes object that the gate has admitted.
type ObjectAdmission struct {
	Rehearsal string `json:"rehearsal"`
	Actor     string `json:"actor"`
	// Detail describes the edit and who has made it.
	Detail string `json:"detail"`
	// The approval and the consents of ApprovalKey expire at ApprovalExpiry, unless they do earlier.
	ApprovalKey    string    `json:"approval_key"`
	ApprovalExpiry time.Time `json:"approval_expiry"`
}

var saveAdmissionCommand = defineCommand("save_admission", version4, applySaveAdmission)

// SaveAdmission adds admission to the history, and shortens its approvals.
func (l *Ledger) SaveAdmission(ctx context.Context, requestID string, admission ObjectAdmission) error {
	_, err := saveAdmissionCommand.execute(ctx, l, requestID, admission)
	return err
}

func applySaveAdmission(tx *transaction, admission ObjectAdmission) (none struct{}, err error) {
	tx.recordEvent(Event{Kind: EventAdmitted, Actor: admission.Actor, Rehearsal: admission.Rehearsal, Detail: admission.Detail})
	key, expiry := admission.ApprovalKey, admission.ApprovalExpiry
	if approval, found := tx.GetApproval(key); found && approval.ExpiresAt.After(expiry) {
		approval.ExpiresAt = expiry
		tx.putRecord(tableApprovals, key, approval)
	}
	for _, consent := range tx.ListConsents(key, expiry) {
		consent.ExpiresAt = expiry
		tx.putRecord(tableConsents, key+keySeparator+consent.Name, consent)
	}
	return none, nil
}
