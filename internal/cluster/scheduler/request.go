package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// resultCacheBytes bounds the encoded size of the pairs' results that the leader keeps.
const resultCacheBytes = 32 << 20

// requester is an attempt that waits for a run.
type requester struct {
	attempt     *attempt
	probability float64
}

func (t *task) removeRequester(a *attempt) {
	t.requesters = slices.DeleteFunc(t.requesters, func(waiting requester) bool { return waiting.attempt == a })
}

// ReceiveRunRequests replaces the runs for which a task waits. A run that no task lists any longer is canceled.
func (s *Scheduler) ReceiveRunRequests(now time.Time, session SessionID, requests *twinv1.RunRequests) {
	w, parent := s.recordActivity(now, session), s.tasks[requests.GetTaskId()]
	if w == nil || parent == nil || parent.findAttempt(w) == nil {
		return
	}
	a := parent.findAttempt(w)
	previousRuns := a.requestedRuns
	for _, t := range previousRuns {
		t.removeRequester(a)
	}
	a.requestedRuns = nil
	for _, request := range requests.GetRequests() {
		if result, isCached := s.pairResults.results.Get(request.GetId()); isCached {
			s.sendRunResult(a, result)
			continue
		}
		t := s.tasks[request.GetId()]
		if t == nil && len(request.GetRun()) == 0 { // It has ended since the previous list, or the worker repeats it in full.
			continue
		}
		if t == nil {
			t = s.findOrAddTask(now, newRunTask(parent, request))
		}
		t.requesters = append(t.requesters, requester{a, request.GetProbability()})
		a.requestedRuns = append(a.requestedRuns, t)
	}
	for _, t := range slices.Concat(a.requestedRuns, previousRuns) {
		s.updateTask(t)
	}
	if requests.GetExecuting() {
		return
	}
	// What remains after the first pair is judging and short runs, which need no core of their own.
	a.isLate = false
	a.reclassify(a.flow, a.level, noUsage)
	s.updateTask(parent)
}

func newRunTask(parent *task, request *twinv1.RunRequest) *task {
	controlSeconds := cmp.Or(request.GetPredictedCosts().GetControlSeconds(), parent.predictControlSeconds())
	return &task{
		identity: &twinv1.TaskIdentity{
			Id: request.GetId(), Kind: request.GetKind(), SnapshotId: parent.input.SnapshotID, ChangeDigest: parent.input.ChangeDigest,
		},
		input: parent.input, scenario: Scenario{Name: parent.scenario.Name, IsFaultFree: request.GetFaultFree()},
		run: request.GetRun(), reuse: request.GetReuse(),
		costs: newRunCosts(controlSeconds, request.GetPredictedCosts().GetCandidateSeconds()),
	}
}

// hasLostItsSnapshot reports whether t is a run whose snapshot is that of none of its remaining requesters, and so may be deleted.
func (t *task) hasLostItsSnapshot() bool {
	usesSnapshot := func(waiting requester) bool { return waiting.attempt.task.input.SnapshotID == t.input.SnapshotID }
	return t.run != nil && !slices.ContainsFunc(t.requesters, usesSnapshot)
}

// resubmitRun removes t. A repeated assignment makes each requester send its own form of the run.
func (s *Scheduler) resubmitRun(t *task) {
	s.stopTask(t, &twinv1.TaskResult{})
	s.removeTask(t)
	for _, waiting := range t.requesters {
		a := waiting.attempt
		if a.requestedRuns = removeElement(a.requestedRuns, t); a.task.findAttempt(a.worker) == a {
			s.sendAssignment(a)
		}
	}
}

// deliverRunResult answers the requesters of t. Only the first gets the statistics, so that the work is counted once.
func (s *Scheduler) deliverRunResult(t *task) {
	result := t.result
	for _, waiting := range t.requesters {
		waiting.attempt.requestedRuns = removeElement(waiting.attempt.requestedRuns, t)
		if !t.isControl() {
			s.sendRunResult(waiting.attempt, result)
		}
		result = removeStatistics(result)
	}
}

func removeStatistics(result *twinv1.TaskResult) *twinv1.TaskResult {
	return &twinv1.TaskResult{Task: result.GetTask(), Failure: result.GetFailure(), Output: result.GetOutput()}
}

func (s *Scheduler) sendRunResult(a *attempt, result *twinv1.TaskResult) {
	message := &twinv1.RunResult{TaskId: a.task.identity.Id, Result: result}
	s.sendMessage(a.worker, &twinv1.SessionResponse{Message: &twinv1.SessionResponse_RunResult{RunResult: message}})
}

// resultCache holds the results of recent pairs. The scenarios of a change share some pairs, and the second attempt
// of a verdict requests those of the first.
type resultCache struct {
	results   *simplelru.LRU[string, *twinv1.TaskResult]
	sizeBytes int
}

func newResultCache() *resultCache {
	cache := &resultCache{}
	// NewLRU fails only for a size below 1.
	cache.results, _ = simplelru.NewLRU(math.MaxInt, func(_ string, result *twinv1.TaskResult) { cache.sizeBytes -= measureEntry(result) })
	return cache
}

func measureEntry(result *twinv1.TaskResult) int {
	const overheadBytes = 512
	return overheadBytes + proto.Size(result)
}

func (c *resultCache) addResult(result *twinv1.TaskResult) {
	id, stored := result.GetTask().GetId(), removeStatistics(result)
	c.results.Remove(id)
	c.results.Add(id, stored)
	c.sizeBytes += measureEntry(stored)
	for c.sizeBytes > resultCacheBytes {
		c.results.RemoveOldest()
	}
}
