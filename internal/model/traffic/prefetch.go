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
func (b *Block) PrefetchServe(sample *Sample, isNewSample bool, loadLanes, healthLanes vec.LaneSet) {
	hosts := &b.Hosts[0]
	settings := hosts.settings
	if sample == nil || settings == nil {
		return // This replaces the compiler's nil checks, which would wait for the memory.
	}
	hasLoss := b.lossyLanes != 0 && (isNewSample || (loadLanes|b.staleLanes|b.queueLanes|b.WarmingLanes)&b.lossyLanes != 0)
	prefetchValue(sample)
	if isNewSample || hasLoss || b.staleLanes|b.WarmingLanes != 0 {
		hosts.prefetchRows()
	}
	state := unsafe.Slice((*byte)(unsafe.Pointer(&b.State)), unsafe.Offsetof(b.accumulatedTicks))
	if b.lossyLanes|b.failingLanes == 0 {
		state = state[unsafe.Offsetof(State{}.meanWeight):]
	}
	vec.Prefetch(state)
	if hasLoss {
		prefetchValue(&settings.queueSettings)
	}
	if hosts.irregularLanes != 0 {
		prefetchValue(&b.corrections)
	}
	if healthLanes|b.unhealthyLanes|b.deviatingLanes != 0 || b.isDisturbed {
		vec.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(b.RareState)), unsafe.Offsetof(RareState{}.queueSums)))
		for lane := range ((loadLanes | healthLanes | b.queueLanes) & b.unhealthyLanes).All() {
			prefetchValue(&b.calls[lane])
		}
	}
}

// prefetchCalls continues PrefetchServe, for the lanes whose published health is likely to change.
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
