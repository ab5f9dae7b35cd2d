package worker

import (
	"context"
	"encoding/json"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/rehearsal/explain"
	"github.com/kobaltline/twin/internal/sim"
)

// analyzeVerdict computes a step of a search, a playback or, if the analysis has frozen controllers, an ablation.
func (t *task) analyzeVerdict(ctx context.Context) (_ *twinv1.TaskResult, err error) {
	analysis := t.Assignment.GetAnalysis()
	if len(analysis.GetPusherInput()) > 0 {
		return t.callPusher(ctx, analysis.GetPusherInput())
	}
	if len(analysis.GetSearchTaskJson()) > 0 {
		return t.executeSearchTask(ctx)
	}
	subject := &explain.Subject{Fleet: t.fleet, Change: t.change, Scenario: t.scenario}
	if err := json.Unmarshal(analysis.GetVerdictJson(), &subject.Verdict); err != nil {
		return nil, err
	}
	ablation := &explain.Ablation{}
	for _, name := range analysis.GetFrozenControllers() {
		ablation.Frozen = append(ablation.Frozen, spec.ControllerName(name))
	}
	var document any = ablation
	if len(ablation.Frozen) > 0 {
		err = subject.EvaluateAblation(ctx, t.executor, ablation)
	} else {
		document, err = subject.BuildPlayback(ctx, t.executor, analysis.GetService())
	}
	if err != nil {
		return nil, err
	}
	output, err := json.Marshal(document)
	return &twinv1.TaskResult{Output: output}, err
}

// callPusher obtains a decision for a live rollout from the pusher of the task's change, or else of its snapshot.
func (t *task) callPusher(ctx context.Context, request []byte) (*twinv1.TaskResult, error) {
	session, err := t.worker.engine.Controllers.OpenUpgradedSession(ctx, t.fleet.Snapshot, t.change)
	if err != nil {
		return nil, err
	}
	defer session.Close()
	calls := []sim.Call{{Endpoint: sim.Endpoint(controller.RolePusher), Request: request}}
	if err := session.CallBatch(calls); err != nil {
		return nil, err
	}
	return &twinv1.TaskResult{Output: calls[0].Reply}, session.Verify()
}
