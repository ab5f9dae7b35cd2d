package health

import "github.com/kobaltline/twin/api/spec"

// journal/outage-cpu-baseline.md has the measurements behind these constants.
const (
	// minOutageErrorRate is the share of failed requests from which a host counts as part of an outage.
	minOutageErrorRate = one / 10
	// DemandTolerance allows for the change of demand since the start of an outage, which no comparison group cancels.
	DemandTolerance = spec.One * 115 / 100
)

// IsOutageErrorRate reports whether rate, in millionths of the requests, is that of an outage.
func IsOutageErrorRate(rate int64) bool { return rate >= minOutageErrorRate }

// HasEndedErrors reports whether a host's error rate has fallen as it does at the end of an outage.
func HasEndedErrors(rate Reading) bool {
	return rate.IsKnown && rate.Before-rate.After >= minOutageErrorRate
}

// Outage sums the hosts of one changed service, to tell whether the value has ended an outage, and at what CPU.
type Outage struct {
	// The counts cover the hosts that the service had at the start of the rollout. observedCount omits those that have left without a stage.
	originalCount, observedCount, failingCount, repairedCount int64
	// baselineCount counts the hosts whose CPU before the outage is known, and pairedCPU has their sums.
	baselineCount int64
	pairedCPU     Reading
	totalCPU      int64
	// oldValueCPU has the sums of AddOldValueCPU.
	oldValueCPU Reading
}

// AddHost adds a present or former host. wasDown is true if it failed its health check when its stage began. cpu.Before is from before the outage.
func (o *Outage) AddHost(host Host, isOriginal, wasDown bool, cpu Reading) {
	if host.State != StateHealthy {
		// Its requests go to the others, so only sums are comparable.
		cpu.After = 0
	}
	if o.totalCPU += cpu.After; !isOriginal {
		return
	}
	if o.originalCount++; host.State == StateLost && !wasDown {
		return
	}
	switch o.observedCount++; {
	case host.Cohort != CohortOther && host.State == StateHealthy && (wasDown || HasEndedErrors(host.ErrorRate)):
		o.repairedCount++
	case wasDown || host.Cohort == CohortOther && (host.State == StateDown || host.State == StateFailing || host.ErrorRate.After >= minOutageErrorRate):
		o.failingCount++
	}
	if cpu.IsKnown {
		o.baselineCount, o.pairedCPU.Before, o.pairedCPU.After = o.baselineCount+1, o.pairedCPU.Before+cpu.Before, o.pairedCPU.After+cpu.After
	}
}

// IsEndedByValue reports whether most hosts, and at least minHostCount, fail with the old value, and one is healthy with the new one.
func (o *Outage) IsEndedByValue(minHostCount int64) bool {
	count := o.failingCount + o.repairedCount
	return o.repairedCount > 0 && count >= minHostCount && 2*count > o.observedCount
}

// MeasureCPUFactor returns the factor on the CPU since before the outage, or 0 if it is unknown. That is the factor of the same hosts, or that of
// the whole service if it is larger, because an autoscaler hides a cost from each host.
func (o *Outage) MeasureCPUFactor() spec.Ratio {
	cpu := max(o.pairedCPU.After, o.totalCPU*o.baselineCount/max(1, o.originalCount))
	if o.pairedCPU.Before == 0 || cpu == 0 {
		return 0
	}
	return convertLogToFactor(computeLog2(cpu) - computeLog2(o.pairedCPU.Before))
}

// AddOldValueCPU adds the CPU of one host before the outage and during it, both with the old value.
func (o *Outage) AddOldValueCPU(before, during int64) {
	o.oldValueCPU.Before, o.oldValueCPU.After = o.oldValueCPU.Before+before, o.oldValueCPU.After+during
}

// MeasureDemandFactor returns the factor by which the CPU has changed since before the outage without the value, or 0 if it is unknown.
func (o *Outage) MeasureDemandFactor() spec.Ratio {
	if o.oldValueCPU.Before == 0 {
		return 0
	}
	return spec.Ratio(o.oldValueCPU.After * one / o.oldValueCPU.Before)
}
