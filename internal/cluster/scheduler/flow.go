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
	// A flow may hold up to 1/freeShareDivisor of the free capacity. A lone submitter thus gets a quarter of
	// the queue.
	freeShareDivisor = 3
	// The last 1/reserveDivisor of the capacity admits only submitters that have no job, so that a new one finds
	// room however many jobs the others submit.
	reserveDivisor       = 8
	maxRetryAfterSeconds = 60
	// A flow with more than earlyJobCount jobs gets 1/backlogWeight of another's cores. With equal shares, a flood would
	// more than double another submitter's wait, because that also waits for the flood's running tasks to end.
	backlogWeight = 3
)

// Priorities, most urgent first.
const (
	incidentPriority = iota
	urgentPriority
	normalPriority
	batchPriority
	// speculativePriority is that of probable verdicts.
	speculativePriority
	priorityCount
)

// priorityNames holds those that a client may ask for, and allPriorityNames the name of each priority.
var (
	priorityNames    = []api.Priority{api.PriorityUrgent, api.PriorityNormal, api.PriorityBatch}
	allPriorityNames = append([]api.Priority{api.PriorityIncident}, priorityNames...)
)

// jobKind separates the capacities of the queue.
type jobKind int

const (
	rehearsalJob jobKind = iota
	playbackJob
	ablationJob
	pusherJob
	searchJob
	promotionJob
	backgroundJob
	speculationJob
)

type flowKey struct {
	kind      jobKind
	submitter string
	priority  int
}

func newRehearsalFlowKey(submitter string, priority api.Priority) flowKey {
	return flowKey{rehearsalJob, submitter, slices.Index(allPriorityNames, priority)}
}

// flow is the unit of fairness: one submitter's jobs of one kind and priority.
type flow struct {
	flowKey
	// jobs is sorted by job.acceptedAt.
	jobs             []*job
	reservationCount int
	// runningCount counts the attempts that use a core.
	runningCount int
	lastStart    time.Time
}

// compareFlows orders flows of one priority by their claim to the next free core.
func compareFlows(a, b *flow) int {
	return cmp.Or(cmp.Compare(a.computeUsage(), b.computeUsage()), a.lastStart.Compare(b.lastStart))
}

// computeUsage weights the running tasks. A flow without any goes first whatever its backlog, so none starves.
func (f *flow) computeUsage() int {
	if len(f.jobs) > earlyJobCount {
		return f.runningCount * backlogWeight
	}
	return f.runningCount
}

func (f *flow) countAdmitted() int { return len(f.jobs) + f.reservationCount }

func (f *flow) addJob(id string, acceptedAt time.Time) *job {
	added := &job{id: id, flow: f, acceptedAt: acceptedAt}
	index := sort.Search(len(f.jobs), func(index int) bool { return f.jobs[index].acceptedAt.After(acceptedAt) })
	f.jobs = slices.Insert(f.jobs, index, added)
	return added
}

// getFlow returns the flow with the given key, and creates it if necessary.
func (s *Scheduler) getFlow(key flowKey) *flow {
	for _, candidate := range s.flows {
		if candidate.flowKey == key {
			return candidate
		}
	}
	s.flows = slices.DeleteFunc(s.flows, func(f *flow) bool { return f.countAdmitted() == 0 })
	created := &flow{flowKey: key}
	s.flows = append(s.flows, created)
	return created
}

// checkAdmission returns an error with api.CodeOverloaded if own has used its share of capacity.
func (s *Scheduler) checkAdmission(own *flow, capacity int, jobsName string) error {
	totalCount, isNewSubmitter := 0, true
	for _, f := range s.flows {
		// Incidents have a capacity of their own.
		if f.kind == own.kind && (f.priority == incidentPriority) == (own.priority == incidentPriority) {
			totalCount += f.countAdmitted()
			isNewSubmitter = isNewSubmitter && (f.submitter != own.submitter || f.countAdmitted() == 0)
		}
	}
	if freeCount := capacity - totalCount; own.countAdmitted()*freeShareDivisor < freeCount && (isNewSubmitter || freeCount > capacity/reserveDivisor) {
		return nil
	}
	refusal := api.Errorf(api.CodeOverloaded, "the queue is full for submitter %q at priority %s: it has %d of the %d unfinished %s",
		own.submitter, allPriorityNames[own.priority], own.countAdmitted(), totalCount, jobsName)
	refusal.RetryAfterSeconds = own.estimateRetrySeconds()
	return refusal
}

// Reserve claims queue capacity for one rehearsal, or returns an error with api.CodeOverloaded. The caller calls
// Release after AddRehearsal, or after the submission has failed.
func (s *Scheduler) Reserve(submitter string, priority api.Priority) error {
	own := s.getFlow(newRehearsalFlowKey(submitter, priority))
	if err := s.checkAdmission(own, s.config.QueueCapacity, "rehearsals"); err != nil {
		s.counters.Refusals++
		return err
	}
	own.reservationCount++
	return nil
}

// Release undoes one successful Reserve.
func (s *Scheduler) Release(submitter string, priority api.Priority) {
	s.getFlow(newRehearsalFlowKey(submitter, priority)).reservationCount--
}

// estimateRetrySeconds predicts the time in which f finishes one job.
func (f *flow) estimateRetrySeconds() float64 {
	coreSeconds := 0.0
	if len(f.jobs) > 0 {
		for _, t := range f.jobs[len(f.jobs)-1].pending {
			coreSeconds += t.predictCandidateSeconds()
		}
	}
	return min(maxRetryAfterSeconds, max(1, math.Ceil(coreSeconds/float64(max(1, f.runningCount)))))
}
