package verdict

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// AddPreviousValues gives the edits without an old value that of change.Previous, which must hold no secret.
// A verdict cannot have those values, because they are not part of the change's digest.
func (a *Assessment) AddPreviousValues(change *spec.Change) {
	a.Edits = slices.Clone(a.Edits) // A verdict may share them.
	for index, edit := range a.Edits {
		a.Edits[index].Old = cmp.Or(edit.Old, change.Previous[edit.Service][edit.Key])
	}
}
