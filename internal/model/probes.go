package model

import (
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/model/vec"
)

// probeHosts probes every host. A deep probe that fails at random is repeated in every tick.
func (s *service) probeHosts() {
	failure, route, isRandom, isOverloaded := vec.Float(0), -1, false, false
	for slot := range s.hosts {
		if config := s.getConfig(slot); config.HealthCheck == spec.HealthCheckDeep && int(config.route) != route {
			failure, route = s.getDeepProbeFailure(slot), int(config.route)
			isRandom = isRandom || failure > 0 && failure < 1
		}
		s.applyProbe(slot, failure)
		isOverloaded = isOverloaded || s.hosts[slot].failure == ReasonOverloaded
	}
	s.block.probeLanes.Assign(s.bit, isRandom || isOverloaded)
}

// getDeepProbeFailure returns the probability that a host's probe fails with a callee. A deep probe makes each hard
// call once, however few requests do.
func (s *service) getDeepProbeFailure(slot int) vec.Float {
	if s.getConfig(slot).HealthCheck != spec.HealthCheckDeep {
		return 0
	}
	success := uint32(probabilityUnit)
	for edge := range s.shard.listAffectedEdges(s.getRoute(slot)) {
		if (edge.kind == edgeIndependent || edge.kind == edgeCorrelated) && edge.weight > 0 {
			success = success * (probabilityUnit - uint32(s.shard.effects[edge.cell].callFailure)) / probabilityUnit
		}
	}
	return vec.Float(probabilityUnit - success).Mul(1.0 / probabilityUnit)
}

func (s *service) probeHost(slot int) { s.applyProbe(slot, s.getDeepProbeFailure(slot)) }

func (s *service) applyProbe(slot int, deepFailure vec.Float) {
	if s.hosts[slot].phase != phaseRunning {
		return
	}
	if result := s.probeProcess(slot, deepFailure); result != s.hosts[slot].failure {
		s.setProbeResult(slot, result)
		s.updateHost(slot)
	}
}

// probeProcess returns why a running process fails its probe, or ReasonNone.
func (s *service) probeProcess(slot int, deepFailure vec.Float) Reason {
	if s.hasFalseHealth && s.isAffected(slot, spec.FaultFalseHealth) {
		return ReasonFalseHealth
	}
	if deepFailure > 0 && s.getConfig(slot).HealthCheck == spec.HealthCheckDeep &&
		s.random.drawEvent(slot, purposeDeepProbe, s.getNextProbeTick(slot), deepFailure) {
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
	if result == ReasonOverloaded {
		s.block.probeLanes |= s.bit // An overload can end without a reported crossing.
	}
	if result != ReasonNone {
		if h.failure == ReasonNone {
			s.recordActivity(slot, RecordHostsFailed, result)
		}
		s.setFailure(slot, result)
		return
	}
	if h.has(flagProbeFailed) && !h.has(flagUnproven) && h.request == requestNone {
		s.recoveries = append(s.recoveries, recovery{s.describeFailure(slot), h.failure})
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
