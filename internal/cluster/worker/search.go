package worker

import (
	"context"
	"encoding/json"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rehearsal/search"
)

// executeSearchTask executes one step of a scan, or of a search for suggestions.
func (t *task) executeSearchTask(ctx context.Context) (*twinv1.TaskResult, error) {
	step := search.Task{Change: t.change, Scenario: t.scenario}
	err := decodeDocument(t.Assignment.GetAnalysis().GetSearchTaskJson(), &step)
	if err == nil && t.scenario != nil {
		_, err = t.planSharedControl()
	}
	if err != nil {
		return nil, err
	}
	result, err := search.ExecuteTask(ctx, t.executor, t.fleet, step)
	if err != nil {
		return nil, err
	}
	output, err := json.Marshal(result)
	return &twinv1.TaskResult{Output: output}, err
}
