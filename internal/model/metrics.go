package model

import (
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/sim"
)

// spanAccumulator holds the metrics of the current span.
type spanAccumulator struct {
	hostCount int32
	// failedRequests assumes that errorRate holds until the end of the span, and is corrected when
	// the rate changes. So a constant error rate needs no step.
	errorRate, failedRequests fixed.Value
}

// accumulateMetrics accounts for this tick, and emits the span's records in its last tick. A span
// without errors has no record.
func (s *service) accumulateMetrics() {
	metrics, step := &s.metrics, s.step
	if metrics.hostCount != s.census.countMachines() {
		metrics.hostCount = s.census.countMachines()
		step.ctx.Output(sim.Kind(RecordHostCount), int64(metrics.hostCount))
	}
	if change := step.traffic.errorRate - metrics.errorRate; change != 0 {
		metrics.errorRate = step.traffic.errorRate
		metrics.failedRequests += change * s.countRemainingRequests(step.now)
	}
	if s.run.isMeasured(s.index) {
		s.accumulateUtilization()
	}
	if step.now+1 != s.run.getSpanEnd(step.now) {
		return
	}
	if failed := int64(metrics.failedRequests / fixed.One); failed > 0 {
		step.ctx.Output(sim.Kind(RecordErrors), failed)
	}
	metrics.failedRequests = 0
	if metrics.errorRate != 0 {
		metrics.failedRequests = metrics.errorRate * s.countRemainingRequests(step.now+1)
	}
}

// countRemainingRequests returns, as a plain integer, the requests from a tick to the end of its span.
func (s *service) countRemainingRequests(first tick) fixed.Value {
	var requests int64
	for _, index := range s.run.sampleOfTick[first:s.run.getSpanEnd(first)] {
		requests += s.getSample(index).countRequests()
	}
	return fixed.Value(requests)
}

// utilizationAccumulator averages the measured CPU per span, for RunSpec.MeasureUtilization.
type utilizationAccumulator struct {
	// sum and tickCount cover the current span's ticks before nextTick in which a host served.
	sum                 fixed.Value
	tickCount, nextTick tick
	// The remaining fields describe the latest step.
	cpu       fixed.Value
	demand    int64
	isServing bool
}

// accumulateUtilization accounts for this tick and for the skipped ticks before it, in which the
// CPU was proportional to the demand.
func (s *service) accumulateUtilization() {
	u, step := &s.utilization, s.step
	for ; u.nextTick <= step.now; u.nextTick++ {
		if u.nextTick == step.now {
			u.cpu, u.demand, u.isServing = step.traffic.cpu, step.sample.demand, step.traffic.ready > 0 && !step.sample.isOutage
		}
		if u.isServing {
			u.sum += u.cpu.MulDiv(s.getSample(s.run.sampleOfTick[u.nextTick]).demand, max(u.demand, 1))
			u.tickCount++
		}
		if u.nextTick+1 == s.run.getSpanEnd(u.nextTick) && u.tickCount > 0 {
			step.ctx.Output(sim.Kind(RecordUtilization), (u.sum / fixed.Value(u.tickCount)).ToMillionths(), int64(u.nextTick/spanTicks))
			u.sum, u.tickCount = 0, 0
		}
	}
	if u.nextTick == s.run.tickCount {
		*u = utilizationAccumulator{} // the final state is part of the digest
	}
}

// findNextMeasurement returns the last tick to which accumulateUtilization can extrapolate this one.
func (s *service) findNextMeasurement() tick {
	const minPreciseCPU = fixed.One / 256 // below it, extrapolation magnifies the rounding error
	if step := s.step; step.isReloading || step.bootDemand != 0 || step.traffic.cpu < minPreciseCPU {
		return step.now + 1
	}
	return s.run.tickCount - 1
}
