package scheduler

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/kobaltline/twin/api"
)

const (
	// priorityBackground is the priority of prewarm and audit tasks.
	priorityBackground api.Priority = "background"
	// A flow may hold up to 1/freeShareDivisor of the free queue capacity. A lone
	// submitter thus gets a quarter of the queue, and a new one finds room however
	// hard the others push.
	freeShareDivisor     = 3
	maxRetryAfterSeconds = 60
)

var priorityOrder = []api.Priority{api.PriorityUrgent, api.PriorityNormal, api.PriorityBatch, priorityBackground}

// flow is the unit of fairness: one submitter's work at one priority.
type flow struct {
	submitter    string
	priorityRank int
	// rehearsalCount includes reservations.
	rehearsalCount int
	// taskCount counts the flow's tasks in any state.
	taskCount int
	// queue is sorted by task.startBy.
	queue        []*task
	runningCount int
	lastStart    time.Time
}

// compareFlows orders flows by their claim to the next free core.
func compareFlows(a, b *flow) int {
	return cmp.Or(cmp.Compare(a.priorityRank, b.priorityRank), cmp.Compare(a.runningCount, b.runningCount), a.lastStart.Compare(b.lastStart))
}

func (f *flow) enqueueTask(t *task) {
	index := sort.Search(len(f.queue), func(index int) bool { return f.queue[index].startBy.After(t.startBy) })
	f.queue = slices.Insert(f.queue, index, t)
	t.isQueued = true
	t.group.queuedCount++
}

// dequeueTask shifts the tasks before t, because tasks leave near the head of a long queue.
func (f *flow) dequeueTask(t *task) {
	if t.isQueued {
		copy(f.queue[1:], f.queue[:slices.Index(f.queue, t)])
		f.queue[0] = nil
		f.queue, t.isQueued = f.queue[1:], false
		t.group.queuedCount--
	}
}

// getFlow returns the flow of a submitter and a priority, and creates it if necessary.
func (s *Scheduler) getFlow(submitter string, priority api.Priority) *flow {
	rank := slices.Index(priorityOrder, priority)
	for _, candidate := range s.flows {
		if candidate.submitter == submitter && candidate.priorityRank == rank {
			return candidate
		}
	}
	s.flows = slices.DeleteFunc(s.flows, func(f *flow) bool { return f.rehearsalCount+f.taskCount == 0 })
	created := &flow{submitter: submitter, priorityRank: rank}
	s.flows = append(s.flows, created)
	return created
}

// Reserve claims queue capacity for one rehearsal, or returns an error with
// api.CodeOverloaded. The caller calls Release after AddRehearsal, or after the
// submission has failed.
func (s *Scheduler) Reserve(submitter string, priority api.Priority) error {
	own, totalCount := s.getFlow(submitter, priority), 0
	for _, f := range s.flows {
		totalCount += f.rehearsalCount
	}
	if own.rehearsalCount*freeShareDivisor < s.config.QueueCapacity-totalCount {
		own.rehearsalCount++
		return nil
	}
	s.counters.Refusals++
	refusal := api.Errorf(api.CodeOverloaded, "the queue is full for submitter %q at priority %s: it has %d of the %d unfinished rehearsals",
		submitter, priority, own.rehearsalCount, totalCount)
	refusal.RetryAfterSeconds = s.estimateRetrySeconds(own)
	return refusal
}

// Release undoes one successful Reserve.
func (s *Scheduler) Release(submitter string, priority api.Priority) {
	s.getFlow(submitter, priority).rehearsalCount--
}

// estimateRetrySeconds predicts the time in which f finishes one rehearsal.
func (s *Scheduler) estimateRetrySeconds(f *flow) float64 {
	coreSeconds := 0.0
	for _, t := range f.queue[:len(f.queue)/max(1, f.rehearsalCount)] {
		coreSeconds += t.predictSeconds(true)
	}
	return min(maxRetryAfterSeconds, max(1, math.Ceil(coreSeconds/float64(max(1, f.runningCount)))))
}

// removeElement removes the first occurrence of element, if any, and keeps the order.
func removeElement[T comparable](elements []T, element T) []T {
	if index := slices.Index(elements, element); index >= 0 {
		return slices.Delete(elements, index, index+1)
	}
	return elements
}
