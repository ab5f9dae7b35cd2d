package mix

import (
	"cmp"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// resolveControllers returns the process of each controller on a recording, under the platform's committed settings.
func resolveControllers(recording *snapshot.Fleet, committed []rollout.Setting) (map[spec.ControllerName]spec.ControllerProcess, error) {
	config := rollout.ServiceConfig{Committed: committed}
	_, controllers, err := splitControllers(config.SelectEffective(&recording.Config, recording.Zones, "").Committed)
	for _, name := range spec.ControllerNames {
		if _, isCommitted := controllers[name]; !isCommitted && err == nil {
			controllers[name] = recording.GetController(name)
		}
	}
	return controllers, err
}

// ListReplacedControllers returns the controllers in force that differ between two recordings, under the platform's committed settings.
func ListReplacedControllers(previous, next *snapshot.Fleet, committed []rollout.Setting) (names []spec.ControllerName, err error) {
	before, beforeError := resolveControllers(previous, committed)
	after, afterError := resolveControllers(next, committed)
	for _, name := range spec.ControllerNames {
		if !before[name].IsEquivalent(after[name]) {
			names = append(names, name)
		}
	}
	return names, cmp.Or(beforeError, afterError)
}

// setRestoredControllers gives each controller in restored the process that the revert of edit puts in force.
// That is the one of fleet.yaml if it has been replaced there since.
func setRestoredControllers(recording *snapshot.Fleet, edit ledger.RolloutEdit, restored []rollout.Setting) error {
	if edit.Service != "" {
		return nil
	}
	var config rollout.ServiceConfig
	config.UncommitSettings(edit.Settings, edit.Replaced)
	controllers, err := resolveControllers(recording, config.Committed)
	for name, process := range controllers {
		for index := range restored {
			if restored[index].Key == spec.ControllerKeyPrefix+string(name) {
				restored[index].Value = encodeValue(process)
			}
		}
	}
	return err
}

// RemoveUndeclaredControllerKeys returns inverse, a result of InvertRollout, without the settings that the controllers before or after it do not declare.
func RemoveUndeclaredControllerKeys(fleet *spec.FleetConfig, inverse *spec.Change) *spec.Change {
	result, restored := *inverse, fleet.UpgradeControllers(inverse)
	result.Edits = nil
	for _, edit := range inverse.Edits {
		edit.Edit = edit.FilterKeys(func(key string) bool {
			return !restored.IsUndeclaredControllerKey(key) && !fleet.IsUndeclaredControllerKey(key)
		})
		if !edit.IsEmpty() {
			result.Edits = append(result.Edits, edit)
		}
	}
	return fillEmptyChange(&result)
}
