package traffic

import (
	"unsafe"

	"github.com/kobaltline/twin/internal/model/vec"
)

// maxPrefetchedRows is about the count of rows after which the processor prefetches the following ones by itself.
const maxPrefetchedRows = 16

func prefetchValue[T any](value *T) { vec.Prefetch(unsafe.Slice(value, 1)) }

// PrefetchServe starts to load what the next call of Serve will probably read, given which inputs may change before it.
func (b *Block) PrefetchServe(sample *Sample, mayChangeLoad, mayChangeHealth bool) {
	mayChangeLoad = mayChangeLoad || b.staleLanes|b.queueLanes|b.WarmingLanes != 0
	if !mayChangeLoad && !mayChangeHealth {
		prefetchValue(&b.Metrics)
		prefetchValue(&sample.Demand)
		return
	}
	prefetchValue(sample)
	if hosts := &b.Hosts[0]; mayChangeLoad {
		vec.Prefetch(hosts.Weights[:min(len(hosts.Weights), maxPrefetchedRows)])
		for index := range min(hosts.rowCounts[1], maxPrefetchedRows) {
			prefetchValue(&hosts.Rows[index].loadColumns)
		}
		prefetchValue(&hosts.settings.queueSettings)
	}
	prefetchValue(&b.State)
	prefetchValue(&b.profileColumns)
}
