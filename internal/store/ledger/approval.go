package ledger

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/internal/push/rollout"
)

// tableApprovals maps an ApprovalKey to the approval that no start has consumed yet.
const tableApprovals Table = 'P'

// ApprovalRequirement says what an operator must approve before a start. The proposer computes it.
type ApprovalRequirement struct {
	// ApprovalKey is a digest of the change and of its old values.
	ApprovalKey string `json:"approval_key"`
	// ApprovalReasons describes the change's `accept` and its unverified keys.
	ApprovalReasons []string `json:"approval_reasons,omitempty"`
	// Drift describes the drift of each target service that has some.
	Drift map[string]string `json:"drift,omitempty"`
}

type approveInput struct {
	Key      string           `json:"key"`
	Approval rollout.Approval `json:"approval"`
}

var approveCommand = defineCommand("approve", version2, applyApprove)

// ApproveChange records an approval under an ApprovalRequirement.ApprovalKey, and returns it.
func (l *Ledger) ApproveChange(ctx context.Context, requestID, key string, approval rollout.Approval) (rollout.Approval, error) {
	return approveCommand.execute(ctx, l, requestID, approveInput{key, approval})
}

func applyApprove(tx *transaction, input approveInput) (rollout.Approval, error) {
	approval := input.Approval
	tx.putRecord(tableApprovals, input.Key, approval)
	tx.recordEvent(Event{Kind: EventApproved, Actor: approval.ApprovedBy, Rehearsal: approval.Rehearsal, Detail: approval.Reason})
	return approval, checkIdentifiers("approval key", input.Key)
}

// GetApproval returns the approval under key that no start has consumed. It may have expired.
func (v *View) GetApproval(key string) (rollout.Approval, bool) {
	return getRecord[rollout.Approval](v, tableApprovals, key)
}

// consumeApproval returns nil unless key has an approval that is still valid.
func (tx *transaction) consumeApproval(key string) *rollout.Approval {
	approval, found := getRecord[rollout.Approval](tx.View, tableApprovals, key)
	if !found || tx.now.After(approval.ExpiresAt) {
		return nil
	}
	tx.batch.Delete(tableApprovals, key)
	return &approval
}

// checkApproval refuses unless an approval covers what start requires, and the further reasons.
func (v *View) checkApproval(start *RolloutStart, now time.Time, reasons ...string) error {
	approval, found := getRecord[rollout.Approval](v, tableApprovals, start.ApprovalKey)
	isValid := found && !now.After(approval.ExpiresAt)
	command := "`twin approve " + start.Definition.Rehearsal + " --reason TEXT`"
	for _, service := range slices.Sorted(maps.Keys(start.Drift)) {
		if !isValid || !slices.Contains(approval.DriftedServices, service) {
			return newRefusal(ErrGateRefused, "service %s has drift: %s; an operator can keep it with `twin config adopt %[1]s`, or allow a push over it with %[3]s",
				service, start.Drift[service], command)
		}
	}
	for _, service := range start.Definition.UnmonitoredServices {
		if !isValid || !slices.Contains(approval.UnmonitoredServices, service) {
			return newRefusal(ErrGateRefused, "no host of service %s has a series of the policy's signals, so its stages would miss failed requests; "+
				"add it to signals.exempt_services, or the start needs an operator's approval: %s", service, command)
		}
	}
	reasons = slices.Concat(start.ApprovalReasons, reasons)
	if isValid || len(reasons) == 0 {
		return nil
	}
	if found {
		reasons = append(reasons, "the approval by "+approval.ApprovedBy+" has expired")
	}
	return newRefusal(ErrGateRefused, "%s; the start needs an operator's approval: %s", strings.Join(reasons, "; "), command)
}
