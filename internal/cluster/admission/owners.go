package admission

import (
	"context"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/rollouts"
)

// ownedAdmission is the gate's answer for a rehearsal, with what the policy's teams decide on.
type ownedAdmission struct {
	*api.Admission
	rules    access.Rules
	proposal *access.Proposal
}

func (s *Service) readOwnedAdmission(ctx context.Context, rehearsalID string) (owned ownedAdmission, err error) {
	if owned.rules, err = s.ledger.ReadRules(); err != nil {
		return owned, err
	}
	if owned.Admission, err = s.describeAdmission(ctx, rehearsalID); err != nil {
		return owned, err
	}
	owned.proposal, err = s.rollouts.ReadProposal(rehearsalID, owned.Admission)
	return owned, err
}

func (a ownedAdmission) listAwaitedTeams() []string {
	return a.rules.ListOwners(a.rules.ListAwaitedServices(a.proposal, a.proposal.Submitter))
}

// checkOwnedStart is the owners' part of the gate. It also covers the rollouts that the start would abort.
func (s *Service) checkOwnedStart(ctx context.Context, owned ownedAdmission, caller access.Caller, supersedes bool) error {
	if err := owned.rules.CheckStart(owned.proposal, caller); err != nil || !supersedes {
		return err
	}
	for _, id := range owned.LockingRollouts {
		if err := s.rollouts.CheckRolloutOwner(ctx, caller, id); err != nil {
			return err
		}
	}
	return nil
}

// restrictToOwnedLocks follows passGate, during which further rollouts can take locks. It refuses unless caller owns
// those that the start would now abort, and lets the start abort no later one.
func (a *startAttempt) restrictToOwnedLocks(ctx context.Context, caller access.Caller) error {
	rules, err := a.ledger.ReadRules()
	if err != nil || !rules.HasTeams() {
		return err
	}
	a.request.Supersede, a.request.SupersedeOnly = len(a.locks) > 0, nil
	for _, lock := range a.locks {
		if slices.Contains(a.request.SupersedeOnly, lock.Rollout.ID) {
			continue
		}
		if err := a.rollouts.CheckRolloutOwner(ctx, caller, lock.Rollout.ID); err != nil {
			return err
		}
		a.request.SupersedeOnly = append(a.request.SupersedeOnly, lock.Rollout.ID)
	}
	return nil
}

// GetAdmission returns what the gate and the owners' rules would say to the caller's start of rehearsal id.
func (s *Service) GetAdmission(ctx context.Context, id string) (*api.Admission, error) {
	owned, err := s.readOwnedAdmission(ctx, id)
	if err != nil || !owned.rules.HasTeams() {
		return owned.Admission, err
	}
	caller, ownership := access.GetCaller(ctx), &api.Ownership{AwaitedTeams: owned.listAwaitedTeams()}
	for _, approver := range owned.proposal.Approvers {
		ownership.ApprovedBy = append(ownership.ApprovedBy, approver.Name)
	}
	if err := owned.rules.CheckApproval(owned.proposal, caller); err != nil {
		ownership.ApprovalRefusal = err.Error()
	}
	if err := s.checkOwnedStart(ctx, owned, caller, true); err != nil {
		ownership.StartRefusal = err.Error()
	}
	owned.Ownership = ownership
	return owned.Admission, nil
}

// StartAsOwner is startRollout behind the owners' part of the gate.
func (s *Service) StartAsOwner(ctx context.Context, call rollouts.Call, request api.RolloutRequest) (api.Rollout, error) {
	rules, err := s.ledger.ReadRules()
	if err != nil {
		return api.Rollout{}, err
	}
	if caller := access.GetCaller(ctx); request.Incident != "" && !rules.HasTeams() && caller.Role != api.RoleOperator {
		return api.Rollout{}, api.Errorf(api.CodeForbidden, "%q may not declare an incident: that needs an operator, or a team of the policy that owns the service", caller.Name)
	}
	// The first attempt of a retry has consumed the approvals.
	if _, err := s.rollouts.DescribeRollout(ctx, call.RolloutID, false); err == nil || !rules.HasTeams() {
		return s.startRollout(ctx, call, request)
	}
	owned, err := s.readOwnedAdmission(ctx, request.Rehearsal)
	if err == nil {
		err = s.checkOwnedStart(ctx, owned, access.GetCaller(ctx), request.Supersede)
	}
	if err != nil {
		return api.Rollout{}, err
	}
	started, err := s.startRollout(ctx, call, request)
	if err != nil || request.DryRun || len(owned.proposal.Approvers) == 0 {
		return started, err
	}
	err = s.ledger.CallWithTimeout(context.WithoutCancel(ctx), func(ctx context.Context) error {
		return s.ledger.DeleteConsents(ctx, call.RequestID, owned.ApprovalKey)
	})
	if err != nil {
		s.logger.Warn("the owners' approvals of a started rollout stay valid until they expire", "rollout", started.ID, "error", err)
	}
	return started, nil
}
