package sim_test

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/sim"
)

func TestDrawBelowIsUniformOverConsecutiveArguments(t *testing.T) {
	var counts [10]int
	for index := range uint64(100_000) {
		counts[sim.NewSeed(1, index%2).DrawBelow(index/2%50, index/100%10, sim.Time(index/1000), int64(len(counts)))]++
	}
	if slices.Min(counts[:]) < 9600 || slices.Max(counts[:]) > 10400 {
		t.Errorf("counts are %v, expected about 10000 each", counts)
	}
}
