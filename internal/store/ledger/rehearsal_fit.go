package ledger

import (
	"context"
	"encoding/json"
)

// RehearsalFit replaces the change of an unfinished rehearsal with one that has a narrower envelope or smaller stages.
type RehearsalFit struct {
	ID string `json:"id"`
	// Change and Request replace those of the Rehearsal.
	Change  string          `json:"change"`
	Request json.RawMessage `json:"request"`
}

var fitRehearsalCommand = defineCommand("fit_rehearsal", version4, applyFitRehearsal)

// FitRehearsal makes the verdicts of fit.Change decide the rehearsal. It does nothing to one that has ended, or that has that change.
func (l *Ledger) FitRehearsal(ctx context.Context, fit RehearsalFit) error {
	_, err := fitRehearsalCommand.execute(ctx, l, "", fit)
	return err
}

func applyFitRehearsal(tx *transaction, fit RehearsalFit) (string, error) {
	if err := checkIdentifiers("rehearsal ID or change digest", fit.ID, fit.Change); err != nil {
		return "", err
	}
	rehearsal, found := tx.GetRehearsal(fit.ID)
	if !found {
		return "", newRefusal(ErrNotFound, "rehearsal %q does not exist", fit.ID)
	}
	if rehearsal.Status != StatusAccepted || rehearsal.Change == fit.Change {
		return fit.ID, nil
	}
	rehearsal.Change, rehearsal.Request = fit.Change, fit.Request
	tx.putRecord(TableRehearsals, fit.ID, rehearsal)
	tx.indexProposers(&rehearsal)
	for _, scenario := range rehearsal.Scenarios {
		tx.batch.Delete(tableExecutions, fit.ID+keySeparator+scenario.Digest)
	}
	return fit.ID, nil
}
