package ledger

import (
	"slices"

	"github.com/kobaltline/twin/internal/push/rollout"
)

// rebuildReplacedLayers sets the RolloutEdit.ReplacedLayers of aborted rollouts, by repeating the ends of all rollouts in
// the order of their starts. It is part of the migration to version3, so its rules must never change.
func (tx *transaction) rebuildReplacedLayers() {
	abortedLayers := map[string][]rollout.Layer{}
	for _, id := range slices.Backward(slices.Collect(scanRecords[string](tx.View, tableRolloutIndex, ""))) {
		r, _ := tx.GetRollout(id)
		holders := tx.listAbortedHolders(&r)
		for _, edit := range tx.ListRolloutEdits(id) {
			config := rollout.ServiceConfig{Layers: abortedLayers[edit.Service]}
			if !r.CompletedAt.IsZero() {
				config.CommitSettings(edit.Replaced) // These include the adoptions since.
				if edit.ReplacedLayers = config.ListCoveredLayers(edit.Settings); len(edit.ReplacedLayers) > 0 && r.Outcome == rollout.OutcomeComplete {
					tx.putRolloutEdit(id, edit)
				}
				config.CommitSettings(edit.Settings)
			}
			config.Layers = append(config.Layers, rollout.Layer{Rollout: id, Settings: edit.Settings, Hosts: holders[edit.Service]})
			config.RemoveEmptyLayers()
			abortedLayers[edit.Service] = config.Layers
		}
	}
}

// listAbortedHolders returns the Layer.Hosts of each service if r is aborted.
func (tx *transaction) listAbortedHolders(r *rollout.Rollout) map[string]map[string]int64 {
	if r.Outcome != rollout.OutcomeAborted {
		return nil
	}
	holders := map[string]map[string]int64{}
	for _, record := range tx.ListRolloutHosts(r.ID) {
		if record.Status != rollout.HostConfirmed || record.IsReverse {
			continue
		}
		if holders[record.Service] == nil {
			holders[record.Service] = map[string]int64{}
		}
		holders[record.Service][record.Name] = record.ListedAt.UnixMilli()
	}
	return holders
}
