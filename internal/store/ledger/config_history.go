package ledger

import (
	"slices"

	"github.com/kobaltline/twin/internal/push/rollout"
)

// ListReplacedSettings implements rollout.View.
func (v *View) ListReplacedSettings(rolloutID, service string) []rollout.Setting {
	edit, _ := getRecord[RolloutEdit](v, tableRolloutEdits, rolloutID+keySeparator+service)
	return edit.Replaced
}

// ListMigratedReverts implements rollout.View. The rollouts of version1 precede all others.
func (v *View) ListMigratedReverts() (ids []string) {
	for _, id := range slices.Backward(slices.Collect(scanRecords[string](v, tableRolloutIndex, ""))) {
		for edit := range scanRecords[RolloutEdit](v, tableRolloutEdits, id+keySeparator) {
			if len(edit.Settings) == 0 || !edit.Settings[0].IsOldUnknown {
				return ids
			}
			if r, _ := v.GetRollout(id); r.Outcome == rollout.OutcomeReverted {
				ids = append(ids, id)
			}
			break
		}
	}
	return ids
}
