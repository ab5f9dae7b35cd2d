package partitioning

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kobaltline/twin/internal/sim"
)

func TestAssignBalancesRandomModels(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		costs := rapid.SliceOfN(rapid.Int64Range(1, 1e9), 1, 300).Draw(t, "costs")
		subscriber := rapid.Map(rapid.IntRange(0, len(costs)-1), func(id int) sim.LPID { return sim.LPID(id) })
		model := sim.Model{
			LPCount:     len(costs),
			Subscribers: rapid.SliceOf(rapid.SliceOfDistinct(subscriber, rapid.ID)).Draw(t, "subscribers"),
		}
		partitionCount := rapid.IntRange(1, 20).Draw(t, "partitionCount")
		var totalCost int64
		for _, cost := range costs {
			totalCost += cost
		}
		meanCost := totalCost / int64(partitionCount)
		limit := meanCost + max(meanCost/imbalanceDivisor+1, slices.Max(costs))
		if load := slices.Max(sumByPartition(Assign(&model, partitionCount, costs), partitionCount, costs)); load > limit {
			t.Fatalf("maximum load is %d, expected at most %d", load, limit)
		}
	})
}

func TestAssignKeepsSubscribersOfATopicTogether(t *testing.T) {
	model := sim.Model{LPCount: 400, Subscribers: make([][]sim.LPID, 20)}
	for id := range model.LPCount {
		topic := id / 2 % len(model.Subscribers)
		model.Subscribers[topic] = append(model.Subscribers[topic], sim.LPID(id))
	}
	assignment := Assign(&model, 4, nil)
	for topic, subscribers := range model.Subscribers {
		for _, id := range subscribers {
			if assignment[id] != assignment[subscribers[0]] {
				t.Fatalf("topic %d is split at LP %d", topic, id)
			}
		}
	}
}

func TestAssignSpreadsAdjacentHotLPs(t *testing.T) {
	costs := slices.Repeat([]int64{1}, 64)
	copy(costs, []int64{100, 100, 100, 100})
	assignment := Assign(&sim.Model{LPCount: len(costs)}, 4, costs)
	if load := slices.Max(sumByPartition(assignment, 4, costs)); load != 115 {
		t.Errorf("maximum load is %d, expected 115", load)
	}
}

func TestAssignUsesBlocksWithoutHints(t *testing.T) {
	expected := []int{0, 0, 1, 1, 2, 2}
	if assignment := Assign(&sim.Model{LPCount: 6}, 3, nil); !slices.Equal(assignment, expected) {
		t.Errorf("assignment is %v, expected %v", assignment, expected)
	}
}
