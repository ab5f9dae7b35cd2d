package model

import (
	"math"
	"math/bits"

	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// envelope bounds the samples of an interval, so that the model can prove that no host saturates
// during it without reading per-host telemetry.
type envelope struct {
	minDemand, maxDemand int64
	// maxPeakDemand bounds the demand if every host were as busy as the busiest one.
	maxPeakDemand int64
	// maxUnusedCapacity bounds the capacity that takes no load because slots have less than the mean
	// share. It is unboundedCapacity if the interval has an outage.
	maxUnusedCapacity int64
}

// unboundedCapacity exceeds the capacity of any service, with all the hosts that it may add.
const unboundedCapacity = math.MaxInt64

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

// packedEnvelope is an envelope in half of the memory. Its demands are shifted right by
// recording.demandShift and rounded outward.
type packedEnvelope struct {
	minDemand, maxDemand, maxPeakDemand uint32
	// maxUnusedCapacity is -1 in place of unboundedCapacity.
	maxUnusedCapacity int32
}

// spanEnvelopes bounds one span, and the remainder of the recording from that span on.
type spanEnvelopes struct {
	span, remainder packedEnvelope
}

func (e *envelope) pack(shift uint8) packedEnvelope {
	roundUp := int64(1)<<shift - 1
	return packedEnvelope{
		uint32(e.minDemand >> shift), uint32((e.maxDemand + roundUp) >> shift), uint32((e.maxPeakDemand + roundUp) >> shift),
		int32(e.maxUnusedCapacity),
	}
}

func (e *packedEnvelope) unpack(shift uint8) envelope {
	shift %= 64
	return envelope{
		int64(e.minDemand) << shift, int64(e.maxDemand) << shift, int64(e.maxPeakDemand) << shift,
		int64(e.maxUnusedCapacity) & unboundedCapacity,
	}
}

func (p *Prepared) getEnvelopes(service int, span tick) *spanEnvelopes {
	return &p.envelopes[int(span)*len(p.services)+service]
}

// storeEnvelopes sets a service's envelopes from the envelope of each of its spans.
func (p *Prepared) storeEnvelopes(service int, spans []envelope) {
	var highest int64
	for index := range spans {
		highest = max(highest, spans[index].maxPeakDemand)
	}
	shift := uint8(max(bits.Len64(uint64(highest))-31, 0))
	p.services[service].demandShift = shift
	remainder := spans[len(spans)-1]
	for index := len(spans) - 1; index >= 0; index-- {
		remainder.include(&spans[index])
		*p.getEnvelopes(service, tick(index)) = spanEnvelopes{spans[index].pack(shift), remainder.pack(shift)}
	}
}

// hasSpanHeadroom is envelope.hasHeadroom for the live hosts in the current span.
func (s *service) hasSpanHeadroom(factor fixed.Value) bool {
	bounds := s.run.getEnvelopes(s.index, s.step.now/spanTicks).span.unpack(s.prepared.demandShift)
	return bounds.hasHeadroom(factor, s.census.liveCapacity)
}
