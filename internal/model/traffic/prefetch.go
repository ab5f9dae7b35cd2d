package traffic

import (
	"unsafe"

	"github.com/kobaltline/twin/internal/model/vec"
)

// After about these counts of elements, the processor prefetches the following ones by itself.
const maxPrefetchedRows, maxPrefetchedWeights = 16, 64

func prefetchValue[T any](value *T) { vec.Prefetch(unsafe.Slice(value, 1)) }

func (h *Hosts) prefetchRows() {
	vec.Prefetch(h.Weights[:min(len(h.Weights), maxPrefetchedWeights)])
	for index := range min(h.rowCounts[1], maxPrefetchedRows) {
		prefetchValue(&h.Rows[index].loadColumns)
	}
}

// PrefetchServe starts to load what the next call of Serve will probably read, given which inputs may change before it.
func (b *Block) PrefetchServe(sample *Sample, mayChangeLoad, mayChangeHealth bool) {
	hosts := &b.Hosts[0]
	settings := hosts.settings
	if sample == nil || settings == nil {
		return // This replaces the compiler's nil checks, which would wait for the memory.
	}
	mayChangeLoad = mayChangeLoad || b.staleLanes|b.queueLanes|b.WarmingLanes != 0
	if !mayChangeLoad && !mayChangeHealth {
		prefetchValue(&b.Metrics)
		prefetchValue(&sample.Demand)
		return
	}
	prefetchValue(sample)
	if mayChangeLoad {
		hosts.prefetchRows()
		prefetchValue(&settings.queueSettings)
	}
	prefetchValue(&b.State)
	prefetchValue(&b.profileColumns)
}
