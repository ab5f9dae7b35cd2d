package reviews

import (
	"slices"
	"sync"
	"time"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

const (
	// retryTimeout exceeds the pause between two attempts of a client.
	retryTimeout = 5 * time.Second
	// maxPriorityTime bounds the delay of other edits by one review, well below the time for which their clients retry.
	maxPriorityTime = 20 * time.Second
)

// RetryQueue orders the modelled edits that wait for a rehearsal. Each admission outdates the rehearsals of related edits, so a steady
// stream would starve a slow one. An edit that has been outdated therefore precedes the later ones. The zero value is empty.
type RetryQueue struct {
	mutex sync.Mutex
	// entries is in the order of the first attempts.
	entries []*retry
}

type retry struct {
	review *Review
	// outdatedAt is zero until a related edit has been admitted.
	attemptedAt, outdatedAt time.Time
}

func (q *RetryQueue) removeExpired(now time.Time) {
	q.entries = slices.DeleteFunc(q.entries, func(entry *retry) bool { return now.Sub(entry.attemptedAt) > retryTimeout })
}

// RecordRetry notes that the client of review has been told to repeat its request.
func (q *RetryQueue) RecordRetry(review *Review, now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.removeExpired(now)
	if index := slices.IndexFunc(q.entries, func(entry *retry) bool { return entry.review == review }); index >= 0 {
		q.entries[index].attemptedAt = now
	} else {
		q.entries = append(q.entries, &retry{review: review, attemptedAt: now})
	}
}

// TryAdmission returns false if an earlier, related and outdated edit precedes review. Otherwise it removes review, which outdates the related ones.
func (q *RetryQueue) TryAdmission(fleet *snapshot.Fleet, review *Review, now time.Time) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.removeExpired(now); len(q.entries) == 0 {
		return true
	}
	isRelated := findRelatedServices(fleet, review.Change.Services.Names)
	var related []*retry
	isEarlier := true
	for _, entry := range q.entries {
		if entry.review == review {
			isEarlier = false
		} else if slices.ContainsFunc(entry.review.Change.Services.Names, func(service string) bool {
			index, isRecorded := fleet.FindService(service)
			return isRecorded && isRelated[index]
		}) {
			if isEarlier && !entry.outdatedAt.IsZero() && now.Sub(entry.outdatedAt) < maxPriorityTime {
				return false
			}
			related = append(related, entry)
		}
	}
	for _, entry := range related {
		if entry.outdatedAt.IsZero() {
			entry.outdatedAt = now
		}
	}
	q.entries = slices.DeleteFunc(q.entries, func(entry *retry) bool { return entry.review == review })
	return true
}
