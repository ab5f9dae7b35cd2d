package server

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// encodedScenario is a scenario with its digest and its JSON encoding.
type encodedScenario struct {
	scheduler.Scenario
	definition spec.Scenario
}

type scenarioSet []encodedScenario

// decodedPolicy is one revision of the policy. Its Scenarios are never empty.
type decodedPolicy struct {
	spec.Policy
	// revision is zero for the default policy.
	revision uint64
	required scenarioSet
}

var getBuiltInScenarios = sync.OnceValue(func() scenarioSet {
	set, err := encodeScenarios(scenario.ListBuiltIn())
	if err != nil {
		panic(err)
	}
	return set
})

func encodeScenarios(definitions []spec.Scenario) (scenarioSet, error) {
	set := make(scenarioSet, 0, len(definitions))
	names := map[string]bool{}
	for _, definition := range definitions {
		if names[definition.Name] {
			return nil, api.Errorf(api.CodeInvalidInput, "two scenarios have the name %q", definition.Name)
		}
		names[definition.Name] = true
		encoded, err := json.Marshal(definition)
		if err != nil {
			return nil, api.Errorf(api.CodeInvalidInput, "encode scenario %q: %v", definition.Name, err)
		}
		set = append(set, encodedScenario{scheduler.Scenario{
			Name: definition.Name, Digest: definition.Digest(), JSON: encoded,
			IsRelative: scenario.IsRelative(&definition), IsFaultFree: len(definition.Faults) == 0,
		}, definition})
	}
	return set, nil
}

func (set scenarioSet) findDigest(digest string) (scheduler.Scenario, bool) {
	for index := range set {
		if set[index].Digest == digest {
			return set[index].Scenario, true
		}
	}
	return scheduler.Scenario{}, false
}

// readPolicy returns the policy of view. Callers must not modify it.
func (s *Server) readPolicy(view *ledger.View) (*decodedPolicy, error) {
	stored, _ := view.GetPolicy()
	if cached := s.policy.Load(); cached != nil && cached.revision == stored.Revision {
		return cached, nil
	}
	policy, err := decodePolicy(stored)
	if err == nil {
		s.policy.Store(policy)
	}
	return policy, err
}

func decodePolicy(stored ledger.Policy) (policy *decodedPolicy, err error) {
	policy = &decodedPolicy{Policy: spec.NewDefaultPolicy(), revision: stored.Revision}
	if stored.Revision > 0 {
		if err := json.Unmarshal(stored.Document, &policy.Policy); err != nil {
			return policy, api.Errorf(api.CodeInternal, "decode revision %d of the policy: %v", stored.Revision, err)
		}
	}
	if len(policy.Scenarios) == 0 {
		policy.Scenarios = scenario.ListBuiltIn()
	}
	policy.required, err = encodeScenarios(policy.Scenarios)
	return policy, err
}

func (s *Server) getPolicy(r *http.Request) (document spec.Policy, err error) {
	err = s.readLedger(r.Context(), func(view *ledger.View) error {
		policy, err := s.readPolicy(view)
		document = policy.Policy
		return err
	})
	if document.Signals != nil && getCaller(r).Role != ledger.RoleOperator {
		document.Signals = removeCredentials(*document.Signals)
	}
	return document, err
}

// removeCredentials also removes the user name, which may be a token.
func removeCredentials(signals spec.Signals) *spec.Signals {
	address, err := url.Parse(signals.Prometheus)
	if err != nil {
		address = &url.URL{}
	}
	address.User = nil
	signals.Prometheus = address.String()
	return &signals
}

// checkPolicyVersion refuses a policy that a server of an older release could not decode.
func checkPolicyVersion(view *ledger.View, policy *spec.Policy) error {
	if signals := policy.Signals; signals != nil && (signals.DesiredHosts != "" || len(signals.ExemptServices) > 0) && !view.HasVersion4() {
		return api.Errorf(api.CodeConflict, "signals.desired_hosts and signals.exempt_services need ledger version 4: upgrade and start every server")
	}
	if !policy.IsEmpty() && !view.HasVersion4() {
		return api.Errorf(api.CodeConflict, "teams, urgent and sign_in need ledger version 4: upgrade and start every server")
	}
	return nil
}

// describePolicyDifference returns the text that the history shows to every viewer.
func describePolicyDifference(previous, current spec.Policy) string {
	const maxLineCount = 200
	for _, policy := range []*spec.Policy{&previous, &current} {
		if policy.Signals != nil {
			policy.Signals = removeCredentials(*policy.Signals)
		}
		if len(policy.Scenarios) == 0 {
			policy.Scenarios = scenario.ListBuiltIn()
		}
	}
	lines := access.ListPolicyDifferences(previous, current)
	if len(lines) > maxLineCount {
		lines = append(lines[:maxLineCount], fmt.Sprintf("%d further differences", len(lines)-maxLineCount))
	}
	return strings.Join(lines, "; ")
}

func (s *Server) applyPolicy(r *http.Request) (spec.Policy, error) {
	document, err := decodeBody[spec.Policy](r)
	if err != nil {
		return document, err
	}
	encoded, err := json.Marshal(document)
	if err != nil {
		return document, fmt.Errorf("encode the policy: %w", err)
	}
	var difference string
	err = s.readLedger(r.Context(), func(view *ledger.View) error {
		// A policy that does not decode must be replaceable.
		if previous, err := s.readPolicy(view); err == nil {
			difference = describePolicyDifference(previous.Policy, document)
		}
		return checkPolicyVersion(view, &document)
	})
	if err != nil {
		return document, err
	}
	var stored ledger.Policy
	err = s.callLedger(r.Context(), func(ctx context.Context) (err error) {
		stored, err = s.ledger.SetPolicy(ctx, getRequestID(r), encoded, getCaller(r).Name, difference)
		return err
	})
	if err != nil {
		return document, err
	}
	s.logger.Info("policy applied", "revision", stored.Revision, "caller", getCaller(r).Name)
	policy, err := decodePolicy(stored)
	return policy.Policy, err
}
