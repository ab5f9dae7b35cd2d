package admission

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// describedAdmission is the gate's answer for a rehearsal, with what the policy's teams decide on.
type describedAdmission struct {
	*api.Admission
	rules    access.Rules
	proposal *access.Proposal
	// approvalKey identifies the change together with its old values. It is empty if no approval could lead to a start.
	approvalKey string
	// driftDigest is the result of computeDriftDigest.
	driftDigest string
}

// readOwners returns only the rules, and a proposal without risks and consents.
func (s *Service) readOwners(rehearsalID string) (described describedAdmission, err error) {
	if described.rules, err = s.ledger.ReadRules(); err != nil {
		return described, err
	}
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		record, err := rehearsalrecord.Read(view, rehearsalID)
		if err == nil {
			described.proposal = rehearsalrecord.NewProposal(view, record)
		}
		return err
	})
	return described, err
}

func (a describedAdmission) listAwaitedTeams() []string {
	return a.rules.ListOwners(a.rules.ListAwaitedServices(a.proposal, a.proposal.Submitter))
}

// checkLockOwner refuses unless caller owns the rollouts that a start would abort.
func (s *Service) checkLockOwner(admission *api.Admission, caller access.Caller) error {
	for _, id := range admission.LockingRollouts {
		if err := s.rollouts.CheckRolloutOwner(caller, id); err != nil {
			return err
		}
	}
	return nil
}

// restrictToOwnedLocks follows passGate, during which further rollouts can take locks. It refuses unless caller owns
// those that the start would now abort, and lets the start abort no later one.
func (a *startAttempt) restrictToOwnedLocks(caller access.Caller) error {
	if !a.rules.HasTeams() {
		return nil
	}
	a.request.Supersede, a.request.SupersedeOnly = len(a.locks) > 0, nil
	for _, lock := range a.locks {
		if slices.Contains(a.request.SupersedeOnly, lock.Rollout.ID) {
			continue
		}
		if err := a.rollouts.CheckRolloutOwner(caller, lock.Rollout.ID); err != nil {
			return err
		}
		a.request.SupersedeOnly = append(a.request.SupersedeOnly, lock.Rollout.ID)
	}
	return nil
}

// GetAdmission returns what the gate and the owners' rules would say to the caller's start of rehearsal id.
func (s *Service) GetAdmission(ctx context.Context, id string) (*api.Admission, error) {
	owned, err := s.describeAdmission(ctx, id)
	if err != nil || !owned.rules.HasTeams() {
		return owned.Admission, err
	}
	caller, ownership := access.GetCaller(ctx), &api.Ownership{AwaitedTeams: owned.listAwaitedTeams()}
	for _, consent := range owned.rules.ListValidConsents(owned.proposal) {
		ownership.ApprovedBy = append(ownership.ApprovedBy, consent.Name)
	}
	if err := owned.rules.CheckApproval(owned.proposal, caller); err != nil {
		ownership.ApprovalRefusal = err.Error()
	}
	startRefusal := owned.rules.CheckOtherOwners(owned.proposal, caller)
	if risks := owned.rules.ListUnapprovedRisks(owned.proposal); startRefusal == nil && len(risks) > 0 {
		startRefusal = errors.New(owned.rules.DescribeMissingApproval(risks))
	}
	if err := cmp.Or(startRefusal, s.checkLockOwner(owned.Admission, caller)); err != nil {
		ownership.StartRefusal = err.Error()
	}
	owned.Ownership = ownership
	return owned.Admission, nil
}

// checkStarter refuses a caller who may not make request, whatever the gate would say. checkAdmission checks the owners again.
func (s *Service) checkStarter(ctx context.Context, request api.RolloutRequest) error {
	caller := access.GetCaller(ctx)
	rules, err := s.ledger.ReadRules()
	if err == nil && request.Incident != "" {
		err = rules.CheckIncident(caller)
	}
	if err != nil || !rules.HasTeams() {
		return err
	}
	owned, err := s.readOwners(request.Rehearsal)
	if err == nil {
		err = rules.CheckStarter(owned.proposal, caller)
	}
	if err != nil || !request.Supersede {
		return err
	}
	if owned, err = s.describeAdmission(ctx, request.Rehearsal); err != nil {
		return err
	}
	return s.checkLockOwner(owned.Admission, caller)
}
