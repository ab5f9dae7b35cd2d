package pusher

import (
	"github.com/kobaltline/twin/controller"
)

// candidate is a service of hostCount hosts that can contribute its hosts from rank, counted
// from 0, to before endRank. The service's groups are Groups[firstGroup:endGroup].
type candidate struct {
	rank, endRank, hostCount int
	firstGroup, endGroup     int
}

// candidateHeap is a binary heap whose minimum is the service that has advanced least. With container/heap, whose
// methods are indirect calls, it took a tenth of a run that pushes to all services.
type candidateHeap []candidate

func (c *candidate) precedes(other *candidate) bool {
	order := compareProgress(c.rank, c.hostCount, other.rank, other.hostCount)
	return order < 0 || order == 0 && c.firstGroup < other.firstGroup
}

func (h candidateHeap) siftDown(index int) {
	moved := h[index]
	for child := 2*index + 1; child < len(h); child = 2*index + 1 {
		if child+1 < len(h) && h[child+1].precedes(&h[child]) {
			child++
		}
		if !h[child].precedes(&moved) {
			break
		}
		h[index], index = h[child], child
	}
	h[index] = moved
}

// takeHost returns the groups of the service that contributes the next host.
func (h *candidateHeap) takeHost() (firstGroup, endGroup int) {
	next := &(*h)[0]
	firstGroup, endGroup = next.firstGroup, next.endGroup
	next.rank++
	if next.rank == next.endRank {
		*next, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	}
	if len(*h) > 0 {
		h.siftDown(0)
	}
	return firstGroup, endGroup
}

// groupProgress is a group of hostCount hosts that has contributed those before rank.
type groupProgress struct{ rank, hostCount, zone int32 }

// spreadStage returns how many hosts of each group the next stage touches. It
// apportions the budget over services, then over each service's zones, by the
// Sainte-Laguë method, so all of them advance by nearly the same share and the
// first host belongs to the largest service.
func spreadStage(rollout *controller.Rollout) []int {
	budget := rollout.GetNextBudget()
	candidates := listCandidates(rollout, budget)
	for index := len(candidates)/2 - 1; index >= 0; index-- {
		candidates.siftDown(index)
	}
	groups, zoneCount := make([]groupProgress, len(rollout.Groups)), 0
	for index, group := range rollout.Groups {
		groups[index] = groupProgress{int32(group.Hosts - group.CountEligible(rollout.Reversing)), int32(group.Hosts), int32(group.Zone)}
		zoneCount = max(zoneCount, group.Zone+1)
	}

	counts, countByZone := make([]int, len(groups)), make([]int, zoneCount)
	precedes := func(a, b groupProgress) bool {
		order := compareProgress(int(a.rank), int(a.hostCount), int(b.rank), int(b.hostCount))
		return order < 0 || order == 0 && countByZone[a.zone] < countByZone[b.zone]
	}
	for ; budget > 0 && len(candidates) > 0; budget-- {
		best := -1
		for index, end := candidates.takeHost(); index < end; index++ {
			if group := groups[index]; group.rank < group.hostCount && (best < 0 || precedes(group, groups[best])) {
				best = index
			}
		}
		counts[best]++
		groups[best].rank++
		countByZone[groups[best].zone]++
	}
	return counts
}

// listCandidates returns the services that may contribute hosts
// under budget and MaxServiceShare.
func listCandidates(rollout *controller.Rollout, budget int) candidateHeap {
	var candidates candidateHeap
	groups := rollout.Groups
	for first, end := 0, 0; first < len(groups); first = end {
		hostCount, eligible, reserved := 0, 0, 0
		for ; end < len(groups) && groups[end].Service == groups[first].Service; end++ {
			hostCount += groups[end].Hosts
			eligible += groups[end].CountEligible(rollout.Reversing)
			reserved += groups[end].Reserved
		}
		limit := min(eligible, budget)
		if rollout.MaxServiceShare > 0 {
			limit = min(limit, max(1, int(rollout.MaxServiceShare*int64(hostCount)/controller.One))-reserved)
		}
		if rank := hostCount - eligible; limit > 0 {
			candidates = append(candidates, candidate{rank, rank + limit, hostCount, first, end})
		}
	}
	return candidates
}

// compareProgress has the sign of (rankA + 1/2) / sizeA minus (rankB + 1/2) / sizeB.
func compareProgress(rankA, sizeA, rankB, sizeB int) int64 {
	return int64(2*rankA+1)*int64(sizeB) - int64(2*rankB+1)*int64(sizeA)
}
