package ledgertest

import (
	"context"

	"github.com/kobaltline/twin/internal/store/ledger"
)

// SaveVerdict saves one verdict through replica, and returns its refusal as the error.
func SaveVerdict(ctx context.Context, replica *ledger.Ledger, verdict ledger.Verdict) (ledger.SaveOutcome, error) {
	results, err := replica.SaveVerdicts(ctx, []ledger.VerdictReport{{Verdict: verdict}})
	if err != nil {
		return "", err
	}
	if results[0].Refusal != nil {
		return "", results[0].Refusal
	}
	return results[0].Outcome, nil
}
