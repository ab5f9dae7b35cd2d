package ledger

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/kobaltline/twin/api/spec"
)

// policyRulesKey is the key of the PolicyRules in TablePolicy.
const policyRulesKey = "rules"

const policyCounter = "policies"

// Policy is the stored policy: required scenarios and blast-radius limits.
type Policy struct {
	// Document is the JSON encoding of a spec.Policy.
	Document  json.RawMessage `json:"document"`
	AppliedBy string          `json:"applied_by"`
	// Revision counts the applied policies, from 1.
	Revision  uint64    `json:"revision"`
	AppliedAt time.Time `json:"applied_at"`
}

// PolicyRules is what commands enforce of the policy. The proposer computes it, because the
// validation, the defaults and the digests of a policy document differ between releases.
type PolicyRules struct {
	MaxStageHosts     int           `json:"max_stage_hosts"`
	MaxServicePercent spec.Ratio    `json:"max_service_percent"`
	MaxActiveHosts    int           `json:"max_active_hosts"`
	MaxSnapshotAge    spec.Duration `json:"max_snapshot_age"`
	MinBake           spec.Duration `json:"min_bake"`
	// Scenarios is empty if the built-in scenarios are required.
	Scenarios []ScenarioReference `json:"scenarios,omitempty"`
}

type setPolicyInput struct {
	Policy
	// Rules is nil in an entry of version1.
	Rules *PolicyRules `json:"rules,omitempty"`
	// Difference is empty before version4.
	Difference string    `json:"difference,omitempty"`
	Premises   *Premises `json:"premises,omitempty"`
}

// PolicyDifference is the history's text for the change from Revision. SetPolicy refuses with ErrOutdated if that is no longer the current one.
type PolicyDifference struct {
	Revision uint64
	Text     string
}

var setPolicyCommand = defineCommand("set_policy", version2, applySetPolicy)

// SetPolicy replaces the policy with document. It refuses an invalid one with ErrInvalid. difference may be nil.
func (l *Ledger) SetPolicy(ctx context.Context, requestID string, document json.RawMessage, appliedBy string, difference *PolicyDifference) (Policy, error) {
	input, err := newSetPolicyInput(document, appliedBy)
	if err != nil {
		return Policy{}, newRefusal(ErrInvalid, "the policy is invalid: %v", err)
	}
	if difference != nil && l.hasVersion(version4) {
		input.Difference, input.Premises = difference.Text, l.selectPremises(&Premises{PolicyRevision: difference.Revision})
	}
	return setPolicyCommand.execute(ctx, l, requestID, input)
}

func newSetPolicyInput(document json.RawMessage, appliedBy string) (setPolicyInput, error) {
	rules, err := computePolicyRules(document)
	return setPolicyInput{Policy: Policy{Document: document, AppliedBy: appliedBy}, Rules: &rules}, err
}

// computePolicyRules returns the default rules for a nil document.
func computePolicyRules(document json.RawMessage) (PolicyRules, error) {
	policy := spec.NewDefaultPolicy()
	if document != nil {
		if err := json.Unmarshal(document, &policy); err != nil {
			return PolicyRules{}, err
		}
	}
	rules := PolicyRules{
		MaxStageHosts:     policy.MaxStageHosts,
		MaxServicePercent: policy.MaxServicePercent,
		MaxActiveHosts:    policy.MaxActiveHosts,
		MaxSnapshotAge:    policy.MaxSnapshotAge,
		MinBake:           policy.MinBake,
	}
	for _, scenario := range policy.Scenarios {
		rules.Scenarios = append(rules.Scenarios, ScenarioReference{Name: scenario.Name, Digest: scenario.Digest()})
	}
	return rules, nil
}

func applySetPolicy(tx *transaction, input setPolicyInput) (Policy, error) {
	policy := input.Policy
	if err := tx.checkPremises(input.Premises); err != nil {
		return Policy{}, err
	}
	policy.Revision, policy.AppliedAt = tx.incrementCounter(policyCounter), tx.now
	tx.putRecord(TablePolicy, "", policy)
	if input.Rules != nil {
		tx.putRecord(TablePolicy, policyRulesKey, input.Rules)
	}
	detail := fmt.Sprint("revision ", policy.Revision)
	if input.Difference != "" {
		detail += ": " + input.Difference
	}
	tx.recordEvent(Event{Kind: EventPolicyChanged, Actor: policy.AppliedBy, Detail: detail})
	return policy, nil
}

// GetPolicy returns the current policy, or false if none was ever applied.
func (v *View) GetPolicy() (Policy, bool) {
	return getRecord[Policy](v, TablePolicy, "")
}

// GetPolicyRevision returns the Revision of GetPolicy without decoding it.
func (v *View) GetPolicyRevision() uint64 { return v.getCounter(policyCounter) }

// getPolicyRules returns the rules of the current policy. A state of version1 has only the document. A replica
// that cannot decode it stops, because a refusal would differ from the outcome on the other replicas.
func (v *View) getPolicyRules() PolicyRules {
	if rules, found := getRecord[PolicyRules](v, TablePolicy, policyRulesKey); found {
		return rules
	}
	stored, _ := v.GetPolicy()
	rules, err := computePolicyRules(stored.Document)
	if err != nil {
		v.reader.Fail(fmt.Errorf("decode revision %d of the policy: %w", stored.Revision, err))
	}
	return rules
}
