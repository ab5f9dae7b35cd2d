package relay

import (
	"sync"

	"github.com/kobaltline/twin/internal/base/wakeup"
)

// queue is a FIFO whose producers never block.
type queue[Item any] struct {
	mutex sync.Mutex
	items []Item
	// ready receives a value after a push. Notifications coalesce.
	ready chan struct{}
}

func newQueue[Item any]() *queue[Item] { return &queue[Item]{ready: make(chan struct{}, 1)} }

func (q *queue[Item]) pushItem(item Item) {
	q.mutex.Lock()
	q.items = append(q.items, item)
	q.mutex.Unlock()
	wakeup.Send(q.ready)
}

func (q *queue[Item]) popAll() (items []Item) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items, q.items = q.items, nil
	return items
}
