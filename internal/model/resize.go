package model

import (
	"cmp"
	"math"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// A change states a new CPU limit as a factor of cpu_cost, and a recording states it as the capacity of the replacement hosts.

// hostSize describes the recorded hosts of a service that have one capacity.
type hostSize struct {
	capacity spec.Ratio
	// firstJoin and lastJoin are the samples at which the first and the last of them joined.
	firstJoin, lastJoin int
	hasInitialHost      bool
}

// listHostSizes returns the sizes in the order of their first hosts.
func (r *recording) listHostSizes(slots []snapshot.Slot) (sizes []hostSize) {
	for slot := range slots {
		source := &slots[slot]
		index := slices.IndexFunc(sizes, func(size hostSize) bool { return size.capacity == source.Capacity })
		if index < 0 {
			index, sizes = len(sizes), append(sizes, hostSize{capacity: source.Capacity, firstJoin: source.FirstSample})
		}
		size := &sizes[index]
		size.firstJoin, size.lastJoin = min(size.firstJoin, source.FirstSample), max(size.lastJoin, source.FirstSample)
		size.hasInitialHost = size.hasInitialHost || r.slots[slot].isInitial
	}
	slices.SortStableFunc(sizes, func(a, b hostSize) int { return cmp.Compare(a.firstJoin, b.firstJoin) })
	return sizes
}

// findReplacedSize returns the index of a size whose replacement explains a change of cpu_cost by factor, or -1.
func findReplacedSize(sizes []hostSize, factor spec.Ratio) int {
	const tolerancePercent = 2
	return slices.IndexFunc(sizes, func(old hostSize) bool {
		// A run with the larger hosts needs the cost of a cut.
		return factor != spec.One && (factor < spec.One || !old.hasInitialHost) && slices.ContainsFunc(sizes, func(later hostSize) bool {
			deviation := scaleRatio(later.capacity, factor, spec.One) - old.capacity
			return later != old && later.lastJoin > old.firstJoin && 100*max(deviation, -deviation) <= tolerancePercent*old.capacity
		})
	})
}

// listResizeFactors returns, for each of samples, the product of the later changes of cpu_cost that the capacities of the
// recorded hosts state already. The recorded cost must include it, or such a change would count twice.
func (r *reference) listResizeFactors(fleet *snapshot.Fleet, samples []int) ([]spec.Ratio, error) {
	factors, sizes := slices.Repeat([]spec.Ratio{spec.One}, len(samples)), r.listHostSizes(fleet.Services[r.index].Slots)
	if len(sizes) < 2 {
		return factors, nil
	}
	var costs []spec.Ratio
	for _, sample := range samples {
		config, err := r.resolveRecorded(fleet, nil, sample)
		if err != nil {
			return nil, err
		}
		costs = append(costs, config.CPUCost)
	}
	addStep := func(period int, laterCost spec.Ratio) bool {
		step := scaleRatio(spec.One, laterCost, costs[period])
		replaced := findReplacedSize(sizes, step)
		if replaced < 0 {
			return false
		}
		sizes[replaced].firstJoin = math.MaxInt // One replacement explains one step.
		for index := range period + 1 {
			factors[index] = scaleRatio(factors[index], step, spec.One)
		}
		return true
	}
	last := len(costs) - 1
	for period := range last {
		addStep(period, costs[period+1])
	}
	// A rollout that ended after the recording may have replaced hosts within it. That is assumed only where it leaves more load.
	edits := fleet.ListCurrentEdits(r.name, nil)
	for count := len(edits); count > 0; count-- {
		config, err := fleet.Config.ResolveFrom(r.configBase, r.name, r.inferred, edits[:count]...)
		if err == nil && (config.CPUCost == costs[last] || config.CPUCost < costs[last] && addStep(last, config.CPUCost)) {
			break
		}
	}
	return factors, nil
}

// scaleRatio returns value times numerator/denominator, and at least the smallest positive ratio.
func scaleRatio(value, numerator, denominator spec.Ratio) spec.Ratio {
	return max(spec.Ratio(fixed.Value(value).MulDiv(int64(numerator), int64(denominator))), 1)
}

// convertToCurrentSizes gives each sample the mean CPU that its hosts would have had within the sizes of a run's hosts.
func (s *summarizer) convertToCurrentSizes(r *recording, slots []snapshot.Slot) {
	smallest, largest := uint16(math.MaxUint16), uint16(0)
	for _, slot := range r.slots {
		if slot.isInitial || slot.isLatest {
			smallest, largest = min(smallest, slot.capacity), max(largest, slot.capacity)
		}
	}
	if !slices.ContainsFunc(r.slots, func(other slot) bool { return other.capacity < smallest || other.capacity > largest }) {
		return
	}
	for sample := range s.summaries {
		var recorded, current int64
		for index, slot := range r.slots {
			if slots[index].IsMember(sample) {
				recorded, current = recorded+int64(slot.capacity), current+int64(min(max(slot.capacity, smallest), largest))
			}
		}
		s.summaries[sample].MeanCPU = s.summaries[sample].MeanCPU * recorded / max(current, 1)
	}
}
