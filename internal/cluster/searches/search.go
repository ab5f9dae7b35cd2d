// Package searches executes scans and suggestions on the workers. The ledger keeps their progress, so any leader continues them.
package searches

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/catalog"
	"github.com/kobaltline/twin/internal/cluster/dispatch"
	"github.com/kobaltline/twin/internal/cluster/rehearsals"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/rehearsal/search"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// Config holds the dependencies of a Service.
type Config struct {
	Term       *replica.Term
	Ledger     *replica.Replica
	Catalog    *catalog.Catalog
	Dispatcher *dispatch.Dispatcher
	Rehearsals *rehearsals.Service
	Logger     *slog.Logger
}

// Service serves one term of the leader.
type Service struct {
	term       *replica.Term
	ledger     *replica.Replica
	catalog    *catalog.Catalog
	dispatcher *dispatch.Dispatcher
	rehearsals *rehearsals.Service
	logger     *slog.Logger

	executions searchExecutions
}

// New starts no goroutine.
func New(config Config) *Service {
	return &Service{
		term: config.Term, ledger: config.Ledger, catalog: config.Catalog, dispatcher: config.Dispatcher, rehearsals: config.Rehearsals,
		logger: config.Logger,
	}
}

// The values of ledger.Search.Kind.
const (
	scanKind        = "scan"
	suggestionsKind = "suggestions"
)

const (
	// maxRunningSearchCount applies to each kind separately.
	maxRunningSearchCount = 16
	// MaxSearchesPerCaller bounds the running searches of one kind for one submitter or team.
	MaxSearchesPerCaller = 4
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
// it saves record with the document initial, which makes FollowSearches execute it.
func (s *Service) startSearch(ctx context.Context, record ledger.Search, initial any) (document any, err error) {
	s.executions.admissionMutex.Lock()
	defer s.executions.admissionMutex.Unlock()
	var stored []ledger.Search
	index := -1
	err = s.ledger.ReadWithTimeout(ctx, func(view *ledger.View) error {
		stored = view.ListSearches(record.Kind)
		index = slices.IndexFunc(stored, func(other ledger.Search) bool {
			hasEqualInput := other.Subject == record.Subject && other.InputKey == record.InputKey
			return other.ID == record.ID || hasEqualInput && (other.IsRunning || other.IsComplete)
		})
		if index >= 0 {
			document = s.getSearchDocument(view, stored[index])
		}
		return nil
	})
	switch {
	case err != nil || index == 0:
		return document, err
	case index > 0:
		return document, s.ledger.CallWithTimeout(ctx, func(ctx context.Context) error { return s.ledger.TouchSearch(ctx, stored[index]) })
	}
	if err := checkSearchAdmission(stored, record.Caller); err != nil {
		return nil, err
	}
	progress := &searchProgress{document: initial, status: api.SearchRunning}
	return initial, s.ledger.CallWithTimeout(ctx, func(ctx context.Context) error { return s.saveSearch(ctx, record, progress) })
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
	if runningCount >= maxRunningSearchCount || ownCount >= MaxSearchesPerCaller {
		refusal := api.Errorf(api.CodeOverloaded, "%d searches are running, %d of them for %q; the limits are %d and %d",
			runningCount, ownCount, caller, maxRunningSearchCount, MaxSearchesPerCaller)
		refusal.RetryAfterSeconds = 10
		return refusal
	}
	return nil
}

func (s *Service) saveSearch(ctx context.Context, record ledger.Search, progress *searchProgress) error {
	record.IsRunning, record.IsComplete = progress.status == api.SearchRunning, progress.status == api.SearchComplete
	document, documentErr := json.Marshal(progress.document)
	checkpoint, checkpointErr := json.Marshal(progress.checkpoint)
	if err := errors.Join(documentErr, checkpointErr); err != nil {
		return errors.Join(ledger.ErrInvalid, err)
	}
	return s.ledger.SaveSearch(ctx, record, ledger.SearchContent{Document: document, Checkpoint: checkpoint})
}

// FollowSearches executes each running search of the ledger, whichever leader accepted it, until the term ends.
func (s *Service) FollowSearches() {
	s.term.WatchTable(ledger.TableSearches, func() error {
		return s.ledger.ReadLocal(func(view *ledger.View) error {
			isRunning := map[any]bool{}
			for _, record := range append(view.ListSearches(scanKind), view.ListSearches(suggestionsKind)...) {
				if !record.IsRunning {
					continue
				}
				isRunning[record.ID] = true
				latest := &atomic.Pointer[searchProgress]{}
				if _, hasStarted := s.executions.progress.LoadOrStore(record.ID, latest); !hasStarted {
					content := view.GetSearchContent(record)
					s.term.Go(func() { s.executeSearch(record, content, latest) })
				}
			}
			for id := range s.executions.progress.Range {
				if !isRunning[id] {
					s.executions.progress.Delete(id)
				}
			}
			return nil
		})
	})
}

// executeSearch continues a search from its saved content, and saves its result unless the term ends first.
func (s *Service) executeSearch(record ledger.Search, saved ledger.SearchContent, latest *atomic.Pointer[searchProgress]) {
	ctx, stopCheckpoints := context.WithCancel(s.term)
	defer stopCheckpoints()
	s.term.Go(func() { s.saveCheckpoints(ctx, record, latest) })
	execute := s.executeScan
	if record.Kind == suggestionsKind {
		execute = s.executeSuggestions
	}
	result, err := execute(record, saved, latest.Store)
	for attempt := 1; err != nil && s.term.Err() == nil && attempt < maxSearchLoadAttemptCount; attempt++ {
		time.Sleep(replica.RetryDelay)
		result, err = execute(record, saved, latest.Store)
	}
	if s.term.Err() != nil {
		return
	}
	if err == nil {
		err = s.term.RetryCall(func(ctx context.Context) error { return s.saveSearch(ctx, record, result) })
	}
	if err != nil && s.term.Err() == nil {
		s.logger.Warn("search failed", "kind", record.Kind, "search", record.ID, "error", err)
		result = markIncomplete(saved.Document, err)
		_ = s.term.RetryCall(func(ctx context.Context) error { return s.saveSearch(ctx, record, result) })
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
func (s *Service) saveCheckpoints(ctx context.Context, record ledger.Search, latest *atomic.Pointer[searchProgress]) {
	var saved *searchProgress
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(searchCheckpointInterval):
		}
		if progress := latest.Load(); progress != saved && s.saveSearch(ctx, record, progress) == nil {
			saved = progress
		}
	}
}

// getSearchDocument prefers the progress in memory to the last checkpoint. A result is returned only once it is saved.
func (s *Service) getSearchDocument(view *ledger.View, record ledger.Search) any {
	if latest, found := s.executions.progress.Load(record.ID); found && record.IsRunning {
		if progress := latest.(*atomic.Pointer[searchProgress]).Load(); progress != nil {
			return progress.document
		}
	}
	return view.GetSearchContent(record).Document
}

// waitForSearch returns the document of the most recently requested search that matches, or nil if there is none. It
// waits until the search has ended, or for the duration wait.
func (s *Service) waitForSearch(ctx context.Context, wait time.Duration, kind string, matches func(ledger.Search) bool) (document any, err error) {
	changed, unsubscribe := s.ledger.Subscribe(ledger.TableSearches)
	defer unsubscribe()
	waitContext, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for {
		isRunning := false
		err := s.ledger.ReadWithTimeout(ctx, func(view *ledger.View) error {
			stored := view.ListSearches(kind)
			if index := slices.IndexFunc(stored, matches); index >= 0 {
				document, isRunning = s.getSearchDocument(view, stored[index]), stored[index].IsRunning
			}
			return nil
		})
		if err != nil || !isRunning || waitContext.Err() != nil || s.term.Err() != nil {
			return document, err
		}
		select {
		case <-changed:
		case <-waitContext.Done():
		case <-s.term.Done():
		}
	}
}
