package server

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	analysisTimeout     = 10 * time.Minute
	maxServiceNameBytes = 1024
)

// analysisKey identifies the result of an analysis, which never changes.
type analysisKey struct {
	verdict                    ledger.VerdictKey
	service, frozenControllers string
}

func (c *coordinator) getPlayback(r *http.Request) (json.RawMessage, error) {
	service := strings.ToValidUTF8(r.URL.Query().Get("service"), "\uFFFD") // Protobuf strings must be valid UTF-8.
	if len(service) > maxServiceNameBytes {
		return nil, api.Errorf(api.CodeInvalidInput, "query parameter service exceeds %d bytes", maxServiceNameBytes)
	}
	return c.analyzeVerdict(r, &twinv1.Analysis{Service: service})
}

func (c *coordinator) getAblation(r *http.Request) (json.RawMessage, error) {
	names := slices.Compact(slices.Sorted(strings.SplitSeq(r.URL.Query().Get("frozen"), ",")))
	for _, name := range names {
		if _, err := controller.ParseRole(name); err != nil {
			return nil, api.Errorf(api.CodeInvalidInput, "query parameter frozen: %v", err)
		}
	}
	return c.analyzeVerdict(r, &twinv1.Analysis{FrozenControllers: names})
}

// analyzeVerdict completes analysis with the verdict that r names, and returns its result from
// the cache or from a worker. Servers execute no simulation.
func (c *coordinator) analyzeVerdict(r *http.Request, analysis *twinv1.Analysis) (json.RawMessage, error) {
	var record *rehearsalRecord
	var saved ledger.Verdict
	err := c.readLedger(r.Context(), func(view *ledger.View) (err error) {
		if record, err = readRehearsal(view, r.PathValue("id")); err == nil {
			saved, err = readAnalysisInput(view, record, r.URL.Query().Get("scenario"), analysis)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	key := analysisKey{saved.Key, analysis.GetService(), strings.Join(analysis.GetFrozenControllers(), ",")}
	if document, found := c.analyses.results.Get(key); found {
		return document, nil
	}
	target := scheduler.AnalysisTarget{Input: record.getSchedulerInput()}
	if key.frozenControllers == "" { // An ablation has other control runs.
		target.ScenarioDigest, target.Reporter = saved.Key.Scenario, saved.Reporter
	}
	document, err := c.requestAnalysis(r.Context(), analysis, target)
	if err == nil && len(document) <= maxCachedAnalysisBytes {
		c.analyses.results.Add(key, document)
	}
	return document, err
}

// readAnalysisInput fills in the documents of analysis, and returns the saved verdict.
func readAnalysisInput(view *ledger.View, record *rehearsalRecord, scenarioName string, analysis *twinv1.Analysis) (ledger.Verdict, error) {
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
	scenario, err := record.getScenario(record.Scenarios[index])
	analysis.SnapshotId, analysis.ChangeJson, analysis.ScenarioJson, analysis.VerdictJson = record.Snapshot, record.request.Change, scenario.JSON, saved.Canonical
	return saved, err
}

// requestAnalysis sends analysis to one worker and waits for the result. It cancels the analysis when ctx ends.
func (c *coordinator) requestAnalysis(ctx context.Context, analysis *twinv1.Analysis, target scheduler.AnalysisTarget) (json.RawMessage, error) {
	var session *workerSession
	pending, err := c.analyses.addPending(func(analysisCounts map[scheduler.SessionID]int) scheduler.SessionID {
		return readScheduler(c, func(s *scheduler.Scheduler) scheduler.SessionID {
			id := s.SelectAnalysisSession(target, analysisCounts)
			session = c.sessions[id]
			return id
		})
	})
	if err != nil {
		return nil, err
	}
	defer c.analyses.removePending(pending.id)
	if session == nil {
		return nil, api.Errorf(api.CodeUnavailable, "no worker is available to execute the runs")
	}
	sendRequest := func(analysis *twinv1.Analysis) {
		request := &twinv1.AnalysisRequest{Id: pending.id, Analysis: analysis}
		session.enqueueResponse(&twinv1.SessionResponse{Message: &twinv1.SessionResponse_AnalysisRequest{AnalysisRequest: request}})
		session.requestFlush()
	}
	sendRequest(analysis)
	ctx, cancel := context.WithTimeout(ctx, analysisTimeout)
	defer cancel()
	select {
	case response := <-pending.response:
		if code := api.ErrorCode(response.GetErrorCode()); code != "" {
			return nil, api.Errorf(code, "%s", response.GetErrorMessage())
		}
		return response.GetDocumentJson(), nil
	case <-session.closed:
		return nil, api.Errorf(api.CodeUnavailable, "the worker disconnected before it finished the runs")
	case <-ctx.Done():
		sendRequest(nil)
		return nil, api.Errorf(api.CodeTimeout, "the runs did not finish within %v", analysisTimeout)
	}
}
