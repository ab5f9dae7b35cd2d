package model

import (
	"math"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// summarizer derives one service's recording after another from the per-host telemetry.
type summarizer struct {
	*Prepared
	// spanSamples lists the samples of each span.
	spanSamples [][]spanSample

	// The buffers describe the current service, by slot, by sample or by span.
	weights      snapshot.CPUBlock
	capacities   []uint32
	memberCounts []int
	summaries    []snapshot.SampleSummary
	samples      []sample
	meanCPUs     []int64
	sampleBounds []envelope
	spanBounds   []envelope
}

// spanSample is a sample that applies to tickCount ticks of a span.
type spanSample struct {
	index     int32
	tickCount int64
}

func newSummarizer(p *Prepared) *summarizer {
	count := p.Snapshot.SampleCount
	s := &summarizer{
		Prepared: p, memberCounts: make([]int, count), samples: make([]sample, count), meanCPUs: make([]int64, count),
		summaries: make([]snapshot.SampleSummary, count), sampleBounds: make([]envelope, count), spanBounds: make([]envelope, p.countSpans()),
	}
	for start := tick(0); start < p.tickCount; start += spanTicks {
		indexes := p.sampleOfTick[start:p.getSpanEnd(start)]
		samples := make([]spanSample, indexes[len(indexes)-1]-indexes[0]+1)
		for offset := range samples {
			samples[offset].index = indexes[0] + int32(offset)
		}
		for _, index := range indexes {
			samples[index-indexes[0]].tickCount++
		}
		s.spanSamples = append(s.spanSamples, samples)
	}
	return s
}

// summarizeService sets a service's recording, and its part of the tables of Prepared.
func (s *summarizer) summarizeService(service int) {
	source, r := &s.Snapshot.Services[service], &s.services[service].recording
	r.addSlots(source.Slots)
	for _, failure := range source.Failures {
		r.failures = append(r.failures, failureOnset{ceilTicks(spec.Duration(failure.FirstSample) * s.Snapshot.Interval), failure.Slot})
	}
	var totalCapacity int64
	s.capacities = s.capacities[:0]
	for _, slot := range r.slots {
		s.capacities, totalCapacity = append(s.capacities, uint32(slot.capacity)), totalCapacity+int64(slot.capacity)
	}
	s.countMembers(source)
	s.summarizeSamples(service)
	if totalCapacity*snapshot.CPUScale > math.MaxInt32 {
		r.wideSamples = make([]uint64, len(s.samples))
	}
	for index, current := range s.samples {
		if r.wideSamples != nil {
			r.wideSamples[index] = current.encode()
		} else {
			*s.locateSample(service, int32(index)) = uint32(current.encode())
		}
	}
	r.spans = make([]SpanMetrics, len(s.spanSamples))
	for span := range r.spans {
		r.spans[span], s.spanBounds[span] = s.summarizeSpan(s.spanSamples[span])
	}
	s.storeEnvelopes(service, s.spanBounds)
}

func (s *summarizer) countMembers(source *snapshot.Service) {
	counts := s.memberCounts
	clear(counts)
	for index := range source.Slots {
		counts[source.Slots[index].FirstSample]++
		if end := source.Slots[index].LastSample + 1; end < len(counts) {
			counts[end]--
		}
	}
	for index := 1; index < len(counts); index++ {
		counts[index] += counts[index-1]
	}
}

func (s *summarizer) summarizeSamples(service int) {
	r := &s.services[service].recording
	s.Snapshot.SummarizeSamples(service, s.capacities, &s.weights, s.summaries)
	var previousDemand, previousCapacity int64
	for index := range s.samples {
		summary := &s.summaries[index]
		demand, capacity, meanCPU := summary.Demand, summary.Capacity, summary.MeanCPU
		s.sampleBounds[index] = envelope{
			minDemand: demand, maxDemand: demand, maxPeakDemand: demand*summary.MaxCPU/meanCPU + 1, maxUnusedCapacity: summary.Deficit/meanCPU + 1,
		}
		isOutage := demand == 0 && s.memberCounts[index] > 0
		if isOutage {
			demand, capacity, s.sampleBounds[index].maxUnusedCapacity = previousDemand, previousCapacity, unboundedCapacity
			meanCPU = snapshot.ComputeMeanCPU(demand, capacity)
		}
		if index == 0 || capacity != previousCapacity {
			r.servingCapacities = append(r.servingCapacities, capacityChange{int32(index), int32(capacity)})
		}
		s.samples[index], s.meanCPUs[index] = sample{demand, isOutage}, meanCPU
		previousDemand, previousCapacity = demand, capacity
	}
}

func (s *summarizer) summarizeSpan(samples []spanSample) (metrics SpanMetrics, bounds envelope) {
	var cpuSum, servingTicks int64
	bounds = s.sampleBounds[samples[0].index]
	for _, current := range samples {
		bounds.include(&s.sampleBounds[current.index])
		metrics.Requests += current.tickCount * s.samples[current.index].countRequests()
		metrics.HostTicks += current.tickCount * int64(s.memberCounts[current.index])
		if !s.samples[current.index].isOutage {
			cpuSum += current.tickCount * s.meanCPUs[current.index]
			servingTicks += current.tickCount
		}
	}
	metrics.Utilization = spec.Ratio(cpuSum * int64(spec.One) / snapshot.CPUScale / max(servingTicks, 1))
	return metrics, bounds
}
