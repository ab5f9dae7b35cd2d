package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/search"
)

// These limits apply to scans and to searches for suggestions separately.
const (
	maxRunningSearchCount = 16
	maxSearchesPerCaller  = 4
	maxStoredSearchCount  = 64
)

// storedSearch is a search of this leader. Its results can be computed again, so the ledger does not hold them.
type storedSearch[Document any] struct {
	// key is equal for searches with the same result.
	key, caller string
	document    atomic.Pointer[Document]
	// ended is closed after isComplete is set.
	ended      chan struct{}
	isComplete bool
}

func (s *storedSearch[Document]) hasEnded() bool {
	select {
	case <-s.ended:
		return true
	default:
		return false
	}
}

// searchStore holds the searches of one kind, the most recently requested last. The zero value is empty.
type searchStore[Document any] struct {
	mutex    sync.Mutex
	searches []*storedSearch[Document]
}

// startSearch returns the document of the running or complete search with the given key. If there is none, it starts
// run, which returns the final document and whether that is complete.
func (s *searchStore[Document]) startSearch(key, caller string, initial Document, run func(onProgress func(Document)) (Document, bool)) (Document, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	runningCount, ownCount := 0, 0
	for index, existing := range s.searches {
		isRunning := !existing.hasEnded()
		if existing.key == key && (isRunning || existing.isComplete) {
			s.searches = append(slices.Delete(s.searches, index, index+1), existing)
			return *existing.document.Load(), nil
		}
		if isRunning {
			runningCount++
		}
		if isRunning && existing.caller == caller {
			ownCount++
		}
	}
	if runningCount >= maxRunningSearchCount || ownCount >= maxSearchesPerCaller {
		refusal := api.Errorf(api.CodeOverloaded, "%d searches are running, %d of them for %q; the limits are %d and %d",
			runningCount, ownCount, caller, maxRunningSearchCount, maxSearchesPerCaller)
		refusal.RetryAfterSeconds = 10
		return initial, refusal
	}
	if len(s.searches) >= maxStoredSearchCount {
		index := slices.IndexFunc(s.searches, (*storedSearch[Document]).hasEnded)
		s.searches = slices.Delete(s.searches, index, index+1)
	}
	started := &storedSearch[Document]{key: key, caller: caller, ended: make(chan struct{})}
	started.document.Store(&initial)
	s.searches = append(s.searches, started)
	go func() {
		defer close(started.ended)
		final, isComplete := run(func(document Document) { started.document.Store(&document) })
		started.document.Store(&final)
		started.isComplete = isComplete
	}()
	return initial, nil
}

// findSearch returns the latest search whose document matches, or nil.
func (s *searchStore[Document]) findSearch(matches func(*Document) bool) *storedSearch[Document] {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, stored := range slices.Backward(s.searches) {
		if matches(stored.document.Load()) {
			return stored
		}
	}
	return nil
}

// waitForDocument returns the document once the search has ended, or after the duration in the query parameter wait.
func (s *storedSearch[Document]) waitForDocument(term context.Context, r *http.Request) (document Document, err error) {
	wait, err := parseQuery(r, "wait", time.ParseDuration, 0, maxWaitDuration)
	if err != nil {
		return document, err
	}
	select {
	case <-s.ended:
	case <-time.After(wait):
	case <-r.Context().Done():
	}
	document = *s.document.Load()
	if term.Err() != nil {
		return document, api.Errorf(api.CodeUnavailable, "the leader changed during the search")
	}
	return document, nil
}

func convertTimeLimit(seconds float64) (time.Duration, error) {
	if seconds < 0 || seconds > search.MaxTimeLimit.Seconds() {
		return 0, api.Errorf(api.CodeInvalidInput, "time_limit_seconds (%v) must be between 0 and %v", seconds, search.MaxTimeLimit.Seconds())
	}
	return time.Duration(seconds * float64(time.Second)), nil
}

// newSearchRunner returns a runner whose tasks the workers execute on target, at batch priority.
func (l *leaderState) newSearchRunner(caller string, target *snapshot.Snapshot) search.Runner {
	// minCoreCount leaves work for workers that connect later, and maxCoreCount bounds the leader's queue.
	const minCoreCount, maxCoreCount = 16, 256
	coreCount := readScheduler(l, (*scheduler.Scheduler).CountCores)
	runTask := func(ctx context.Context, task search.Task) (result search.Result, err error) {
		analysis, err := encodeSearchTask(target, task)
		if err != nil {
			return result, err
		}
		analysis.ID, analysis.Caller = fmt.Sprint("search-", l.lastAnalysisID.Add(1)), caller
		output, err := l.requestAnalysis(ctx, analysis)
		if err != nil {
			return result, err
		}
		err = json.Unmarshal(output, &result)
		return result, err
	}
	return search.Runner{RunTask: runTask, CoreCount: min(max(coreCount, minCoreCount), maxCoreCount)}
}

func encodeSearchTask(target *snapshot.Snapshot, task search.Task) (analysis scheduler.Analysis, err error) {
	// A wide change in a relative scenario shares no control, so a task without a scenario goes to any worker.
	analysis.Input = scheduler.Input{SnapshotID: target.ID, BaseID: target.Manifest.BaseID, HostCount: target.Manifest.HostCount, IsWide: true}
	analysis.Scenario = scheduler.Scenario{Name: string(task.Kind), IsRelative: true}
	if task.Scenario != nil {
		encoded, err := encodeScenarios([]spec.Scenario{*task.Scenario})
		if err != nil {
			return analysis, err
		}
		analysis.Scenario, analysis.IsWide = encoded[0].Scenario, !rehearsal.IsNarrow(&target.Fleet, task.Change)
	}
	if task.Change != nil {
		analysis.ChangeDigest = task.Change.Digest()
		analysis.ChangeJSON, err = json.Marshal(task.Change)
	}
	encoded, taskErr := json.Marshal(task)
	analysis.Request = &twinv1.Analysis{SearchTaskJson: encoded}
	return analysis, errors.Join(err, taskErr)
}
