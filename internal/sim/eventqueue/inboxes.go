package eventqueue

import (
	"math/bits"
	"slices"

	"github.com/kobaltline/twin/internal/base/prefetch"
	"github.com/kobaltline/twin/internal/sim"
)

// Inboxes groups the deliveries of one virtual time by receiving LP, with a counting sort. Events
// are sorted once, before fan-out, so no inbox needs sorting. Index is the type of an LP's index.
type Inboxes[Index ~int32] struct {
	pool    *Pool
	handles []int32
	batches []eventBatch[Index]
	// deliveries holds ranges of handles, grouped by receiver.
	deliveries []eventRange
	inboxes    []inbox
	active     []Index
	bitmap     []uint64
	// events is the latest result of ListEvents, and listedRange its range if it has only one.
	events      []sim.Event
	listedRange eventRange
	prefetches  prefetch.Batch
}

type eventRange struct{ start, end int32 }

// eventBatch is a maximal range of consecutive events with the same target. It is fanned out as one.
type eventBatch[Index ~int32] struct {
	eventRange
	target    sim.Target
	kinds     sim.KindSet
	receivers []Index
}

// inbox refers to Inboxes.deliveries[end-count:end].
type inbox struct {
	end, count int32
	kinds      sim.KindSet
	isActive   bool
}

// NewInboxes returns empty inboxes for LP indexes from 0 to lpCount-1.
func NewInboxes[Index ~int32](lpCount int) *Inboxes[Index] {
	return &Inboxes[Index]{inboxes: make([]inbox, lpCount), bitmap: make([]uint64, lpCount/64+1)}
}

// Activate includes lp in the result of the next DeliverEvents even if it receives no event.
func (b *Inboxes[Index]) Activate(lp Index) {
	if current := &b.inboxes[lp]; !current.isActive {
		current.isActive = true
		b.active = append(b.active, lp)
	}
}

// ActivateTimers splits queue items in place. It returns the non-negative ones, which are event
// handles. The others are complemented LP indexes, which it activates if their timer is still now.
func (b *Inboxes[Index]) ActivateTimers(items []int32, timers []sim.Time, now sim.Time) (handles []int32) {
	handles = items[:0]
	for _, item := range items {
		if item >= 0 {
			handles = append(handles, item)
		} else if timers[^item] == now {
			b.Activate(Index(^item))
		}
	}
	return handles
}

// DeliverEvents fills the inboxes with the events of the sorted handles. It returns the active LPs
// in ascending order, which is also their order in memory. Reset must precede the next call.
func (b *Inboxes[Index]) DeliverEvents(pool *Pool, handles []int32, listReceivers func(sim.Target) []Index) []Index {
	b.pool, b.handles = pool, handles
	b.batchEvents()
	for group := range slices.Chunk(b.batches, sim.PrefetchGroupSize) {
		for index := range group {
			group[index].receivers = listReceivers(group[index].target)
			prefetch.AddSlice(&b.prefetches, group[index].receivers)
		}
		b.prefetches.Flush()
		for _, batch := range group {
			for _, lp := range batch.receivers {
				b.Activate(lp)
				b.inboxes[lp].count++
				b.inboxes[lp].kinds |= batch.kinds
			}
		}
	}
	b.sortActive()
	total := int32(0)
	for _, lp := range b.active {
		b.inboxes[lp].end = total
		total += b.inboxes[lp].count
	}
	b.deliveries = extendByDoubling(b.deliveries[:0], int(total))
	for index := range b.batches {
		batch := &b.batches[index]
		for _, lp := range batch.receivers {
			b.deliveries[b.inboxes[lp].end] = batch.eventRange
			b.inboxes[lp].end++
		}
	}
	return b.active
}

func (b *Inboxes[Index]) batchEvents() {
	for index, handle := range b.handles {
		event := b.pool.Get(handle)
		if last := len(b.batches) - 1; last < 0 || event.Target != b.batches[last].target {
			b.batches = extendByDoubling(b.batches, last+2)
			b.batches[last+1] = eventBatch[Index]{eventRange: eventRange{start: int32(index)}, target: event.Target}
		}
		batch := &b.batches[len(b.batches)-1]
		batch.end, batch.kinds = int32(index+1), batch.kinds|sim.NewKindSet(event.Kind)
	}
}

func (b *Inboxes[Index]) sortActive() {
	if len(b.active) <= max(len(b.bitmap)/16, 1) {
		slices.Sort(b.active)
		return
	}
	for _, lp := range b.active {
		b.bitmap[lp>>6] |= 1 << (lp & 63)
	}
	b.active = b.active[:0]
	for index, word := range b.bitmap {
		for ; word != 0; word &= word - 1 {
			b.active = append(b.active, Index(index<<6+bits.TrailingZeros64(word)))
		}
	}
	clear(b.bitmap)
}

func (b *Inboxes[Index]) listDeliveries(lp Index) []eventRange {
	current := &b.inboxes[lp]
	return b.deliveries[current.end-current.count : current.end]
}

// PrefetchEvents adds the first events for lp to batch, and returns the kinds of all of them.
func (b *Inboxes[Index]) PrefetchEvents(batch *prefetch.Batch, lp Index) sim.KindSet {
	const maxEventCount = 8
	deliveries := b.listDeliveries(lp)
	for _, delivery := range deliveries[:min(len(deliveries), maxEventCount)] {
		prefetch.AddValue(batch, b.pool.Get(b.handles[delivery.start]))
	}
	return b.inboxes[lp].kinds
}

// ListEvents returns the inbox of lp. The result is read-only and valid until the next call.
func (b *Inboxes[Index]) ListEvents(lp Index) []sim.Event {
	deliveries := b.listDeliveries(lp)
	if len(deliveries) == 1 && deliveries[0] == b.listedRange {
		return b.events
	}
	events := b.events[:0]
	for _, delivery := range deliveries {
		for _, handle := range b.handles[delivery.start:delivery.end] {
			events = extendByDoubling(events, len(events)+1)
			events[len(events)-1] = *b.pool.Get(handle)
		}
	}
	if b.events, b.listedRange = events, (eventRange{}); len(deliveries) == 1 {
		b.listedRange = deliveries[0]
	}
	return events
}

// Reset empties all inboxes.
func (b *Inboxes[Index]) Reset() {
	for _, lp := range b.active {
		b.inboxes[lp] = inbox{}
	}
	b.active, b.batches, b.listedRange = b.active[:0], b.batches[:0], eventRange{}
}
