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

// Past is what the health checks of a host have shown with the old value.
type Past uint8

// Pasts.
const (
	PastUp Past = iota
	PastCrashLoop
	PastDown
)

// OutageHost is the input of Outage.AddHost.
type OutageHost struct {
	Host
	Past Past
	// IsOriginal is true if the service had the host at the start of the rollout.
	IsOriginal, IsCrashLooping bool
	// IsStarting is true if no health check has passed since the host's last reload.
	IsStarting bool
	// HealthyCPU has the CPU from before the outage as Before.
	HealthyCPU Reading
}

// Outage sums the hosts of one service, to tell whether it fails with the old value, and whether the new one repairs it.
type Outage struct {
	// The counts cover the hosts that the service had at the start of the rollout. observedCount omits those that have left without a stage.
	originalCount, observedCount, failingCount, repairedCount int64
	// lossSum sums their shares of failed requests with the old value.
	lossSum int64
	// updatedCount counts the hosts with the value, and startedCount those among them that were down, and have since passed a health check.
	updatedCount, startedCount int64
	// unrepairedCount counts the updated hosts that were down, and fail or restart now.
	unrepairedCount int64
	// errorIncrease has the increases of the updated hosts that were down.
	errorIncrease Sample
	// remaining counts the answering hosts without the value, and those among them that fail, and that are down.
	remaining struct{ hostCount, failingCount, downCount int64 }
	// baselineCount counts the hosts whose CPU before the outage is known, and pairedCPU has their sums.
	baselineCount int64
	pairedCPU     Reading
	totalCPU      int64
	// oldValueCPU has the sums of AddOldValueCPU.
	oldValueCPU Reading
}

// getLoss returns the share of the host's requests that fail with the old value.
func (h *OutageHost) getLoss() (loss int64) {
	if h.Past == PastDown || h.Cohort == CohortOther && (h.State == StateDown || h.State == StateFailing) {
		return one
	}
	if loss = h.ErrorRate.Before; h.Cohort == CohortOther {
		loss = h.ErrorRate.After
	}
	if h.Past == PastCrashLoop {
		loss = max(loss, minOutageErrorRate)
	}
	return min(loss, one)
}

// AddHost adds a present or former host.
func (o *Outage) AddHost(host OutageHost) {
	cpu, loss, isUpdated := host.HealthyCPU, host.getLoss(), host.Cohort != CohortOther
	if host.State != StateHealthy {
		// Its requests go to the others, so only sums are comparable.
		cpu.After = 0
	}
	if isUpdated {
		o.updatedCount++
		o.unrepairedCount += countIf(host.Past == PastDown && (host.State == StateDown || host.State == StateFailing || host.RestartCount > 0 || host.IsCrashLooping))
		if host.Past == PastDown && host.State == StateHealthy && host.ErrorRate.IsKnown {
			o.errorIncrease.addValue(host.ErrorRate.After - host.ErrorRate.Before)
		}
		o.startedCount += countIf(host.Past == PastDown && (host.State == StateHealthy || host.State == StateFailing && !host.IsStarting))
	} else if host.State != StateLost && host.State != StateUnknown {
		o.remaining.hostCount++
		o.remaining.failingCount += countIf(loss >= minOutageErrorRate)
		o.remaining.downCount += countIf(host.State == StateDown || host.State == StateFailing)
	}
	if o.totalCPU += cpu.After; !host.IsOriginal {
		return
	}
	if o.originalCount++; host.State == StateLost && host.Past == PastUp {
		return
	}
	o.lossSum += loss
	switch o.observedCount++; {
	case isUpdated && host.State == StateHealthy && (host.Past != PastUp && !host.IsCrashLooping || HasEndedErrors(host.ErrorRate)):
		o.repairedCount++
	case host.Past != PastUp || !isUpdated && loss >= minOutageErrorRate:
		o.failingCount++
	}
	if cpu.IsKnown {
		o.baselineCount, o.pairedCPU.Before, o.pairedCPU.After = o.baselineCount+1, o.pairedCPU.Before+cpu.Before, o.pairedCPU.After+cpu.After
	}
}

func countIf(isTrue bool) int64 {
	if isTrue {
		return 1
	}
	return 0
}

// HasMostHosts reports whether most hosts, and at least minHostCount, fail with the old value.
func (o *Outage) HasMostHosts(minHostCount int64) bool {
	count := o.failingCount + o.repairedCount
	return count >= minHostCount && 2*count > o.observedCount
}

// HasRepairedHost reports whether a host that failed with the old value is healthy with the new one.
func (o *Outage) HasRepairedHost() bool { return o.repairedCount > 0 }

// HasUnrepairedHosts reports whether more updated hosts still fail than faults of their own explain: over a quarter, and at least two.
func (o *Outage) HasUnrepairedHosts() bool {
	return o.unrepairedCount > 1 && 4*o.unrepairedCount > o.updatedCount
}

// MeasureErrorIncrease returns the mean increase of the error rate since before the outage, on the updated hosts that were down.
func (o *Outage) MeasureErrorIncrease() spec.Ratio { return spec.Ratio(o.errorIncrease.getMean()) }

// GetLoss returns the share of the service's requests that fail with the old value.
func (o *Outage) GetLoss() int64 { return o.lossSum / max(1, o.observedCount) }

// NeedsNextStage reports whether the hosts without the value would go on failing during a wait.
// Without a repaired host, a service may need a quorum to start, and any number of hosts to bear its load.
func (o *Outage) NeedsNextStage() bool {
	if o.repairedCount > 0 {
		return 2*o.remaining.failingCount > o.remaining.hostCount
	}
	return 2*o.remaining.downCount > o.remaining.hostCount && (o.startedCount > 0 || o.updatedCount <= o.remaining.hostCount)
}

// LacksSpareHost reports whether all hosts without the value are down, or over budgetShare of the service, if those with it are down too.
func (o *Outage) LacksSpareHost(budgetShare spec.Ratio) bool {
	return o.remaining.downCount == o.remaining.hostCount || (o.remaining.downCount+o.updatedCount)*one > int64(budgetShare)*(o.remaining.hostCount+o.updatedCount)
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
