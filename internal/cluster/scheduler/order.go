package scheduler

import (
	"cmp"
	"sort"
	"time"
)

// journal/burst.md has the measurements behind this order.
const (
	// maxSkippedTasks bounds how far one phase looks past the tasks of a flow that find no worker.
	maxSkippedTasks = 256
	// Each of a flow's oldest earlyJobCount jobs may start earlyRunCount full runs before the rest of the older ones,
	// or earlyNarrowRunCount for a narrow change. Those are all that most need, even before the controls are stored.
	earlyJobCount                      = 8
	earlyRunCount, earlyNarrowRunCount = 12, 100
	// A rehearsal with a failing verdict goes last in its flow for maxBlockedDelay, so that overload cannot starve it.
	maxBlockedDelay = 30 * time.Second
	// A flow's running tasks count costlyWeight times in its claim for a costly job, less for a narrow one that has cost
	// little so far, and blockedWeight times more in the blockedPhase. journal/cheap-and-failed-rehearsals.md has the measurements.
	costlyWeight, blockedWeight = 8, 4
	// An express job that has cost over cheapRunCount times its costliest control follows the others, up to the age of maxDeferral.
	cheapRunCount = 8
	maxDeferral   = 30 * time.Second
)

// The phases of a cursor. Each visits the jobs in the order of their acceptance.
const (
	// earlyPhase has the tasks that end a short rehearsal, or give a harmful change its first failing verdict.
	earlyPhase = iota
	// earlyBlockedPhase has those that end a short rehearsal which has failed.
	earlyBlockedPhase
	mainPhase
	blockedPhase
	phaseCount
)

// cursor iterates over one queue of each of a flow's jobs.
type cursor struct {
	flow       *flow
	queueIndex int
	// isExpress selects the level of the tasks.
	isExpress bool
	// favorsCheapJobs is false while the express limit is suspended, which guarantees the costly jobs their share.
	favorsCheapJobs bool
	now             time.Time

	phase, jobIndex, taskIndex, skippedCount int
}

// findTask returns the task at the cursor, or nil at the end. A task that is placed leaves its queue.
func (c *cursor) findTask() *task {
	for c.phase < phaseCount {
		isPastEarlyJobs := c.isEarly() && c.jobIndex == earlyJobCount
		if c.jobIndex >= len(c.flow.jobs) || isPastEarlyJobs || c.skippedCount >= maxSkippedTasks {
			c.phase, c.jobIndex, c.taskIndex, c.skippedCount = c.phase+1, 0, 0, 0
			continue
		}
		j := c.flow.jobs[c.jobIndex]
		queue := j.queues[c.queueIndex]
		first, end := c.selectRange(j)
		c.taskIndex = max(c.taskIndex, first)
		if c.taskIndex < end {
			return queue[c.taskIndex]
		}
		c.jobIndex++
		c.taskIndex = 0
	}
	return nil
}

// compareCursors orders cursors that are at a task by their claim to the next core. Most express jobs are short and about
// equally long, so they wait least if they do not share the cores. Each submitter's oldest one precedes any second one.
func compareCursors(a, b *cursor) int {
	if !a.isExpress {
		return cmp.Or(cmp.Compare(a.weighUsage(), b.weighUsage()), compareFlows(a.flow, b.flow))
	}
	return cmp.Or(
		a.rankExpressJob()-b.rankExpressJob(), a.rankExpressCost()-b.rankExpressCost(),
		a.flow.jobs[a.jobIndex].acceptedAt.Compare(b.flow.jobs[b.jobIndex].acceptedAt),
	)
}

// weighUsage returns the usage of the flow, weighted for the job at the cursor. A weight starves no flow, because one without running tasks goes first.
func (c *cursor) weighUsage() float64 {
	j, weight := c.flow.jobs[c.jobIndex], float64(costlyWeight)
	if c.favorsCheapJobs && c.flow.kind == rehearsalJob && len(c.flow.jobs) <= earlyJobCount && !j.isWide {
		weight = min(weight, max(1, j.countSpentRuns()/expressRunCount))
	}
	if c.phase == blockedPhase {
		weight *= blockedWeight
	}
	return weight * float64(c.flow.computeUsage())
}

// countSpentRuns returns the job's CPU time in units of its costliest control.
func (j *job) countSpentRuns() float64 {
	return j.cpuSeconds / max(j.maxControlSeconds, minPredictedSeconds)
}

func (c *cursor) isEarly() bool { return c.phase == earlyPhase || c.phase == earlyBlockedPhase }

func (c *cursor) visitsBlockedJobs() bool {
	return c.phase == earlyBlockedPhase || c.phase == blockedPhase
}

// isBlocked reports whether the rehearsal has failed within maxBlockedDelay.
func (j *job) isBlocked(now time.Time) bool { return now.Before(j.blockedAt.Add(maxBlockedDelay)) }

// rankExpressCost is 1 for a job that has cost more than most need, until it has waited for maxDeferral.
func (c *cursor) rankExpressCost() int {
	if j := c.flow.jobs[c.jobIndex]; j.countSpentRuns() > cheapRunCount && c.now.Sub(j.acceptedAt) < maxDeferral {
		return 1
	}
	return 0
}

// rankExpressJob puts the jobs of a single task first.
func (c *cursor) rankExpressJob() int {
	if c.flow.kind != rehearsalJob {
		return -1
	}
	return countNarrowExpressJobs(c.flow.jobs[:c.jobIndex])
}

// skipTask moves past t, which has found no worker. A task that only lacks a paced slot, or room under a verdictLimit,
// does not count toward maxSkippedTasks, because it may wait for minutes while the cores idle.
func (c *cursor) skipTask(t *task, isLimited bool) {
	c.taskIndex++
	switch {
	case !isLimited && (!t.isPaced() || t.startCount > 0):
		c.skippedCount++
	case !t.scenario.IsFaultFree && c.queueIndex == neededQueue:
		c.taskIndex = len(*t.queue) // By their rank, the remaining tasks lack the same.
	}
}

// selectRange returns the part of the queue of the job at the cursor that belongs to the cursor's phase and level.
func (c *cursor) selectRange(j *job) (first, end int) {
	queue := j.queues[c.queueIndex]
	if len(queue) == 0 || c.isExpress && !j.isExpress || j.isBlocked(c.now) != c.visitsBlockedJobs() {
		return 0, 0
	}
	expressCount := 0
	if j.isExpress && !j.isWide {
		expressCount = sort.Search(len(queue), func(index int) bool { return queue[index].isSpeculative })
	} else if j.isExpress && c.queueIndex == neededQueue {
		expressCount = countFaultFreeTasks(queue)
	}
	first, end = c.selectPhaseRange(j, queue)
	if c.isExpress {
		return first, min(end, expressCount)
	}
	return max(first, expressCount), end
}

// countFaultFreeTasks takes a queue of needed tasks, in which those come first.
func countFaultFreeTasks(queue []*task) int {
	return sort.Search(len(queue), func(index int) bool { return !queue[index].scenario.IsFaultFree })
}

func (c *cursor) selectPhaseRange(j *job, queue []*task) (first, end int) {
	earlyCount := 0
	switch {
	case c.queueIndex != neededQueue || c.jobIndex >= earlyJobCount:
	case c.visitsBlockedJobs() && (j.isWide || j.fullRunCount >= earlyNarrowRunCount):
	case j.fullRunCount < earlyRunCount || j.fullRunCount < earlyNarrowRunCount && !j.isWide:
		earlyCount = len(queue)
	default:
		earlyCount = countFaultFreeTasks(queue)
	}
	if c.isEarly() {
		return 0, earlyCount
	}
	return earlyCount, len(queue)
}

// getRank orders the tasks of one queue. Runs without faults are the cheapest that a harmful change fails, and many
// verdicts wait for them. Other requested runs come next, so that verdicts end and free their memory before others begin.
func (t *task) getRank() int {
	switch {
	case t.scenario.IsFaultFree:
		return 0
	case t.run != nil:
		return 1
	default:
		return 2
	}
}
