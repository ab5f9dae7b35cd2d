package model

import (
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// probeHosts probes every host. A deep probe that fails at random is repeated in every tick.
func (s *service) probeHosts() {
	for slot := range s.hosts {
		s.probeHost(slot)
	}
	b := s.block
	failure := b.InheritedErrors[s.lane]
	b.probeLanes.Assign(s.bit, b.deepProbeLanes&s.bit != 0 && failure > 0 && failure < 1)
}

func (s *service) probeHost(slot int) {
	if s.hosts[slot].phase != phaseRunning {
		return
	}
	if result := s.probeProcess(slot); result != s.hosts[slot].failure {
		s.setProbeResult(slot, result)
		s.updateHost(slot)
	}
}

// probeProcess returns why a running process fails its probe, or ReasonNone.
func (s *service) probeProcess(slot int) Reason {
	if s.hasFalseHealth && s.isAffected(slot, spec.FaultFalseHealth) {
		return ReasonFalseHealth
	}
	// A deep probe makes the calls of a request.
	failure := s.block.InheritedErrors[s.lane]
	if failure > 0 && s.getConfig(slot).HealthCheck == spec.HealthCheckDeep &&
		s.random.drawEvent(slot, purposeDeepProbe, s.getNextProbeTick(slot), failure) {
		return ReasonDependency
	}
	if s.block.IsOverloaded(int(s.lane), slot) {
		return ReasonOverloaded
	}
	return ReasonNone
}

// getNextProbeTick returns the first tick from now on in which a host is probed. Each host has its own phase.
func (s *service) getNextProbeTick(slot int) tick {
	now, period := s.shard.now, s.getConfig(slot).probeTicks
	if period == 1 {
		return now
	}
	return now + (tick(s.summaries[slot].probePhase)%period+period-now%period)%period
}

// setProbeResult records that the probes of a running process now have another result. A host that passes joins the
// load balancer, and withdraws its request for a reimage or a replacement.
func (s *service) setProbeResult(slot int, result Reason) {
	h := &s.hosts[slot]
	if result != ReasonNone {
		if h.failure == ReasonNone {
			s.recordActivity(slot, RecordHostsFailed, result)
		}
		s.setFailure(slot, result)
		return
	}
	h.flags = h.flags&^(flagUnproven|flagProbeFailed|flagRolling) | flagAdmitted
	h.failure, h.failingSince, h.startedAt = ReasonNone, 0, 0
	h.cancelRequest()
	if h.restarts > 0 || h.reimages > 0 || h.exits > 0 {
		h.historyResetAt = s.shard.now + historyTicks
	}
	s.controllers[instanceRepair].hasChange = true
}

// setFailure makes a host fail probes from its next probe on.
func (s *service) setFailure(slot int, reason Reason) {
	h := &s.hosts[slot]
	if h.failure == ReasonNone {
		h.failingSince, h.historyResetAt = s.getNextProbeTick(slot), 0
	}
	h.failure = reason
	s.controllers[instanceRepair].hasChange = true
	s.advanceFailure(slot)
}

// advanceFailure lets the prober and then the load balancer notice a host's failure.
func (s *service) advanceFailure(slot int) {
	h := &s.hosts[slot]
	if !h.has(flagProbeFailed) && h.failingSince <= s.shard.now {
		h.flags |= flagProbeFailed
		s.controllers[instanceRepair].hasChange = true
	}
	if h.has(flagAdmitted) && h.getEjectionTick(s.getConfig(slot)) <= s.shard.now {
		h.flags &^= flagAdmitted
	}
}

// getFirstFailureTime returns the time of a host's first failed probe, which is in the ten seconds before failingSince.
// Hosts that fail in one tick reach repair's threshold one after another, so the first ones precede its circuit breaker.
func (s *service) getFirstFailureTime(slot int) controller.Millis {
	return max(s.hosts[slot].failingSince.toMillis()-int64(^s.summaries[slot].probePhase)*int64(TickLength)>>16, 0)
}
