package blobstore

import (
	"errors"
	"sync/atomic"
	"time"
)

const (
	// An operation is slow after slowOperationDelay, and stalled once none has ended for stallCheckCount such delays.
	slowOperationDelay = time.Second
	stallCheckCount    = 10
	// minBytesPerCheck extends that timeout for large chunks.
	minBytesPerCheck = 1 << 20
)

// ErrStalled means that the disk does not complete an operation. The operation may still take effect.
var ErrStalled = errors.New("the disk of the chunk store is stalled")

// stallDetector bounds the wait for system calls, which cannot be canceled. It counts checks
// and not time, so that a pause of the whole process is not a stall.
type stallDetector struct {
	checkInterval time.Duration
	// onSlow, if set, is called once for each operation that outlasts checkInterval.
	onSlow       func()
	endedCount   atomic.Int64
	stalledCount atomic.Int64
}

// runOperation returns the result of operation, or ErrStalled. While a stalled operation
// has not returned, it starts no other. pendingBytes is the size of the transfers in progress.
func runOperation[Result any](d *stallDetector, pendingBytes int64, operation func() (Result, error)) (none Result, _ error) {
	if d.stalledCount.Load() > 0 {
		return none, ErrStalled
	}
	var result Result
	var err error
	done := make(chan struct{})
	go func() {
		result, err = operation()
		d.endedCount.Add(1)
		close(done)
	}()
	ticker := time.NewTicker(d.checkInterval)
	defer ticker.Stop()
	endedCount, onSlow := d.endedCount.Load(), d.onSlow
	for checkCount := int64(0); checkCount < stallCheckCount+pendingBytes/minBytesPerCheck; checkCount++ {
		select {
		case <-done:
			return result, err
		case <-ticker.C:
		}
		if onSlow != nil {
			onSlow()
			onSlow = nil
		}
		if current := d.endedCount.Load(); current != endedCount {
			endedCount, checkCount = current, 0
		}
	}
	d.stalledCount.Add(1)
	go func() {
		<-done
		d.stalledCount.Add(-1)
	}()
	return none, ErrStalled
}

// runWrite is runOperation for an operation that changes the disk.
func (s *Store) runWrite(write func() error) error {
	_, err := runOperation(&s.writes, s.pendingBytes.Load(), func() (struct{}, error) { return struct{}{}, write() })
	return err
}
