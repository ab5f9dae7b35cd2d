package server

import (
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// defineLayout fills in where the rollout's keys belong in the hosts' files.
func (a *startAttempt) defineLayout(view *ledger.View, fleet *spec.FleetConfig) (err error) {
	definition, upgraded := &a.start.Definition, fleet.UpgradeControllers(a.change)
	if definition.Order, err = unsealOrder(view, a.change.Order); err != nil {
		return err
	}
	definition.NestedKeys = slices.DeleteFunc(a.change.ListKeys(), func(key string) bool { return !spec.IsBuiltInKey(key) || !upgraded.IsControllerSetting(key) })
	if len(definition.Order)+len(definition.NestedKeys) > 0 && !view.HasVersion4() {
		return ledger.ErrUpgradePending
	}
	if len(definition.Order) == 0 {
		return nil
	}
	return checkNamesAreNew(view, a.start.Edits)
}

// checkNamesAreNew refuses to place a key that a rollout has removed. A host or an image that lacks the removal
// still has the name at its old position, and no write moves a name.
func checkNamesAreNew(view *ledger.View, edits []ledger.ServiceEdit) error {
	for _, edit := range edits {
		for _, service := range edit.Services {
			for _, committed := range view.GetServiceConfig(service).Committed {
				isRestored := func(setting rollout.Setting) bool {
					return setting.Value != "" && (rollout.ContainsKey(setting.Key, committed.Key) || rollout.ContainsKey(committed.Key, setting.Key))
				}
				if committed.Value == "" && committed.Rollout != "" && slices.ContainsFunc(edit.Settings, isRestored) {
					return api.Errorf(api.CodeGateRefused, "rollout %s removed key %s of %s, so hosts that missed it would keep the key's old position; "+
						"revert that rollout, or delete `order` from the change if the position does not matter", committed.Rollout, committed.Key, service)
				}
			}
		}
	}
	return nil
}
