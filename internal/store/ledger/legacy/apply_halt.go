package legacy

import (
	"slices"

	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// stopsRollout reports whether h stops r in r's current direction.
func stopsRollout(h *schema.HaltRecord, r *Rollout) bool {
	isExempt := h.IsCleared || r.IsReversing && slices.Contains(h.RevertedRollouts, r.ID)
	return !isExempt && (h.Rollout == "" || h.Rollout == r.ID)
}

// ListStoppingHalts returns the halts that stop r in its current direction.
func (v *View) ListStoppingHalts(r *Rollout) []schema.HaltRecord {
	return slices.DeleteFunc(v.ListHalts(), func(halt schema.HaltRecord) bool { return !stopsRollout(&halt, r) })
}

func (v *View) checkNotHalted(r *Rollout) error {
	switch halts := v.ListStoppingHalts(r); {
	case len(halts) == 0:
		return nil
	case halts[0].Rollout == "":
		return schema.NewRefusal(schema.ErrGateRefused, "fleet-wide halt %s is in force until `twin rollout resume --all`", halts[0].ID)
	default:
		return schema.NewRefusal(schema.ErrGateRefused, "halt %s is in force until `twin rollout resume %s`", halts[0].ID, r.ID)
	}
}

// IsHaltable reports whether a rollout can still issue a permit.
func (v *View) IsHaltable(rolloutID string) bool {
	r, found := v.GetRollout(rolloutID)
	return found && (!r.HasEnded() || r.Outcome == OutcomeComplete || v.HasVersion3() && r.IsCatchingUp)
}

// ResumeCatchUp continues the failed catch-up of a rollout that has no halt of its own.
func (tx *Transaction) ResumeCatchUp(rolloutID, operator string) error {
	r, err := tx.FindRollout(rolloutID)
	if err != nil {
		return err
	}
	if r.HasEnded() && r.Outcome != OutcomeComplete {
		return schema.NewRefusal(schema.ErrConflict, "rollout %s is %s and cannot be resumed", r.ID, r.Outcome)
	}
	if tx.HasVersion3() && r.HasFailedCatchUp() {
		r.ResumedStageCount, r.WaitingFor = r.CountStages(), ""
		tx.putRollout(r)
		tx.RecordEvent(schema.Event{Kind: schema.EventResumed, Actor: operator, Rollout: r.ID, Detail: "the failed catch-up continues"})
	}
	return tx.checkNotHalted(r)
}

var endEventKinds = map[Outcome]schema.EventKind{
	OutcomeComplete: schema.EventCompleted, OutcomeReverted: schema.EventRevertFinished, OutcomeAborted: schema.EventAborted,
}
