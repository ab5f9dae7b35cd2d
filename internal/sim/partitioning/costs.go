package partitioning

import "slices"

const (
	// minRebalanceGainNanoseconds is about the time that a restart takes.
	minRebalanceGainNanoseconds = 30_000_000
	// Sampled times omit sending, which dominates in a partition that floods its
	// peers, and lag when an LP turns hot. A gain of stormFactor times the balanced
	// load therefore needs less evidence.
	stormFactor             = 2
	minStormGainNanoseconds = 1_000_000
	// priorEventCount is the event count at which an LP's sampled time and the
	// prediction from its event count have equal weight.
	priorEventCount = 1024
	// fixedOne is a weight of 1.0.
	fixedOne = 1 << 12
)

// Profile holds what was measured for each LP in an interval of a run.
type Profile struct {
	SampledNanoseconds []int64
	EventCounts        []int64
}

// Subtract removes a profile of an earlier part of the same interval, in place.
func (p Profile) Subtract(earlier Profile) {
	for id := range earlier.EventCounts {
		p.SampledNanoseconds[id] -= earlier.SampledNanoseconds[id]
		p.EventCounts[id] -= earlier.EventCounts[id]
	}
}

// CountEvents returns the number of events of all LPs.
func (p Profile) CountEvents() int64 { return sumValues(p.EventCounts) }

// IsSignificant reports whether the profile has enough events for the sampled times
// of partitionCount partitions to be trusted.
func (p Profile) IsSignificant(partitionCount int) bool {
	return p.CountEvents() > 8*priorEventCount*int64(partitionCount)
}

func sumValues(values []int64) (total int64) {
	for _, value := range values {
		total += value
	}
	return total
}

// EstimateCosts returns the cost of each LP in nanoseconds. Engines time only a
// sample of steps, so an LP with few events often has no sampled time at all, and
// Assign would put any number of those in one partition. Each sampled time is
// therefore shrunk toward the LP's event count times the mean time per event.
func (p Profile) EstimateCosts() []int64 {
	meanNanoseconds := max(sumValues(p.SampledNanoseconds)/max(sumValues(p.EventCounts), 1), 1)
	costs := make([]int64, len(p.EventCounts))
	for id, eventCount := range p.EventCounts {
		predicted := (eventCount + 1) * meanNanoseconds
		sampleWeight := eventCount * fixedOne / (eventCount + priorEventCount)
		costs[id] = predicted + (p.SampledNanoseconds[id]-predicted)*sampleWeight/fixedOne
	}
	return costs
}

// IsRebalanceWorthwhile reports whether a new assignment would have shortened the
// interval of profile by enough to pay for restarting the run from a checkpoint.
// The required gain doubles with each earlier rebalance, so that a load that cannot
// be balanced causes few restarts.
func (p Profile) IsRebalanceWorthwhile(assignment []int, partitionCount, earlierRebalanceCount int) bool {
	loads := Profile{
		SampledNanoseconds: sumByPartition(assignment, partitionCount, p.SampledNanoseconds),
		EventCounts:        sumByPartition(assignment, partitionCount, p.EventCounts),
	}.EstimateCosts()
	achievableLoad := slices.Max(append(p.EstimateCosts(), sumValues(loads)/int64(partitionCount)))
	gain := (slices.Max(loads) - achievableLoad) >> earlierRebalanceCount
	return gain > max(achievableLoad/2, minRebalanceGainNanoseconds) || gain > max(stormFactor*achievableLoad, minStormGainNanoseconds)
}

func sumByPartition(assignment []int, partitionCount int, values []int64) []int64 {
	sums := make([]int64, partitionCount)
	for id, partition := range assignment {
		sums[partition] += values[id]
	}
	return sums
}
