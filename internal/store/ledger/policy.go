package ledger

import (
	"context"
	"encoding/json"
	"time"
)

// Policy is the stored policy: required scenarios and blast-radius limits.
type Policy struct {
	// Document is the JSON encoding of a spec.Policy.
	Document  json.RawMessage `json:"document"`
	AppliedBy string          `json:"applied_by"`
	// Revision counts the applied policies, from 1.
	Revision  uint64    `json:"revision"`
	AppliedAt time.Time `json:"applied_at"`
}

var setPolicyCommand = defineCommand("set_policy", applySetPolicy)

// SetPolicy replaces the policy with document, which the caller has validated.
func (l *Ledger) SetPolicy(ctx context.Context, requestID string, document json.RawMessage, appliedBy string) (Policy, error) {
	return setPolicyCommand.execute(ctx, l, requestID, Policy{Document: document, AppliedBy: appliedBy})
}

func applySetPolicy(tx *transaction, policy Policy) (Policy, error) {
	policy.Revision, policy.AppliedAt = tx.incrementCounter("policies"), tx.now
	tx.putRecord(TablePolicy, "", policy)
	return policy, nil
}

// GetPolicy returns the current policy, or false if none was ever applied.
func (v *View) GetPolicy() (Policy, bool) {
	return getRecord[Policy](v, TablePolicy, "")
}
