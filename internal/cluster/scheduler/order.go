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
)

// The phases of a cursor. Each visits the jobs in the order of their acceptance.
const (
	// earlyPhase has the tasks that end a short rehearsal, or give a harmful change its first failing verdict.
	earlyPhase = iota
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
	now       time.Time

	phase, jobIndex, taskIndex, skippedCount int
}

// findTask returns the task at the cursor, or nil at the end. A task that is placed leaves its queue.
func (c *cursor) findTask() *task {
	for c.phase < phaseCount {
		isPastEarlyJobs := c.phase == earlyPhase && c.jobIndex == earlyJobCount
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

// compareCursors orders cursors that are at a task by their claim to the next core. Express jobs are short and about
// equally long, so they wait least if they do not share the cores. Each submitter's oldest one precedes any second one.
func compareCursors(a, b *cursor) int {
	if !a.isExpress {
		return compareFlows(a.flow, b.flow)
	}
	return cmp.Or(a.rankExpressJob()-b.rankExpressJob(), a.flow.jobs[a.jobIndex].acceptedAt.Compare(b.flow.jobs[b.jobIndex].acceptedAt))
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
	if len(queue) == 0 || c.isExpress && !j.isExpress || c.now.Before(j.blockedAt.Add(maxBlockedDelay)) != (c.phase == blockedPhase) {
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
	case c.phase == blockedPhase || c.queueIndex != neededQueue || c.jobIndex >= earlyJobCount:
	case j.fullRunCount < earlyRunCount || j.fullRunCount < earlyNarrowRunCount && !j.isWide:
		earlyCount = len(queue)
	default:
		earlyCount = countFaultFreeTasks(queue)
	}
	if c.phase == earlyPhase {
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
