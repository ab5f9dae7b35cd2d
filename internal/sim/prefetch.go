package sim

import "github.com/kobaltline/twin/internal/prefetch"

const (
	// PrefetchDepth is the number of calls of Prefetcher.Prefetch before a step.
	PrefetchDepth = 3
	// prefetchStride is the count of steps between two of those calls. It covers the latency of memory.
	prefetchStride = 2
)

// KindSet is a bit mask of event kinds. Kinds that are equal modulo 32 share a bit.
type KindSet uint32

// NewKindSet returns the set that contains kind.
func NewKindSet(kind Kind) KindSet { return 1 << (kind % 32) }

// Prefetcher is implemented by LPs whose steps would otherwise wait for memory.
type Prefetcher interface {
	// Prefetch requests the memory that a step at now with events of the given kinds reads and that
	// is depth pointers away from the LP. If now is Never, AppendState follows instead of a step.
	// It must change nothing. Engines may omit any call.
	Prefetch(now Time, kinds KindSet, depth int)
}

// PrefetchSteps overlaps the current step with the cache misses of the upcoming ones at now. The
// nearer an LP's step is, the deeper its memory is requested.
func PrefetchSteps[Index ~int32](now Time, upcoming []Index, describeStep func(Index) (*Process, KindSet)) {
	const processDistance = (PrefetchDepth+1)*prefetchStride - 1
	if len(upcoming) > processDistance {
		process, _ := describeStep(upcoming[processDistance])
		prefetch.Value(process)
	}
	for depth := range PrefetchDepth {
		if distance := (PrefetchDepth-depth)*prefetchStride - 1; distance < len(upcoming) {
			process, kinds := describeStep(upcoming[distance])
			if prefetcher, ok := process.LP.(Prefetcher); ok {
				prefetcher.Prefetch(now, kinds, depth)
			}
		}
	}
}
