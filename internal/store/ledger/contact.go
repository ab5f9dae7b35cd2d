package ledger

import (
	"context"
	"sync"
	"time"
)

const (
	contactProbeInterval = time.Second
	// contactTimeout outlasts an election and a slow fsync.
	contactTimeout = 4 * time.Second
)

// leaderContact is the state of the linearizable reads with which HasLeaderContact probes.
type leaderContact struct {
	mutex     sync.Mutex
	isProbing bool
	probedAt  time.Time
	// unansweredSince is the start of the first probe since the last success, or zero.
	unansweredSince time.Time
}

// HasLeaderContact reports whether the replica knows a leader, and gets its commits. Heartbeats alone do not show that:
// a follower that cannot open connections still hears them. It does not block, and needs a call every few seconds.
func (l *Ledger) HasLeaderContact() bool {
	status, c := l.GetStatus(), &l.contact
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if status.Leader == "" || status.IsLeader() {
		c.unansweredSince = time.Time{}
		return status.Leader != ""
	}
	if !c.isProbing && time.Since(c.probedAt) >= contactProbeInterval {
		if c.isProbing, c.probedAt = true, time.Now(); c.unansweredSince.IsZero() {
			c.unansweredSince = c.probedAt
		}
		go l.probeLeader()
	}
	return c.unansweredSince.IsZero() || time.Since(c.unansweredSince) < contactTimeout
}

func (l *Ledger) probeLeader() {
	ctx, cancel := context.WithTimeout(context.Background(), contactTimeout)
	defer cancel()
	err := l.Read(ctx, func(*View) error { return nil })
	l.contact.mutex.Lock()
	defer l.contact.mutex.Unlock()
	if l.contact.isProbing = false; err == nil {
		l.contact.unansweredSince = time.Time{}
	}
}
