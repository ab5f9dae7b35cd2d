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
	rules, err := s.ledger.ReadRules()
	if err != nil {
		return err
	}
	document, err := s.DescribeRollout(ctx, rolloutID, false)
	if err != nil {
		return err
	}
	proposal, err := s.ReadProposal(document.Rehearsal, &api.Admission{})
	if err != nil {
		return err
	}
	return rules.CheckOwner(caller, "decide on rollout "+rolloutID, proposal.ChangedServices)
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
