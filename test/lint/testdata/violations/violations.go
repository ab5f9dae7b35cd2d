package violations

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

func violateEachRule(counts map[string]int, factor float64) {
	go rand.Int()
	for range counts {
	}
	_ = time.Now()
	_ = slices.Collect(maps.Keys(counts))
	_ = factor*factor + 1
	select {}
}

func followEachRule(counts map[string]int) ([]string, float64) {
	return slices.Sorted(maps.Keys(counts)), float64(len(counts)) / 1e6
}
