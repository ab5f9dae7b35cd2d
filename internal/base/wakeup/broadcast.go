package wakeup

import "sync"

// Broadcast wakes any number of waiters. Its zero value is ready to use.
type Broadcast struct {
	mutex sync.Mutex
	next  chan struct{}
}

// Subscribe returns a channel that the next NotifyAll closes.
func (b *Broadcast) Subscribe() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next == nil {
		b.next = make(chan struct{})
	}
	return b.next
}

// NotifyAll closes the channels that Subscribe has returned.
func (b *Broadcast) NotifyAll() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next != nil {
		close(b.next)
		b.next = nil
	}
}
