package traffic

import (
	"unsafe"

	"github.com/kobaltline/twin/internal/model/vec"
)

// After about this count of rows, the processor prefetches the following ones by itself.
const maxPrefetchedRows = 64

func prefetchValue[T any](value *T) { vec.Prefetch(unsafe.Slice(value, 1)) }

func (h *Hosts) prefetchRows() {
	vec.Prefetch(h.Weights[:min(len(h.Weights), maxPrefetchedRows)])
	vec.Prefetch(h.Rows[:min(h.rowCounts[1], maxPrefetchedRows)])
}

// PrefetchServe starts to load what the next call of Serve will probably read.
func (b *Block) PrefetchServe(sample *Sample, mayChangeLoad, mayChangeHealth bool) {
	hosts := &b.Hosts[0]
	settings := hosts.settings
	if sample == nil || settings == nil {
		return // This replaces the compiler's nil checks, which would wait for the memory.
	}
	if mayChangeLoad || b.staleLanes|b.queueLanes|b.WarmingLanes != 0 {
		prefetchValue(sample)
		hosts.prefetchRows()
		prefetchValue(&settings.queueSettings)
	}
	prefetchValue(&b.State)
	if mayChangeHealth || b.isDisturbed || b.unhealthyLanes|b.deviatingLanes != 0 {
		vec.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(b.RareState)), unsafe.Offsetof(RareState{}.LiveCount)))
	}
}

// PrefetchRetries starts to load what a change of the load or the health of lanes needs for their callers' retries.
func (b *Block) PrefetchRetries(lanes vec.LaneSet) {
	for lane := range ((lanes | b.queueLanes) & b.unhealthyLanes).All() {
		prefetchValue(&b.calls[lane])
	}
}

// prefetchCalls continues PrefetchRetries, for the lanes whose published health is likely to change.
func (b *Block) prefetchCalls() {
	for lane := range ((b.changedLanes | b.queueLanes) & b.unhealthyLanes).All() {
		table := &b.calls[lane]
		table.Prefetch()
		vec.Prefetch(table.FirstAttempts)
		vec.Prefetch(table.Retries)
	}
}

// Prefetch starts to load what Evaluate reads.
func (g *CallGroups) Prefetch() { vec.Prefetch(g.rows) }
