package model

import (
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/sim"
)

// horizonTicks bounds the search for the next effect of the demand, which every step repeats. The
// search ends at a multiple of it, so the result does not depend on when the service last stepped.
const horizonTicks = 6 * spanTicks

const (
	// mixedCostLimit bounds the load and the relative costs for which canBoundMixedCosts holds, so
	// that no product is clamped.
	mixedCostLimit = 16
	// mixedCostRoundingError bounds what loadEachBackend loses by truncation: under 8 units in a
	// host's requests, times its cost, and 2 more.
	mixedCostRoundingError = 8*mixedCostLimit + 2
)

// scheduleWake sets the timer to the first tick in which a step without a message might change the
// state or emit anything. Executing the ticks before it would give the same trace.
func (s *service) scheduleWake() {
	now := s.step.now
	switch {
	case len(s.epoch.restartLoops) > 0:
		s.setWakeTime(s.getNextCrashTime())
	case s.step.needsNextTick || s.census.counts[classWarming] > 0 || s.run.isExhaustive:
		s.setWakeTime((now + 1).toTime())
	default:
		limit := max(min(s.findNextTimer(), s.findNextDecision()), now+1)
		s.setWakeTime(s.findNextDemandEffect(limit).toTime())
	}
}

func (s *service) setWakeTime(wakeTime sim.Time) {
	s.wakeTime = min(wakeTime, s.run.tickCount.toTime())
}

func (s *service) findNextTimer() tick {
	now := s.step.now
	next := min(s.census.nextTimer, s.epoch.end)
	if failures := s.listFailuresFrom(now + 1); len(failures) > 0 {
		next = min(next, failures[0].at)
	}
	if s.metrics.errorRate != 0 || s.metrics.failedRequests != 0 {
		next = min(next, s.run.getSpanEnd(now+1)-1)
	}
	if s.run.isMeasured(s.index) {
		next = min(next, s.findNextMeasurement())
	}
	if s.membership.staleAt > now {
		next = min(next, s.membership.staleAt)
	}
	if s.staging.reportAt > now {
		next = min(next, s.staging.reportAt)
	}
	if delay := s.epoch.telemetryDelay; delay != 0 && delay != neverTick {
		if index := s.findMeasurement(now-delay) + 1; index < len(s.scaling.history) {
			next = min(next, s.scaling.history[index].at+delay)
		}
	}
	return next
}

// findNextDecision returns the first tick at which a controller is due if nothing else changes.
func (s *service) findNextDecision() tick {
	now, next := s.step.now, neverTick
	if s.canDecide(controller.RoleAutoscaler) {
		next = s.getNextPeriodTick(min(
			s.controllers[instanceAutoscaler].getDueTick(now, s.step.observedCPU),
			s.controllers[instanceStagedAutoscaler].getDueTick(now, s.step.observedCPU)))
	}
	if s.canDecide(controller.RoleRepair) {
		next = min(next, s.controllers[instanceRepair].getDueTick(now, 0))
	}
	if s.canDecide(controller.RolePusher) {
		next = min(next, s.controllers[instancePusher].getDueTick(now, 0))
	}
	return next
}

// findNextDemandEffect returns the first tick, at most limit, at which the demand may cause
// saturation or queueing, or may wake the autoscaler.
func (s *service) findNextDemandEffect(limit tick) tick {
	step := s.step
	next := step.now + 1
	if step.traffic.isLinear && s.epoch.historyTicks == 0 {
		load := step.traffic.load
		if remainder := &s.run.getEnvelopes(s.index, step.now/spanTicks).remainder; s.isIdleWithin(remainder, load) {
			s.findIdleRange(remainder, limit)
			return limit
		}
		horizon := min(limit, (step.now/horizonTicks+1)*horizonTicks, s.run.tickCount)
		for next < horizon && s.isIdleWithin(&s.run.getEnvelopes(s.index, next/spanTicks).span, load) {
			next = (next/spanTicks + 1) * spanTicks
		}
		if next == horizon && next < s.run.tickCount && s.isIdleWithin(&s.run.getEnvelopes(s.index, next/spanTicks).remainder, load) {
			return limit
		}
	}
	if !step.isReloading && step.bootDemand == 0 {
		// This tick's traffic repeats until the next sample.
		next = max(next, ceilTicks(spec.Duration(s.run.sampleOfTick[step.now]+1)*s.run.Snapshot.Interval))
	}
	return min(next, limit)
}

// canBoundMixedCosts reports whether the utilization of hosts with different costs stays between
// that at the lowest cost and that at the highest. A measured service needs its exact value.
func (s *service) canBoundMixedCosts(load fixed.Value) bool {
	c := &s.census
	return c.isSteady && c.minCost >= fixed.One/mixedCostLimit && max(c.maxCosts.cost, load) <= mixedCostLimit*fixed.One &&
		!s.run.isMeasured(s.index)
}

// isIdleWithin reports whether, at load and on the current hosts, every demand within
// an envelope is served linearly and leaves the autoscaler's signal inside its wake thresholds.
func (s *service) isIdleWithin(packed *packedEnvelope, load fixed.Value) bool {
	c, current, bounds := &s.census, &s.step.traffic, packed.unpack(s.prepared.demandShift)
	factor := load.MulClamped(c.maxCosts.cost)
	if !bounds.hasHeadroom(factor, c.liveCapacity) {
		return false
	}
	if !s.canDecide(controller.RoleAutoscaler) || s.epoch.telemetryDelay == neverTick {
		return true
	}
	minCPU := computeUtilization(bounds.minDemand, load.MulClamped(c.minCost), c.readyCapacity)
	if !c.isUniform {
		// loadEachBackend truncates per host, and does not truncate the product of load and cost.
		minCPU, factor = max(minCPU-mixedCostRoundingError, 0), factor+1
	}
	for _, cpu := range [...]fixed.Value{minCPU, computeUtilization(bounds.maxDemand, factor, c.readyCapacity)} {
		signal := cpu.Mul(current.activeShare).ToMillionths()
		if s.controllers[instanceAutoscaler].isDue(s.step.now, signal) || s.controllers[instanceStagedAutoscaler].isDue(s.step.now, signal) {
			return false
		}
	}
	return true
}
