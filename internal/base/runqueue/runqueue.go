// Package runqueue divides the cores of one process among simulation runs.
//
// Runs get cores in order of priority. Within a priority the groups of tickets take turns, the oldest ticket first.
// A run that loses its core pauses at its next call of Wait.
//
// The short runs of a priority may take half of its cores from the long ones, so that neither kind waits for the other.
// They share a single core, which the Go scheduler then divides.
package runqueue

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobaltline/twin/internal/base/wakeup"
)

// Queue is safe for concurrent use.
type Queue struct {
	coreCount int

	// mutex also guards the fields of the queue's tickets and runs.
	mutex        sync.Mutex
	runs         []*Run
	reservations []*reservation
	lastSequence uint64
	runningCount int
	// busyTime is the integral of the busy cores over time, up to updatedAt.
	busyTime  time.Duration
	updatedAt time.Time
}

// New returns a queue for coreCount cores.
func New(coreCount int) *Queue { return &Queue{coreCount: max(1, coreCount), updatedAt: time.Now()} }

// ReadUsage returns the number of cores that execute a run, and the integral of that number over time.
// A run counts as one core, whatever it has claimed.
func (q *Queue) ReadUsage() (busyCoreCount int, busyTime time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.updateBusyTime()
	return min(q.runningCount, q.coreCount), q.busyTime
}

func (q *Queue) updateBusyTime() {
	now := time.Now()
	q.busyTime += time.Duration(min(q.runningCount, q.coreCount)) * now.Sub(q.updatedAt)
	q.updatedAt = now
}

// update applies change, and decides again which runs have a core.
func (q *Queue) update(change func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	change()
	q.updateBusyTime()
	q.sortRuns()
	q.runningCount = 0
	var freeForShort, freeForLong, freeForStarved, claimedCount int
	for index, run := range q.runs {
		if index == 0 || run.ticket.getPriority() != q.runs[index-1].ticket.getPriority() {
			freeForShort, freeForLong = divideCores(q.coreCount-claimedCount-q.countReservedCores(run.ticket.getPriority()), q.runs[index:])
			freeForStarved = 1
		}
		freeCount := &freeForLong
		if run.isShort {
			freeCount = &freeForShort
		}
		if *freeCount <= 0 && run.ticket.hasStarvedTask() {
			freeCount = &freeForStarved
		}
		hasCore := *freeCount > 0
		if hasCore {
			*freeCount--
			q.runningCount++
			claimedCount += run.claimedCount
		}
		if hadCore := run.hasCore.Swap(hasCore); hasCore && !hadCore {
			wakeup.Send(run.resumed)
		}
	}
}

// divideCores divides coreCount between the short and the long ones of the leading runs of equal priority.
func divideCores(coreCount int, runs []*Run) (forShort, forLong int) {
	var shortCount, longCount int
	for _, run := range runs {
		switch {
		case run.ticket.getPriority() != runs[0].ticket.getPriority():
		case run.isShort:
			shortCount++
		default:
			longCount++
		}
	}
	if coreCount <= 1 {
		return coreCount, coreCount
	}
	forShort = min(shortCount, coreCount-min(longCount, coreCount/2))
	return forShort, coreCount - forShort
}

type reservation struct{ priority, coreCount int }

// ReserveCores keeps cores from less urgent runs, for work that cannot wait in the queue, until release is called.
func (q *Queue) ReserveCores(priority, coreCount int) (release func()) {
	added := &reservation{priority, coreCount}
	q.update(func() { q.reservations = append(q.reservations, added) })
	return func() {
		q.update(func() {
			q.reservations = slices.DeleteFunc(q.reservations, func(other *reservation) bool { return other == added })
		})
	}
}

func (q *Queue) countReservedCores(priority int) (count int) {
	for _, reserved := range q.reservations {
		if reserved.priority < priority {
			count += reserved.coreCount
		}
	}
	return count
}

func (q *Queue) sortRuns() {
	type class struct {
		group   string
		isShort bool
	}
	slices.SortStableFunc(q.runs, func(a, b *Run) int { return cmp.Compare(a.ticket.sequence, b.ticket.sequence) })
	runCounts := map[class]int{}
	for _, run := range q.runs {
		key := class{run.ticket.group, run.isShort}
		run.indexInGroup = runCounts[key]
		runCounts[key]++
	}
	slices.SortStableFunc(q.runs, func(a, b *Run) int {
		return cmp.Or(cmp.Compare(a.ticket.getPriority(), b.ticket.getPriority()), cmp.Compare(a.indexInGroup, b.indexInGroup))
	})
}

// Ticket is the position in the queue that the runs of one task share.
type Ticket struct {
	queue     *Queue
	priority  int
	group     string
	sequence  uint64
	isStarved bool
	// waiters are the tickets whose tasks wait for this ticket's runs.
	waiters []*Ticket
}

// NewTicket returns a ticket of the default group.
func (q *Queue) NewTicket(priority int) *Ticket { return q.NewGroupTicket(priority, "") }

// NewGroupTicket returns a ticket behind the others of its group and priority.
func (q *Queue) NewGroupTicket(priority int, group string) *Ticket {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.lastSequence++
	return &Ticket{queue: q, priority: priority, group: group, sequence: q.lastSequence}
}

func (t *Ticket) getPriority() int {
	priority := t.priority
	for _, waiter := range t.waiters {
		priority = min(priority, waiter.getPriority())
	}
	return priority
}

// ReadPriority returns the priority of the most urgent task that waits for the ticket's runs.
func (t *Ticket) ReadPriority() int {
	t.queue.mutex.Lock()
	defer t.queue.mutex.Unlock()
	return t.getPriority()
}

// SetPriority replaces the ticket's own priority.
func (t *Ticket) SetPriority(priority int) { t.queue.update(func() { t.priority = priority }) }

func (t *Ticket) hasStarvedTask() bool {
	return t.isStarved || slices.ContainsFunc(t.waiters, (*Ticket).hasStarvedTask)
}

// MarkStarved lets the ticket's runs execute beside those that have the cores, one at a time in each priority. No more urgent run pauses for them.
func (t *Ticket) MarkStarved() { t.queue.update(func() { t.isStarved = true }) }

// NewSharedTicket returns a ticket, at the position of t, for a run that other tasks may come to wait for.
func (t *Ticket) NewSharedTicket() *Ticket {
	t.queue.mutex.Lock()
	defer t.queue.mutex.Unlock()
	return &Ticket{queue: t.queue, priority: t.priority, group: t.group, sequence: t.sequence, waiters: []*Ticket{t}}
}

// AddWaiter makes t inherit the priority of waiter, unless that belongs to another queue.
func (t *Ticket) AddWaiter(waiter *Ticket) {
	if waiter.queue == t.queue {
		t.queue.update(func() { t.waiters = append(t.waiters, waiter) })
	}
}

// Run is one entry of the queue. Its methods must not be called concurrently.
type Run struct {
	ticket  *Ticket
	isShort bool
	// indexInGroup counts the older runs of the same group and kind.
	indexInGroup int
	// claimedCount is the number of cores that the run keeps from less urgent ones.
	claimedCount int
	hasCore      atomic.Bool
	resumed      chan struct{}
}

// Enqueue adds a run to the queue. The caller calls Wait before it computes, and Finish in any case.
func (t *Ticket) Enqueue(isShort bool) *Run {
	run := &Run{ticket: t, isShort: isShort, claimedCount: 1, resumed: make(chan struct{}, 1)}
	t.queue.update(func() { t.queue.runs = append(t.queue.runs, run) })
	return run
}

// HasCore reports whether Wait would return at once.
func (r *Run) HasCore() bool { return r.hasCore.Load() }

// Wait blocks until the run has a core or ctx ends.
func (r *Run) Wait(ctx context.Context) error {
	for !r.HasCore() {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-r.resumed:
		}
	}
	return nil
}

// MarkLong moves a short run that has turned out to be long among the long runs. It may lose its core.
func (r *Run) MarkLong() {
	if r.isShort {
		r.ticket.queue.update(func() { r.isShort = false })
	}
}

// ClaimCores sets the number of cores that the run uses. Less urgent runs pause for them.
func (r *Run) ClaimCores(count int) {
	if count != r.claimedCount {
		r.ticket.queue.update(func() { r.claimedCount = count })
	}
}

// ComputeCoreShare divides the cores equally among the long runs of the run's priority or a more urgent one.
func (r *Run) ComputeCoreShare() int {
	q := r.ticket.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	competingCount := 1
	for _, other := range q.runs {
		if other != r && !other.isShort && other.ticket.getPriority() <= r.ticket.getPriority() {
			competingCount++
		}
	}
	return max(1, q.coreCount/competingCount)
}

// Finish removes the run from the queue.
func (r *Run) Finish() {
	q := r.ticket.queue
	q.update(func() { q.runs = slices.DeleteFunc(q.runs, func(other *Run) bool { return other == r }) })
}
