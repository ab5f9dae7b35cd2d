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
	order := make([]sim.LPID, model.LPCount)
	for id := range order {
		order[id] = sim.LPID(id)
	}
	slices.SortFunc(order, func(left, right sim.LPID) int {
		return cmp.Or(cmp.Compare(costs[right], costs[left]), cmp.Compare(left, right))
	})
	assignment, loads := make([]int, model.LPCount), make([]int64, partitionCount)
	for _, id := range order {
		assignment[id] = slices.Index(loads, slices.Min(loads))
		loads[assignment[id]] += max(costs[id], 1)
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
