// Package wakeup signals a goroutine without blocking. Signals that it has not yet received are coalesced.
package wakeup

// Send sends on channel, which must have capacity 1, unless a value is already pending.
func Send(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
