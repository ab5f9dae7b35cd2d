package outcome

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// Above these, the CPU of an interval understates the work of its requests.
	maxHealthyUtilization = 0.9
	maxHealthyErrorRate   = 0.05
	// neighborCount intervals of the baseline, those with the nearest request rates, bound the CPU at a given rate.
	neighborCount = 5
)

// Predecessor is another rollout of the service that completed before the judged one did.
type Predecessor struct {
	ID          string
	CompletedAt time.Time
	Effect      Effect
}

// load is the CPU of one healthy interval, as it would have been after all predecessors. maxCPU takes those at their limits.
type load struct{ requestRate, cpu, maxCPU float64 }

// Baseline is what one service did before a rollout.
type Baseline struct {
	// loads is in the order of time, and is empty if the request rate is unknown.
	loads []load
	// cpuPerRequest is the mean of loads. recentFactor is at least 1, and is by how much all of the last ones exceed it.
	cpuPerRequest, recentFactor     float64
	meanRequestRate, maxRequestRate float64
	// maxCallerRates holds the highest request rate of each caller.
	maxCallerRates map[string]float64
	// hasMetrics is true if the error rates are known.
	hasMetrics                   bool
	meanErrorRate, highErrorRate float64
	// hostCount and hostCapacity are those of the last interval.
	hostCount, hostCapacity float64
	failureCount, hostHours float64
	// endedAt is the start of the rollout.
	endedAt time.Time
	// unobservedIDs has the predecessors that are too recent for a baseline of their own, so that any harm may be theirs.
	unobservedIDs []string
}

// isExceededBy reports whether an interval has a request rate that may explain errors and restarts.
func (b *Baseline) isExceededBy(i *interval) bool {
	return i.requestRate > maxDemandFactor*b.maxRequestRate
}

// ReadBaseline returns that of the samples before a time and outside gaps, or nil if those are too few.
func ReadBaseline(recording *Recording, service string, before time.Time, gaps []Span, predecessors []Predecessor) *Baseline {
	intervals := readIntervals(recording.Fleet, service, Span{End: before}, gaps)
	// A measurement is better than the predictions for the predecessors.
	if latest := selectIntervals(intervals, func(i *interval) bool {
		return !slices.ContainsFunc(predecessors, func(p Predecessor) bool { return p.CompletedAt.After(i.Start) })
	}); isEvidence(latest) {
		intervals = latest
	}
	if !isEvidence(intervals) {
		return nil
	}
	last := intervals[len(intervals)-1]
	baseline := &Baseline{
		hostCount: math.Round(last.hostCount), hostCapacity: cmp.Or(divide(last.capacity, last.hostCount), 1), recentFactor: 1,
		failureCount: sumIntervals(intervals, countFailures), hostHours: sumIntervals(intervals, getHostHours), endedAt: before,
	}
	for _, predecessor := range slices.SortedFunc(slices.Values(predecessors), func(a, b Predecessor) int { return b.CompletedAt.Compare(a.CompletedAt) }) {
		if isEvidence(selectIntervals(intervals, func(i *interval) bool { return !predecessor.CompletedAt.After(i.Start) })) {
			break
		}
		baseline.unobservedIDs = append(baseline.unobservedIDs, predecessor.ID)
	}
	baseline.maxCallerRates, _ = recording.readCallerRates(service, Span{intervals[0].Start, last.End})
	if measured := selectIntervals(intervals, hasMetrics); isEvidence(measured) {
		baseline.addErrorRates(measured)
		baseline.addLoads(measured, predecessors)
	}
	return baseline
}

func hasMetrics(i *interval) bool { return i.requestRate > 0 }

func countFailures(i *interval) float64 { return float64(len(i.failures)) }

func getHostHours(i *interval) float64 { return i.hostCount * i.getHours() }

func getErrorRate(i *interval) float64 { return i.errorRate }

func getRequestRate(i *interval) float64 { return i.requestRate }

// addErrorRates takes the ninth decile as the high one, or the level at which the baseline ends.
func (b *Baseline) addErrorRates(measured []interval) {
	rates := make([]float64, len(measured))
	for index := range measured {
		rates[index] = measured[index].errorRate
		b.maxRequestRate = max(b.maxRequestRate, measured[index].requestRate)
	}
	last := rates[len(rates)-1]
	slices.Sort(rates)
	b.hasMetrics, b.meanErrorRate, b.highErrorRate = true, averageIntervals(measured, getErrorRate), max(last, rates[len(rates)*9/10])
}

func (b *Baseline) addLoads(measured []interval, predecessors []Predecessor) {
	healthy := selectIntervals(measured, func(i *interval) bool {
		return i.cpu > 0 && i.getUtilization() <= maxHealthyUtilization && i.errorRate <= maxHealthyErrorRate
	})
	if !isEvidence(healthy) {
		return
	}
	var cpuSum, requestSum float64
	for _, i := range healthy {
		scaled := load{i.requestRate, i.cpu, i.cpu}
		for _, predecessor := range predecessors {
			if predecessor.CompletedAt.After(i.Start) {
				scaled.cpu, scaled.maxCPU = scaled.cpu*predecessor.Effect.CPUCost, scaled.maxCPU*predecessor.Effect.MaxCPUCost
			}
		}
		b.loads, cpuSum, requestSum = append(b.loads, scaled), cpuSum+scaled.cpu*i.getHours(), requestSum+i.requestRate*i.getHours()
	}
	b.cpuPerRequest, b.meanRequestRate, b.meanErrorRate = cpuSum/requestSum, averageIntervals(healthy, getRequestRate), averageIntervals(healthy, getErrorRate)
	recentFactor := math.Inf(1)
	for _, recent := range b.loads[max(0, len(b.loads)-minIntervalCount):] {
		recentFactor = min(recentFactor, divide(recent.cpu, recent.requestRate*b.cpuPerRequest))
	}
	b.recentFactor = max(1, recentFactor)
}

// computeMaxCPU bounds the CPU at a request rate. Any part of the CPU may be idle work, so fewer requests need not save any.
func (b *Baseline) computeMaxCPU(requestRate float64) (cpu float64) {
	getDistance := func(l load) float64 { return max(l.requestRate/requestRate, requestRate/l.requestRate) }
	nearest := slices.SortedStableFunc(slices.Values(b.loads), func(x, y load) int { return cmp.Compare(getDistance(x), getDistance(y)) })
	for _, neighbor := range nearest[:min(neighborCount, len(nearest))] {
		cpu = max(cpu, neighbor.maxCPU*max(1, requestRate/neighbor.requestRate))
	}
	return max(cpu, b.recentFactor*b.cpuPerRequest*requestRate)
}
