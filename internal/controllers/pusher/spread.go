package pusher

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/controller"
)

// candidate is the rank-th host, from 0, that a service of hostCount hosts can
// contribute. The service's groups are Groups[firstGroup:endGroup].
type candidate struct {
	rank, hostCount      int
	firstGroup, endGroup int
}

// spreadStage returns how many hosts of each group the next stage touches. It
// apportions the budget over services, then over each service's zones, by the
// Sainte-Laguë method, so all of them advance by nearly the same share and the
// first host belongs to the largest service.
func spreadStage(rollout *controller.Rollout) []int {
	budget := rollout.GetNextBudget()
	candidates := listCandidates(rollout, budget)
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(compareProgress(a.rank, a.hostCount, b.rank, b.hostCount), cmp.Compare(a.firstGroup, b.firstGroup))
	})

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
	for _, selected := range candidates[:min(budget, len(candidates))] {
		best := -1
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

// listCandidates returns one candidate per host that its service may contribute
// under budget and MaxServiceShare.
func listCandidates(rollout *controller.Rollout, budget int) []candidate {
	var candidates []candidate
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
		for i := range limit {
			candidates = append(candidates, candidate{hostCount - eligible + i, hostCount, first, end})
		}
	}
	return candidates
}

// compareProgress compares (rankA + 1/2) / sizeA with (rankB + 1/2) / sizeB.
func compareProgress(rankA, sizeA, rankB, sizeB int) int {
	return cmp.Compare(int64(2*rankA+1)*int64(sizeB), int64(2*rankB+1)*int64(sizeA))
}
