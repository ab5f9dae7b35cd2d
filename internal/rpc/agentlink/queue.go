package agentlink

import (
	"sync"

	"github.com/kobaltline/twin/internal/base/wakeup"
)

// Queue is a FIFO whose producers never block, so that a stalled peer cannot delay a halt
// for the others. Its consumer bounds it by ending a connection that makes no progress.
type Queue[Item any] struct {
	mutex sync.Mutex
	items []Item
	ready chan struct{}
}

// NewQueue returns an empty queue.
func NewQueue[Item any]() *Queue[Item] { return &Queue[Item]{ready: make(chan struct{}, 1)} }

// Push appends items.
func (q *Queue[Item]) Push(items ...Item) {
	q.PushDeferred(items...)
	wakeup.Send(q.ready)
}

// PushIfEmpty appends item unless other items are queued, and wakes the consumer in either case.
func (q *Queue[Item]) PushIfEmpty(item Item) {
	q.mutex.Lock()
	if len(q.items) == 0 {
		q.items = append(q.items, item)
	}
	q.mutex.Unlock()
	q.Push()
}

// PushDeferred appends items without waking the consumer, so that they share a packet with
// those of the next Push.
func (q *Queue[Item]) PushDeferred(items ...Item) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items = append(q.items, items...)
}

// Ready receives a value after a Push. Notifications coalesce.
func (q *Queue[Item]) Ready() <-chan struct{} { return q.ready }

// PopAll removes and returns all items.
func (q *Queue[Item]) PopAll() (items []Item) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items, q.items = q.items, nil
	return items
}
