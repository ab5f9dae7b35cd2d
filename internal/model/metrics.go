package model

import (
	"github.com/kobaltline/twin/internal/fixed"
	"github.com/kobaltline/twin/internal/sim"
)

// spanAccumulator holds the metrics of the current span.
type spanAccumulator struct {
	hostCount int32
	// failedRequests assumes that errorRate holds until the end of the span, and is corrected when
	// the rate changes. So a constant error rate needs no step.
	errorRate, failedRequests fixed.Value
	// cpuSum and cpuTicks are used only with RunSpec.MeasureUtilization.
	cpuSum   fixed.Value
	cpuTicks tick
}

// accumulateMetrics accounts for this tick, and emits the span's records in its last tick. A span
// without errors has no record.
func (s *service) accumulateMetrics() {
	metrics, step := &s.metrics, &s.step
	if metrics.hostCount != s.census.machines {
		metrics.hostCount = s.census.machines
		step.ctx.Output(sim.Kind(RecordHostCount), int64(metrics.hostCount))
	}
	if change := step.traffic.errorRate - metrics.errorRate; change != 0 {
		metrics.errorRate = step.traffic.errorRate
		metrics.failedRequests += change * s.countRemainingRequests(step.now)
	}
	if s.run.measureUtilization && step.traffic.ready > 0 && !step.sample.isOutage {
		metrics.cpuSum += step.traffic.cpu
		metrics.cpuTicks++
	}
	if step.now+1 != s.run.getSpanEnd(step.now) {
		return
	}
	if failed := int64(metrics.failedRequests / fixed.One); failed > 0 {
		step.ctx.Output(sim.Kind(RecordErrors), failed)
	}
	if metrics.cpuTicks > 0 {
		step.ctx.Output(sim.Kind(RecordUtilization), (metrics.cpuSum / fixed.Value(metrics.cpuTicks)).ToMillionths())
	}
	metrics.failedRequests, metrics.cpuSum, metrics.cpuTicks = 0, 0, 0
	if metrics.errorRate != 0 {
		metrics.failedRequests = metrics.errorRate * s.countRemainingRequests(step.now+1)
	}
}

// countRemainingRequests returns, as a plain integer, the requests from a tick to the end of its span.
func (s *service) countRemainingRequests(first tick) fixed.Value {
	var requests int64
	for _, index := range s.run.sampleOfTick[first:s.run.getSpanEnd(first)] {
		requests += s.prepared.samples[index].countRequests()
	}
	return fixed.Value(requests)
}
