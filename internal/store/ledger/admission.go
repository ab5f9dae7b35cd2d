package ledger

import (
	"context"
	"slices"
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
	// BindingNumber is that of the event.
	BindingNumber int `json:"binding_number,omitempty"`
	// The approval and the consents of ApprovalKey expire at ApprovalExpiry, unless they do earlier.
	ApprovalKey    string    `json:"approval_key"`
	ApprovalExpiry time.Time `json:"approval_expiry"`
	Premises       *Premises `json:"premises,omitempty"`
	// Sequence is zero for an edit that outdates no other's checks. Otherwise it must be View.CountOrderedAdmissions plus one.
	Sequence uint64 `json:"sequence,omitempty"`
}

const orderedAdmissionCounter = "ordered_admissions"

// CountOrderedAdmissions returns the number of admissions with a Sequence.
func (v *View) CountOrderedAdmissions() uint64 { return v.getCounter(orderedAdmissionCounter) }

var saveAdmissionCommand = defineCommand("save_admission", version4, applySaveAdmission)

// SaveAdmission adds admission to the history, and shortens its approvals. It refuses with ErrOutdated for its Premises or its Sequence.
func (l *Ledger) SaveAdmission(ctx context.Context, requestID string, admission ObjectAdmission) error {
	if !l.hasVersion(version5) {
		admission.Premises, admission.Sequence, admission.BindingNumber = nil, 0, 0
	}
	_, err := saveAdmissionCommand.execute(ctx, l, requestID, admission)
	return err
}

func applySaveAdmission(tx *transaction, admission ObjectAdmission) (none struct{}, err error) {
	if err := tx.checkPremises(admission.Premises); err != nil {
		return none, err
	}
	if admission.Sequence != 0 && admission.Sequence != tx.incrementCounter(orderedAdmissionCounter) {
		return none, newRefusal(ErrOutdated, "another edit was admitted after the checks of this one")
	}
	tx.recordEvent(Event{Kind: EventAdmitted, Actor: admission.Actor, Rehearsal: admission.Rehearsal, Detail: admission.Detail, BindingNumber: admission.BindingNumber})
	key, expiry := admission.ApprovalKey, admission.ApprovalExpiry
	if approval, found := tx.GetApproval(key); found && approval.ExpiresAt.After(expiry) {
		approval.ExpiresAt = expiry
		tx.putRecord(tableApprovals, key, approval)
	}
	for _, consent := range slices.Collect(scanRecords[Consent](tx.View, tableConsents, key+keySeparator)) {
		if !expiry.After(consent.ExpiresAt) {
			consent.ExpiresAt = expiry
			tx.putRecord(tableConsents, key+keySeparator+consent.Name, consent)
		}
	}
	return none, nil
}
