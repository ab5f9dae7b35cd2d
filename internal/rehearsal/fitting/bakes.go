package fitting

import (
	"slices"

	"github.com/kobaltline/twin/api/spec"
)

// ListFasterStages returns variants of stages with the same budgets and shorter bakes, in the order in which an incident tries them.
// It lowers no bake below minBake.
func ListFasterStages(stages []spec.Stage, minBake spec.Duration) (variants [][]spec.Stage) {
	shortenBakes := func(percent spec.Duration) []spec.Stage {
		shortened := slices.Clone(stages)
		for index, stage := range stages {
			shortened[index].Bake = min(stage.Bake, max(minBake, stage.Bake*percent/100/spec.Second*spec.Second))
		}
		return shortened
	}
	// The crash test often needs the first bake, and only that.
	withFirstBake := slices.Concat(stages[:1], shortenBakes(0)[1:])
	for _, variant := range [][]spec.Stage{shortenBakes(0), shortenBakes(25), withFirstBake, shortenBakes(50)} {
		if !slices.Equal(variant, stages) && !slices.ContainsFunc(variants, func(listed []spec.Stage) bool { return slices.Equal(listed, variant) }) {
			variants = append(variants, variant)
		}
	}
	return variants
}
