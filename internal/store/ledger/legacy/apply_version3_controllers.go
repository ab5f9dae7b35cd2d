package legacy

import (
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

// removeControllerCorrections keeps the controllers in force. version2 stored the corrections of reverted upgrades, but neither
// applied nor expired them. It is part of the migration to version3, so its rules must never change.
func (tx *Transaction) removeControllerCorrections() {
	if committed := tx.GetServiceConfig("").Committed; slices.ContainsFunc(committed, IsControllerCorrection) {
		putList(tx, TableCommitted, "", slices.DeleteFunc(slices.Clone(committed), IsControllerCorrection))
		tx.advanceCommittedRevision()
	}
}

// IsControllerCorrection reports whether setting is what the revert of a controller upgrade has left.
func IsControllerCorrection(setting Setting) bool {
	return setting.Corrects != nil && strings.HasPrefix(setting.Key, spec.ControllerKeyPrefix)
}
