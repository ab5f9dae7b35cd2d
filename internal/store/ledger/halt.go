package ledger

import (
	"cmp"
	"context"

	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

var (
	haltCommand   = defineCommand("halt", version1, applyHalt)
	resumeCommand = defineCommand("resume", version2, applyResume)
)

// SaveHalt records a halt and returns its current record. It is idempotent by halt.ID, also
// after a resume. The halt of a rollout that can issue no permit is recorded as cleared, so
// that those who hold it can drop it.
func (l *Ledger) SaveHalt(ctx context.Context, halt HaltRecord) (HaltRecord, error) {
	hasVersion4 := false
	_ = l.ReadUnrecovered(func(view *View) error { // The proposal reports a closed replica.
		hasVersion4 = view.HasVersion4()
		return nil
	})
	if !hasVersion4 { // A replica of an earlier release would not store it.
		halt.Reason = ""
	}
	return haltCommand.executeIdempotent(ctx, l, halt)
}

func applyHalt(tx *transaction, input HaltRecord) (HaltRecord, error) {
	return tx.recordHalt(input, "")
}

func (tx *transaction) recordHalt(input HaltRecord, cause string) (HaltRecord, error) {
	if err := schema.ValidateHalt(input.GetHalt()); err != nil {
		return input, newRefusal(ErrInvalid, "%v", err)
	}
	if saved, found := tx.GetHalt(input.ID); found {
		if tx.HasVersion5() && saved.IsRecovered() && !input.IsRecovered() && saved.Rollout == input.Rollout && !saved.IsCleared {
			return tx.setHaltAuthor(saved, input), nil
		}
		return saved, nil
	}
	halt := HaltRecord{ID: input.ID, Rollout: input.Rollout, CreatedBy: input.CreatedBy, CreatedAt: tx.now, Reason: input.Reason}
	halt.IsCleared = halt.Rollout != "" && !tx.isHaltable(halt.Rollout)
	tx.putHalt(halt)
	if !halt.IsCleared {
		tx.recordEvent(Event{Kind: EventHalted, Actor: halt.CreatedBy, Rollout: halt.Rollout, Halt: halt.ID, Detail: cmp.Or(cause, halt.Reason)})
	}
	return halt, nil
}

// setHaltAuthor gives a halt the authenticated author and reason of its request, which a relay's report of it has overtaken.
func (tx *transaction) setHaltAuthor(saved, request HaltRecord) HaltRecord {
	saved.CreatedBy, saved.Reason = request.CreatedBy, request.Reason
	tx.putHalt(saved)
	for event := range tx.ScanHistory("") {
		if event.Kind == EventHalted && event.Halt == saved.ID {
			event.Actor, event.Detail = saved.CreatedBy, saved.Reason
			tx.putEvent(event)
			break
		}
	}
	return saved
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
	return none, tx.openLegacy().ResumeCatchUp(intervention.Rollout, intervention.Operator)
}

func (tx *transaction) putHalt(halt HaltRecord) {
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
func (v *View) GetHalt(id string) (HaltRecord, bool) {
	return getRecord[HaltRecord](v, TableHalts, id)
}

// ListHalts returns the halts that are not cleared, ordered by ID.
func (v *View) ListHalts() (halts []HaltRecord) {
	for id := range scanRecords[string](v, tableActiveHaltIndex, "") {
		halt, _ := v.GetHalt(id)
		halts = append(halts, halt)
	}
	return halts
}

// Tables of the halts.
const (
	TableHalts           Table = schema.TableHalts
	tableActiveHaltIndex Table = 'A'
)

// Intervention is an operator's command for one rollout.
type Intervention struct {
	// Rollout is empty in a resume of fleet-wide halts.
	Rollout  string `json:"rollout"`
	Operator string `json:"operator"`
	// Halts names the halts that a resume clears, or that a revert overrides.
	Halts []string `json:"halts,omitempty"`
}
