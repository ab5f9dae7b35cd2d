package model

import (
	"math"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/base/spill"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// meanCapacity is the capacity of a service's average host, unless its largest one would then not fit 16 bits.
const meanCapacity = 256

// recording is what the snapshot's topology and telemetry say about one service, apart from its CPU samples.
type recording struct {
	index int32
	name  string
	calls
	slots    []slot
	failures []failureOnset
	// zones lists the zones of the regions in which the service has a host.
	zones []uint16
	// initialHostCount counts the hosts of tick 0, and latestHostCount those with which the service ends the recording.
	initialHostCount, latestHostCount int32
	earliestHostCount                 int32
	hasUncertainSize                  bool
	// hostCapacity is the capacity of an average host.
	hostCapacity int64
	// spans holds the result of Prepared.GetRecordedSpans.
	spans spill.Section
	// busyHosts is the mean demand in saturated hosts, and peakUtilization the highest mean of the hosts.
	busyHosts, peakUtilization spec.Ratio
	inferred                   spec.Inferred
}

// slot is a position for a host. Indexes past the recorded slots repeat their capacities.
type slot struct {
	capacity, zone, peakMemory uint16
	isInitial, isLatest        bool
}

// failureOnset is the start of a recorded host failure.
type failureOnset struct {
	at   tick
	slot int
}

// addSlots normalizes the capacities.
func (r *recording) addSlots(slots []snapshot.Slot, zones []snapshot.Zone) {
	var totalCapacity, maxCapacity int64
	var regions []string
	for index := range slots {
		source := &slots[index]
		totalCapacity, maxCapacity = totalCapacity+int64(source.Capacity), max(maxCapacity, int64(source.Capacity))
		if !slices.Contains(regions, zones[source.Zone].Region) {
			regions = append(regions, zones[source.Zone].Region)
		}
	}
	r.hostCapacity = clamp(math.MaxUint16*(totalCapacity/int64(len(slots)))/max(maxCapacity, 1), 1, meanCapacity)
	r.slots = make([]slot, len(slots))
	for index := range slots {
		source := &slots[index]
		capacity := fixed.Value(r.hostCapacity*int64(len(slots))).MulDiv(int64(source.Capacity), max(totalCapacity, 1))
		r.slots[index] = slot{capacity: uint16(clamp(capacity, 1, math.MaxUint16)), zone: uint16(source.Zone), peakMemory: source.PeakMemory}
	}
	for index, zone := range zones {
		if slices.Contains(regions, zone.Region) {
			r.zones = append(r.zones, uint16(index))
		}
	}
}

// summarizer derives one service's recording after another.
type summarizer struct {
	*Prepared
	// The buffers describe the current service, by slot or by sample.
	weights      snapshot.CPUBlock
	capacities   []uint32
	memberCounts []int
	summaries    []snapshot.SampleSummary
	// demands is in CPU sample steps of an average host. During a recorded outage, it repeats the previous sample's.
	demands []int64
}

func newSummarizer(p *Prepared) *summarizer {
	count := p.Snapshot.SampleCount
	return &summarizer{
		Prepared: p, memberCounts: make([]int, count), summaries: make([]snapshot.SampleSummary, count), demands: make([]int64, count),
	}
}

func (s *summarizer) summarizeService(service int) {
	source, r := &s.Snapshot.Services[service], &s.recordings[service]
	r.index, r.name = int32(service), source.Name
	r.addSlots(source.Slots, s.Snapshot.Zones)
	s.capacities = s.capacities[:0]
	for _, slot := range r.slots {
		s.capacities = append(s.capacities, uint32(slot.capacity))
	}
	s.Snapshot.SummarizeSamples(service, s.capacities, &s.weights, s.summaries)
	countMembers(source, s.memberCounts)
	config, _ := s.Snapshot.Config.Resolve(source.Name, spec.Inferred{}) // newReference reports an error.
	s.selectInitialSlots(r, source.Slots, &config)
	s.convertToCurrentSizes(r, source.Slots)
	successors := r.mapSuccessors(source.Slots)
	for _, failure := range source.Failures {
		if successor, found := successors[failure.Slot]; found {
			failure.Slot = successor
		}
		onset := ceilTicks(spec.Duration(failure.FirstSample) * s.Snapshot.Interval)
		r.failures = append(r.failures, failureOnset{onset, failure.Slot})
	}
	var totalDemand int64
	for index, summary := range s.summaries {
		s.demands[index] = summary.Demand / r.hostCapacity
		if summary.Demand == 0 && s.memberCounts[index] > 0 && index > 0 {
			s.demands[index] = s.demands[index-1]
		}
		totalDemand += s.demands[index]
		r.peakUtilization = max(r.peakUtilization, convertCPU(summary.MeanCPU))
	}
	r.busyHosts = convertCPU(totalDemand / int64(len(s.demands)))
	spans := make([]SpanMetrics, s.countSpans())
	for span := range spans {
		spans[span] = s.summarizeSpan(s.sampleOfTick[tick(span)*spanTicks : min(tick(span+1)*spanTicks, s.tickCount)])
	}
	r.spans = s.storage.storeSpans(spans)
	r.inferred = s.inferDefaults(r)
}

func convertCPU(sampleSteps int64) spec.Ratio {
	return spec.Ratio(sampleSteps) * (spec.One / snapshot.CPUScale)
}

// countMembers sets the count of the service's hosts at each sample.
func countMembers(source *snapshot.Service, counts []int) {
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

func (s *summarizer) summarizeSpan(sampleOfTick []int32) (metrics SpanMetrics) {
	var cpuSum, servingTicks int64
	for _, sample := range sampleOfTick {
		metrics.Requests += s.demands[sample]
		metrics.HostTicks += int64(s.memberCounts[sample])
		if s.summaries[sample].Demand > 0 {
			cpuSum += s.summaries[sample].MeanCPU
			servingTicks++
		}
	}
	metrics.OfferedRequests = metrics.Requests
	metrics.Utilization = convertCPU(cpuSum) / spec.Ratio(max(servingTicks, 1))
	return metrics
}
