package model

import (
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/sim"
)

// idleKinds are the messages that stepIdle can handle.
const idleKinds sim.KindSet = 1<<messageLoad | 1<<messageMembership | 1<<messageBackendReset

// idleRange holds the offered loads at which a step only passes the load on to the callees. Over
// half of the steps of a long run are such steps. The zero value is an empty range.
type idleRange struct {
	// until is the first time at which the range does not apply.
	until                          sim.Time
	externalLoad, minLoad, maxLoad fixed.Value
	// maxReloadingLoad replaces maxLoad in the tick of a hot reload. It may be negative.
	maxReloadingLoad fixed.Value
}

// findIdleRange widens the current load, at which the service is idle within remainder, to a range.
// Being idle is monotonic in the load and in the envelope, so checking the range's ends suffices.
func (s *service) findIdleRange(remainder *packedEnvelope, wakeTick tick) {
	c, load := &s.census, s.step.traffic.load
	hasLocalErrors := s.step.traffic.outgoingLoad != load || load == 0
	if !c.isUniform || hasLocalErrors || s.isRetried() || s.run.isMeasured(s.index) {
		return
	}
	idle := idleRange{until: wakeTick.toTime(), externalLoad: s.computeExternalLoad(), maxReloadingLoad: -1}
	// An autoscaler that is due waits for its period, which can be later.
	for _, instance := range [...]int{instanceAutoscaler, instanceStagedAutoscaler} {
		if at := s.controllers[instance].wake.At; at != 0 {
			idle.until = min(idle.until, sim.Time(at))
		}
	}
	isIdle := func(candidate fixed.Value) bool { return s.isIdleWithin(remainder, candidate) }
	idle.minLoad, idle.maxLoad = extendLoad(load, -load, isIdle), extendLoad(load, min(load, fixed.Max-load), isIdle)
	if !s.epoch.hasRestartReload && !s.epoch.hasMeasuredReload {
		bounds := remainder.unpack(s.prepared.demandShift)
		canReload := func(candidate fixed.Value) bool {
			return bounds.hasHeadroom(candidate.MulClamped(c.maxCosts.reloadingCost), c.liveCapacity)
		}
		if canReload(load) {
			idle.maxReloadingLoad = extendLoad(load, idle.maxLoad-load, canReload)
		}
	}
	s.idle = idle
}

// extendLoad returns load plus the largest of a few fractions of offset that isAccepted, or load.
func extendLoad(load, offset fixed.Value, isAccepted func(fixed.Value) bool) fixed.Value {
	for _, candidate := range [...]fixed.Value{load + offset, load + offset/4, load + offset/16} {
		if isAccepted(candidate) {
			return candidate
		}
	}
	return load
}

// stepIdle executes a step within the idle range, with the result of a full step and few of its
// memory accesses. If it returns false, the full step must follow; applying a load twice is harmless.
func (s *service) stepIdle(inbox []sim.Event) bool {
	maxLoad := s.idle.maxLoad
	for index := range inbox {
		switch event := &inbox[index]; event.Kind {
		case messageMembership, messageBackendReset:
			maxLoad = s.idle.maxReloadingLoad
		case messageLoad:
			s.receiveMessage(event)
		default:
			return false
		}
	}
	s.applyCallerLoads(false)
	load := s.idle.externalLoad + s.totalDeviation
	if load < s.idle.minLoad || load > maxLoad {
		return false
	}
	s.publishLoad(load)
	return true
}
