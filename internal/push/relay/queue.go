package relay

import (
	"slices"
	"sync/atomic"

	"github.com/kobaltline/twin/internal/base/wakeup"
)

// queue is a FIFO without a lock. Its producers are the readers of thousands of links, which must stay free for heartbeats:
// once they wait for one mutex, each item costs a switch of goroutines, and the wait never ends.
type queue[Item any] struct {
	newest atomic.Pointer[queueNode[Item]]
	// ready receives a value after a push. Notifications coalesce.
	ready chan struct{}
}

type queueNode[Item any] struct {
	item     Item
	previous *queueNode[Item]
}

func newQueue[Item any]() *queue[Item] { return &queue[Item]{ready: make(chan struct{}, 1)} }

func (q *queue[Item]) pushItem(item Item) {
	node := &queueNode[Item]{item, q.newest.Load()}
	for !q.newest.CompareAndSwap(node.previous, node) {
		node.previous = q.newest.Load()
	}
	wakeup.Send(q.ready)
}

func (q *queue[Item]) popAll() (items []Item) {
	for node := q.newest.Swap(nil); node != nil; node = node.previous {
		items = append(items, node.item)
	}
	slices.Reverse(items)
	return items
}
