package fitting

import (
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestFasterStagesKeepTheBudgetsAndTheMinimumBake(t *testing.T) {
	newStages := func(firstBake, laterBake spec.Duration) []spec.Stage {
		return []spec.Stage{{Budget: spec.Budget{Hosts: 1}, Bake: firstBake * spec.Minute}, {Budget: spec.Budget{Hosts: 5}, Bake: laterBake * spec.Minute}}
	}
	testsupport.AssertEqual(t, "variants of long bakes", ListFasterStages(newStages(20, 8), 2*spec.Minute),
		[][]spec.Stage{newStages(2, 2), newStages(5, 2), newStages(20, 2), newStages(10, 4)})
	testsupport.AssertEqual(t, "variants of short bakes", ListFasterStages(newStages(2, 1), 2*spec.Minute), nil)
}
