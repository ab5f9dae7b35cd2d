package server

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rehearsal/search"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// The values of ledger.Search.Kind.
const (
	scanKind        = "scan"
	suggestionsKind = "suggestions"
)

const (
	// These limits apply to each kind separately.
	maxRunningSearchCount = 16
	maxSearchesPerCaller  = 4
	// searchCheckpointInterval bounds the progress that a change of leader discards.
	searchCheckpointInterval = 5 * time.Second
	// maxSearchLoadAttemptCount bounds the attempts to read a search's input, which can time out after an election.
	maxSearchLoadAttemptCount = 10
)

// searchProgress is a ledger.SearchContent before it is encoded. It is immutable.
type searchProgress struct {
	document, checkpoint any
	status               api.SearchStatus
}

// searchExecutions holds the leader's state for the searches that the ledger lists as running.
type searchExecutions struct {
	// admissionMutex serializes the starts of searches, so that the limits hold.
	admissionMutex sync.Mutex
	// progress maps the ID of each search that this leader executes to its *atomic.Pointer[searchProgress].
	progress sync.Map
}

func checkTimeLimit(seconds float64) error {
	if seconds < 0 || seconds > search.MaxTimeLimit.Seconds() {
		return api.Errorf(api.CodeInvalidInput, "time_limit_seconds (%v) must be between 0 and %v", seconds, search.MaxTimeLimit.Seconds())
	}
	return nil
}

func getTimeLimit(record ledger.Search) time.Duration {
	return time.Duration(record.TimeLimitSeconds * float64(time.Second))
}

// startSearch returns the document of the running or complete search that has the input of record. If there is none,
// it saves record with the document initial, which makes followSearches execute it.
func (l *leaderState) startSearch(ctx context.Context, record ledger.Search, initial any) (document any, err error) {
	l.searches.admissionMutex.Lock()
	defer l.searches.admissionMutex.Unlock()
	var stored []ledger.Search
	index := -1
	err = l.readLedger(ctx, func(view *ledger.View) error {
		stored = view.ListSearches(record.Kind)
		index = slices.IndexFunc(stored, func(other ledger.Search) bool {
			hasEqualInput := other.Subject == record.Subject && other.InputKey == record.InputKey
			return other.ID == record.ID || hasEqualInput && (other.IsRunning || other.IsComplete)
		})
		if index >= 0 {
			document = l.getSearchDocument(view, stored[index])
		}
		return nil
	})
	switch {
	case err != nil || index == 0:
		return document, err
	case index > 0:
		return document, l.callLedger(ctx, func(ctx context.Context) error { return l.ledger.TouchSearch(ctx, stored[index]) })
	}
	if err := checkSearchAdmission(stored, record.Caller); err != nil {
		return nil, err
	}
	progress := &searchProgress{document: initial, status: api.SearchRunning}
	return initial, l.callLedger(ctx, func(ctx context.Context) error { return l.saveSearch(ctx, record, progress) })
}

func checkSearchAdmission(stored []ledger.Search, caller string) error {
	runningCount, ownCount := 0, 0
	for _, other := range stored {
		if other.IsRunning {
			runningCount++
		}
		if other.IsRunning && other.Caller == caller {
			ownCount++
		}
	}
	if runningCount >= maxRunningSearchCount || ownCount >= maxSearchesPerCaller {
		refusal := api.Errorf(api.CodeOverloaded, "%d searches are running, %d of them for %q; the limits are %d and %d",
			runningCount, ownCount, caller, maxRunningSearchCount, maxSearchesPerCaller)
		refusal.RetryAfterSeconds = 10
		return refusal
	}
	return nil
}

func (l *leaderState) saveSearch(ctx context.Context, record ledger.Search, progress *searchProgress) error {
	record.IsRunning, record.IsComplete = progress.status == api.SearchRunning, progress.status == api.SearchComplete
	document, documentErr := json.Marshal(progress.document)
	checkpoint, checkpointErr := json.Marshal(progress.checkpoint)
	if err := errors.Join(documentErr, checkpointErr); err != nil {
		return errors.Join(ledger.ErrInvalid, err)
	}
	return l.ledger.SaveSearch(ctx, record, ledger.SearchContent{Document: document, Checkpoint: checkpoint})
}

// followSearches executes each running search of the ledger, whichever leader accepted it, until the term ends.
func (l *leaderState) followSearches() {
	l.watchTable(ledger.TableSearches, func() error {
		return l.ledger.ReadLocal(func(view *ledger.View) error {
			isRunning := map[any]bool{}
			for _, record := range append(view.ListSearches(scanKind), view.ListSearches(suggestionsKind)...) {
				if !record.IsRunning {
					continue
				}
				isRunning[record.ID] = true
				latest := &atomic.Pointer[searchProgress]{}
				if _, hasStarted := l.searches.progress.LoadOrStore(record.ID, latest); !hasStarted {
					content := view.GetSearchContent(record)
					l.background.Go(func() { l.executeSearch(record, content, latest) })
				}
			}
			for id := range l.searches.progress.Range {
				if !isRunning[id] {
					l.searches.progress.Delete(id)
				}
			}
			return nil
		})
	})
}

// executeSearch continues a search from its saved content, and saves its result unless the term ends first.
func (l *leaderState) executeSearch(record ledger.Search, saved ledger.SearchContent, latest *atomic.Pointer[searchProgress]) {
	ctx, stopCheckpoints := context.WithCancel(l.term)
	defer stopCheckpoints()
	l.background.Go(func() { l.saveCheckpoints(ctx, record, latest) })
	execute := l.executeScan
	if record.Kind == suggestionsKind {
		execute = l.executeSuggestions
	}
	result, err := execute(record, saved, latest.Store)
	for attempt := 1; err != nil && l.term.Err() == nil && attempt < maxSearchLoadAttemptCount; attempt++ {
		time.Sleep(ledgerRetryDelay)
		result, err = execute(record, saved, latest.Store)
	}
	if l.term.Err() != nil {
		return
	}
	if err == nil {
		err = l.retryLedger(func(ctx context.Context) error { return l.saveSearch(ctx, record, result) })
	}
	if err != nil && l.term.Err() == nil {
		l.logger.Warn("search failed", "kind", record.Kind, "search", record.ID, "error", err)
		result = markIncomplete(saved.Document, err)
		_ = l.retryLedger(func(ctx context.Context) error { return l.saveSearch(ctx, record, result) })
	}
}

// markIncomplete returns a saved document of either kind with the api.SearchState of a search that cause ended.
func markIncomplete(document json.RawMessage, cause error) *searchProgress {
	fields := map[string]json.RawMessage{}
	// saveSearch encoded the document, and the two values always encode.
	_ = json.Unmarshal(document, &fields)
	fields["status"], _ = json.Marshal(api.SearchIncomplete)
	fields["error"], _ = json.Marshal(api.ConvertError(cause))
	return &searchProgress{document: fields, status: api.SearchIncomplete}
}

// saveCheckpoints saves the latest progress periodically, until ctx ends. The next period repeats a failed save.
func (l *leaderState) saveCheckpoints(ctx context.Context, record ledger.Search, latest *atomic.Pointer[searchProgress]) {
	var saved *searchProgress
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(searchCheckpointInterval):
		}
		if progress := latest.Load(); progress != saved && l.saveSearch(ctx, record, progress) == nil {
			saved = progress
		}
	}
}

// getSearchDocument prefers the progress in memory to the last checkpoint. A result is returned only once it is saved.
func (l *leaderState) getSearchDocument(view *ledger.View, record ledger.Search) any {
	if latest, found := l.searches.progress.Load(record.ID); found && record.IsRunning {
		if progress := latest.(*atomic.Pointer[searchProgress]).Load(); progress != nil {
			return progress.document
		}
	}
	return view.GetSearchContent(record).Document
}

// waitForSearch returns the document of the most recently requested search that matches, or nil if there is none. It
// waits until the search has ended, or for the duration in the query parameter wait.
func (l *leaderState) waitForSearch(r *http.Request, kind string, matches func(ledger.Search) bool) (document any, err error) {
	wait, err := parseQuery(r, "wait", time.ParseDuration, 0, maxWaitDuration)
	if err != nil {
		return nil, err
	}
	changed, unsubscribe := l.ledger.Subscribe(ledger.TableSearches)
	defer unsubscribe()
	waitContext, cancel := context.WithTimeout(r.Context(), wait)
	defer cancel()
	for {
		isRunning := false
		err := l.readLedger(r.Context(), func(view *ledger.View) error {
			stored := view.ListSearches(kind)
			if index := slices.IndexFunc(stored, matches); index >= 0 {
				document, isRunning = l.getSearchDocument(view, stored[index]), stored[index].IsRunning
			}
			return nil
		})
		if err != nil || !isRunning || waitContext.Err() != nil || l.term.Err() != nil {
			return document, err
		}
		select {
		case <-changed:
		case <-waitContext.Done():
		case <-l.term.Done():
		}
	}
}
