package model

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/sim"
)

// injectFaults applies this tick's scenario faults and recorded host failures.
func (s *service) injectFaults() {
	now := s.step.now
	if now == 0 {
		s.applyInitialConfig()
	}
	if now >= s.epoch.end {
		s.enterEpoch(s.epoch)
	} else if now == 0 && len(s.epoch.onsets) > 0 {
		s.enterEpoch(&epoch{configs: s.epoch.configs[:versionCount]})
	}
	for _, failure := range s.listFailuresFrom(now) {
		if failure.at != now {
			break
		}
		if h := &s.hosts[failure.slot]; h.phase >= phaseStarting {
			// The errors between the failure and the ejection are already part of the recording.
			h.flags &^= flagAdmitted
			s.crashProcess(failure.slot, ReasonCrashed)
		}
	}
	for _, fault := range s.epoch.restartLoops {
		s.runRestartLoop(fault)
	}
}

// listFailuresFrom returns the recorded failures that begin at or after a tick.
func (s *service) listFailuresFrom(first tick) []failureOnset {
	if len(s.prepared.failures) == 0 {
		return nil
	}
	index, _ := slices.BinarySearchFunc(s.prepared.failures, first, func(failure failureOnset, first tick) int {
		return cmp.Compare(failure.at, first)
	})
	return s.prepared.failures[index:]
}

func (s *service) enterEpoch(previous *epoch) {
	s.epoch = s.plan.findEpoch(s.step.now)
	if !slices.Equal(previous.badValues, s.epoch.badValues) {
		s.pushBadValues(previous)
	}
	for _, fault := range s.epoch.onsets {
		for slot := range s.hosts {
			if !s.hosts[slot].hasMachine() || !s.isSelected(slot, fault) {
				continue
			}
			s.countActivity(RecordFault, ReasonNone)
			switch {
			case fault.Kind == spec.FaultHostLoss:
				s.loseHost(slot, fault.end)
			case fault.Kind == spec.FaultMassRestart && s.hosts[slot].isReachable():
				s.startProcess(slot)
			}
		}
	}
}

// pushBadValues reloads, all at once, the hosts on which a bad value was set or removed.
func (s *service) pushBadValues(previous *epoch) {
	s.dependencies.isStale = true
	s.markAllHostsChanged()
	s.forceDecisions()
	for slot := range s.hosts {
		isPushed := func(fault *serviceFault) bool {
			return (fault.start == s.step.now || fault.end == s.step.now) && s.isSelected(slot, fault)
		}
		if slices.ContainsFunc(previous.badValues, isPushed) || slices.ContainsFunc(s.epoch.badValues, isPushed) {
			s.applyConfig(slot, previous.configs[s.getConfigIndex(slot, previous)], 0)
		}
	}
}

// countRestartsPerTick returns the event rate of a restart_loop fault. A service's normal rate is
// one event per tick.
func (f *serviceFault) countRestartsPerTick() int {
	return int(clamp(int64(f.Factor/spec.One), 1, int64(TickLength/controlDelay)))
}

// runRestartLoop crashes and restarts this tick's share of the selected hosts, in rotation. It
// bypasses the repair controller, so no backoff, escalation or limit applies.
func (s *service) runRestartLoop(fault *serviceFault) {
	isEligible := func(slot int) bool { return s.hosts[slot].isReachable() && s.isSelected(slot, fault) }
	eligibleCount, restartCount := 0, fault.countRestartsPerTick()
	for slot := range s.hosts {
		eligibleCount += int(encodeBool(isEligible(slot)))
	}
	position := int(s.step.now-fault.start) * restartCount
	for slot := range s.hosts {
		if !isEligible(slot) {
			continue
		}
		if position%eligibleCount < restartCount {
			s.crashProcess(slot, ReasonCrashed)
			if !s.run.isFrozen[controller.RoleRepair] {
				s.countActivity(RecordRestart, ReasonCrashed)
				s.startProcess(slot)
			}
		}
		position++
	}
}

// stepRestartLoop executes one crash of a restart loop between two ticks: the callers lose their
// connections, which costs them a hot reload. runRestartLoop accounts for the host itself.
func (s *service) stepRestartLoop() {
	s.publish(topicMembership, messageBackendReset, sim.Payload{})
	s.setWakeTime(s.getNextCrashTime())
}

// getNextCrashTime returns the time of the next crash of the active restart loops, at the latest
// the next tick.
func (s *service) getNextCrashTime() sim.Time {
	restartCount := 0
	for _, fault := range s.epoch.restartLoops {
		restartCount = max(restartCount, fault.countRestartsPerTick())
	}
	next, nextTick := s.step.ctx.Now()+TickLength/sim.Time(restartCount), (s.step.now + 1).toTime()
	if next > nextTick-controlDelay {
		return nextTick
	}
	return next
}
