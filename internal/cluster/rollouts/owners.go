package rollouts

import (
	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// CheckRolloutOwner refuses unless caller is an operator, or owns every service of the rollout.
func (s *Service) CheckRolloutOwner(caller access.Caller, rolloutID string) error {
	if caller.Role == api.RoleOperator {
		return nil
	}
	rules, services, err := s.readOwnedServices(rolloutID)
	if err != nil {
		return err
	}
	return rules.CheckOwner(caller, "decide on rollout "+rolloutID, services)
}

// DescribeOwnership returns the owners of a rollout, and whether CheckRolloutOwner would accept caller.
func (s *Service) DescribeOwnership(caller access.Caller, rolloutID string) (api.RolloutOwnership, error) {
	rules, services, err := s.readOwnedServices(rolloutID)
	return api.RolloutOwnership{Teams: rules.ListOwners(services), IsOwner: rules.CheckOwner(caller, "", services) == nil}, err
}

// readOwnedServices returns the services that a caller must own to decide on a rollout. It needs no linearizable read,
// because the request's authentication has made one.
func (s *Service) readOwnedServices(rolloutID string) (rules access.Rules, services []string, err error) {
	if rules, err = s.ledger.ReadRules(); err != nil {
		return rules, nil, err
	}
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		rollout, err := records.ReadRollout(view, rolloutID)
		if err != nil {
			return err
		}
		details := records.DecodeDetails(rollout)
		if services = []string{details.Workload}; details.Workload != "" {
			return nil
		}
		record, err := rehearsalrecord.Read(view, details.Rehearsal)
		if err == nil {
			services = rehearsalrecord.NewProposal(view, record).ChangedServices
		}
		return err
	})
	return rules, services, err
}
