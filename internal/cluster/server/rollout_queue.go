package server

import (
	"slices"
	"sync"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// startQueue orders the starts of rollouts like a merge queue. Each start invalidates the
// rehearsals of the others, so without an order a slow one could be overtaken forever.
type startQueue struct {
	mutex   sync.Mutex
	entries []*queuedStart
}

type queuedStart struct {
	change spec.Change
	// done is closed when the start has succeeded or failed.
	done chan struct{}
}

// addStart appends a start, and returns the starts ahead of it.
func (q *startQueue) addStart(change spec.Change) (ahead []*queuedStart, remove func()) {
	entry := &queuedStart{change: change, done: make(chan struct{})}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	ahead, q.entries = slices.Clone(q.entries), append(q.entries, entry)
	return ahead, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.entries = slices.DeleteFunc(q.entries, func(other *queuedStart) bool { return other == entry })
		close(entry.done)
	}
}
