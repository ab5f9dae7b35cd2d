package server

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// readRules needs no linearizable read, because the request's authentication has made one.
func (s *Server) readRules() (rules access.Rules, err error) {
	err = s.ledger.ReadUnrecovered(func(view *ledger.View) error {
		policy, err := s.readPolicy(view)
		rules.Access = policy.Access
		return err
	})
	return rules, err
}

// requireRolloutOwner refuses unless the caller owns every service of the rollout in the request's path.
func (s *Server) requireRolloutOwner(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := s.checkRolloutOwner(r.Context(), convertCaller(getCaller(r)), r.PathValue("id")); err != nil {
			writeError(w, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (s *Server) checkRolloutOwner(ctx context.Context, caller access.Caller, rolloutID string) error {
	if caller.Role == api.RoleOperator {
		return nil
	}
	rules, err := s.readRules()
	if err != nil {
		return err
	}
	document, err := s.describeRollout(ctx, rolloutID, false)
	if err != nil {
		return err
	}
	proposal, err := s.readProposal(document.Rehearsal, &api.Admission{})
	if err != nil {
		return err
	}
	return rules.CheckOwner(caller, "decide on rollout "+rolloutID, proposal.ChangedServices)
}

// newProposal returns a proposal without risks and approvers. A change that this release cannot decode concerns the whole fleet.
func newProposal(record *rehearsalRecord) *access.Proposal {
	proposal := &access.Proposal{
		Submitter:       record.getSubmitter(),
		Author:          record.request.Author,
		ChangedServices: []string{access.WholeFleet},
	}
	if change, err := record.decodeChange(); err == nil {
		proposal.ChangedServices = access.ListChangedServices(change)
	}
	return proposal
}

func (s *Server) readProposal(rehearsalID string, admission *api.Admission) (proposal *access.Proposal, err error) {
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		record, err := readRehearsal(view, rehearsalID)
		if err != nil {
			return err
		}
		proposal = newProposal(record)
		proposal.RiskedServices = admission.ApprovalServices
		for _, consent := range view.ListConsents(admission.ApprovalKey, time.Now()) {
			proposal.Approvers = append(proposal.Approvers, access.Caller{Name: consent.Name, Role: api.Role(consent.Role), Teams: consent.Teams})
		}
		return nil
	})
	return proposal, err
}

// ownedAdmission is the gate's answer for a rehearsal, with what the policy's teams decide on.
type ownedAdmission struct {
	*api.Admission
	rules    access.Rules
	proposal *access.Proposal
}

func (l *leaderState) readOwnedAdmission(ctx context.Context, rehearsalID string) (owned ownedAdmission, err error) {
	if owned.rules, err = l.readRules(); err != nil {
		return owned, err
	}
	if owned.Admission, err = l.describeAdmission(ctx, rehearsalID); err != nil {
		return owned, err
	}
	owned.proposal, err = l.readProposal(rehearsalID, owned.Admission)
	return owned, err
}

func (a ownedAdmission) listAwaitedTeams() []string {
	return a.rules.ListOwners(a.rules.ListAwaitedServices(a.proposal, a.proposal.Submitter))
}

// checkOwnedStart is the owners' part of the gate. It also covers the rollouts that the start would abort.
func (l *leaderState) checkOwnedStart(ctx context.Context, owned ownedAdmission, caller access.Caller, supersedes bool) error {
	if err := owned.rules.CheckStart(owned.proposal, caller); err != nil || !supersedes {
		return err
	}
	for _, id := range owned.LockingRollouts {
		if err := l.checkRolloutOwner(ctx, caller, id); err != nil {
			return err
		}
	}
	return nil
}

// restrictToOwnedLocks follows passGate, during which further rollouts can take locks. It refuses unless caller owns
// those that the start would now abort, and lets the start abort no later one.
func (a *startAttempt) restrictToOwnedLocks(ctx context.Context, caller access.Caller) error {
	rules, err := a.readRules()
	if err != nil || !rules.HasTeams() {
		return err
	}
	a.request.Supersede, a.request.SupersedeOnly = len(a.locks) > 0, nil
	for _, lock := range a.locks {
		if slices.Contains(a.request.SupersedeOnly, lock.Rollout.ID) {
			continue
		}
		if err := a.checkRolloutOwner(ctx, caller, lock.Rollout.ID); err != nil {
			return err
		}
		a.request.SupersedeOnly = append(a.request.SupersedeOnly, lock.Rollout.ID)
	}
	return nil
}

func (l *leaderState) getAdmissionWithOwners(r *http.Request) (*api.Admission, error) {
	owned, err := l.readOwnedAdmission(r.Context(), r.PathValue("id"))
	if err != nil || !owned.rules.HasTeams() {
		return owned.Admission, err
	}
	caller, ownership := convertCaller(getCaller(r)), &api.Ownership{AwaitedTeams: owned.listAwaitedTeams()}
	for _, approver := range owned.proposal.Approvers {
		ownership.ApprovedBy = append(ownership.ApprovedBy, approver.Name)
	}
	if err := owned.rules.CheckApproval(owned.proposal, caller); err != nil {
		ownership.ApprovalRefusal = err.Error()
	}
	if err := l.checkOwnedStart(r.Context(), owned, caller, true); err != nil {
		ownership.StartRefusal = err.Error()
	}
	owned.Ownership = ownership
	return owned.Admission, nil
}

// startAsOwner is startRollout behind the owners' part of the gate.
func (l *leaderState) startAsOwner(r *http.Request) (api.Rollout, error) {
	request, err := decodeBody[api.RolloutRequest](r)
	if err != nil {
		return api.Rollout{}, err
	}
	rules, err := l.readRules()
	if err != nil {
		return api.Rollout{}, err
	}
	if caller := convertCaller(getCaller(r)); request.Incident != "" && !rules.HasTeams() && caller.Role != api.RoleOperator {
		return api.Rollout{}, api.Errorf(api.CodeForbidden, "%q may not declare an incident: that needs an operator, or a team of the policy that owns the service", caller.Name)
	}
	ctx := r.Context()
	// The first attempt of a retry has consumed the approvals.
	if _, err := l.describeRollout(ctx, getKeyDigest(r)[:rehearsalIDLength], false); err == nil || !rules.HasTeams() {
		return l.startRollout(r)
	}
	owned, err := l.readOwnedAdmission(ctx, request.Rehearsal)
	if err == nil {
		err = l.checkOwnedStart(ctx, owned, convertCaller(getCaller(r)), request.Supersede)
	}
	if err != nil {
		return api.Rollout{}, err
	}
	started, err := l.startRollout(r)
	if err != nil || request.DryRun || len(owned.proposal.Approvers) == 0 {
		return started, err
	}
	err = l.callLedger(context.WithoutCancel(ctx), func(ctx context.Context) error {
		return l.ledger.DeleteConsents(ctx, getRequestID(r), owned.ApprovalKey)
	})
	if err != nil {
		l.logger.Warn("the owners' approvals of a started rollout stay valid until they expire", "rollout", started.ID, "error", err)
	}
	return started, nil
}
