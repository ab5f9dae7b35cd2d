package timewarp

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
)

const (
	// stealDelay is how long an idle thread leaves a task to its owner, whose cache holds the task's data.
	stealDelay = 10 * time.Microsecond
	// spinTimeout is how long an idle thread polls before it blocks. Waking it takes longer than most rounds.
	spinTimeout = time.Millisecond
	// pollsPerClockRead keeps the clock out of short waits.
	pollsPerClockRead = 256
)

// roundInput is what the tasks of a round read of the previous one.
type roundInput struct {
	index          int64
	agreed         summary
	checkpointStep int
}

// taskState is one task's progress. Its owner alone normally touches claimedRound, and thread 0 polls the rest.
type taskState struct {
	claimedRound  atomic.Uint64
	_             cpu.CacheLinePad
	finishedRound atomic.Uint64
	summary       summary
	err           error
	_             cpu.CacheLinePad
}

// threadPool executes a fixed set of tasks once per round. Thread 0 is the caller. Each thread has its own tasks, and
// steals those whose owners are late, so a round never waits for a thread that has no core.
type threadPool struct {
	execute func(task int, round roundInput) (summary, error)
	tasks   []taskState
	// threads has capacity for all, so that an append moves none.
	threads []poolThread
	caller  *poolThread
	started sync.WaitGroup
	*roundSignal
}

// roundSignal starts a round. It is allocated by itself so that it fills exactly one cache line, because each line that
// moves between cores delays the round.
type roundSignal struct {
	round       atomic.Uint64
	input       roundInput
	threadCount atomic.Int64
	isClosed    atomic.Bool
	_           [8]byte
}

type poolThread struct {
	pool      *threadPool
	index     int
	isBlocked atomic.Bool
	wakeups   chan struct{}
	_         cpu.CacheLinePad
	// hasStolen reports that an owner was late in the last round, so that it probably is again.
	hasStolen bool
	_         cpu.CacheLinePad
}

func newThreadPool(taskCount int, execute func(task int, round roundInput) (summary, error)) *threadPool {
	pool := &threadPool{execute: execute, tasks: make([]taskState, taskCount), threads: make([]poolThread, 0, taskCount)}
	pool.roundSignal = new(roundSignal)
	pool.resize(1)
	pool.caller = &pool.threads[0]
	return pool
}

// resize sets the count of threads that the next rounds use. The others block.
func (p *threadPool) resize(threadCount int) {
	threadCount = max(min(threadCount, len(p.tasks)), 1)
	p.threadCount.Store(int64(threadCount))
	for index := len(p.threads); index < threadCount; index++ {
		p.threads = append(p.threads, poolThread{pool: p, index: index, wakeups: make(chan struct{}, 1)})
		if index > 0 {
			p.started.Go(p.threads[index].serveRounds)
		}
	}
}

func (p *threadPool) close() {
	p.isClosed.Store(true)
	for index := range p.threads {
		p.threads[index].wake()
	}
	p.started.Wait()
}

// executeRound executes every task, and returns their merged summaries, or the error of the first that failed.
func (p *threadPool) executeRound(input roundInput) (summary, error) {
	p.input = input
	round, threadCount := p.round.Add(1), int(p.threadCount.Load())
	for index := 1; index < threadCount; index++ {
		p.threads[index].wake()
	}
	p.caller.executeTasks(round, threadCount, func() bool {
		// The loads of all tasks overlap, which a loop that stops at the first unfinished one would prevent.
		finishedRound := round
		for index := range p.tasks {
			finishedRound = min(finishedRound, p.tasks[index].finishedRound.Load())
		}
		return finishedRound == round
	})
	merged := summary{minStep: noStep}
	for index := range p.tasks {
		if p.tasks[index].err != nil {
			return merged, p.tasks[index].err
		}
		merged.merge(p.tasks[index].summary)
	}
	return merged, nil
}

// tryTask executes a task unless another thread has claimed it for round or a later one.
func (p *threadPool) tryTask(index int, round uint64) bool {
	task := &p.tasks[index]
	if task.claimedRound.Load() != round-1 || !task.claimedRound.CompareAndSwap(round-1, round) {
		return false
	}
	task.summary, task.err = p.execute(index, p.input)
	task.finishedRound.Store(round)
	p.caller.wake()
	return true
}

func (t *poolThread) serveRounds() {
	pool := t.pool
	var round uint64
	isNeeded := func() bool {
		return pool.round.Load() != round && t.index < int(pool.threadCount.Load()) || pool.isClosed.Load()
	}
	for t.blockUntil(isNeeded); !pool.isClosed.Load(); {
		round = pool.round.Load()
		t.executeTasks(round, int(pool.threadCount.Load()), isNeeded)
	}
}

// executeTasks executes the thread's share of a round, and returns when isDone does.
func (t *poolThread) executeTasks(round uint64, threadCount int, isDone func() bool) {
	pool := t.pool
	for index := t.index; index < len(pool.tasks); index += threadCount {
		pool.tryTask(index, round)
	}
	if !t.hasStolen && t.spinUntil(isDone, stealDelay) {
		return
	}
	t.hasStolen = false
	for index := len(pool.tasks) - 1; index >= 0; index-- {
		if pool.tryTask(index, round) {
			t.hasStolen = true
		}
	}
	if !t.spinUntil(isDone, spinTimeout) {
		t.blockUntil(isDone)
	}
}

// spinUntil polls isDone for about timeout, and returns its last result.
func (t *poolThread) spinUntil(isDone func() bool, timeout time.Duration) bool {
	var start time.Time
	for {
		for range pollsPerClockRead {
			if isDone() {
				return true
			}
		}
		if start.IsZero() {
			start = time.Now()
			continue
		}
		elapsed := time.Since(start)
		if elapsed > timeout {
			return false
		}
		// A thread that shares its core should lose it now, and not within a task, for which all others would wait.
		if t.index > 0 && elapsed > stealDelay {
			yieldCore()
		}
	}
}

// blockUntil sleeps until isDone. Whoever makes that true calls wake afterwards.
func (t *poolThread) blockUntil(isDone func() bool) {
	t.isBlocked.Store(true)
	for !isDone() {
		<-t.wakeups
	}
	t.isBlocked.Store(false)
}

func (t *poolThread) wake() {
	if t.isBlocked.Load() {
		select {
		case t.wakeups <- struct{}{}:
		default:
		}
	}
}
