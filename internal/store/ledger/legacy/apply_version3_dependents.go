package legacy

import (
	"cmp"
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// pastRollout is a rollout with the times that rebuildDependents needs. Each is zero if there was no such event.
type pastRollout struct {
	Rollout
	// reversedAt is when its revert began, and markedAt when the revert of another one last set its MinCatchUpEnd.
	reversedAt, markedAt time.Time
	isChanged            bool
}

// rebuildDependents sets the fields of markDependentRollouts, by repeating the reverts of completed rollouts. version2 rehearsed
// each revert that had dependents. It is part of the migration to version3, so its rules must never change.
func (tx *Transaction) rebuildDependents() {
	var rollouts, reverts []*pastRollout
	for _, id := range slices.Backward(slices.Collect(scanRecords[string](tx.View, tableRolloutIndex, ""))) {
		r, _ := tx.GetRollout(id)
		past := &pastRollout{Rollout: r, reversedAt: tx.findReversalTime(&r)}
		if rollouts = append(rollouts, past); r.IsReversing && !r.CompletedAt.IsZero() {
			reverts = append(reverts, past)
		}
	}
	slices.SortStableFunc(reverts, func(a, b *pastRollout) int { return a.reversedAt.Compare(b.reversedAt) })
	for _, reverted := range reverts {
		markPastDependents(rollouts, reverted)
	}
	for _, r := range rollouts {
		if r.isChanged {
			tx.putRecord(TableRollouts, r.ID, r.Rollout)
		}
	}
}

// findReversalTime returns when the revert of r began. version1 kept no history, so it returns a later time for its reverts.
func (tx *Transaction) findReversalTime(r *Rollout) (reversedAt time.Time) {
	if !r.IsReversing {
		return reversedAt
	}
	reversedAt = cmp.Or(r.EndedAt, tx.now)
	for event := range tx.ScanHistory(r.ID) {
		if event.Kind == schema.EventReversed {
			reversedAt = event.Time
		}
	}
	return reversedAt
}

// markPastDependents takes rollouts in the order of their starts.
func markPastDependents(rollouts []*pastRollout, reverted *pastRollout) {
	revertedAt, firstSequence := reverted.reversedAt, cmp.Or(reverted.FirstRevertedSequence, reverted.Sequence)
	start, _ := slices.BinarySearchFunc(rollouts, firstSequence+1, func(r *pastRollout, sequence uint64) int { return cmp.Compare(r.Sequence, sequence) })
	rollouts = rollouts[start:]
	if end := slices.IndexFunc(rollouts, func(r *pastRollout) bool { return r.StartedAt.After(revertedAt) }); end >= 0 {
		rollouts = rollouts[:end]
	}
	// A sequence is at least the Unix time in milliseconds.
	lastEnd := uint64(max(0, revertedAt.UnixMilli()))
	for _, r := range rollouts {
		if r.Outcome == OutcomeComplete && !r.EndedAt.After(revertedAt) {
			lastEnd = max(lastEnd, r.EndSequence)
		}
	}
	for _, r := range rollouts {
		wasReversing := r.IsReversing && !r.reversedAt.After(revertedAt)
		isJoined := !wasReversing && !r.markedAt.IsZero() && !r.markedAt.Before(reverted.CompletedAt)
		if r == reverted || !reverted.SharesService(r.Services) || r.Sequence < reverted.Sequence && !isJoined {
			continue
		}
		if r.isChanged = true; r.Sequence > reverted.Sequence {
			r.MinRevertSequence = min(cmp.Or(r.MinRevertSequence, r.Sequence), reverted.Sequence)
		}
		if !wasReversing {
			r.MinCatchUpEnd, r.markedAt, r.FirstRevertedSequence = lastEnd, revertedAt, min(cmp.Or(r.FirstRevertedSequence, firstSequence), firstSequence)
		}
	}
}
