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

// timedNode refers to the head (in the heap) or the tail (in the cache) of a list of one time.
type timedNode struct {
	time sim.Time
	node int32
}

// Queue is a priority queue of int32 items by virtual time. Items of one time share a linked list
// and one heap entry, found through a direct-mapped cache, so pushing to a recently used time is
// O(1). A cache miss only adds a second heap entry for that time. The zero value is an empty queue.
type Queue struct {
	heap     []timedNode
	nodes    []listNode
	freeNode int32
	tails    [1 << tailCacheBits]timedNode
}

func (q *Queue) getTail(time sim.Time) *timedNode {
	return &q.tails[uint64(time)*0x9e3779b97f4a7c15>>(64-tailCacheBits)]
}

// MinTime returns the earliest time in the queue, or sim.Never if it is empty.
func (q *Queue) MinTime() sim.Time {
	if len(q.heap) == 0 {
		return sim.Never
	}
	return q.heap[0].time
}

// Push adds item at time.
func (q *Queue) Push(time sim.Time, item int32) {
	node := q.freeNode
	if node != 0 {
		q.freeNode = q.nodes[node].next
		q.nodes[node] = listNode{item: item}
	} else {
		if len(q.nodes) == 0 {
			q.nodes = append(q.nodes, listNode{})
		}
		node = int32(len(q.nodes))
		q.nodes = append(q.nodes, listNode{item: item})
	}
	tail := q.getTail(time)
	if tail.time == time && tail.node != 0 {
		q.nodes[tail.node].next, tail.node = node, node
		return
	}
	entry := timedNode{time: time, node: node}
	*tail = entry
	q.heap = append(q.heap, entry)
	heap, index := q.heap, len(q.heap)-1
	for index > 0 && heap[(index-1)/heapArity].time > time {
		heap[index] = heap[(index-1)/heapArity]
		index = (index - 1) / heapArity
	}
	heap[index] = entry
}

// PopEarliest removes all items at MinTime and appends them to items.
func (q *Queue) PopEarliest(items []int32) []int32 {
	time := q.MinTime()
	if tail := q.getTail(time); tail.time == time {
		tail.node = 0
	}
	for len(q.heap) > 0 && q.heap[0].time == time {
		head := q.heap[0].node
		node := &q.nodes[head]
		for ; node.next != 0; node = &q.nodes[node.next] {
			items = append(items, node.item)
		}
		items = append(items, node.item)
		node.next, q.freeNode = q.freeNode, head
		q.removeRoot()
	}
	return items
}

// AppendItems appends all queued items, in no particular order, without removing them.
func (q *Queue) AppendItems(items []int32) []int32 {
	for _, entry := range q.heap {
		for node := entry.node; node != 0; node = q.nodes[node].next {
			items = append(items, q.nodes[node].item)
		}
	}
	return items
}

func (q *Queue) removeRoot() {
	last := q.heap[len(q.heap)-1]
	q.heap = q.heap[:len(q.heap)-1]
	heap, index := q.heap, 0
	if len(heap) == 0 {
		return
	}
	for first := 1; first < len(heap); first = index*heapArity + 1 {
		best, bestTime := first, heap[first].time
		for child := first + 1; child < min(first+heapArity, len(heap)); child++ {
			// Branch-free selection: times are non-negative, so the difference cannot overflow.
			difference := heap[child].time - bestTime
			mask := difference >> 63
			bestTime += difference & mask
			best += (child - best) & int(mask)
		}
		if bestTime >= last.time {
			break
		}
		heap[index], index = heap[best], best
	}
	heap[index] = last
}
