package ledger

import "context"

// EventAdmitted is an edit of a Kubernetes object that the gate has admitted. Its Rehearsal is the review.
const EventAdmitted EventKind = "admitted"

// ObjectAdmission is an edit of a Kubernetes object that the gate has admitted.
type ObjectAdmission struct {
	Rehearsal string `json:"rehearsal"`
	Actor     string `json:"actor"`
	// Detail describes the edit and who has made it.
	Detail string `json:"detail"`
}

var saveAdmissionCommand = defineCommand("save_admission", version4, applySaveAdmission)

// SaveAdmission adds admission to the history.
func (l *Ledger) SaveAdmission(ctx context.Context, requestID string, admission ObjectAdmission) error {
	_, err := saveAdmissionCommand.execute(ctx, l, requestID, admission)
	return err
}

func applySaveAdmission(tx *transaction, admission ObjectAdmission) (none struct{}, err error) {
	tx.recordEvent(Event{Kind: EventAdmitted, Actor: admission.Actor, Rehearsal: admission.Rehearsal, Detail: admission.Detail})
	return none, nil
}
