package dispatch

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	analysisTimeout = 10 * time.Minute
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

// AnalyzeVerdict applies request to the verdict of one scenario of rehearsal id, and returns its result from the cache or from a
// worker. Servers execute no simulation.
func (d *Dispatcher) AnalyzeVerdict(ctx context.Context, id, scenarioName string, request *twinv1.Analysis) (json.RawMessage, error) {
	analysis := scheduler.Analysis{ID: d.NewAnalysisID("analysis-"), Caller: access.GetCaller(ctx).GetShare(), Request: request}
	var saved ledger.Verdict
	err := d.ledger.ReadWithTimeout(ctx, func(view *ledger.View) error {
		record, err := rehearsalrecord.Read(view, id)
		if err == nil {
			saved, err = readAnalysisInput(view, record, scenarioName, &analysis)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	key := analysisKey{saved.Key, request.GetService(), strings.Join(request.GetFrozenControllers(), ",")}
	if document, found := d.analysisResults.Get(key); found {
		return document, nil
	}
	document, err := d.RequestAnalysis(ctx, analysis)
	if err == nil && len(document) <= maxCachedAnalysisBytes {
		d.analysisResults.Add(key, document)
	}
	return document, err
}

// readAnalysisInput fills in the documents of analysis, and returns the saved verdict.
func readAnalysisInput(view *ledger.View, record *rehearsalrecord.Record, scenarioName string, analysis *scheduler.Analysis) (saved ledger.Verdict, err error) {
	index := slices.IndexFunc(record.Scenarios, func(reference ledger.ScenarioReference) bool { return reference.Name == scenarioName })
	if index < 0 {
		return ledger.Verdict{}, api.Errorf(api.CodeNotFound, "rehearsal %s has no scenario %.80q", record.ID, scenarioName)
	}
	saved, found := record.ReadVerdict(view, record.Scenarios[index].Digest)
	if !found {
		return saved, api.Errorf(api.CodeNotFound, "rehearsal %s has no verdict for scenario %q", record.ID, scenarioName)
	}
	if _, found := view.GetSnapshot(record.Snapshot); !found {
		return saved, api.Errorf(api.CodeNotFound, "snapshot %.12s has been deleted, so the runs cannot be executed again", record.Snapshot)
	}
	analysis.Input, analysis.Request.VerdictJson = record.GetSchedulerInput(), saved.Canonical
	analysis.Scenario, err = record.GetScenario(record.Scenarios[index])
	return saved, err
}

// RequestAnalysis queues analysis and waits for its result. It cancels the analysis when ctx ends.
func (d *Dispatcher) RequestAnalysis(ctx context.Context, analysis scheduler.Analysis) (json.RawMessage, error) {
	results := make(chan *twinv1.TaskResult, 1)
	defer d.updateScheduler(func(time.Time) {
		delete(d.analysisWaiters, analysis.ID)
		d.scheduler.RemoveJob(analysis.ID)
	})
	err := readScheduler(d, func(s *scheduler.Scheduler) error {
		d.analysisWaiters[analysis.ID] = results
		return s.AddAnalysis(time.Now(), analysis)
	})
	if err != nil {
		return nil, err
	}
	wakeup.Send(d.stepRequests)
	return waitForAnalysis(ctx, d.term.Done(), results)
}

// waitForAnalysis waits until the deadline of ctx, such as the time limit of a search, or without one for analysisTimeout.
func waitForAnalysis(ctx context.Context, termEnd <-chan struct{}, results <-chan *twinv1.TaskResult) (json.RawMessage, error) {
	timeout := analysisTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = time.Until(deadline)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	select {
	case result := <-results:
		if failure := result.GetFailure(); failure != nil {
			return nil, api.Errorf(cmp.Or(api.ErrorCode(failure.GetErrorCode()), api.CodeUnavailable), "%s", failure.GetMessage())
		}
		return result.GetOutput(), nil
	case <-termEnd:
		return nil, api.Errorf(api.CodeUnavailable, "the leader changed before the runs finished")
	case <-ctx.Done():
		return nil, api.Errorf(api.CodeTimeout, "the runs did not finish within %v", timeout.Round(time.Second))
	}
}

// NewAnalysisID returns an ID that is unique within the term.
func (d *Dispatcher) NewAnalysisID(prefix string) string {
	return fmt.Sprint(prefix, d.lastAnalysisID.Add(1))
}
