package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/store/ledger"
)

func (s *Server) getPolicy(r *http.Request) (document spec.Policy, err error) {
	err = s.ledger.ReadWithTimeout(r.Context(), func(view *ledger.View) error {
		policy, err := s.ledger.ReadPolicy(view)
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
	if err := document.CheckPatterns(); err != nil {
		return document, api.Errorf(api.CodeInvalidInput, "%v", err)
	}
	encoded, err := json.Marshal(document)
	if err != nil {
		return document, fmt.Errorf("encode the policy: %w", err)
	}
	stored, err := s.replacePolicy(r, &document, encoded)
	for errors.Is(err, ledger.ErrOutdated) {
		stored, err = s.replacePolicy(r, &document, encoded)
	}
	if err != nil {
		return document, err
	}
	s.logger.Info("policy applied", "revision", stored.Revision, "caller", getCaller(r).Name)
	policy, err := replica.DecodePolicy(stored)
	return policy.Policy, err
}

// replacePolicy returns ledger.ErrOutdated if another policy commits after the one that it compares with document.
func (s *Server) replacePolicy(r *http.Request, document *spec.Policy, encoded json.RawMessage) (stored ledger.Policy, err error) {
	var difference ledger.PolicyDifference
	err = s.ledger.ReadWithTimeout(r.Context(), func(view *ledger.View) error {
		difference.Revision = view.GetPolicyRevision()
		// A policy that does not decode must be replaceable.
		if previous, err := s.ledger.ReadPolicy(view); err == nil {
			difference.Text = describePolicyDifference(previous.Policy, *document)
		}
		return checkPolicyVersion(view, document)
	})
	if err != nil {
		return stored, err
	}
	err = s.ledger.CallWithTimeout(r.Context(), func(ctx context.Context) (err error) {
		stored, err = s.ledger.SetPolicy(ctx, getRequestID(r), encoded, getCaller(r).Name, &difference)
		return err
	})
	return stored, err
}
