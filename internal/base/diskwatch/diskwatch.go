// Package diskwatch detects a file operation that does not return, as on a detached volume. No system call of that kind can be
// canceled, and the rest of the process keeps working.
package diskwatch

import (
	"sync"
	"sync/atomic"
)

// Process tracks the operations for which this process's runs wait.
var Process Tracker

// Tracker counts the pending operations in two generations. The zero value is ready, and safe for concurrent use.
type Tracker struct {
	pendingCounts [2]atomic.Int64
	// generation selects the count of new operations. It advances only once the previous generation has returned.
	generation atomic.Uint64
	mutex      sync.Mutex
}

// Operation is a call that has started.
type Operation struct{ pendingCount *atomic.Int64 }

// StartOperation precedes a call that may block on the disk.
func (t *Tracker) StartOperation() Operation {
	count := &t.pendingCounts[t.generation.Load()%2]
	count.Add(1)
	return Operation{count}
}

// Finish follows the call.
func (o Operation) Finish() { o.pendingCount.Add(-1) }

// PollProgress returns a number that rises with each poll, unless an operation from before the previous rise is still pending.
// Operations that return meanwhile, such as reads from the page cache, do not hide that one.
func (t *Tracker) PollProgress() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.pendingCounts[(t.generation.Load()+1)%2].Load() == 0 {
		t.generation.Add(1)
	}
	return t.generation.Load()
}
