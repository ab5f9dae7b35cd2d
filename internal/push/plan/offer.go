package plan

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/kobaltline/twin/controller"
)

// Offer holds the hosts from which a rollout's pusher chooses the next stage. It is valid until the State changes.
type Offer struct {
	// Observed is the pusher's view. Its times are on Progress.Clock.
	Observed controller.Rollout
	builder  *stageBuilder
	// groups has the order of Observed.Groups.
	groups []offeredGroup
}

// offeredGroup is the eligible hosts of one service in one zone.
type offeredGroup struct {
	staging *lock
	hosts   []*hostState
}

// BuildOffer returns the offer for the next stage of a forward rollout. usage must not include that stage.
func (s *State) BuildOffer(rolloutID string, usage *Usage) *Offer {
	rollout := s.rollouts[rolloutID]
	offer := &Offer{builder: usage.newStageBuilder(rollout), Observed: controller.Rollout{
		StagesStarted: s.countPassedStages(rollout), MaxServiceShare: int64(s.policy.MaxServicePercent / 100),
		MaxStageHosts: max(1, min(s.policy.MaxStageHosts, s.policy.MaxActiveHosts-len(usage.isTaken))),
	}}
	// Before a repeated stage, the pusher sees the step before that one, whose bake is long over.
	if stage := s.findLastStage(rolloutID); stage != nil && !s.needsEvidence(rollout) {
		offer.Observed.AppliedAt = stage.PhaseStart.Milliseconds()
	}
	hostCount := s.countTargetHosts(rollout)
	for _, step := range rollout.Plan {
		bake := max(step.Bake.Standard(), s.policy.MinBake)
		offer.Observed.Stages = append(offer.Observed.Stages, controller.Stage{Budget: step.Budget.CountHosts(hostCount), Bake: bake.Milliseconds()})
	}
	zoneIndexes := map[string]int{}
	for index := range rollout.targets {
		if rollout.targets[index].Service != "" {
			offer.addService(&lock{rollout, &rollout.targets[index]}, zoneIndexes)
		}
	}
	return offer
}

// addService offers the healthy candidates if the service can spare any, and otherwise those that are down, so that a fix can proceed.
func (o *Offer) addService(staging *lock, zoneIndexes map[string]int) {
	state, service, zones := o.builder.state, o.builder.state.services[staging.Service], staging.listZones()
	summary, spareCount := state.getSummary(service), o.builder.countSpareHosts(service, zones)
	candidates := slices.DeleteFunc(slices.Clone(summary.connected), func(host *hostState) bool {
		return o.builder.isTaken[host.Name] || !state.isCandidate(host, staging)
	})
	hasRequired := func(presence Presence) bool {
		return slices.ContainsFunc(candidates, func(host *hostState) bool {
			return host.presence == presence && staging.rollout.requiresHost(host.Host)
		})
	}
	hasHealthy := slices.ContainsFunc(candidates, func(host *hostState) bool { return host.presence == PresenceHealthy })
	eligible := PresenceUnhealthy
	if spareCount > 0 && hasHealthy && (hasRequired(PresenceHealthy) || !hasRequired(PresenceUnhealthy)) {
		eligible = PresenceHealthy
	}
	byZone, firstIndex, size, serviceIndex := map[string][]*hostState{}, len(o.groups), 0, 0
	for _, host := range candidates {
		if host.presence == eligible {
			byZone[host.Zone] = append(byZone[host.Zone], host)
		}
	}
	if firstIndex > 0 {
		serviceIndex = o.Observed.Groups[firstIndex-1].Service + 1
	}
	for _, zone := range slices.Sorted(maps.Keys(summary.zoneSizes)) {
		if len(zones) > 0 && !slices.Contains(zones, zone) {
			continue
		}
		if _, found := zoneIndexes[zone]; !found {
			zoneIndexes[zone] = len(zoneIndexes)
		}
		hostCount := summary.zoneSizes[zone]
		o.groups, size = append(o.groups, offeredGroup{staging, byZone[zone]}), size+hostCount
		o.Observed.Groups = append(o.Observed.Groups, controller.HostGroup{Service: serviceIndex, Zone: zoneIndexes[zone], Hosts: hostCount, Updated: hostCount - len(byZone[zone])})
	}
	if eligible == PresenceHealthy && size > 0 {
		o.Observed.Groups[firstIndex].Reserved = state.policy.countServiceBudget(size) - spareCount
	}
}

// PlanStage returns the stage that a valid decision of the pusher gives within the limits, or nil if it has no host.
func (o *Offer) PlanStage(decision *controller.Decision) *Step {
	state, rollout := o.builder.state, o.builder.rollout
	// The required hosts come first. The order is otherwise pseudo-random, so that it has nothing in common with that of
	// a scale-down, and no host is the canary of every rollout.
	getRank := func(host *hostState) uint64 {
		rank := xxhash.Sum64String(host.Name) * (2*rollout.Sequence + 1) >> 1
		if !rollout.requiresHost(host.Host) {
			rank |= 1 << 63
		}
		return rank
	}
	for _, action := range decision.Actions {
		if action.Kind != controller.Push {
			continue
		}
		group := o.groups[action.Target]
		slices.SortFunc(group.hosts, func(a, b *hostState) int { return cmp.Compare(getRank(a), getRank(b)) })
		for _, host := range group.hosts[:min(action.Count, len(group.hosts))] {
			if write := state.planCandidate(host, group.staging); write != nil {
				o.builder.tryWrite(write)
			}
		}
	}
	if len(o.builder.writes) == 0 {
		return nil
	}
	step := &Step{Kind: StepStage, Rollout: rollout.ID, Writes: o.builder.writes, PusherState: decision.State}
	step.Footprint = state.computeFootprint(step)
	return step
}

// ReverseByPusher reverses a forward rollout whose pusher has decided so.
func (d *Decision) ReverseByPusher(rolloutID string) {
	d.reverseRollout(rolloutID, "", "the pusher decided to roll back")
}
