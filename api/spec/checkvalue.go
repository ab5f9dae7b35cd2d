package spec

import "cmp"

// AcceptsValue reports whether the model can read value for key, regardless of other keys. It cannot read the placeholder of a secret.
func (f *FleetConfig) AcceptsValue(key string, value Value) bool {
	if keysByName[key] == nil && len(f.Keys[key].Effects) == 0 {
		return true
	}
	if value == RedactedValue || referencePattern.MatchString(string(value)) {
		return false
	}
	r := f.newResolver(Inferred{})
	defer r.release()
	return r.applyLayer(&layer{Edit{Set: Settings{key: value}}, OriginGiven}) == nil
}

// FindRedactedEffectKey returns a key with effects whose stated value for service is hidden because of a secret member, or "".
func (f *FleetConfig) FindRedactedEffectKey(service string) (redactedKey string) {
	for key, declaration := range f.Keys {
		if len(declaration.Effects) > 0 && cmp.Or(f.Services[service][key], f.Imported[service][key], f.Defaults[key], f.ImportedDefaults[key]) == RedactedValue {
			redactedKey = max(redactedKey, key)
		}
	}
	return redactedKey
}
