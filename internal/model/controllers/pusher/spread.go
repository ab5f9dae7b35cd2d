package pusher

import (
	"cmp"
	"container/heap"

	"github.com/kobaltline/twin/controller"
)

// candidate is a service of hostCount hosts that can contribute its hosts from rank, counted
// from 0, to before endRank. The service's groups are Groups[firstGroup:endGroup].
type candidate struct {
	rank, endRank, hostCount int
	firstGroup, endGroup     int
}

// candidateHeap is a heap.Interface whose minimum is the service that has advanced least.
type candidateHeap []candidate

func (h candidateHeap) Len() int      { return len(h) }
func (h candidateHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }

func (h candidateHeap) Less(i, j int) bool {
	a, b := &h[i], &h[j]
	order := compareProgress(a.rank, a.hostCount, b.rank, b.hostCount)
	return order < 0 || order == 0 && a.firstGroup < b.firstGroup
}

func (h *candidateHeap) Push(value any) { *h = append(*h, value.(candidate)) }

func (h *candidateHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// takeHost returns the service that contributes the next host.
func (h *candidateHeap) takeHost() candidate {
	next := &(*h)[0]
	if next.rank++; next.rank == next.endRank {
		return heap.Pop(h).(candidate)
	}
	selected := *next
	heap.Fix(h, 0)
	return selected
}

// spreadStage returns how many hosts of each group the next stage touches. It
// apportions the budget over services, then over each service's zones, by the
// Sainte-Laguë method, so all of them advance by nearly the same share and the
// first host belongs to the largest service.
func spreadStage(rollout *controller.Rollout) []int {
	budget := rollout.GetNextBudget()
	candidates := listCandidates(rollout, budget)
	heap.Init(&candidates)

	counts := make([]int, len(rollout.Groups))
	countByZone := map[int]int{}
	compareGroups := func(i, j int) int {
		a, b := rollout.Groups[i], rollout.Groups[j]
		rankA := a.Hosts - a.CountEligible(rollout.Reversing) + counts[i]
		rankB := b.Hosts - b.CountEligible(rollout.Reversing) + counts[j]
		if order := compareProgress(rankA, a.Hosts, rankB, b.Hosts); order != 0 {
			return order
		}
		return cmp.Compare(countByZone[a.Zone], countByZone[b.Zone])
	}
	for ; budget > 0 && len(candidates) > 0; budget-- {
		selected, best := candidates.takeHost(), -1
		for i := selected.firstGroup; i < selected.endGroup; i++ {
			if counts[i] < rollout.Groups[i].CountEligible(rollout.Reversing) && (best < 0 || compareGroups(i, best) < 0) {
				best = i
			}
		}
		counts[best]++
		countByZone[rollout.Groups[best].Zone]++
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

// compareProgress compares (rankA + 1/2) / sizeA with (rankB + 1/2) / sizeB.
func compareProgress(rankA, sizeA, rankB, sizeB int) int {
	return cmp.Compare(int64(2*rankA+1)*int64(sizeB), int64(2*rankB+1)*int64(sizeA))
}
