// Package eventqueue holds the allocation-free data structures that the engines share: a priority
// queue for masses of equal timestamps, an event pool, and the grouping of deliveries into inboxes.
package eventqueue

import "github.com/kobaltline/twin/internal/sim"

const (
	heapArity     = 4
	tailCacheBits = 6
)

// listNode is an element of a singly linked list in a slice. Index 0 is the nil link.
type listNode struct {
	item, next int32
}

// heapEntry is one item, or the list that starts at node if that is not 0.
type heapEntry struct {
	time       sim.Time
	item, node int32
}

// tailEntry holds a recently pushed time and the last node of its list, or 0 if it has no list.
type tailEntry struct {
	time sim.Time
	node int32
}

// Queue is a priority queue of int32 items by non-negative virtual time. The first item of a time
// is stored in a 4-ary heap. Further items share one linked list, found through a direct-mapped
// cache, so pushing to a recently used time is O(1). A cache miss only adds heap entries.
// The zero value is an empty queue.
type Queue struct {
	heap     []heapEntry
	nodes    []listNode
	freeNode int32
	tails    [1 << tailCacheBits]tailEntry
}

func (q *Queue) getTail(time sim.Time) *tailEntry {
	return &q.tails[uint64(time)*0x9e3779b97f4a7c15>>(64-tailCacheBits)]
}

// MinTime returns the earliest time in the queue, or sim.Never if it is empty.
func (q *Queue) MinTime() sim.Time {
	if len(q.heap) == 0 {
		return sim.Never
	}
	return q.heap[0].time
}

// PeekCount is the count of items that PeekItem can return.
const PeekCount = 1 + heapArity

// PeekItem returns the next item for index 0, and otherwise a candidate for the one after it.
// It returns -1 if there is none.
func (q *Queue) PeekItem(index int) int32 {
	if index >= len(q.heap) {
		return -1
	}
	return q.heap[index].item
}

// Push adds item at time.
func (q *Queue) Push(time sim.Time, item int32) {
	entry, tail := heapEntry{time: time, item: item}, q.getTail(time)
	if tail.time == time {
		entry.node = q.allocateNode(item)
		if tail.node != 0 {
			q.nodes[tail.node].next, tail.node = entry.node, entry.node
			return
		}
	}
	*tail = tailEntry{time: time, node: entry.node}
	q.heap = append(q.heap, entry)
	siftUp(q.heap, len(q.heap)-1, entry)
}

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

func siftUp(heap []heapEntry, index int, entry heapEntry) {
	for index > 0 && heap[(index-1)/heapArity].time > entry.time {
		heap[index] = heap[(index-1)/heapArity]
		index = (index - 1) / heapArity
	}
	heap[index] = entry
}

// PopEarliest removes all items at MinTime and appends them to items.
func (q *Queue) PopEarliest(items []int32) []int32 {
	for time := q.MinTime(); len(q.heap) > 0 && q.heap[0].time == time; q.removeRoot() {
		head := q.heap[0].node
		if items = append(items, q.heap[0].item); head == 0 {
			continue
		}
		node := &q.nodes[head]
		for node.next != 0 {
			node = &q.nodes[node.next]
			items = append(items, node.item)
		}
		node.next, q.freeNode = q.freeNode, head
		if tail := q.getTail(time); tail.time == time {
			tail.node = 0
		}
	}
	return items
}

// AppendItems appends all queued items, in no particular order, without removing them.
func (q *Queue) AppendItems(items []int32) []int32 {
	for _, entry := range q.heap {
		if entry.node == 0 {
			items = append(items, entry.item)
		}
		for node := entry.node; node != 0; node = q.nodes[node].next {
			items = append(items, q.nodes[node].item)
		}
	}
	return items
}

// isEarlier returns 1 if a is before b and otherwise 0, without a branch.
func isEarlier(a, b sim.Time) int { return int(uint64(a-b) >> 63) }

// removeRoot moves the hole down to a leaf and sifts the last entry up from there, which avoids
// the unpredictable branches of a sift-down.
func (q *Queue) removeRoot() {
	last := q.heap[len(q.heap)-1]
	q.heap = q.heap[:len(q.heap)-1]
	heap, index, first := q.heap, 0, 1
	if len(heap) == 0 {
		return
	}
	for ; first+heapArity <= len(heap); first = index*heapArity + 1 {
		children := (*[heapArity]heapEntry)(heap[first:])
		t0, t1, t2, t3 := children[0].time, children[1].time, children[2].time, children[3].time
		left, right := isEarlier(t1, t0), 2+isEarlier(t3, t2)
		leftTime, rightTime := t0+(t1-t0)&((t1-t0)>>63), t2+(t3-t2)&((t3-t2)>>63)
		best := left + (right-left)&-isEarlier(rightTime, leftTime)
		heap[index], index = children[best%heapArity], first+best
	}
	if best := first; first < len(heap) {
		for child := first + 1; child < len(heap); child++ {
			if heap[child].time < heap[best].time {
				best = child
			}
		}
		heap[index], index = heap[best], best
	}
	siftUp(heap, index, last)
}
