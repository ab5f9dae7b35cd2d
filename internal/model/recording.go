package model

import (
	"math"
	"slices"

	"github.com/kobaltline/twin/internal/fixed"
	"github.com/kobaltline/twin/internal/snapshot"
	"github.com/kobaltline/twin/internal/spec"
)

const (
	// meanCapacity is the capacity of a service's average host.
	meanCapacity = 256
	// hostDemand is the demand that fully utilizes an average host. Demand is in units of one CPU
	// sample step times one capacity step.
	hostDemand = snapshot.CPUScale * meanCapacity
)

// recording is one service's telemetry in the form that the model replays.
type recording struct {
	slots []slot
	// weights holds each slot's share of the demand per unit of capacity, at index
	// sample*len(slots)+slot. It is the recorded CPU, or 0 if the slot had no serving host.
	weights   []uint16
	samples   []sample
	envelopes []spanEnvelopes
	failures  []failureOnset
	spans     []SpanMetrics

	initialHostCount int32
}

// slot is a position for a host. Indexes past the recorded slots repeat their zones and capacities.
type slot struct {
	capacity  int32
	zone      int32
	isInitial bool
}

// sample summarizes the serving hosts at one recorded time.
type sample struct {
	demand  int64
	meanCPU uint16
	// isOutage is true if every member was down. The other fields then repeat the previous sample.
	isOutage bool
}

// envelope bounds the samples of an interval, so that the model can prove that no host saturates
// during it without reading per-host telemetry.
type envelope struct {
	minDemand, maxDemand int64
	// maxPeakDemand bounds the demand if every host were as busy as the busiest one.
	maxPeakDemand int64
	// maxUnusedCapacity bounds the capacity that takes no load because slots have less than the mean
	// share. It is math.MaxInt64 if the interval has an outage.
	maxUnusedCapacity int64
}

// spanEnvelopes bounds one span, and the remainder of the recording from that span on.
type spanEnvelopes struct {
	span, remainder envelope
}

// failureOnset is the start of a recorded host failure.
type failureOnset struct {
	at   tick
	slot int
}

func (r *recording) getSlot(index int) *slot {
	if index >= len(r.slots) {
		index %= len(r.slots)
	}
	return &r.slots[index]
}

func (r *recording) getWeights(sample int32) []uint16 {
	return r.weights[int(sample)*len(r.slots):][:len(r.slots)]
}

// countRequests returns the sample's demand in the unit of SpanMetrics.Requests.
func (s *sample) countRequests() int64 { return s.demand / meanCapacity }

func countMembers(source *snapshot.Service, sampleCount int) []int {
	counts := make([]int, sampleCount+1)
	for index := range source.Slots {
		counts[source.Slots[index].FirstSample]++
		counts[source.Slots[index].LastSample+1]--
	}
	for index := 1; index < sampleCount; index++ {
		counts[index] += counts[index-1]
	}
	return counts[:sampleCount]
}

// newRecording overwrites bounds, a buffer with one element per sample.
func (p *Prepared) newRecording(source *snapshot.Service, memberCounts []int, bounds []envelope) recording {
	r := recording{weights: buildWeights(source, memberCounts), samples: make([]sample, len(memberCounts))}
	r.addSlots(source.Slots)
	for _, failure := range source.Failures {
		r.failures = append(r.failures, failureOnset{ceilTicks(spec.Duration(failure.FirstSample) * p.Snapshot.Interval), failure.Slot})
	}
	for index := range r.samples {
		r.samples[index], bounds[index] = r.summarizeSample(int32(index))
		if r.samples[index].demand == 0 && memberCounts[index] > 0 {
			r.samples[index] = r.samples[max(index-1, 0)]
			r.samples[index].isOutage, bounds[index].maxUnusedCapacity = true, math.MaxInt64
		}
	}
	spanCount := (p.tickCount + spanTicks - 1) / spanTicks
	r.envelopes, r.spans = make([]spanEnvelopes, 0, spanCount), make([]SpanMetrics, 0, spanCount)
	for start := tick(0); start < p.tickCount; start += spanTicks {
		var metrics SpanMetrics
		var cpuSum, servingTicks int64
		indexes := p.sampleOfTick[start:p.getSpanEnd(start)]
		bound := bounds[indexes[0]]
		for index := indexes[0] + 1; index <= indexes[len(indexes)-1]; index++ {
			bound.include(&bounds[index])
		}
		for _, index := range indexes {
			current := &r.samples[index]
			metrics.Requests += current.countRequests()
			metrics.HostTicks += int64(memberCounts[index])
			if !current.isOutage {
				cpuSum += int64(current.meanCPU)
				servingTicks++
			}
		}
		metrics.Utilization = spec.Ratio(cpuSum * int64(spec.One) / snapshot.CPUScale / max(servingTicks, 1))
		r.envelopes, r.spans = append(r.envelopes, spanEnvelopes{bound, bound}), append(r.spans, metrics)
	}
	for index := len(r.envelopes) - 2; index >= 0; index-- {
		r.envelopes[index].remainder.include(&r.envelopes[index+1].remainder)
	}
	return r
}

// addSlots normalizes the capacities. The service starts with its earliest recorded members.
func (r *recording) addSlots(slots []snapshot.Slot) {
	totalCapacity, firstSample := int64(0), slots[0].FirstSample
	for index := range slots {
		totalCapacity += int64(slots[index].Capacity)
		firstSample = min(firstSample, slots[index].FirstSample)
	}
	r.slots = make([]slot, len(slots))
	for index := range slots {
		source := &slots[index]
		capacity := fixed.Value(meanCapacity*len(slots)).MulDiv(int64(source.Capacity), max(totalCapacity, 1))
		r.slots[index] = slot{capacity: int32(max(capacity, 1)), zone: int32(source.Zone), isInitial: source.FirstSample == firstSample}
		if r.slots[index].isInitial {
			r.initialHostCount++
		}
	}
}

// buildWeights returns the CPU samples with 0 exactly where a slot had no serving host. It shares
// the snapshot's memory unless a sample has to change.
func buildWeights(source *snapshot.Service, memberCounts []int) []uint16 {
	slotCount, idleMemberCount := len(source.Slots), 0
	for _, count := range memberCounts {
		idleMemberCount += count
	}
	for _, cpu := range source.CPU {
		idleMemberCount -= int(encodeBool(cpu != 0))
	}
	if idleMemberCount == 0 && len(source.Failures) == 0 {
		return source.CPU
	}
	weights := slices.Clone(source.CPU)
	for index, cpu := range weights {
		if cpu == 0 && source.Slots[index%slotCount].IsMember(index/slotCount) {
			weights[index] = 1
		}
	}
	for _, failure := range source.Failures {
		for sample := failure.FirstSample; sample <= failure.LastSample; sample++ {
			weights[sample*slotCount+failure.Slot] = 0
		}
	}
	if slices.Equal(weights, source.CPU) {
		return source.CPU
	}
	return weights
}

func (r *recording) summarizeSample(index int32) (sample, envelope) {
	weights := r.getWeights(index)
	var demand, capacity, deficit int64
	maxCPU := uint16(1)
	for slot, weight := range weights {
		if weight != 0 {
			demand += int64(weight) * int64(r.slots[slot].capacity)
			capacity += int64(r.slots[slot].capacity)
			maxCPU = max(maxCPU, weight)
		}
	}
	meanCPU := max(demand/max(capacity, 1), 1)
	for slot, weight := range weights {
		if weight != 0 {
			deficit += max(meanCPU-int64(weight), 0) * int64(r.slots[slot].capacity)
		}
	}
	return sample{demand: demand, meanCPU: uint16(meanCPU)}, envelope{
		minDemand: demand, maxDemand: demand, maxPeakDemand: demand*int64(maxCPU)/meanCPU + 1, maxUnusedCapacity: deficit/meanCPU + 1,
	}
}

func (e *envelope) include(other *envelope) {
	e.minDemand, e.maxDemand = min(e.minDemand, other.minDemand), max(e.maxDemand, other.maxDemand)
	e.maxPeakDemand, e.maxUnusedCapacity = max(e.maxPeakDemand, other.maxPeakDemand), max(e.maxUnusedCapacity, other.maxUnusedCapacity)
}

// hasHeadroom reports whether any set of hosts of the given total capacity serves factor times the
// demand throughout the interval with no saturated host and no queueing delay.
func (e *envelope) hasHeadroom(factor fixed.Value, capacity int64) bool {
	factor++ // covers the truncation of the caller's product
	return capacity > e.maxUnusedCapacity &&
		computeUtilization(e.maxPeakDemand, factor, capacity-e.maxUnusedCapacity) < fixed.One &&
		computeUtilization(e.maxDemand, factor, capacity) <= queueingUtilization
}

// computeUtilization returns the mean utilization of hosts that serve factor times demand.
func computeUtilization(demand int64, factor fixed.Value, capacity int64) fixed.Value {
	return min(factor.MulDiv(demand, capacity*snapshot.CPUScale), fixed.Max)
}
