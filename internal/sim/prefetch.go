package sim

import "github.com/kobaltline/twin/internal/base/prefetch"

const (
	// PrefetchDepth is the number of calls of Prefetcher.Prefetch before a step.
	PrefetchDepth = 4
	// PrefetchGroupSize is the count of steps whose cache misses overlap. Their memory fits the L2 cache.
	PrefetchGroupSize = 32
	// minPrefetchGroupSize is the smallest group for which prefetching saves more than it costs.
	minPrefetchGroupSize = 4
)

// KindSet is a bit mask of event kinds. Kinds that are equal modulo 32 share a bit.
type KindSet uint32

// NewKindSet returns the set that contains kind.
func NewKindSet(kind Kind) KindSet { return 1 << (kind % 32) }

// Prefetcher is implemented by LPs whose steps would otherwise wait for memory.
type Prefetcher interface {
	// Prefetch adds to batch the memory that a step at now with events of the given kinds reads and that
	// is depth pointers away from the LP. If now is Never, AppendState follows instead of a step.
	// It must change nothing. Engines may omit any call.
	Prefetch(batch *prefetch.Batch, now Time, kinds KindSet, depth int)
}

// PrefetchSteps loads the memory for the steps of a group of LPs at now. Each pass follows one more
// pointer for the whole group, so that its cache misses overlap.
func PrefetchSteps[Index ~int32](batch *prefetch.Batch, now Time, group []Index, describeStep func(Index) (*Process, KindSet)) {
	if len(group) < minPrefetchGroupSize {
		return
	}
	var steps [PrefetchGroupSize]struct {
		process    *Process
		prefetcher Prefetcher
		kinds      KindSet
	}
	for index, lp := range group {
		steps[index].process, steps[index].kinds = describeStep(lp)
		prefetch.AddValue(batch, steps[index].process)
	}
	for depth := 0; batch.Flush() && depth < PrefetchDepth; depth++ {
		for index := range group {
			step := &steps[index]
			if depth == 0 {
				if step.prefetcher, _ = step.process.LP.(Prefetcher); step.process.WakeTime == now {
					prefetch.AddEnd(batch, step.process.Records)
				}
			}
			if step.prefetcher != nil {
				step.prefetcher.Prefetch(batch, now, step.kinds, depth)
			}
		}
	}
}
