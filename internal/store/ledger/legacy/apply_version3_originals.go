package legacy

import (
	"slices"
)

// markUnknownOriginals sets KeyState.IsOriginalUnknown where version2 may have stored the old value of an unset for a
// host that lacked the key. It is part of the migration to version3, so its rules must never change.
func (tx *Transaction) markUnknownOriginals() {
	for _, id := range slices.Collect(scanRecords[string](tx.View, tableRolloutIndex, "")) {
		if r, _ := tx.GetRollout(id); r.Outcome == OutcomeReverted {
			continue
		}
		for _, edit := range tx.ListRolloutEdits(id) {
			removals := slices.DeleteFunc(edit.Settings, func(setting Setting) bool { return setting.Value != "" || setting.Old == "" })
			if len(removals) == 0 {
				continue
			}
			for _, host := range slices.Collect(tx.scanServiceHosts(edit.Service)) {
				// A host that joined later has no record. Its image may lack the key because of this rollout.
				if _, isListed := tx.GetRolloutHost(id, host.Name); isListed && host.MarkUnknownOriginals(removals) {
					host.Revision++
					tx.putRecord(TableHostConfigs, host.Name, host)
				}
			}
		}
	}
}
