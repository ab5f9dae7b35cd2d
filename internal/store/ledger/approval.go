package ledger

import (
	"context"
	"iter"

	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// tableApprovals maps an ApprovalKey to the approval that no start has consumed yet.
const tableApprovals Table = schema.TableApprovals

type approveInput struct {
	Key      string   `json:"key"`
	Approval Approval `json:"approval"`
}

var approveCommand = defineCommand("approve", version2, applyApprove)

// ApproveChange records an approval under an ApprovalRequirement.ApprovalKey, and returns it.
func (l *Ledger) ApproveChange(ctx context.Context, requestID, key string, approval Approval) (Approval, error) {
	return approveCommand.execute(ctx, l, requestID, approveInput{key, approval})
}

func applyApprove(tx *transaction, input approveInput) (Approval, error) {
	approval := input.Approval
	tx.putRecord(tableApprovals, input.Key, approval)
	tx.recordEvent(Event{Kind: EventApproved, Actor: approval.ApprovedBy, Rehearsal: approval.Rehearsal, Detail: approval.Reason})
	return approval, checkIdentifiers("approval key", input.Key)
}

// GetApproval returns the approval under key that no start has consumed. It may have expired.
func (v *View) GetApproval(key string) (Approval, bool) {
	return getRecord[Approval](v, tableApprovals, key)
}

// ScanApprovals yields the result of GetApproval for every key.
func (v *View) ScanApprovals() iter.Seq[Approval] {
	return scanRecords[Approval](v, tableApprovals, "")
}
