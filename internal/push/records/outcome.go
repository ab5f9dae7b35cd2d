package records

import (
	"encoding/json"
	"fmt"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// kindOutcome is part of the stored format.
const kindOutcome = "outcome"

func formatOutcomeName(rollout *plan.Rollout) string {
	return formatIndexName(uint64(rollout.StartedAt.UnixMilli()), rollout.ID)
}

// EncodeOutcome returns the record of the outcome of a completed rollout.
func EncodeOutcome(rollout *plan.Rollout, outcome api.Outcome) plan.Attachment {
	return plan.Attachment{Kind: kindOutcome, Name: formatOutcomeName(rollout), Value: outcome}
}

// ReadOutcome returns nil if the rollout has none.
func ReadOutcome(view *ledger.View, rollout *plan.Rollout) (*api.Outcome, error) {
	outcome, _, err := readRecord[api.Outcome](view, kindOutcome, formatOutcomeName(rollout))
	return outcome, err
}

// ListOutcomes returns the limit outcomes for which isListed is true, and whose rollouts started last.
func ListOutcomes(view *ledger.View, limit int, isListed func(*api.Outcome) bool) (outcomes []api.Outcome, err error) {
	for record := range view.ScanPushRecords(kindOutcome, "") {
		if len(outcomes) == limit {
			break
		}
		var outcome api.Outcome
		if err := json.Unmarshal(record.Data, &outcome); err != nil {
			return nil, fmt.Errorf("decode record %s %q: %w", kindOutcome, record.Name, err)
		}
		if isListed(&outcome) {
			outcomes = append(outcomes, outcome)
		}
	}
	return outcomes, nil
}
