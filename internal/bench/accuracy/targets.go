package accuracy

import (
	"math/rand/v2"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

// Classes lists the kinds of target that changes are drawn for. The last is drawn only on request, so a seed keeps its changes.
var Classes = []string{"hub", "large", "busy", "one-host", "any", "list", "fleet-wide", bundleClass}

const bundleClass = "bundle"

// drawTargets returns the services of a class, and one of them by index.
func drawTargets(random *rand.Rand, fleet *snapshot.Fleet, class string) (targets spec.ServiceSet, example int) {
	candidates := random.Perm(len(fleet.Services))
	metric, isRanked := map[string]spec.RankMetric{"hub": spec.RankByFanIn, "large": spec.RankByHosts, "busy": spec.RankByUtilization}[class]
	count := 1
	switch {
	case isRanked:
		ranked := scenario.RankServices(fleet, metric)
		candidates[0] = ranked[random.IntN(min(len(ranked), max(4, len(ranked)/100)))]
	case class == "one-host":
		slices.SortStableFunc(candidates, func(a, b int) int { return len(fleet.Services[a].Slots) - len(fleet.Services[b].Slots) })
	case class == "list":
		count = min(len(candidates), 2+random.IntN(min(len(candidates)/2, 150)+1))
	case class == "fleet-wide":
		return spec.ServiceSet{Group: spec.GroupAll}, candidates[0]
	}
	for _, service := range candidates[:count] {
		targets.Names = append(targets.Names, fleet.Services[service].Name)
	}
	return targets, candidates[0]
}
