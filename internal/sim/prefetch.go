package sim

import "github.com/kobaltline/twin/internal/prefetch"

// PrefetchDepth is the number of calls of Prefetcher.Prefetch before a step.
const PrefetchDepth = 3

// Prefetcher is implemented by LPs whose steps would otherwise wait for memory.
type Prefetcher interface {
	// Prefetch requests the memory that a step at now reads and that is depth pointers away from
	// the LP. It must change nothing. Engines may omit any call.
	Prefetch(now Time, depth int)
}

// PrefetchSteps overlaps the current step with the cache misses of the upcoming ones at now. The
// nearer an LP's step is, the deeper its memory is requested.
func PrefetchSteps(now Time, upcoming []int32, getProcess func(int32) *Process) {
	if len(upcoming) > PrefetchDepth {
		prefetch.Value(getProcess(upcoming[PrefetchDepth]))
	}
	for distance, index := range upcoming[:min(len(upcoming), PrefetchDepth)] {
		if prefetcher, ok := getProcess(index).LP.(Prefetcher); ok {
			prefetcher.Prefetch(now, PrefetchDepth-1-distance)
		}
	}
}
