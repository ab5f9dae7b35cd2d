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

const (
	// A partition is overloaded if it exceeds the balanced load by that load over overloadDivisor.
	overloadDivisor = 4
	// Reassign leaves at most one in this many partitions nearly empty.
	partitionsPerEmptied = 32
)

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
	assignByCost(assignment, make([]int64, partitionCount), ids, costs)
	return assignment
}

// assignByCost gives each of ids, the costliest first, to the least loaded partition, and updates loads.
func assignByCost(assignment []int, loads []int64, ids []sim.LPID, costs []int64) {
	slices.SortFunc(ids, func(left, right sim.LPID) int {
		return cmp.Or(cmp.Compare(costs[right], costs[left]), cmp.Compare(left, right))
	})
	for _, id := range ids {
		assignment[id] = slices.Index(loads, slices.Min(loads))
		loads[assignment[id]] += max(costs[id], 1)
	}
}

// Reassign balances costs over partitionCount partitions. If possible it moves only the LPs of
// partitions that are overloaded or no longer exist, which keeps a large assignment cheap to
// compute and to transmit. Otherwise it assigns all LPs as Assign does.
//
// An overloaded partition gets back only an equal share of its LPs: the costs of LPs that have
// just turned hot are underestimates, and must not add up in one partition.
func Reassign(previous []int, partitionCount int, costs []int64) []int {
	if len(previous) == 0 || partitionCount < partitionsPerEmptied || slices.Max(previous) < partitionCount-1 {
		return assignAll(partitionCount, costs)
	}
	loads := sumByPartition(previous, slices.Max(previous)+1, costs)[:partitionCount]
	balancedLoad := max(sumValues(costs)/int64(partitionCount), slices.Max(costs))
	maxLoad := balancedLoad + balancedLoad/overloadDivisor
	var moved []sim.LPID
	for id, partition := range previous {
		if partition >= partitionCount || loads[partition] > maxLoad {
			moved = append(moved, sim.LPID(id))
		}
	}
	emptiedCount, medianLoad := 0, slices.Sorted(slices.Values(loads))[partitionCount/2]
	for partition, load := range loads {
		if load > maxLoad {
			loads[partition] = medianLoad
			emptiedCount++
		}
	}
	assignment := slices.Clone(previous)
	assignByCost(assignment, loads, moved, costs)
	if emptiedCount*partitionsPerEmptied > partitionCount || slices.Max(loads) > maxLoad {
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
