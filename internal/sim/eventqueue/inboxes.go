package eventqueue

import (
	"math/bits"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
)

// Inboxes groups the deliveries of one virtual time by receiving LP. Events are sorted once, before
// fan-out, and prepended in descending order, so that no inbox needs sorting.
type Inboxes struct {
	// heads holds, per LP, 0 if the LP is inactive, endOfList if its inbox is empty, or a node index.
	heads  []int32
	nodes  []listNode
	active []int32
	bitmap []uint64
}

const endOfList = -1

// NewInboxes returns empty inboxes for LP indexes from 0 to lpCount-1.
func NewInboxes(lpCount int) *Inboxes {
	return &Inboxes{heads: make([]int32, lpCount), nodes: make([]listNode, 1), bitmap: make([]uint64, lpCount/64+1)}
}

// Activate includes lp in ListActive even if it receives no event.
func (b *Inboxes) Activate(lp int32) {
	if b.heads[lp] == 0 {
		b.heads[lp] = endOfList
		b.active = append(b.active, lp)
	}
}

// Prepend inserts an event handle at the front of the inbox of lp.
func (b *Inboxes) Prepend(lp, handle int32) {
	b.Activate(lp)
	b.nodes = append(b.nodes, listNode{item: handle, next: b.heads[lp]})
	b.heads[lp] = int32(len(b.nodes) - 1)
}

// PrependAll inserts an event handle at the front of the inbox of each of lps.
func (b *Inboxes) PrependAll(lps []int32, handle int32) {
	heads, nodes := b.heads, b.nodes
	for _, lp := range lps {
		head := heads[lp]
		if head == 0 {
			b.active = append(b.active, lp)
		}
		heads[lp] = int32(len(nodes))
		nodes = append(nodes, listNode{item: handle, next: head})
	}
	b.nodes = nodes
}

// ActivateTimers splits queue items in place. It returns the non-negative ones, which are event
// handles. The others are complemented LP indexes, which it activates if their timer is still now.
func (b *Inboxes) ActivateTimers(items []int32, timers []sim.Time, now sim.Time) (handles []int32) {
	handles = items[:0]
	for _, item := range items {
		if item >= 0 {
			handles = append(handles, item)
		} else if timers[^item] == now {
			b.Activate(^item)
		}
	}
	return handles
}

// ListActive returns the active LPs in ascending order, which is also their order in memory.
func (b *Inboxes) ListActive() []int32 {
	if len(b.active) <= 1 {
		return b.active
	}
	if len(b.active) < len(b.bitmap)/4 {
		slices.Sort(b.active)
		return b.active
	}
	for _, lp := range b.active {
		b.bitmap[lp>>6] |= 1 << (lp & 63)
	}
	b.active = b.active[:0]
	for index, word := range b.bitmap {
		for ; word != 0; word &= word - 1 {
			b.active = append(b.active, int32(index<<6+bits.TrailingZeros64(word)))
		}
	}
	clear(b.bitmap)
	return b.active
}

// AppendEvents appends copies of the events in the inbox of lp to events.
func (b *Inboxes) AppendEvents(events []sim.Event, lp int32, pool *Pool) []sim.Event {
	for node := b.heads[lp]; node > 0; node = b.nodes[node].next {
		events = append(events, pool.events[b.nodes[node].item])
	}
	return events
}

// Reset empties all inboxes.
func (b *Inboxes) Reset() {
	for _, lp := range b.active {
		b.heads[lp] = 0
	}
	b.active, b.nodes = b.active[:0], b.nodes[:1]
}
