package model

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/kobaltline/twin/internal/base/fixed"
)

// queueDelayBits is the count of significant bits in a reported queue delay.
const queueDelayBits = 2

// workQueue is a first-in, first-out server of the control plane. Its backlog is exact, but it
// reports a delay on a logarithmic grid: one more request then delays only the few requests that
// it moves across a grid point, and not every later one.
type workQueue struct {
	// busyUntil is the time, in fractional ticks, at which the backlog is done.
	busyUntil fixed.Value
}

// getDelay returns the backlog in whole ticks, rounded up to the grid so that the rate limit holds.
func (q *workQueue) getDelay(now tick) tick {
	backlog := max(q.busyUntil/fixed.One-fixed.Value(now), 0)
	shift := max(bits.Len64(uint64(backlog))-queueDelayBits, 0)
	return tick(min((backlog+1<<shift-1)>>shift<<shift, fixed.Value(neverTick)))
}

// addWork appends work, in fractional ticks, to the backlog.
func (q *workQueue) addWork(now tick, work fixed.Value) {
	q.busyUntil = max(q.busyUntil, fixed.Value(now)*fixed.One) + work
}

// schedule counts anonymous items by the tick at which they are due, in ascending order.
type schedule []scheduleEntry

type scheduleEntry struct {
	at    tick
	count int32
}

func (s *schedule) addItems(at tick, count int32) {
	index, isFound := slices.BinarySearchFunc(*s, at, func(entry scheduleEntry, at tick) int { return cmp.Compare(entry.at, at) })
	if !isFound {
		*s = slices.Insert(*s, index, scheduleEntry{at: at})
	}
	(*s)[index].count += count
}

// takeDue removes the items that are due at or before now, and returns their count.
func (s *schedule) takeDue(now tick) (count int32) {
	for s.getNextTick() <= now {
		count += (*s)[0].count
		*s = slices.Delete(*s, 0, 1)
	}
	return count
}

func (s *schedule) getNextTick() tick {
	if len(*s) == 0 {
		return neverTick
	}
	return (*s)[0].at
}
