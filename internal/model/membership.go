package model

import (
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/model/vec"
)

// minPushTicks is the time that ticks add to even an immediate push: one until the pusher decides, and one for delivery.
const minPushTicks = 2

// membershipState is the difference between a service's hosts and the list that its callers hold.
type membershipState struct {
	// hasChange is true if the pusher has not yet pushed a change made at changedAt or later.
	hasChange bool
	changedAt tick
	// nextStaleAt is the next removedHost.staleAt, as of the latest finishTotals.
	nextStaleAt tick
}

// removedHost is a host that callers still list. From staleAt on, it no longer answers.
type removedHost struct{ removedAt, staleAt tick }

// needsMembershipPush reports whether callers learn of membership changes only through the pusher. Otherwise, and in an
// ablation of the pusher, they discover them at once and at no cost.
func (s *service) needsMembershipPush(slot int) bool {
	return s.callerHostCount > 0 && s.getConfig(slot).MembershipPush && !s.shard.isFrozen[controller.RolePusher]
}

func (s *service) addMember(slot int) {
	if s.needsMembershipPush(slot) {
		s.hosts[slot].flags |= flagUnlisted
		s.hosts[slot].joinedAt = s.shard.now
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
		removed := removedHost{s.shard.now, s.shard.now + minPushTicks + ceilTicks(s.getConfig(slot).DrainTime)}
		s.removedHosts = append(s.removedHosts, removed)
	}
}

func (s *service) markMembershipChanged() {
	if !s.membership.hasChange {
		s.membership.hasChange, s.membership.changedAt = true, s.shard.now
		s.controllers[instancePusher].hasChange = true
	}
}

// updateStaleViews returns the fraction of requests that callers send to removed hosts that no longer answer.
func (s *service) updateStaleViews() vec.Float {
	var staleCount int32
	s.membership.nextStaleAt = neverTick
	for _, removed := range s.removedHosts {
		if removed.staleAt <= s.shard.now {
			staleCount++
		} else {
			s.membership.nextStaleAt = min(s.membership.nextStaleAt, removed.staleAt)
			s.touch()
		}
	}
	if staleCount == 0 {
		return 0
	}
	return vec.Divide(staleCount, staleCount+s.counts[classLive]).Mul(convertRatio(spec.One - s.externalShare))
}

// listHosts records that the callers have received the host list of tick pushedAt. The pusher took that list after the
// tick's new hosts had started, and before the autoscaler's removals.
func (s *service) listHosts(pushedAt tick) {
	if len(s.removedHosts) > 0 {
		s.removedHosts = slices.DeleteFunc(s.removedHosts, func(removed removedHost) bool { return removed.removedAt < pushedAt })
		s.markTotalsChanged()
	}
	for _, slot := range s.listSlots(classUnlisted) {
		if h := &s.hosts[slot]; h.joinedAt <= pushedAt {
			h.flags &^= flagUnlisted
			s.updateHost(slot)
		}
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
		// A change counts from the middle of its tick, which rounds the debounce to the nearest count of ticks.
		change := controller.MembershipChange{Service: int(s.id), Since: s.membership.changedAt.toMillis() + int64(TickLength)/2}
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
