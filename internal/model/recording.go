package model

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

const (
	// meanCapacity is the capacity of a service's average host.
	meanCapacity = 256
	// hostDemand is the demand that fully utilizes an average host. Demand is in units of one CPU
	// sample step times one capacity step.
	hostDemand = snapshot.CPUScale * meanCapacity
)

// recording is one service's telemetry in the form that the model replays, apart from the tables of
// Prepared that hold all services.
type recording struct {
	slots []slot
	// wideSamples replaces the service's part of Prepared.samples if a demand might not fit there.
	wideSamples []uint64
	failures    []failureOnset

	initialHostCount int32
	// demandShift is the unit of the demands in the service's packedEnvelope values, as a power of 2.
	demandShift uint8

	// servingCapacities is sorted, and starts at sample 0.
	servingCapacities []capacityChange
	spans             []SpanMetrics
}

// slot is a position for a host. Indexes past the recorded slots repeat their zones and capacities.
type slot struct {
	capacity  int32
	zone      int32
	isInitial bool
}

// sample summarizes the serving hosts at one recorded time.
type sample struct {
	demand int64
	// isOutage is true if every member was down. The demand and the serving capacity then repeat the
	// previous sample's.
	isOutage bool
}

func (s sample) encode() uint64 { return uint64(s.demand)<<1 | uint64(encodeBool(s.isOutage)) }

// countRequests returns the sample's demand in the unit of SpanMetrics.Requests.
func (s sample) countRequests() int64 { return s.demand / meanCapacity }

// capacityChange is the total capacity of the serving hosts from one sample on.
type capacityChange struct {
	firstSample, capacity int32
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

func (p *Prepared) locateSample(service int, index int32) *uint32 {
	return &p.samples[int(index)*len(p.services)+service]
}

func (s *service) getSample(index int32) sample {
	encoded := uint64(*s.run.locateSample(s.index, index))
	if wide := s.prepared.wideSamples; wide != nil {
		encoded = wide[index]
	}
	return sample{demand: int64(encoded >> 1), isOutage: encoded&1 != 0}
}

// getMeanCPU returns the recorded utilization of the serving hosts in this tick, weighted by capacity.
func (s *service) getMeanCPU() int64 {
	changes := s.prepared.servingCapacities
	next, _ := slices.BinarySearchFunc(changes, s.run.sampleOfTick[s.step.now]+1, func(change capacityChange, index int32) int {
		return cmp.Compare(change.firstSample, index)
	})
	return snapshot.ComputeMeanCPU(s.step.sample.demand, int64(changes[next-1].capacity))
}

// getWeights returns each slot's share of this tick's demand per unit of capacity. It is the recorded
// CPU, or 0 if the slot had no serving host. The result is valid during the step.
func (s *service) getWeights() []uint16 {
	index := int(s.run.sampleOfTick[s.step.now])
	if !s.weights.Contains(index) {
		s.run.Snapshot.UnpackServingCPU(s.index, index, &s.weights)
	}
	return s.weights.GetRow(index)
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
