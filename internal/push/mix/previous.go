package mix

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// DerivePrevious returns recording with configs, and on top of them the values that the completed rollout of change replaced.
// It substitutes for that rollout's deleted snapshot. It returns an error if the model rejects those values or change on them.
func DerivePrevious(recording *snapshot.Snapshot, configs Configs, change *spec.Change, rolloutEdits []ledger.RolloutEdit) (*snapshot.Snapshot, error) {
	built, err := Build(&recording.Fleet, configs, nil, Stage{})
	if err != nil {
		return nil, err
	}
	rolloutEdits = slices.DeleteFunc(slices.Clone(rolloutEdits), func(edit ledger.RolloutEdit) bool { return edit.Service == "" })
	for _, edit := range rolloutEdits {
		for _, push := range groupSettings(edit.Service, listRestoredSettings(&recording.Config, edit)) {
			built.Pushes = append(built.Pushes, push.Push)
		}
	}
	previous, err := recording.DeriveMix(built)
	if err != nil {
		return nil, err
	}
	for _, edit := range rolloutEdits {
		current := slices.Clip(previous.ListCurrentEdits(edit.Service, nil))
		_, beforeError := previous.Config.Resolve(edit.Service, spec.Inferred{}, current...)
		for _, zone := range append(change.ListZones(edit.Service), "") {
			_, afterError := previous.Config.Resolve(edit.Service, spec.Inferred{}, append(current, change.GetEdit(edit.Service, zone))...)
			if err := cmp.Or(beforeError, afterError); err != nil {
				return nil, err
			}
		}
	}
	return previous, nil
}
