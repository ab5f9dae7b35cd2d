package ledger

import "encoding/json"

const tableExecutions Table = 'x'

// Execution records that a rehearsal computed a verdict itself, without reuse.
type Execution struct {
	Stats json.RawMessage `json:"stats,omitempty"`
}

// recordExecution keeps the first execution of each rehearsal and scenario.
func (tx *transaction) recordExecution(rehearsalID string, verdict Verdict) {
	if _, found := tx.GetExecution(rehearsalID, verdict.Key.Scenario); !found {
		tx.putRecord(tableExecutions, rehearsalID+keySeparator+verdict.Key.Scenario, Execution{Stats: verdict.Stats})
	}
}

// GetExecution returns the first execution that a rehearsal saved for a scenario.
func (v *View) GetExecution(rehearsalID, scenarioDigest string) (Execution, bool) {
	return getRecord[Execution](v, tableExecutions, rehearsalID+keySeparator+scenarioDigest)
}
