// Package eventqueue holds the allocation-free data structures that the engines share: a priority
// queue for masses of equal timestamps, an event pool, and the grouping of deliveries into inboxes.
package eventqueue

import (
	"slices"

	"github.com/kobaltline/twin/internal/sim"
)

const (
	tailCacheBits = 8
	// chunkCapacity makes a listChunk two cache lines.
	chunkCapacity = 30
	// previewLength is the count of items whose cache misses a caller of AppendPreview overlaps.
	previewLength = 32
)

// listChunk is an element of an unrolled linked list in a slice. Index 0 is the nil link.
type listChunk struct {
	count, next int32
	items       [chunkCapacity]int32
}

// entry is one item, or the list that starts at chunk if that is not 0.
type entry struct {
	time        sim.Time
	item, chunk int32
}

// tailEntry holds a recently pushed time and the last chunk of its list, or 0 if it has no list.
type tailEntry struct {
	time  sim.Time
	chunk int32
}

// Queue is a priority queue of int32 items by non-negative virtual time. The first item of a time
// is an entry. Further items share one list, found through a direct-mapped cache, so pushing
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

	chunks    []listChunk
	freeChunk int32
	tails     [1 << tailCacheBits]tailEntry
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
		if tail.chunk != 0 {
			q.appendToList(tail, item)
			return
		}
		added.chunk = q.allocateChunk(item)
	}
	*tail = tailEntry{time: time, chunk: added.chunk}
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

func (q *Queue) appendToList(tail *tailEntry, item int32) {
	if last := &q.chunks[tail.chunk]; last.count < chunkCapacity {
		last.items[last.count] = item
		last.count++
		return
	}
	added := q.allocateChunk(item)
	q.chunks[tail.chunk].next, tail.chunk = added, added
}

func (q *Queue) allocateChunk(item int32) int32 {
	if q.freeChunk == 0 {
		q.freeChunk = int32(max(len(q.chunks), 1))
		q.chunks = extendByDoubling(q.chunks, int(q.freeChunk)+1)
	}
	index, chunk := q.freeChunk, &q.chunks[q.freeChunk]
	q.freeChunk, chunk.count, chunk.next, chunk.items[0] = chunk.next, 1, 0, item
	return index
}

// extendByDoubling returns elements with a greater length. Append would grow a large slice by only
// a quarter at a time, which allocates five times its final size.
func extendByDoubling[T any](elements []T, length int) []T {
	if length > cap(elements) {
		elements = append(make([]T, 0, max(2*cap(elements), length)), elements...)
	}
	return elements[:length]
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

// appendEntry appends the items of queued, and returns the last chunk of its list, if any.
func (q *Queue) appendEntry(items []int32, queued entry) (_ []int32, last *listChunk) {
	if queued.chunk == 0 {
		return append(items, queued.item), nil
	}
	for index := queued.chunk; index != 0; index = last.next {
		last = &q.chunks[index]
		items = append(items, last.items[:last.count]...)
	}
	return items, last
}

// releaseEntry appends the items of removed and frees its list.
func (q *Queue) releaseEntry(items []int32, removed entry) []int32 {
	items, last := q.appendEntry(items, removed)
	if last != nil {
		last.next, q.freeChunk = q.freeChunk, removed.chunk
		if tail := q.getTail(removed.time); tail.time == removed.time {
			tail.chunk = 0
		}
	}
	return items
}

// AppendItems appends all queued items, in no particular order, without removing them.
func (q *Queue) AppendItems(items []int32) []int32 {
	for _, queued := range slices.Concat(q.sorted, q.heap, q.far) {
		items, _ = q.appendEntry(items, queued)
	}
	return items
}
