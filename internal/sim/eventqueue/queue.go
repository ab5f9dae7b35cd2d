// Package eventqueue holds the allocation-free data structures that the engines share: a priority
// queue for masses of equal timestamps, an event pool, and the grouping of deliveries into inboxes.
package eventqueue

import (
	"slices"

	"github.com/kobaltline/twin/internal/sim"
)

const (
	listCacheBits = 8
	// maxRetainedCapacity is the largest list that is reused. Without it, all would grow to the longest.
	maxRetainedCapacity = 1 << 14
	// previewLength is the count of items whose cache misses a caller of AppendPreview overlaps.
	previewLength = 32
)

// entry is one item, or the items of Queue.lists[list-1] if list is not 0.
type entry struct {
	time       sim.Time
	item, list int32
}

// cachedList holds a recently pushed time and its entry's list, or 0 if it has no list.
type cachedList struct {
	time sim.Time
	list int32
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

	lists     [][]int32
	freeLists []int32
	listCache [1 << listCacheBits]cachedList
}

func (q *Queue) getCachedList(time sim.Time) *cachedList {
	return &q.listCache[uint64(time)*0x9e3779b97f4a7c15>>(64-listCacheBits)]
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
	added, cached := entry{time: time, item: item}, q.getCachedList(time)
	if cached.time == time {
		if cached.list != 0 {
			q.lists[cached.list-1] = append(q.lists[cached.list-1], item)
			return
		}
		added.list = q.allocateList(item)
	}
	*cached = cachedList{time: time, list: added.list}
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

func (q *Queue) allocateList(item int32) int32 {
	last := len(q.freeLists) - 1
	if last < 0 {
		q.lists = append(q.lists, []int32{item})
		return int32(len(q.lists))
	}
	list := q.freeLists[last]
	q.freeLists, q.lists[list-1] = q.freeLists[:last], append(q.lists[list-1][:0], item)
	return list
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

func (q *Queue) appendEntry(items []int32, queued entry) []int32 {
	if queued.list == 0 {
		return append(items, queued.item)
	}
	return append(items, q.lists[queued.list-1]...)
}

// releaseEntry appends the items of removed and frees its list.
func (q *Queue) releaseEntry(items []int32, removed entry) []int32 {
	if items = q.appendEntry(items, removed); removed.list == 0 {
		return items
	}
	if q.freeLists = append(q.freeLists, removed.list); cap(q.lists[removed.list-1]) > maxRetainedCapacity {
		q.lists[removed.list-1] = nil
	}
	if cached := q.getCachedList(removed.time); cached.time == removed.time {
		cached.list = 0
	}
	return items
}

// AppendItems appends all queued items, in no particular order, without removing them.
func (q *Queue) AppendItems(items []int32) []int32 {
	for _, queued := range slices.Concat(q.sorted, q.heap, q.far) {
		items = q.appendEntry(items, queued)
	}
	return items
}
