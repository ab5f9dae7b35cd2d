package model

import (
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model/vec"
)

// membershipState is the difference between a service's hosts and the list that its callers hold.
type membershipState struct {
	// hasChange is true if the pusher has not yet pushed a change made at changedAt or later.
	hasChange bool
	changedAt tick
	// staleCount counts removed hosts that callers still list, and that no longer answer.
	staleCount int32
}

// needsMembershipPush reports whether callers learn of membership changes only through the pusher. Otherwise, and in an
// ablation of the pusher, they discover them at once and at no cost.
func (s *service) needsMembershipPush(slot int) bool {
	return s.callerHostCount > 0 && s.getConfig(slot).MembershipPush && !s.shard.isFrozen[controller.RolePusher]
}

func (s *service) addMember(slot int) {
	if s.needsMembershipPush(slot) {
		s.hosts[slot].flags |= flagUnlisted
		s.markMembershipChanged()
	}
}

// removeMember must precede the removal of the host from its slot.
func (s *service) removeMember(slot int) {
	h := &s.hosts[slot]
	if h.phase <= phaseProvisioning || h.has(flagUnlisted) || !s.needsMembershipPush(slot) {
		return
	}
	s.markMembershipChanged()
	if h.has(flagAdmitted) {
		s.draining.addItem(s.shard.now + 1 + ceilTicks(s.getConfig(slot).DrainTime))
	}
}

func (s *service) markMembershipChanged() {
	if !s.membership.hasChange {
		s.membership.hasChange, s.membership.changedAt = true, s.shard.now
		s.controllers[instancePusher].hasChange = true
	}
}

// computeStaleViewErrors returns the fraction of requests that callers send to removed hosts.
func (s *service) computeStaleViewErrors() vec.Float {
	staleCount := s.membership.staleCount
	if staleCount == 0 {
		return 0
	}
	return vec.Divide(staleCount, staleCount+s.counts[classLive]).Mul(convertRatio(spec.One - s.externalShare))
}

// listHosts records that the callers have received the current host list.
func (s *service) listHosts() {
	s.draining = s.draining[:0]
	if s.membership.staleCount > 0 {
		s.membership.staleCount = 0
		s.markCensusChanged()
	}
	for _, slot := range s.listSlots(classUnlisted) {
		s.hosts[slot].flags &^= flagUnlisted
		s.updateHost(slot)
	}
}

func (s *service) startPusherDecision() {
	if !s.controllers[instancePusher].isDue(s.shard.now.toMillis(), 0) {
		return
	}
	d := &s.shard.decider
	input := &d.pusherInput
	input.Now, input.Settings = s.shard.now.toMillis(), s.getImageConfig().getPusherSettings()
	input.Observation = controller.PusherObservation{Membership: input.Observation.Membership[:0]}
	if s.membership.hasChange {
		change := controller.MembershipChange{Service: int(s.id), Since: s.membership.changedAt.toMillis()}
		input.Observation.Membership = append(input.Observation.Membership, change)
	}
	invokeController(s, instancePusher, &d.controllers.Pusher, input)
}

func (s *service) applyPusherDecision(actions *instanceActions) {
	for _, action := range actions[instancePusher] {
		if action.Kind == controller.PushMembership && s.membership.hasChange {
			s.membership.hasChange, s.membership.changedAt = false, 0
			s.recordActivity(noSlot, RecordMembershipPush, ReasonNone).hostCount = s.callerHostCount
			s.sendToPlatform(messagePushRequest, 0, s.callerHostCount, 0)
		}
	}
}
