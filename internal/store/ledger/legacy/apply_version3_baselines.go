package legacy

import (
	"maps"
	"slices"
)

// pushedKey identifies a rollout's setting, and the adopted ones that replaced it.
type pushedKey struct{ rollout, service, key, zone string }

// rebuildBaselines gives a Baseline to the committed settings and to those that a revert restores, by repeating the commits of
// the complete rollouts. It is part of the migration to version3, so its rules must never change.
func (tx *Transaction) rebuildBaselines() {
	configs, baselines := map[string]ServiceConfig{}, map[pushedKey]Baseline{}
	fillBaselines := func(service string, settings []Setting) (isChanged bool) {
		for index, setting := range settings {
			if baseline, found := baselines[pushedKey{setting.Rollout, service, setting.Key, setting.Zone}]; found && setting.Corrects == nil && !setting.IsSecret {
				settings[index].Baseline, isChanged = baseline, true
			}
		}
		return isChanged
	}
	for _, id := range slices.Backward(slices.Collect(scanRecords[string](tx.View, tableRolloutIndex, ""))) {
		if r, _ := tx.GetRollout(id); r.Outcome != OutcomeComplete {
			continue
		}
		for _, edit := range tx.ListRolloutEdits(id) {
			if fillBaselines(edit.Service, edit.Replaced) {
				tx.putRolloutEdit(id, edit)
			}
			config := configs[edit.Service]
			for index := range edit.Settings {
				edit.Settings[index].Baseline.IsBundled = len(edit.Settings) > 1 // The ledger does not know which keys are modelled.
			}
			config.SetBaselines(edit.Settings, false)
			config.CommitSettings(edit.Settings)
			configs[edit.Service] = config
			for _, setting := range edit.Settings {
				setting.Baseline.Given = setting.Baseline.Original // Any other value in fleet.yaml is a restatement.
				baselines[pushedKey{id, edit.Service, setting.Key, setting.Zone}] = setting.Baseline
			}
		}
	}
	for _, service := range slices.Sorted(maps.Keys(configs)) {
		if committed := tx.GetServiceConfig(service).Committed; fillBaselines(service, committed) {
			putList(tx, TableCommitted, service, committed)
		}
	}
	if len(configs) > 0 {
		tx.advanceCommittedRevision()
	}
}
