package agentlink

import "sync"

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
	q.mutex.Lock()
	q.items = append(q.items, items...)
	q.mutex.Unlock()
	select {
	case q.ready <- struct{}{}:
	default:
	}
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
