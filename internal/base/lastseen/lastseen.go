// Package lastseen remembers the addresses of peers that were connected recently.
package lastseen

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const retention = time.Hour

// Table is safe for concurrent use. Its zero value is empty.
type Table struct {
	mutex    sync.Mutex
	times    map[string]time.Time
	prunedAt time.Time
}

// RecordSeen notes that address was connected at now. It ignores the empty address of an unidentified peer.
func (t *Table) RecordSeen(now time.Time, address string) {
	if address == "" {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.times == nil {
		t.times = map[string]time.Time{}
	}
	t.times[address] = now
	if now.Sub(t.prunedAt) > retention {
		t.pruneExpired(now)
	}
}

// ListDisconnected returns the sorted addresses that were seen within the last hour and are not in connected.
func (t *Table) ListDisconnected(now time.Time, connected map[string]bool) []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pruneExpired(now)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t.times)), func(address string) bool { return connected[address] })
}

func (t *Table) pruneExpired(now time.Time) {
	maps.DeleteFunc(t.times, func(_ string, seenAt time.Time) bool { return now.Sub(seenAt) > retention })
	t.prunedAt = now
}
