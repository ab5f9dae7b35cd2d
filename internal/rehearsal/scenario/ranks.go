package scenario

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// utilizationSampleCount is the number of evenly spaced samples by which services are ranked.
const utilizationSampleCount = 24

// rankKeys returns the keys of scores by descending score, and by ascending key among equals.
func rankKeys[K cmp.Ordered](scores map[K]int64) []K {
	keys := slices.Sorted(maps.Keys(scores))
	slices.SortStableFunc(keys, func(a, b K) int { return cmp.Compare(scores[b], scores[a]) })
	return keys
}

// RankServices returns service indexes by descending metric. It omits services without a call of
// the kind that the metric counts.
func RankServices(fleet *snapshot.Fleet, metric spec.RankMetric) []int {
	return rankKeys(scoreServices(fleet, metric))
}

func scoreServices(fleet *snapshot.Fleet, metric spec.RankMetric) map[int]int64 {
	scores := map[int]int64{}
	for index := range fleet.Services {
		switch metric {
		case spec.RankByHosts:
			scores[index] = int64(len(fleet.Services[index].Slots))
		case spec.RankByUtilization:
			scores[index] = estimateUtilization(fleet, index)
		}
	}
	for _, call := range fleet.Calls {
		switch {
		case call.Caller == call.Callee:
		case metric == spec.RankByFanOut:
			scores[call.Caller]++
		case metric == spec.RankByFanIn,
			metric == spec.RankByHardFanIn && call.Kind == snapshot.CallHard,
			metric == spec.RankByBootFanIn && call.Kind == snapshot.CallBoot:
			scores[call.Callee]++
		}
	}
	return scores
}

func estimateUtilization(fleet *snapshot.Fleet, service int) int64 {
	var sum, count int64
	for sample := 0; sample < fleet.SampleCount; sample += max(1, fleet.SampleCount/utilizationSampleCount) {
		for slot, cpu := range fleet.ReadCPURow(service, sample) {
			if fleet.Services[service].Slots[slot].IsMember(sample) {
				sum += int64(cpu)
				count++
			}
		}
	}
	return sum / max(count, 1)
}

// selectRanks returns the elements of ranked at the given one-based ranks, or nil without ranks.
func selectRanks[T any](ranked []T, ranks []int) []T {
	if len(ranks) == 0 {
		return nil
	}
	selected := []T{}
	for _, rank := range ranks {
		if rank >= 1 && rank <= len(ranked) {
			selected = append(selected, ranked[rank-1])
		}
	}
	return selected
}

// intersect returns the sorted intersection of selections, in which nil stands for everything.
func intersect[T cmp.Ordered](selections ...[]T) (result []T) {
	for _, selection := range selections {
		if selection == nil {
			continue
		}
		common := []T{}
		for _, value := range selection {
			if isSelected(result, value) {
				common = append(common, value)
			}
		}
		slices.Sort(common)
		result = slices.Compact(common)
	}
	return result
}

// isSelected reports whether a result of intersect contains value.
func isSelected[T cmp.Ordered](selection []T, value T) bool {
	_, found := slices.BinarySearch(selection, value)
	return found || selection == nil
}
