package scenario

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
)

const (
	// rampStepCount steps lead to the full load, which then lasts as long as two of them.
	rampStepCount = 8
	// maxRampGrowth bounds the size that a ramp assumes, because a max_hosts far above it is no plan to use that many.
	maxRampGrowth = 2
	// maxRampFactor bounds a ramp that is relative to a change, unless that cuts the size. More hosts would otherwise only raise the load.
	maxRampFactor = 8 * spec.One
)

// expandLoadRamp returns the steps of a load_ramp fault for each selected service. They raise its CPU per request until
// its recorded peak would have a utilization of ramp.Rate at the largest size that its current settings allow.
// effects is nil unless the ramp is relative to the change.
func expandLoadRamp(prepared *model.Prepared, ramp model.Fault, effects *Effects) (steps []model.Fault) {
	duration := cmp.Or(ramp.Duration, max(prepared.Snapshot.Duration()-ramp.At, 0))
	stepDuration := max(duration/(rampStepCount+1), 1)
	spareCounts := allocateSpares(prepared, ramp.Services, effects)
	for _, service := range slices.Sorted(maps.Keys(spareCounts)) {
		factor := max(spec.One, ramp.Rate*spec.One/computeUtilizationAtLimit(prepared, service, spareCounts[service], isSizeCut(effects, service)))
		if effects != nil && !isSizeCut(effects, service) {
			factor = min(factor, maxRampFactor)
		}
		for index := range spec.Ratio(rampStepCount) {
			step := ramp
			step.Services, step.Rate, step.Factor = []int{service}, 0, spec.One+(factor-spec.One)*(index+1)/rampStepCount
			step.At, step.Duration = ramp.At+spec.Duration(index)*stepDuration, stepDuration
			steps = append(steps, step)
		}
		steps[len(steps)-1].Duration *= 2
	}
	return steps
}

// allocateSpares returns by how many hosts each selected service may grow. Half of the spares stay unused, or the ramp would
// test which service asks first. Services whose growth the change restricts come first, by the share of their size that they
// lose, so the worst gets the ramp that it would get alone. The others that can grow share the rest. effects may be nil.
func allocateSpares(prepared *model.Prepared, selection []int, effects *Effects) map[int]int {
	remaining, growingCount := prepared.CountSpares()/2, 0
	getSize := prepared.GetSparesPerHost
	growths, lostShares := map[int]int{}, map[int]int64{}
	for service := range prepared.Snapshot.Services {
		if !isSelected(selection, service) {
			continue
		}
		_, hostCount := measurePeak(prepared, service)
		limit := findLargestSize(prepared, service, hostCount, remaining/getSize(service), false)
		growths[service] = limit - findLargestSize(prepared, service, hostCount, 0, false)
		lostCount := 0
		if isSizeCut(effects, service) {
			lostCount = limit - computeSizeLimit(effects.Find(service).After, hostCount, remaining/getSize(service))
		}
		if growths[service] > 0 && lostCount > 0 {
			lostShares[service] = int64(spec.One) * int64(lostCount) / int64(limit)
		} else if growths[service] > 0 {
			growingCount++
		}
	}
	spareCounts := map[int]int{}
	for _, service := range rankKeys(lostShares) {
		spareCounts[service], remaining = remaining/getSize(service), max(remaining-growths[service]*getSize(service), 0)
		delete(growths, service)
	}
	for _, service := range slices.Sorted(maps.Keys(growths)) {
		spareCounts[service] = remaining / max(growingCount, 1) / getSize(service)
	}
	return spareCounts
}

// isSizeCut reports whether the change lowers the largest size of a service. effects may be nil.
func isSizeCut(effects *Effects, service int) bool {
	return effects != nil && effects.Find(service) != nil && effects.Find(service).NeedsFault(spec.FaultLoadRamp)
}

// measurePeak returns a service's highest recorded demand, in fully used hosts, and its largest recorded size.
func measurePeak(prepared *model.Prepared, service int) (demand spec.Ratio, hostCount int) {
	const ticksPerSpan = int64(model.SpanLength / model.TickLength)
	for _, span := range prepared.GetRecordedSpans(service) {
		demand = max(demand, span.Utilization*spec.Ratio(span.HostTicks)/spec.Ratio(ticksPerSpan))
		hostCount = max(hostCount, int(span.HostTicks/ticksPerSpan))
	}
	return demand, max(hostCount, 1)
}

// computeSizeLimit returns the largest size that config allows a service of hostCount hosts in a ramp.
func computeSizeLimit(config *spec.Config, hostCount, spareCount int) int {
	if config.Autoscaler.Enabled {
		return min(config.Autoscaler.MaxHosts, maxRampGrowth*hostCount, hostCount+spareCount)
	}
	return config.Replicas
}

// findLargestSize returns computeSizeLimit of a service's current config. With isCut, that is at least the size in
// each reference config: if each cut also lowered the load of the next, small steps could lower both without end.
func findLargestSize(prepared *model.Prepared, service, hostCount, spareCount int, isCut bool) int {
	config, _, err := prepared.ResolveEdit(service, spec.Edit{})
	name := prepared.Snapshot.Services[service].Name
	baseline, baselineError := prepared.Snapshot.Config.Resolve(name, prepared.GetBaselineInferred(service), prepared.Snapshot.ListBaselineEdits(name)...)
	if err != nil || baselineError != nil { // A run reports the error.
		return hostCount
	}
	size := computeSizeLimit(config, hostCount, spareCount)
	if !isCut {
		return size
	}
	fixEdits := append(prepared.Snapshot.ListBaselineEdits(name), snapshot.SelectEdits(prepared.Snapshot.GetLatestFix(name), "")...)
	if fix, err := prepared.Snapshot.Config.Resolve(name, prepared.GetBaselineInferred(service), fixEdits...); err == nil {
		// The hosts that a higher CPU cost needed were no headroom.
		size = max(size, int(spec.Ratio(computeSizeLimit(&fix, hostCount, spareCount))*config.CPUCost/max(fix.CPUCost, config.CPUCost, 1)))
	}
	return max(size, computeSizeLimit(&baseline, hostCount, spareCount))
}

// computeUtilizationAtLimit returns a service's recorded peak utilization if it had the size of findLargestSize.
func computeUtilizationAtLimit(prepared *model.Prepared, service, spareCount int, isCut bool) spec.Ratio {
	const minUtilization = spec.One / 100
	demand, hostCount := measurePeak(prepared, service)
	return max(demand/spec.Ratio(max(findLargestSize(prepared, service, hostCount, spareCount, isCut), 1)), minUtilization)
}
