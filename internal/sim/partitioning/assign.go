// Package partitioning assigns a model's LPs to partitions.
//
// The most loaded partition sets the pace of GVT, so each LP, the costliest first,
// goes to the least loaded partition. The cut is not minimized: LPs that communicate
// are also busy at the same time. See journal/partition-count.md.
package partitioning

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
)

// A partition is overloaded if it exceeds the balanced load by that load over overloadDivisor.
const overloadDivisor = 4

// Assign returns the partition index of each LP. costs holds the measured cost of
// each LP; if it is nil, the model's estimates are used. The result is a
// deterministic function of the arguments.
func Assign(model *sim.Model, partitionCount int, costs []int64) []int {
	if partitionCount == 1 {
		return make([]int, model.LPCount)
	}
	if costs == nil && model.Cost == nil {
		return assignBlocks(model.LPCount, partitionCount)
	}
	if costs == nil {
		costs = listModelCosts(model)
	}
	return assignAll(partitionCount, costs)
}

func assignAll(partitionCount int, costs []int64) []int {
	assignment, ids := make([]int, len(costs)), make([]sim.LPID, len(costs))
	for id := range ids {
		ids[id] = sim.LPID(id)
	}
	sortByCost(ids, costs)
	assignInOrder(assignment, make([]int64, partitionCount), ids, costs)
	return assignment
}

// sortByCost puts the costliest LP first.
func sortByCost(ids []sim.LPID, costs []int64) {
	slices.SortFunc(ids, func(left, right sim.LPID) int {
		return cmp.Or(cmp.Compare(costs[right], costs[left]), cmp.Compare(left, right))
	})
}

// assignInOrder gives each of ids to the least loaded partition, and updates loads.
func assignInOrder(assignment []int, loads []int64, ids []sim.LPID, costs []int64) {
	for _, id := range ids {
		assignment[id] = slices.Index(loads, slices.Min(loads))
		loads[assignment[id]] += max(costs[id], 1)
	}
}

// Reassign balances costs over partitionCount partitions. It moves only the costliest LPs of
// overloaded partitions and the LPs of partitions that no longer exist, which keeps the
// assignment cheap to compute and to transmit. If partitions were added, or those moves leave
// one overloaded, it assigns all LPs as Assign does.
func Reassign(previous []int, partitionCount int, costs []int64) []int {
	if len(previous) == 0 || slices.Max(previous) < partitionCount-1 {
		return assignAll(partitionCount, costs)
	}
	loads := sumByPartition(previous, slices.Max(previous)+1, costs)[:partitionCount]
	balancedLoad := max(sumValues(costs)/int64(partitionCount), slices.Max(costs))
	maxLoad := balancedLoad + balancedLoad/overloadDivisor
	var candidates, moved []sim.LPID
	for id, partition := range previous {
		if partition >= partitionCount || loads[partition] > maxLoad {
			candidates = append(candidates, sim.LPID(id))
		}
	}
	sortByCost(candidates, costs)
	for _, id := range candidates {
		if partition := previous[id]; partition >= partitionCount {
			moved = append(moved, id)
		} else if loads[partition] > balancedLoad {
			moved = append(moved, id)
			loads[partition] -= costs[id]
		}
	}
	assignment := slices.Clone(previous)
	if assignInOrder(assignment, loads, moved, costs); slices.Max(loads) > maxLoad {
		return assignAll(partitionCount, costs)
	}
	return assignment
}

// assignBlocks gives each partition a contiguous range of LPs, of equal size.
func assignBlocks(lpCount, partitionCount int) []int {
	assignment := make([]int, lpCount)
	for id := range assignment {
		assignment[id] = id * partitionCount / lpCount
	}
	return assignment
}

func listModelCosts(model *sim.Model) []int64 {
	costs := make([]int64, model.LPCount)
	if model.Cost != nil {
		for id := range costs {
			costs[id] = model.Cost(sim.LPID(id))
		}
	}
	return costs
}
