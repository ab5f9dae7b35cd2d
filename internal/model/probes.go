package model

import (
	"cmp"

	"github.com/kobaltline/twin/internal/base/fixed"
)

// Probes queue behind traffic, and time out above these offered utilizations. Rejecting a request
// is cheaper than serving it, so a host that sheds load answers probes for longer.
const (
	probeFailureUtilizationShedding    = fixed.One * 3 / 2
	probeFailureUtilizationUnprotected = fixed.One * 5 / 4
)

// probeHosts derives the probe result of every running process from this tick's state.
func (s *service) probeHosts() {
	overloaded := s.step.overloadedSlots
	hasFailingCheck := len(s.epoch.falseHealth) > 0 || s.dependencies.failsDeepCheck
	if !hasFailingCheck && len(overloaded) == 0 && s.census.counts[classFailingRunning] == 0 && s.census.counts[classReloading] == 0 {
		return
	}
	summaries := s.census.summaries
	for slot := range summaries {
		isOverloaded := len(overloaded) > 0 && overloaded[0] == slot
		if !hasFailingCheck && !isOverloaded && summaries[slot].classes&(1<<classReloading|1<<classFailingRunning) == 0 {
			continue
		}
		h := &s.hosts[slot]
		if h.has(flagReloading) {
			h.flags &^= flagReloading
			s.markHostChanged(slot)
		}
		if h.phase != phaseRunning {
			continue
		}
		result := ReasonNone
		if hasFailingCheck {
			result = s.probeProcess(slot)
		}
		if isOverloaded {
			overloaded = overloaded[1:]
			result = cmp.Or(result, ReasonOverloaded)
		}
		if result != h.failure {
			s.setProbeResult(slot, result)
		}
	}
}

// probeProcess returns why a running process fails probes at any load, or ReasonNone.
func (s *service) probeProcess(slot int) Reason {
	for _, fault := range s.epoch.falseHealth {
		if s.isSelected(slot, fault) {
			return ReasonFalseHealth
		}
	}
	if s.dependencies.effects[s.getConfigIndex(slot, s.epoch)].failsDeepCheck {
		return ReasonDependency
	}
	return ReasonNone
}

// setProbeResult records that the probes of a running process now have another result. A host that
// passes joins the load balancer and withdraws its request for a reimage or a replacement.
func (s *service) setProbeResult(slot int, result Reason) {
	h := &s.hosts[slot]
	if result != ReasonNone {
		if h.failure == ReasonNone {
			s.countActivity(RecordHostsFailed, result)
		}
		s.setFailure(slot, result)
		return
	}
	h.flags = h.flags&^(flagUnproven|flagProbeFailed) | flagAdmitted
	h.failure, h.failingSince, h.startedAt = ReasonNone, 0, 0
	h.cancelRequest()
	if h.restarts > 0 || h.reimages > 0 {
		h.historyResetAt = s.step.now + repairHistoryTicks
	}
	s.markHealthChanged(slot)
}

// setFailure makes a host fail probes from its next probe on.
func (s *service) setFailure(slot int, reason Reason) {
	h := &s.hosts[slot]
	if h.failure == ReasonNone {
		period := s.getConfig(slot).probeTicks
		h.failingSince, h.historyResetAt = (s.step.now+period-1)/period*period, 0
	}
	h.failure = reason
	s.markHealthChanged(slot)
	s.advanceFailure(slot)
}

// advanceFailure lets the prober and then the load balancer notice a host's failure.
func (s *service) advanceFailure(slot int) {
	h := &s.hosts[slot]
	if !h.has(flagProbeFailed) && h.failingSince <= s.step.now {
		h.flags |= flagProbeFailed
		s.markHealthChanged(slot)
	}
	if h.has(flagAdmitted) && h.getEjectionTick(s.getConfig(slot)) <= s.step.now {
		h.flags &^= flagAdmitted
	}
}
