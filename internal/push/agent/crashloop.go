package agent

import (
	"cmp"
	"time"
)

const (
	// The failures of a crash loop recur within maxCrashPeriod, and within maxPeriodFactor times their duration.
	maxCrashPeriod  = 10 * time.Minute
	maxPeriodFactor = 10
	// minCrashCount exceeds the failures that ordinary faults cause in a row.
	minCrashCount = 3
)

// crashLoop detects recurring failures of the health check, also those that are too short to make the host unhealthy.
type crashLoop struct {
	// last is the last failure. Its End is zero while it lasts.
	last outage
	// start is that of the first of the recurring failures. period is the time between its last two.
	start, period time.Duration
	// failureCount counts the failures since start.
	failureCount int
}

func (l *crashLoop) recordFailure(now time.Duration) {
	if l.period = now - l.last.Start; l.last.End != 0 && l.period <= min(maxCrashPeriod, maxPeriodFactor*(l.last.End-l.last.Start)) {
		l.failureCount++
	} else {
		l.start, l.failureCount = now, 1
	}
	l.last = outage{Start: now}
}

func (l *crashLoop) recordRecovery(now time.Duration) {
	if l.last.Start != 0 {
		l.last.End = cmp.Or(l.last.End, now)
	}
}

// getStart returns the start of the crash loop in progress, or 0. One ends with a recovery that lasts for a period.
func (l *crashLoop) getStart(now time.Duration) time.Duration {
	if l.failureCount < minCrashCount || l.last.End != 0 && now-l.last.End > l.period {
		return 0
	}
	return l.start
}
