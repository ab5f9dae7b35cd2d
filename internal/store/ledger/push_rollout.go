package ledger

import (
	"iter"
	"slices"
)

const (
	// tableUnfinishedRollouts maps the ID of each unfinished rollout to the sorted snapshots that it keeps from deletion.
	tableUnfinishedRollouts Table = 'w'
	// tableNeededControllers holds the digests of the executables that a rollout or its revert may put in force.
	tableNeededControllers Table = 'y'
)

// UnfinishedRollout marks a rollout as under way, and adds to the snapshots that it uses.
type UnfinishedRollout struct {
	ID        string   `json:"id"`
	Snapshots []string `json:"snapshots,omitempty"`
}

// HasPushRecords reports whether a decision has committed. The tables of the live push of version3 then no longer change.
func (v *View) HasPushRecords() bool { return v.GetPushVersion() > 0 }

// updateRollouts applies the fields of decision that tie rollouts to snapshots, approvals and the history.
func (tx *transaction) updateRollouts(decision *Decision) error {
	for _, unfinished := range decision.UnfinishedRollouts {
		if err := checkIdentifiers("rollout ID", unfinished.ID); err != nil {
			return err
		}
		stored, found := getRecord[UnfinishedRollout](tx.View, tableUnfinishedRollouts, unfinished.ID)
		if !found {
			tx.indexFleetWideHalts(unfinished.ID)
		}
		unfinished.Snapshots = slices.Compact(slices.Sorted(slices.Values(slices.Concat(stored.Snapshots, unfinished.Snapshots))))
		if !found || len(unfinished.Snapshots) > len(stored.Snapshots) {
			tx.putRecord(tableUnfinishedRollouts, unfinished.ID, unfinished)
		}
	}
	for _, id := range decision.EndedRollouts {
		tx.batch.Delete(tableUnfinishedRollouts, id)
	}
	for _, digest := range decision.NeededControllers {
		tx.putRecord(tableNeededControllers, digest, digest)
	}
	for _, key := range decision.ConsumedApprovals {
		tx.consumeApprovals(key)
	}
	return nil
}

// ScanUnfinishedRollouts yields the rollouts that are under way, by ID.
func (v *View) ScanUnfinishedRollouts() iter.Seq[UnfinishedRollout] {
	if v.HasPushRecords() {
		return scanRecords[UnfinishedRollout](v, tableUnfinishedRollouts, "")
	}
	return func(yield func(UnfinishedRollout) bool) {
		for _, r := range v.OpenLegacy().ListOpenRollouts() {
			used := []string{r.Snapshot}
			if v.HasVersion3() {
				used = v.OpenLegacy().ListRolloutSnapshots(&r)
			}
			if !r.HasEnded() && !yield(UnfinishedRollout{r.ID, used}) {
				return
			}
		}
	}
}
