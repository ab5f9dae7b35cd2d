package worker

import (
	"context"
	"encoding/json"
	"errors"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/explain"
)

// coresPerAnalysis limits the playbacks, and separately the ablations, that run beside the tasks.
const coresPerAnalysis = 4

// analyzer executes the analyses of one session, with which they end.
type analyzer struct {
	ctx       context.Context
	worker    *Worker
	responses chan<- *twinv1.SessionRequest
	// Playbacks have their own slots, so that they never wait for the much longer ablations.
	playbackSlots, ablationSlots *semaphore.Weighted
	// cancelFunctions holds the context.CancelFunc of each unfinished analysis, by ID.
	cancelFunctions sync.Map
}

func newAnalyzer(ctx context.Context, w *Worker, responses chan<- *twinv1.SessionRequest) *analyzer {
	slotCount := int64(max(1, w.config.Cores/coresPerAnalysis))
	return &analyzer{
		ctx: ctx, worker: w, responses: responses,
		playbackSlots: semaphore.NewWeighted(slotCount), ablationSlots: semaphore.NewWeighted(slotCount),
	}
}

// receiveRequest starts or cancels an analysis without blocking.
func (a *analyzer) receiveRequest(request *twinv1.AnalysisRequest) {
	if request.GetAnalysis() == nil {
		a.cancelAnalysis(request.GetId())
		return
	}
	ctx, cancel := context.WithCancel(a.ctx)
	a.cancelFunctions.Store(request.GetId(), cancel)
	a.worker.goroutines.Go(func() {
		defer a.cancelAnalysis(request.GetId())
		document, err := a.executeAnalysis(ctx, request.GetAnalysis())
		response := &twinv1.AnalysisResponse{Id: request.GetId(), DocumentJson: document}
		if err != nil {
			response.ErrorCode, response.ErrorMessage = string(classifyAnalysisError(err)), err.Error()
		}
		select {
		case a.responses <- &twinv1.SessionRequest{Message: &twinv1.SessionRequest_AnalysisResponse{AnalysisResponse: response}}:
		case <-ctx.Done():
		}
	})
}

func (a *analyzer) cancelAnalysis(id uint64) {
	if cancel, found := a.cancelFunctions.LoadAndDelete(id); found {
		cancel.(context.CancelFunc)()
	}
}

func classifyAnalysisError(err error) api.ErrorCode {
	code := api.ConvertError(err).Code
	if code == api.CodeUnavailable && classifyError(err).GetKind() != twinv1.FailureKind_FAILURE_KIND_RETRYABLE {
		return api.CodeInternal
	}
	return code
}

func (a *analyzer) executeAnalysis(ctx context.Context, analysis *twinv1.Analysis) (_ []byte, err error) {
	defer a.worker.recoverPanic(&err)
	slots, execute := a.playbackSlots, buildPlayback
	if len(analysis.GetFrozenControllers()) > 0 {
		slots, execute = a.ablationSlots, evaluateAblation
	}
	if err := slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer slots.Release(1)
	subject, err := a.worker.loadSubject(ctx, analysis)
	if err != nil {
		return nil, err
	}
	// The account keeps this CPU time out of the accounts of concurrent tasks.
	account := a.worker.meter.NewAccount()
	defer account.StartActivities(1)()
	document, err := execute(ctx, subject, a.worker.newLocalRunner(account), analysis)
	if err != nil {
		return nil, err
	}
	return json.Marshal(document)
}

func (w *Worker) loadSubject(ctx context.Context, analysis *twinv1.Analysis) (*explain.Subject, error) {
	subject := &explain.Subject{Change: new(spec.Change), Scenario: new(spec.Scenario), Controls: w.controls}
	err := errors.Join(
		w.checkAdmission(), json.Unmarshal(analysis.GetChangeJson(), subject.Change),
		json.Unmarshal(analysis.GetScenarioJson(), subject.Scenario), json.Unmarshal(analysis.GetVerdictJson(), &subject.Verdict),
	)
	if err == nil {
		subject.Fleet, err = w.fleets.getFleet(ctx, analysis.GetSnapshotId(), nil)
	}
	return subject, err
}

func buildPlayback(ctx context.Context, subject *explain.Subject, runner rehearsal.Runner, analysis *twinv1.Analysis) (any, error) {
	return subject.BuildPlayback(ctx, runner, analysis.GetService())
}

func evaluateAblation(ctx context.Context, subject *explain.Subject, runner rehearsal.Runner, analysis *twinv1.Analysis) (any, error) {
	ablation := &explain.Ablation{}
	for _, name := range analysis.GetFrozenControllers() {
		ablation.Frozen = append(ablation.Frozen, spec.ControllerName(name))
	}
	return ablation, subject.EvaluateAblation(ctx, runner, ablation)
}
