package worker

import (
	"context"
	"encoding/json"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal/explain"
)

// analyzeVerdict computes a playback or, if the analysis has frozen controllers, an ablation.
func (t *task) analyzeVerdict(ctx context.Context) (_ *twinv1.TaskResult, err error) {
	analysis := t.Assignment.GetAnalysis()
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
