package legacy

import (
	"github.com/kobaltline/twin/api/spec"
)

var redactedValue = NewValue(spec.RedactedValue)

// Declassify returns the setting as a public one if its key has since been declared public, and rehearsals read its value.
// They would otherwise compute with a placeholder. The old value of a secret was never stored.
func (s *Setting) Declassify(fleet *spec.FleetConfig) Setting {
	setting := *s
	hasSecretOld := s.Old == redactedValue && s.Corrects == nil
	if !s.IsSecret && !hasSecretOld || !fleet.IsReadInPublic(s.Key) {
		return setting
	}
	if (s.Value != "" || s.Corrects == nil) && !fleet.IsSecretValue(s.Key, s.Value.Decode()) {
		setting.IsSecret, setting.Old, setting.IsOldUnknown = false, "", s.IsOldUnknown || s.Corrects == nil
	}
	return setting
}

// LacksPublicValue reports whether s is the correction that the revert of a secret left without a value, of a key that is now declared public.
func (s *Setting) LacksPublicValue(fleet *spec.FleetConfig) bool {
	return s.Corrects != nil && s.Sequence == 0 && s.IsSecret && s.Value == "" && fleet.IsDeclaredPublic(s.Key)
}
