package server

import (
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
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
	return nil
}
