package mix

import (
	"slices"

	"github.com/kobaltline/twin/api/spec"
)

// IsUnmodelledChange reports whether change has only opaque and inert keys.
func IsUnmodelledChange(fleet *spec.FleetConfig, change *spec.Change) bool {
	return len(change.Controllers) == 0 && !slices.ContainsFunc(change.ListKeys(), func(key string) bool {
		return spec.IsControllerKey(key) || len(fleet.ListAffectedKeys(key)) > 0
	})
}
