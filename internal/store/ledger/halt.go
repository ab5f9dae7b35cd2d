package ledger

import (
	"context"
	"slices"

	"github.com/kobaltline/twin/internal/push/rollout"
)

var (
	haltCommand   = defineCommand("halt", version1, applyHalt)
	resumeCommand = defineCommand("resume", version2, applyResume)
)

// SaveHalt records a halt and returns its current record. It is idempotent by halt.ID, also
// after a resume. The halt of a rollout that can issue no permit is recorded as cleared, so
// that those who hold it can drop it.
func (l *Ledger) SaveHalt(ctx context.Context, halt rollout.HaltRecord) (rollout.HaltRecord, error) {
	return haltCommand.executeIdempotent(ctx, l, halt)
}

func applyHalt(tx *transaction, input rollout.HaltRecord) (rollout.HaltRecord, error) {
	return tx.recordHalt(input, "")
}

func (tx *transaction) recordHalt(input rollout.HaltRecord, cause string) (rollout.HaltRecord, error) {
	if err := rollout.ValidateHalt(input.GetHalt()); err != nil {
		return input, newRefusal(ErrInvalid, "%v", err)
	}
	if saved, found := tx.GetHalt(input.ID); found {
		return saved, nil
	}
	halt := rollout.HaltRecord{ID: input.ID, Rollout: input.Rollout, CreatedBy: input.CreatedBy, CreatedAt: tx.now}
	halt.IsCleared = halt.Rollout != "" && !tx.isHaltable(halt.Rollout)
	tx.putHalt(halt)
	if !halt.IsCleared {
		tx.recordEvent(Event{Kind: EventHalted, Actor: halt.CreatedBy, Rollout: halt.Rollout, Halt: halt.ID, Detail: cause})
	}
	return halt, nil
}

// ResumeRollouts clears those of the named halts that belong to intervention.Rollout, or the
// fleet-wide ones if that is empty.
func (l *Ledger) ResumeRollouts(ctx context.Context, requestID string, intervention Intervention) error {
	_, err := resumeCommand.execute(ctx, l, requestID, intervention)
	return err
}

func applyResume(tx *transaction, intervention Intervention) (none struct{}, err error) {
	clearedCount := 0
	for _, id := range tx.addRenewedHalts(intervention.Halts) {
		halt, found := tx.GetHalt(id)
		if !found {
			return none, newRefusal(ErrNotFound, "halt %.80q is not committed", id)
		}
		if halt.Rollout == intervention.Rollout {
			if !halt.IsCleared {
				tx.recordEvent(Event{Kind: EventResumed, Actor: intervention.Operator, Rollout: halt.Rollout, Halt: halt.ID})
			}
			halt.IsCleared = true
			tx.putHalt(halt)
			clearedCount++
		}
	}
	if intervention.Rollout == "" || clearedCount > 0 || tx.HasPushRecords() {
		return none, nil
	}
	r, err := tx.FindRollout(intervention.Rollout)
	if err != nil {
		return none, err
	}
	if r.HasEnded() && r.Outcome != rollout.OutcomeComplete {
		return none, newRefusal(ErrConflict, "rollout %s is %s and cannot be resumed", r.ID, r.Outcome)
	}
	if tx.HasVersion3() && r.HasFailedCatchUp() {
		r.ResumedStageCount, r.WaitingFor = r.CountStages(), ""
		tx.putRollout(r)
		tx.recordEvent(Event{Kind: EventResumed, Actor: intervention.Operator, Rollout: r.ID, Detail: "the failed catch-up continues"})
	}
	return none, tx.checkNotHalted(r)
}

func (tx *transaction) putHalt(halt rollout.HaltRecord) {
	tx.putRecord(TableHalts, halt.ID, halt)
	if halt.IsCleared {
		tx.batch.Delete(tableActiveHaltIndex, halt.ID)
	} else {
		tx.putRecord(tableActiveHaltIndex, halt.ID, halt.ID)
	}
}

// clearOwnHalts clears the halts of a rollout that can issue no more permits.
func (tx *transaction) clearOwnHalts(rolloutID string) {
	for _, halt := range tx.ListHalts() {
		if halt.Rollout == rolloutID {
			halt.IsCleared = true
			tx.putHalt(halt)
		}
	}
}

// GetHalt returns the halt with the given ID.
func (v *View) GetHalt(id string) (rollout.HaltRecord, bool) {
	return getRecord[rollout.HaltRecord](v, TableHalts, id)
}

// ListHalts returns the halts that are not cleared, ordered by ID.
func (v *View) ListHalts() (halts []rollout.HaltRecord) {
	for id := range scanRecords[string](v, tableActiveHaltIndex, "") {
		halt, _ := v.GetHalt(id)
		halts = append(halts, halt)
	}
	return halts
}

// ListStoppingHalts returns the halts that stop r in its current direction.
func (v *View) ListStoppingHalts(r *rollout.Rollout) []rollout.HaltRecord {
	return slices.DeleteFunc(v.ListHalts(), func(halt rollout.HaltRecord) bool { return !halt.StopsRollout(r) })
}

func (v *View) checkNotHalted(r *rollout.Rollout) error {
	switch halts := v.ListStoppingHalts(r); {
	case len(halts) == 0:
		return nil
	case halts[0].Rollout == "":
		return newRefusal(ErrGateRefused, "fleet-wide halt %s is in force until `twin rollout resume --all`", halts[0].ID)
	default:
		return newRefusal(ErrGateRefused, "halt %s is in force until `twin rollout resume %s`", halts[0].ID, r.ID)
	}
}
