package server

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	analysisTimeout     = 10 * time.Minute
	maxServiceNameBytes = 1024
	// The cache of results holds at most 64 MiB.
	cachedAnalysisCount    = 256
	maxCachedAnalysisBytes = 256 << 10
)

// analysisKey identifies the result of an analysis, which never changes.
type analysisKey struct {
	verdict                    ledger.VerdictKey
	service, frozenControllers string
}

func newAnalysisCache() *lru.Cache[analysisKey, json.RawMessage] {
	cache, _ := lru.New[analysisKey, json.RawMessage](cachedAnalysisCount) // Fails only for a size below 1.
	return cache
}

func (l *leaderState) getPlayback(r *http.Request) (json.RawMessage, error) {
	service := strings.ToValidUTF8(r.URL.Query().Get("service"), "\uFFFD") // Protobuf strings must be valid UTF-8.
	if len(service) > maxServiceNameBytes {
		return nil, api.Errorf(api.CodeInvalidInput, "query parameter service exceeds %d bytes", maxServiceNameBytes)
	}
	return l.analyzeVerdict(r, &twinv1.Analysis{Service: service})
}

func (l *leaderState) getAblation(r *http.Request) (json.RawMessage, error) {
	names := slices.Compact(slices.Sorted(strings.SplitSeq(r.URL.Query().Get("frozen"), ",")))
	for _, name := range names {
		if _, err := controller.ParseRole(name); err != nil {
			return nil, api.Errorf(api.CodeInvalidInput, "query parameter frozen: %v", err)
		}
	}
	return l.analyzeVerdict(r, &twinv1.Analysis{FrozenControllers: names})
}

// analyzeVerdict applies request to the verdict that r names, and returns its result from the cache or from a
// worker. Servers execute no simulation.
func (l *leaderState) analyzeVerdict(r *http.Request, request *twinv1.Analysis) (json.RawMessage, error) {
	analysis := scheduler.Analysis{ID: fmt.Sprint("analysis-", l.lastAnalysisID.Add(1)), Caller: convertCaller(getCaller(r)).GetShare(), Request: request}
	var saved ledger.Verdict
	err := l.readLedger(r.Context(), func(view *ledger.View) error {
		record, err := readRehearsal(view, r.PathValue("id"))
		if err == nil {
			saved, err = readAnalysisInput(view, record, r.URL.Query().Get("scenario"), &analysis)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	key := analysisKey{saved.Key, request.GetService(), strings.Join(request.GetFrozenControllers(), ",")}
	if document, found := l.analysisResults.Get(key); found {
		return document, nil
	}
	document, err := l.requestAnalysis(r.Context(), analysis)
	if err == nil && len(document) <= maxCachedAnalysisBytes {
		l.analysisResults.Add(key, document)
	}
	return document, err
}

// readAnalysisInput fills in the documents of analysis, and returns the saved verdict.
func readAnalysisInput(view *ledger.View, record *rehearsalRecord, scenarioName string, analysis *scheduler.Analysis) (saved ledger.Verdict, err error) {
	index := slices.IndexFunc(record.Scenarios, func(reference ledger.ScenarioReference) bool { return reference.Name == scenarioName })
	if index < 0 {
		return ledger.Verdict{}, api.Errorf(api.CodeNotFound, "rehearsal %s has no scenario %.80q", record.ID, scenarioName)
	}
	saved, found := record.readVerdict(view, record.Scenarios[index].Digest)
	if !found {
		return saved, api.Errorf(api.CodeNotFound, "rehearsal %s has no verdict for scenario %q", record.ID, scenarioName)
	}
	if _, found := view.GetSnapshot(record.Snapshot); !found {
		return saved, api.Errorf(api.CodeNotFound, "snapshot %.12s has been deleted, so the runs cannot be executed again", record.Snapshot)
	}
	analysis.Input, analysis.Request.VerdictJson = record.getSchedulerInput(), saved.Canonical
	analysis.Scenario, err = record.getScenario(record.Scenarios[index])
	return saved, err
}

// requestAnalysis queues analysis and waits for its result. It cancels the analysis when ctx ends.
func (l *leaderState) requestAnalysis(ctx context.Context, analysis scheduler.Analysis) (json.RawMessage, error) {
	results := make(chan *twinv1.TaskResult, 1)
	defer l.updateScheduler(func(time.Time) {
		delete(l.analysisWaiters, analysis.ID)
		l.scheduler.RemoveJob(analysis.ID)
	})
	err := readScheduler(l, func(s *scheduler.Scheduler) error {
		l.analysisWaiters[analysis.ID] = results
		return s.AddAnalysis(time.Now(), analysis)
	})
	if err != nil {
		return nil, err
	}
	wakeup.Send(l.stepRequests)
	ctx, cancel := context.WithTimeout(ctx, analysisTimeout)
	defer cancel()
	select {
	case result := <-results:
		if failure := result.GetFailure(); failure != nil {
			return nil, api.Errorf(cmp.Or(api.ErrorCode(failure.GetErrorCode()), api.CodeUnavailable), "%s", failure.GetMessage())
		}
		return result.GetOutput(), nil
	case <-l.term.Done():
		return nil, api.Errorf(api.CodeUnavailable, "the leader changed before the runs finished")
	case <-ctx.Done():
		return nil, api.Errorf(api.CodeTimeout, "the runs did not finish within %v", analysisTimeout)
	}
}
