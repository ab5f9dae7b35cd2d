package process

import (
	"errors"
	"sync"
	"time"
)

// hangWindow is how long a hangBreaker remembers a hang.
const hangWindow = 30 * time.Second

// hangBreaker is a circuit breaker that keeps every queued run from waiting for
// its own timeout. It opens on the second of two successive hangs. Overlapping
// hangs count once, because one pause of the worker times out every open batch.
type hangBreaker struct {
	mutex      sync.Mutex
	lastHangAt time.Time
	// fault is not nil if the hang at lastHangAt opened the breaker.
	fault *Fault
}

// recordError takes note of an exchange from start to end that failed with err.
func (b *hangBreaker) recordError(err error, start, end time.Time) {
	fault, isFault := errors.AsType[*Fault](err)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !isFault || fault.Kind != FaultHang || start.Before(b.lastHangAt) {
		return
	}
	if start.Sub(b.lastHangAt) >= hangWindow {
		fault = nil
	}
	b.lastHangAt, b.fault = end, fault
}

// checkClosed returns the hang that opened the breaker, if it is open at now.
func (b *hangBreaker) checkClosed(now time.Time) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.fault != nil && now.Sub(b.lastHangAt) < hangWindow {
		return b.fault
	}
	return nil
}
