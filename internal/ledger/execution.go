package ledger

import (
	"context"
	"encoding/json"
)

const tableExecutions Table = 'x'

// Execution records that a rehearsal computed a verdict itself, without reuse.
type Execution struct {
	Stats json.RawMessage `json:"stats,omitempty"`
}

type saveExecutionInput struct {
	RehearsalID string  `json:"rehearsal_id"`
	Verdict     Verdict `json:"verdict"`
}

var saveExecutionCommand = defineCommand("save_execution", applySaveExecution)

// SaveExecution is SaveVerdict that also records an Execution for the rehearsal, so that its
// progress and statistics survive a leader change when the verdict was saved earlier.
func (l *Ledger) SaveExecution(ctx context.Context, rehearsalID string, verdict Verdict) (SaveOutcome, error) {
	return saveExecutionCommand.executeIdempotent(ctx, l, saveExecutionInput{RehearsalID: rehearsalID, Verdict: verdict})
}

func applySaveExecution(tx *transaction, input saveExecutionInput) (SaveOutcome, error) {
	if err := checkIdentifiers("rehearsal ID", input.RehearsalID); err != nil {
		return "", err
	}
	if _, found := tx.GetExecution(input.RehearsalID, input.Verdict.Key.Scenario); !found {
		tx.putRecord(tableExecutions, input.RehearsalID+keySeparator+input.Verdict.Key.Scenario, Execution{Stats: input.Verdict.Stats})
	}
	return applySaveVerdict(tx, input.Verdict)
}

// GetExecution returns the first execution that a rehearsal saved for a scenario.
func (v *View) GetExecution(rehearsalID, scenarioDigest string) (Execution, bool) {
	return getRecord[Execution](v, tableExecutions, rehearsalID+keySeparator+scenarioDigest)
}
