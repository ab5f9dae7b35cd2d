package verdict

import (
	"maps"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
)

// Stages without CPU readings leave the cost of a push unknown, until a recording has the minutes before and after it.

const (
	// rolloutSpanCount spans, the last of which has the completion, may have a mix of values.
	rolloutSpanCount = 2
	// comparedSpanCount spans on each side of those are compared.
	comparedSpanCount = 2
	// normalSpanCount spans before a drop have the CPU from which it fell.
	normalSpanCount = 12
	// minInferredFactor is the smallest step of the CPU, up or down, that counts. journal/bugs/unmeasured-opaque-steps-add-up.md has the error rates.
	minInferredFactor = spec.One * 11 / 10
)

// spanRange is a half-open range of the recording's spans.
type spanRange struct{ start, end int }

// listInferredCosts is snapshot.Fleet.ListUnrecordedCosts for the steps of a service's recorded CPU at its unmeasured pushes.
func listInferredCosts(prepared *model.Prepared, service int) []snapshot.UnrecordedCost {
	fleet := &prepared.Snapshot.Fleet
	unmeasured, others := fleet.ListUnmeasuredSamples(fleet.Services[service].Name)
	if len(unmeasured) == 0 {
		return nil
	}
	findSpan := func(sample int) int {
		return int(spec.Duration(sample) * fleet.Interval / spec.Duration(model.SpanLength))
	}
	// Each of these periods has one set of opaque values. Pushes without such a period between them count as one.
	var periods []spanRange
	start := 0
	for _, sample := range unmeasured {
		periods, start = append(periods, spanRange{start, findSpan(sample) + 1 - rolloutSpanCount}), findSpan(sample)+1
	}
	periods = slices.DeleteFunc(append(periods, spanRange{start, findSpan(fleet.SampleCount)}), func(period spanRange) bool { return period.start >= period.end })
	factorsBySample := map[int][]spec.Ratio{}
	for index := 1; index < len(periods); index++ {
		before, after := periods[index-1], periods[index]
		before.start, after.end = max(before.start, before.end-comparedSpanCount), min(after.end, after.start+comparedSpanCount)
		// The model or a measurement has the effect of any other push.
		if slices.ContainsFunc(others, func(sample int) bool {
			return sample > 0 && before.start <= findSpan(sample) && findSpan(sample) < after.end
		}) {
			continue
		}
		if factor := computeCPUStep(prepared, service, before, after); factor >= minInferredFactor || factor > 0 && multiply(factor, minInferredFactor) <= spec.One {
			// A rise may only end an outage. The samples before that have the CPU of now.
			if sample, drop := findEarlierDrop(prepared, service, before, factorsBySample); factor > spec.One && multiply(drop, minInferredFactor) <= spec.One {
				factorsBySample[sample] = []spec.Ratio{max(drop, divide(int64(spec.One), int64(factor)))}
			}
			factorsBySample[findSpanSample(fleet, after.start-1)] = []spec.Ratio{factor}
		}
	}
	return fleet.AccumulateCosts(factorsBySample)
}

// findEarlierDrop returns the end of the deepest abrupt drop of a service's CPU that lasts until low, and that is no step of factorsBySample.
// The drop is 1 if there is none. It is measured against normalSpanCount spans, so the end of a short peak is none.
func findEarlierDrop(prepared *model.Prepared, service int, low spanRange, factorsBySample map[int][]spec.Ratio) (sample int, drop spec.Ratio) {
	fleet, knownSamples := &prepared.Snapshot.Fleet, slices.Sorted(maps.Keys(factorsBySample))
	drop = spec.One
	for onset := 1; onset+1 < low.end; onset++ {
		before, after := spanRange{max(0, onset-comparedSpanCount), onset}, spanRange{onset + 1, min(low.end, onset+1+comparedSpanCount)}
		isKnown := func(known int) bool {
			return findSpanSample(fleet, before.start) <= known && known <= findSpanSample(fleet, after.end)
		}
		abrupt, lasting := computeCPUStep(prepared, service, before, after), computeCPUStep(prepared, service, spanRange{max(0, onset-normalSpanCount), onset}, low)
		if min(abrupt, lasting) > 0 && max(abrupt, lasting) < drop && !slices.ContainsFunc(knownSamples, isKnown) {
			sample, drop = findSpanSample(fleet, after.end), max(abrupt, lasting)
		}
	}
	return sample, drop
}

func findSpanSample(fleet *snapshot.Fleet, span int) int {
	return int(spec.Duration(span) * spec.Duration(model.SpanLength) / fleet.Interval)
}

// computeCPUStep returns a service's mean recorded CPU in after, divided by that in before, or 0 if one is unknown. It omits the part that
// the request rate explains. Some CPU is idle work, so a change of that rate never enlarges the step.
func computeCPUStep(prepared *model.Prepared, service int, before, after spanRange) spec.Ratio {
	fleet := &prepared.Snapshot.Fleet
	points := fleet.Services[service].Metrics
	readMeans := func(period spanRange) (cpu, requestRate int64) {
		for index, span := range prepared.GetRecordedSpans(service)[period.start:period.end] {
			cpu += int64(span.Utilization) * span.HostTicks
			middle := (findSpanSample(fleet, period.start+index) + findSpanSample(fleet, period.start+index+1)) / 2
			if count, _ := slices.BinarySearchFunc(points, middle+1, func(point snapshot.MetricsPoint, sample int) int { return point.FirstSample - sample }); count > 0 {
				requestRate += int64(points[count-1].RequestsPerSecond)
			}
		}
		return cpu / int64(period.end-period.start), requestRate / int64(period.end-period.start)
	}
	oldCPU, oldRate := readMeans(before)
	newCPU, newRate := readMeans(after)
	if min(oldCPU, newCPU) == 0 {
		return 0
	}
	step := divide(newCPU, oldCPU)
	if min(oldRate, newRate) == 0 {
		return step
	}
	perRequest := divide(int64(step), int64(max(divide(newRate, oldRate), 1)))
	// This is the value between those two that is nearest to 1.
	return min(max(spec.One, min(step, perRequest)), max(step, perRequest))
}
