package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/kobaltline/twin/controller"
)

// selection chooses the hosts of one stage, within the budgets and what their services can spare.
type selection struct {
	*hostInventory
	proposal *Proposal
	budget   *Budget
	// refusal is the first reason for which a host was left out.
	refusal error
}

// hostGroup is the candidates of one service in one zone.
type hostGroup = []*observedHost

func newSelection(hosts *hostInventory, proposal *Proposal) *selection {
	proposal.Departed, proposal.Recording = hosts.departed, hosts.Recording.ID
	if proposal.ServiceSizes == nil {
		proposal.ServiceSizes = hosts.countServiceSizes()
	}
	relisted := hosts.unconfirmed
	if hosts.hasReleasedHosts() {
		relisted = fitReleasedHosts(hosts, proposal)
	}
	return &selection{hostInventory: hosts, proposal: proposal, budget: NewBudget(hosts.Rollout, hosts.Policy, proposal, hosts.Open, relisted)}
}

// hasReleasedHosts reports whether unconfirmed hosts have lost their share of the budgets, and must fit into them again.
func (c *hostInventory) hasReleasedHosts() bool {
	return len(c.unconfirmed) > 0 && len(c.Rollout.Charged) == 0
}

// fitReleasedHosts returns the unconfirmed hosts that fit into the next stage, and adds the others to proposal.Departed,
// which makes them candidates of later stages. A scale-down or a new policy may have lowered the budget since they were listed.
// Other rollouts are ignored, because their stages end.
func fitReleasedHosts(hosts *hostInventory, proposal *Proposal) (relisted []HostRecord) {
	budget := NewBudget(hosts.Rollout, hosts.Policy, proposal, nil, nil)
	proposal.Departed = slices.Clone(proposal.Departed)
	for _, record := range hosts.unconfirmed {
		if budget.ChargeHost(record.Service) == nil {
			relisted = append(relisted, record)
		} else {
			proposal.Departed = append(proposal.Departed, record.Name)
		}
	}
	slices.Sort(proposal.Departed)
	return relisted
}

// countSpareHosts returns how many more healthy hosts of service may be touched. Unavailable ones count
// against max_service_percent.
func (s *selection) countSpareHosts(service *serviceInventory) int {
	limit := s.Policy.CountServiceBudget(s.proposal.ServiceSizes[service.name])
	return limit - s.budget.serviceCounts[service.name] - service.unavailableCount
}

func (s *selection) describeUnavailable(service *serviceInventory) error {
	return fmt.Errorf("%d of the %d hosts of service %q are unhealthy or cut off, which uses up max_service_percent",
		service.unavailableCount, service.size, service.name)
}

// addHost lists a host if it fits. One that is already down costs its service nothing.
func (s *selection) addHost(member Member, service *serviceInventory, isDown bool) {
	var err error
	if !isDown && service.unavailableCount > 0 && s.countSpareHosts(service) <= 0 {
		err = s.describeUnavailable(service)
	} else {
		err = s.budget.ChargeHost(service.name)
	}
	s.refusal = cmp.Or(s.refusal, err)
	if err != nil {
		return
	}
	s.proposal.Hosts = append(s.proposal.Hosts, member)
	if isDown {
		service.unavailableCount--
	}
}

func (s *selection) addCandidates(candidates []*observedHost) {
	for _, host := range candidates {
		if s.refusal != nil && s.budget.countRemainingHosts() <= 0 {
			return
		}
		s.addHost(host.record.Member, host.service, host.agent.GetUnavailable())
	}
}

// proposeStage completes the proposal. Hosts that a halt or a reversal stopped need a stage even if it has no other host.
func (s *selection) proposeStage() {
	switch {
	case len(s.proposal.Hosts) > 0 || s.stoppedCount > 0:
		s.proposal.Action = ActionStage
	case s.refusal != nil:
		s.proposal.WaitingFor = fmt.Sprintf("budget: %v", s.refusal)
	default:
		s.proposal.WaitingFor = "the pusher's next stage; other rollouts or unconfirmed hosts may hold the budget"
	}
}

// sortCandidates puts the required hosts first. The order is otherwise pseudo-random, so that it has
// nothing in common with that of a scale-down, and no host is the canary of every rollout.
func (s *selection) sortCandidates(candidates []*observedHost) {
	getRank := func(host *observedHost) uint64 {
		rank := (xxhash.Sum64String(host.record.Name) * (2*s.Rollout.Sequence + 1)) >> 1
		if !s.isRequired(host) {
			rank |= 1 << 63
		}
		return rank
	}
	slices.SortFunc(candidates, func(a, b *observedHost) int { return cmp.Compare(getRank(a), getRank(b)) })
}

// selectWithoutPusher proposes a reverse or catch-up stage. A reverse stage takes the hosts that are down
// first, and as many of them as the policy allows.
func selectWithoutPusher(hosts *hostInventory, proposal *Proposal) {
	var healthy, down []*observedHost
	for _, service := range hosts.services {
		for _, host := range service.candidates {
			if host.agent.GetUnavailable() {
				down = append(down, host)
			} else {
				healthy = append(healthy, host)
			}
		}
	}
	s := newSelection(hosts, proposal)
	s.sortCandidates(healthy)
	s.sortCandidates(down)
	if hosts.Rollout.IsReversing {
		plannedHostCount := s.budget.StageHosts
		// The ledger raises the budget by the hosts that are down, but not by released ones beside them.
		if !hosts.hasReleasedHosts() {
			s.budget.StageHosts = hosts.Policy.MaxStageHosts
		}
		s.addCandidates(down)
		s.budget.StageHosts, proposal.DownHostCount = plannedHostCount, len(proposal.Hosts)
		s.addCandidates(healthy)
	} else {
		s.addCandidates(append(healthy, down...))
	}
	s.proposeStage()
}

// selectEligible returns the candidates of service that a forward stage may take: the healthy ones if the service
// can spare any, and otherwise those that are down, so that a fix can proceed. reservedCount is for HostGroup.Reserved.
func (s *selection) selectEligible(service *serviceInventory) (eligible []*observedHost, reservedCount int) {
	isHealthy := func(host *observedHost) bool { return !host.agent.GetUnavailable() }
	hasRequired := func(expectedHealth bool) bool {
		return slices.ContainsFunc(service.candidates, func(host *observedHost) bool { return s.isRequired(host) && isHealthy(host) == expectedHealth })
	}
	takesHealthy := hasRequired(true) || !hasRequired(false)
	if service.unavailableCount > 0 && s.countSpareHosts(service) <= 0 {
		takesHealthy = false
		if s.refusal == nil && hasRequired(true) {
			s.refusal = s.describeUnavailable(service)
		}
	}
	reservedCount = s.budget.serviceCounts[service.name]
	if takesHealthy {
		reservedCount += service.unavailableCount
	}
	return slices.DeleteFunc(service.candidates, func(host *observedHost) bool { return isHealthy(host) != takesHealthy }), reservedCount
}

// listGroups returns the eligible hosts by service and zone, with the pusher's view of each group.
func (s *selection) listGroups() (groups []hostGroup, observed []controller.HostGroup) {
	zoneIndexes := map[string]int{}
	for serviceIndex, service := range s.services[:len(s.Rollout.Services)] {
		eligible, reservedCount := s.selectEligible(service)
		hostCounts := map[string]int{}
		for index := range service.hosts {
			if host := &service.hosts[index]; host.isCounted {
				hostCounts[host.record.Zone]++
			}
		}
		for _, zone := range slices.Sorted(maps.Keys(hostCounts)) {
			if _, found := zoneIndexes[zone]; !found {
				zoneIndexes[zone] = len(zoneIndexes)
			}
			group := slices.DeleteFunc(slices.Clone(eligible), func(host *observedHost) bool { return host.record.Zone != zone })
			groups = append(groups, group)
			observed = append(observed, controller.HostGroup{
				Service: serviceIndex, Zone: zoneIndexes[zone],
				Hosts: hostCounts[zone], Updated: hostCounts[zone] - len(group), Reserved: reservedCount,
			})
			reservedCount = 0
		}
	}
	return groups, observed
}
