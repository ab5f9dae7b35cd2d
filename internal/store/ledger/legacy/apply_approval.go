package legacy

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// ApprovalRequirement says what an operator must approve before a start. The proposer computes it.
type ApprovalRequirement struct {
	// ApprovalKey is a digest of the change and of its old values.
	ApprovalKey string `json:"approval_key"`
	// ApprovalReasons describes the change's `accept` and its unverified keys.
	ApprovalReasons []string `json:"approval_reasons,omitempty"`
	// Drift describes the drift of each target service that has some.
	Drift map[string]string `json:"drift,omitempty"`
}

// consumeApproval returns nil unless key has an approval that is still valid.
func (tx *Transaction) consumeApproval(key string) *schema.Approval {
	approval, found := getRecord[schema.Approval](tx.View, schema.TableApprovals, key)
	if !found || tx.now.After(approval.ExpiresAt) {
		return nil
	}
	tx.batch.Delete(schema.TableApprovals, key)
	return &approval
}

// checkApproval refuses unless an approval covers what start requires, and the further reasons.
func (v *View) checkApproval(start *RolloutStart, now time.Time, reasons ...string) error {
	approval, found := getRecord[schema.Approval](v, schema.TableApprovals, start.ApprovalKey)
	isValid := found && !now.After(approval.ExpiresAt)
	command := "`twin approve " + start.Definition.Rehearsal + " --reason TEXT`"
	for _, service := range slices.Sorted(maps.Keys(start.Drift)) {
		if !isValid || !slices.Contains(approval.DriftedServices, service) {
			return schema.NewRefusal(schema.ErrGateRefused, "service %s has drift: %s; an operator can keep it with `twin config adopt %[1]s`, or allow a push over it with %[3]s",
				service, start.Drift[service], command)
		}
	}
	for _, service := range start.Definition.UnmonitoredServices {
		if !isValid || !slices.Contains(approval.UnmonitoredServices, service) {
			return schema.NewRefusal(schema.ErrGateRefused, "no host of service %s has a series of the policy's signals, so its stages would miss failed requests; "+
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
	return schema.NewRefusal(schema.ErrGateRefused, "%s; the start needs an operator's approval: %s", strings.Join(reasons, "; "), command)
}
