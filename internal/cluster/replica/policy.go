package replica

import (
	"encoding/json"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// ReadRules needs no linearizable read, because the request's authentication has made one.
func (r *Replica) ReadRules() (rules access.Rules, err error) {
	err = r.ReadUnrecovered(func(view *ledger.View) error {
		policy, err := r.ReadPolicy(view)
		rules.Access = policy.Access
		return err
	})
	return rules, err
}

// Policy is one revision of the policy. Its Scenarios are never empty.
type Policy struct {
	spec.Policy
	// revision is zero for the default policy.
	Revision uint64
	Required scenarioset.Set
}

// ReadPolicy returns the policy of view. Callers must not modify it.
func (r *Replica) ReadPolicy(view *ledger.View) (*Policy, error) {
	stored, _ := view.GetPolicy()
	if cached := r.policy.Load(); cached != nil && cached.Revision == stored.Revision {
		return cached, nil
	}
	policy, err := DecodePolicy(stored)
	if err == nil {
		r.policy.Store(policy)
	}
	return policy, err
}

// DecodePolicy returns the default policy for revision zero.
func DecodePolicy(stored ledger.Policy) (policy *Policy, err error) {
	policy = &Policy{Policy: spec.NewDefaultPolicy(), Revision: stored.Revision}
	if stored.Revision > 0 {
		if err := json.Unmarshal(stored.Document, &policy.Policy); err != nil {
			return policy, api.Errorf(api.CodeInternal, "decode revision %d of the policy: %v", stored.Revision, err)
		}
	}
	if len(policy.Scenarios) == 0 {
		policy.Scenarios = scenario.ListBuiltIn()
	}
	policy.Required, err = scenarioset.Encode(policy.Scenarios)
	return policy, err
}

// ReadPolicyFields is ReadPolicy for the packages that need no encoded scenarios.
func (r *Replica) ReadPolicyFields(view *ledger.View) (*spec.Policy, error) {
	policy, err := r.ReadPolicy(view)
	return &policy.Policy, err
}
