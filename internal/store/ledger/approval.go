package ledger

import (
	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// tableApprovals maps an ApprovalKey to the approval of a ledger version before 5 that no start has consumed yet.
const tableApprovals Table = schema.TableApprovals

type approveInput struct {
	Key      string   `json:"key"`
	Approval Approval `json:"approval"`
}

var approveCommand = defineCommand("approve", version2, applyApprove)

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

// convertApproval returns an operator's consent with the scope that approval had in its release.
func convertApproval(key string, approval Approval) Consent {
	consent := Consent{
		Key: key, Name: approval.ApprovedBy, Role: RoleOperator, ExpiresAt: approval.ExpiresAt, ID: "approval", Rehearsal: approval.Rehearsal, Reason: approval.Reason,
		Risks: []Risk{{Kind: RiskHarm}, {Kind: RiskUnverified}, {Kind: RiskStale}},
	}
	for _, service := range approval.DriftedServices {
		consent.Risks = append(consent.Risks, Risk{Service: service, Kind: RiskDrift})
	}
	for _, service := range approval.UnmonitoredServices {
		consent.Risks = append(consent.Risks, Risk{Service: service, Kind: RiskUnmonitored})
	}
	return consent
}
