package ledger

import "github.com/kobaltline/twin/internal/push/rollout"

// ListReplacedSettings implements rollout.View.
func (v *View) ListReplacedSettings(rolloutID, service string) []rollout.Setting {
	edit, _ := getRecord[RolloutEdit](v, tableRolloutEdits, rolloutID+keySeparator+service)
	return edit.Replaced
}
