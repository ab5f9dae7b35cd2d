// Package eventqueue holds the allocation-free data structures that the engines share: a priority
// queue for masses of equal timestamps, an event pool, and the grouping of deliveries into inboxes.
package eventqueue

import (
	"slices"

	"github.com/kobaltline/twin/internal/sim"
)

const (
	tailCacheBits = 6
	// previewLength is the count of items whose cache misses a caller of AppendPreview overlaps.
	previewLength = 32
)

// listNode is an element of a singly linked list in a slice. Index 0 is the nil link.
type listNode struct {
	item, next int32
}

// entry is one item, or the list that starts at node if that is not 0.
type entry struct {
	time       sim.Time
	item, node int32
}

// tailEntry holds a recently pushed time and the last node of its list, or 0 if it has no list.
type tailEntry struct {
	time sim.Time
	node int32
}

// Queue is a priority queue of int32 items by non-negative virtual time. The first item of a time
// is an entry. Further items share one linked list, found through a direct-mapped cache, so pushing
// to a recently used time is O(1). A cache miss only adds entries.
//
// Entries are ordered lazily: they wait unsorted in a far tier, and move in sorted batches to a
// near tier, which is empty only if the queue is. The zero value is an empty queue.
type Queue struct {
	// The near tier has the entries up to nearLimit: sorted holds the latest batch, earliest last,
	// and heap those pushed since.
	sorted    []entry
	heap      entryHeap
	nearLimit sim.Time
	// previewStart is the lowest index in sorted that AppendPreview has returned.
	previewStart int
	far, scratch []entry

	nodes    []listNode
	freeNode int32
	tails    [1 << tailCacheBits]tailEntry
}

func (q *Queue) getTail(time sim.Time) *tailEntry {
	return &q.tails[uint64(time)*0x9e3779b97f4a7c15>>(64-tailCacheBits)]
}

// MinTime returns the earliest time in the queue, or sim.Never if it is empty.
func (q *Queue) MinTime() sim.Time {
	earliest := sim.Never
	if len(q.sorted) > 0 {
		earliest = q.sorted[len(q.sorted)-1].time
	}
	if len(q.heap) > 0 {
		earliest = min(earliest, q.heap[0].time)
	}
	return earliest
}

// IsPreviewDue reports whether AppendPreview has items and all of its earlier ones are popped.
func (q *Queue) IsPreviewDue() bool { return len(q.sorted) > 0 && len(q.sorted) <= q.previewStart }

// AppendPreview appends items that will be popped soon, so that the caller can prefetch their data.
func (q *Queue) AppendPreview(items []int32) []int32 {
	q.previewStart = max(len(q.sorted)-previewLength, 0)
	for _, upcoming := range q.sorted[q.previewStart:] {
		items = append(items, upcoming.item)
	}
	return items
}

// Push adds item at time.
func (q *Queue) Push(time sim.Time, item int32) {
	added, tail := entry{time: time, item: item}, q.getTail(time)
	if tail.time == time {
		added.node = q.allocateNode(item)
		if tail.node != 0 {
			q.nodes[tail.node].next, tail.node = added.node, added.node
			return
		}
	}
	*tail = tailEntry{time: time, node: added.node}
	if q.isNearTierEmpty() {
		q.nearLimit = time
	}
	if time > q.nearLimit {
		q.far = append(q.far, added)
	} else {
		q.heap.push(added)
	}
}

func (q *Queue) isNearTierEmpty() bool { return len(q.sorted)+len(q.heap) == 0 }

func (q *Queue) allocateNode(item int32) int32 {
	if node := q.freeNode; node != 0 {
		q.freeNode, q.nodes[node] = q.nodes[node].next, listNode{item: item}
		return node
	}
	if len(q.nodes) == 0 {
		q.nodes = append(q.nodes, listNode{})
	}
	q.nodes = append(q.nodes, listNode{item: item})
	return int32(len(q.nodes) - 1)
}

// PopEarliest removes all items at MinTime and appends them to items.
func (q *Queue) PopEarliest(items []int32) []int32 {
	time := q.MinTime()
	for last := len(q.sorted) - 1; last >= 0 && q.sorted[last].time == time; last-- {
		items = q.releaseEntry(items, q.sorted[last])
		q.sorted = q.sorted[:last]
	}
	for ; len(q.heap) > 0 && q.heap[0].time == time; q.heap.removeRoot() {
		items = q.releaseEntry(items, q.heap[0])
	}
	if q.isNearTierEmpty() {
		q.refill()
	}
	return items
}

// releaseEntry appends the items of removed and frees its list.
func (q *Queue) releaseEntry(items []int32, removed entry) []int32 {
	if items = append(items, removed.item); removed.node == 0 {
		return items
	}
	node := &q.nodes[removed.node]
	for node.next != 0 {
		node = &q.nodes[node.next]
		items = append(items, node.item)
	}
	node.next, q.freeNode = q.freeNode, removed.node
	if tail := q.getTail(removed.time); tail.time == removed.time {
		tail.node = 0
	}
	return items
}

// AppendItems appends all queued items, in no particular order, without removing them.
func (q *Queue) AppendItems(items []int32) []int32 {
	for _, queued := range slices.Concat(q.sorted, q.heap, q.far) {
		if queued.node == 0 {
			items = append(items, queued.item)
		}
		for node := queued.node; node != 0; node = q.nodes[node].next {
			items = append(items, q.nodes[node].item)
		}
	}
	return items
}
