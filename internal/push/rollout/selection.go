package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/kobaltline/twin/controller"
)

// waitingForBudget precedes, in Rollout.WaitingFor, the limit that keeps the next stage from starting.
const waitingForBudget = "budget: "

// selection chooses the hosts of one stage, within the budgets and what their services can spare.
type selection struct {
	*hostInventory
	proposal *Proposal
	budget   *Budget
	// relisted holds the unconfirmed hosts that the stage lists again.
	relisted []HostRecord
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
	proposal.OtherZoneSizes = hosts.countOtherZoneSizes()
	s := &selection{hostInventory: hosts, proposal: proposal}
	s.fitUnconfirmedHosts()
	s.budget = NewBudget(hosts.Rollout, hosts.Policy, proposal, hosts.Open, s.relisted)
	return s
}

// hasReleasedHosts reports whether unconfirmed hosts have lost their share of the budgets.
func (c *hostInventory) hasReleasedHosts() bool {
	return len(c.unconfirmed) > 0 && len(c.Rollout.Charged) == 0
}

// fitUnconfirmedHosts lists those unconfirmed hosts again that fit into the next stage, and adds the others to proposal.Departed,
// which makes them candidates of later stages. A scale-down, failed hosts or a new policy may have lowered the budget since they were listed.
func (s *selection) fitUnconfirmedHosts() {
	open := s.Open
	if s.hasReleasedHosts() {
		// The ledger makes released hosts wait until the stages of other rollouts end.
		open = nil
	}
	s.budget = NewBudget(s.Rollout, s.Policy, s.proposal, open, nil)
	plannedHostCount, departed := s.budget.StageHosts, slices.Clone(s.proposal.Departed)
	for _, record := range s.unconfirmed {
		isDown := s.Agents.ByName[record.Name].GetUnavailable()
		s.budget.StageHosts = plannedHostCount
		if isDown && s.mayExceedPlan() {
			s.budget.StageHosts = s.Policy.MaxStageHosts
		}
		if serviceIndex, _ := slices.BinarySearch(s.Rollout.Services, record.Service); s.chargeHost(s.services[serviceIndex], isDown) {
			s.relisted = append(s.relisted, record)
		} else {
			departed = append(departed, record.Name)
		}
	}
	slices.Sort(departed)
	s.proposal.Departed = departed
}

// mayExceedPlan reports whether only the policy limits the stage's hosts that are down. The ledger raises
// the budget of a reverse stage by those hosts, but not by released ones beside them.
func (s *selection) mayExceedPlan() bool { return s.Rollout.IsReversing && !s.hasReleasedHosts() }

// isBlockingRollback reports whether the rollback of another rollout waits for a budget of which the current stage holds a share.
func (c *hostInventory) isBlockingRollback() bool {
	activeCount := 0
	for index := range c.Open {
		for _, count := range c.Open[index].Charged {
			activeCount += count
		}
	}
	isCharged := func(service string) bool { return c.Rollout.Charged[service] > 0 }
	return slices.ContainsFunc(c.Open, func(other Rollout) bool {
		return other.ID != c.Rollout.ID && other.IsReversing && strings.HasPrefix(other.WaitingFor, waitingForBudget) &&
			(activeCount >= c.Policy.MaxActiveHosts || slices.ContainsFunc(other.Services, isCharged))
	})
}

// checkSpareHost returns an error if unavailable hosts leave no room in max_service_percent for one more
// healthy host, among the service's target hosts or among all of its hosts.
func (s *selection) checkSpareHost(service *serviceInventory) error {
	checkGroup := func(size, chargedCount, unavailableCount int) error {
		if unavailableCount == 0 || chargedCount+unavailableCount < s.Policy.CountServiceBudget(size) {
			return nil
		}
		return fmt.Errorf("%d of the %d hosts of service %q are unhealthy or cut off, which uses up max_service_percent",
			unavailableCount, size, service.name)
	}
	size := s.proposal.ServiceSizes[service.name]
	return cmp.Or(checkGroup(size, s.budget.countChargedHosts(service.name), service.unavailableCount),
		checkGroup(size+service.otherZonesSize, s.budget.serviceCounts[service.name], service.unavailableCount+service.otherZonesUnavailableCount))
}

// chargeHost reports whether one more host of service fits. One that is already down costs its service nothing.
func (s *selection) chargeHost(service *serviceInventory, isDown bool) bool {
	var err error
	if !isDown {
		err = s.checkSpareHost(service)
	}
	if err == nil {
		err = s.budget.ChargeHost(service.name)
	}
	s.refusal = cmp.Or(s.refusal, err)
	return err == nil
}

// addHost lists a host if it fits.
func (s *selection) addHost(member Member, service *serviceInventory, isDown bool) {
	if !s.chargeHost(service, isDown) {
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
	case len(s.proposal.Hosts) > 0 || s.stoppedCount > 0 && len(s.relisted) > 0:
		s.proposal.Action = ActionStage
	case s.refusal != nil:
		s.proposal.WaitingFor = waitingForBudget + s.refusal.Error()
		if s.blocked.count > 0 {
			s.proposal.WaitingFor += "; also " + s.describeBlockedHosts()
		}
	default:
		s.proposal.WaitingFor = "the pusher's next stage; other rollouts or unconfirmed hosts may hold the budget"
	}
}

// sortCandidates puts the required hosts first, and those that failed to write most recently last. The order is otherwise
// pseudo-random, so that it has nothing in common with that of a scale-down, and no host is the canary of every rollout.
func (s *selection) sortCandidates(candidates []*observedHost) {
	getRank := func(host *observedHost) uint64 {
		rank := (xxhash.Sum64String(host.record.Name) * (2*s.Rollout.Sequence + 1)) >> 1
		if !s.isRequired(host) {
			rank |= 1 << 63
		}
		return rank
	}
	slices.SortFunc(candidates, func(a, b *observedHost) int {
		return cmp.Or(cmp.Compare(s.getWriteFailureRank(a), s.getWriteFailureRank(b)), cmp.Compare(getRank(a), getRank(b)))
	})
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
		if s.mayExceedPlan() {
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
	if err := s.checkSpareHost(service); err != nil {
		takesHealthy = false
		if s.refusal == nil && hasRequired(true) {
			s.refusal = err
		}
	}
	reservedCount = s.budget.countChargedHosts(service.name)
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
