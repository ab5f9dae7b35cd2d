package rollouts

import (
	"context"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// CheckRolloutOwner refuses unless caller is an operator, or owns every service of the rollout.
func (s *Service) CheckRolloutOwner(ctx context.Context, caller access.Caller, rolloutID string) error {
	if caller.Role == api.RoleOperator {
		return nil
	}
	rules, services, err := s.readOwnedServices(ctx, rolloutID)
	if err != nil {
		return err
	}
	return rules.CheckOwner(caller, "decide on rollout "+rolloutID, services)
}

// DescribeOwnership returns the owners of a rollout, and whether CheckRolloutOwner would accept caller.
func (s *Service) DescribeOwnership(ctx context.Context, caller access.Caller, rolloutID string) (api.RolloutOwnership, error) {
	rules, services, err := s.readOwnedServices(ctx, rolloutID)
	return api.RolloutOwnership{Teams: rules.ListOwners(services), IsOwner: rules.CheckOwner(caller, "", services) == nil}, err
}

// readOwnedServices returns the services that a caller must own to decide on a rollout.
func (s *Service) readOwnedServices(ctx context.Context, rolloutID string) (rules access.Rules, services []string, err error) {
	if rules, err = s.ledger.ReadRules(); err != nil {
		return rules, nil, err
	}
	document, err := s.DescribeRollout(ctx, rolloutID, false)
	if err != nil {
		return rules, nil, err
	}
	proposal, err := s.ReadProposal(document.Rehearsal, &api.Admission{})
	if err != nil {
		return rules, nil, err
	}
	return rules, proposal.ChangedServices, nil
}

// ReadProposal returns a rehearsal's proposal, with the risks and the approvers of admission.
func (s *Service) ReadProposal(rehearsalID string, admission *api.Admission) (proposal *access.Proposal, err error) {
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		record, err := rehearsalrecord.Read(view, rehearsalID)
		if err != nil {
			return err
		}
		proposal = rehearsalrecord.NewProposal(record)
		proposal.RiskedServices = admission.ApprovalServices
		for _, consent := range view.ListConsents(admission.ApprovalKey, time.Now()) {
			proposal.Approvers = append(proposal.Approvers, access.Caller{Name: consent.Name, Role: api.Role(consent.Role), Teams: consent.Teams})
		}
		return nil
	})
	return proposal, err
}
