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
		model := sim.Model{LPCount: len(costs)}
		partitionCount := rapid.IntRange(1, 20).Draw(t, "partitionCount")
		var totalCost int64
		for _, cost := range costs {
			totalCost += cost
		}
		meanCost := totalCost / int64(partitionCount)
		limit := meanCost + slices.Max(costs)
		if load := slices.Max(sumByPartition(Assign(&model, partitionCount, costs), partitionCount, costs)); load > limit {
			t.Fatalf("maximum load is %d, expected at most %d", load, limit)
		}
	})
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

func TestReassignBalancesAnyPreviousAssignment(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		costs := rapid.SliceOfN(rapid.Int64Range(1, 1e9), 1, 300).Draw(t, "costs")
		previous := assignBlocks(len(costs), rapid.IntRange(1, 80).Draw(t, "previousCount"))
		partitionCount := rapid.IntRange(1, 80).Draw(t, "partitionCount")
		findMaxLoad := func(assignment []int) int64 { return slices.Max(sumByPartition(assignment, partitionCount, costs)) }
		limit := findMaxLoad(assignAll(partitionCount, costs)) * (overloadDivisor + 1) / overloadDivisor
		if load := findMaxLoad(Reassign(previous, partitionCount, costs)); load > limit {
			t.Fatalf("maximum load is %d, expected at most %d", load, limit)
		}
	})
}

func TestReassignMovesOnlyHotAndOrphanedLPs(t *testing.T) {
	previous, costs := assignBlocks(5000, 50), slices.Concat(slices.Repeat([]int64{20}, 100), slices.Repeat([]int64{1}, 4900))
	assignment := Reassign(previous, 49, costs)
	maxHotLoad := slices.Max(sumByPartition(assignment[:100], 49, costs))
	if !slices.Equal(assignment[100:4900], previous[100:4900]) || slices.Max(assignment) != 48 || maxHotLoad > 3*20 {
		t.Errorf("assignment is %v, expected only the first and the last 100 LPs to move", assignment)
	}
}
