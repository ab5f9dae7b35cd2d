package model

import (
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/sim"
)

const (
	// drainTicks is how long a removed host still answers callers that list it.
	drainTicks = tick(3 * spec.Minute / spec.Duration(TickLength))
	// The restarts of one reload are spread over rollingRestartFactor times the recorded
	// startup_time, at least minRollingRestart. The pace does not wait for hosts to be ready.
	rollingRestartFactor = 6
	minRollingRestart    = 4 * spec.Minute
)

// membershipState is the difference between a service's hosts and the list that its callers hold.
type membershipState struct {
	// hasChange is true if the pusher has not yet pushed a change made at changedAt or later.
	hasChange bool
	changedAt tick
	// staleCount counts removed hosts that callers still list. Calls to them fail from staleAt on.
	staleCount int32
	staleAt    tick
}

// needsMembershipPush reports whether callers learn of membership changes only through the pusher.
// Otherwise, and in an ablation of the pusher, they discover them at once and at no cost.
func (s *service) needsMembershipPush(slot int) bool {
	return len(s.prepared.callers) > 0 && s.getConfig(slot).MembershipPush && !s.run.isFrozen[controller.RolePusher]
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
		if s.membership.staleCount == 0 {
			s.membership.staleAt = s.step.now + drainTicks
		}
		s.membership.staleCount++
	}
}

func (s *service) markMembershipChanged() {
	if !s.membership.hasChange {
		s.membership.hasChange, s.membership.changedAt = true, s.step.now
		s.controllers[instancePusher].hasChange = true
	}
}

// computeStaleViewErrors returns the fraction of requests that callers send to removed hosts.
func (s *service) computeStaleViewErrors() fixed.Value {
	stale := s.membership.staleCount
	if stale == 0 || s.step.now < s.membership.staleAt {
		return 0
	}
	return fixed.FromFraction(stale, stale+s.census.counts[classLive]).Mul(fixed.One - s.prepared.externalShare)
}

func (s *service) startPusherDecision() {
	instance := &s.controllers[instancePusher]
	if !s.canDecide(controller.RolePusher) || !instance.isDue(s.step.now, 0) {
		return
	}
	input := &s.step.pusherInput
	input.Settings, input.Observation.Membership = s.getImageConfig().getPusherSettings(), input.Observation.Membership[:0]
	if s.membership.hasChange {
		change := controller.MembershipChange{Service: s.index, Since: s.membership.changedAt.toMillis()}
		input.Observation.Membership = append(input.Observation.Membership, change)
	}
	invokeController(s.step.ctx, s.prepareInstance(instancePusher), &s.run.controllers.Pusher, controller.RolePusher, s.random, input)
}

func (s *service) applyPusherActions(actions []controller.Action) {
	for _, action := range actions {
		if action.Kind == controller.PushMembership && s.membership.hasChange {
			s.membership.hasChange, s.membership.changedAt = false, 0
			s.countActivity(RecordMembershipPush, ReasonNone).HostCount = int(s.prepared.callerHostCount)
			s.step.ctx.Send(s.run.GetDistributorLP(), controlDelay, messagePushRequest, sim.Payload{})
		}
	}
}

// listHosts records that the callers have received the current host list.
func (s *service) listHosts() {
	s.membership.staleCount, s.membership.staleAt = 0, 0
	for slot := range s.census.listSlots(classUnlisted) {
		s.hosts[slot].flags &^= flagUnlisted
		s.markHostChanged(slot)
	}
}

// reloadHosts applies the membership push of a callee: a hot reload in this tick, or a rolling
// restart, as each host's config says.
func (s *service) reloadHosts(source int, pushTime sim.Time) {
	activity := Activity{Kind: RecordReload, Source: source, SourceTime: pushTime}
	s.step.hotReload, s.step.isReloading = activity, true
	if !s.epoch.hasRestartReload {
		return
	}
	for slot := range s.hosts {
		if s.hosts[slot].phase == phaseRunning && s.getConfig(slot).Reload == spec.ReloadRestart {
			s.scheduleRestart(slot, s.getRollingDelay(slot))
			activity.HostCount++
		}
	}
	if activity.HostCount > 0 {
		s.step.activities = append(s.step.activities, activity)
	}
}

// getRollingDelay returns the time until a slot's next turn to restart. Turns recur at fixed times,
// so overlapping reloads restart no more hosts at once than a single one.
func (s *service) getRollingDelay(slot int) tick {
	slotCount, period := len(s.prepared.slots), s.prepared.rollingRestartTicks
	turn := tick(slot%slotCount*int(period)/slotCount + slot/slotCount)
	return 1 + (turn+period-s.step.now%period)%period
}

// traceHotReload records a callee's membership push if it had an effect that a controller can see.
func (s *service) traceHotReload() {
	if s.step.hotReload.Kind != RecordReload || (!s.epoch.hasMeasuredReload && len(s.step.overloadedSlots) == 0) {
		return
	}
	config := s.getMajorityConfig()
	if config.measuredReloadingCost != config.cost || (config.reloadingCost != config.cost && len(s.step.overloadedSlots) > 0) {
		s.step.hotReload.HostCount = int(s.census.counts[classLive])
		s.step.activities = append(s.step.activities, s.step.hotReload)
	}
}
