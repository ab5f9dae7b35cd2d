package accuracy

import (
	"context"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
	"math/rand/v2"
	"slices"
)

func Draw(o generator.Options, classes []string, random, common, versions int) (kinds []string, changes []spec.Change, fleets []*rehearsal.Fleet) {
	fleet, err := generateFleet(context.Background(), o, 0)
	if err != nil {
		panic(err)
	}
	nr := func(s uint64) *rand.Rand { return rand.New(rand.NewPCG(o.Seed, s)) }
	if classes == nil {
		classes = Classes
	}
	for _, c := range slices.Concat(generateCases(fleet, nr(1), classes, random, false), generateCases(fleet, nr(2), classes, common, true), generateVersionCases(fleet, nr(3), versions)) {
		f, err := c.deriveFleet(fleet)
		if err != nil {
			panic(err)
		}
		k := "random:"
		if c.IsCommonSense {
			k = "common:"
		}
		kinds, changes, fleets = append(kinds, k+c.Class+":"+c.Template), append(changes, c.Change), append(fleets, f)
	}
	return
}
