package spec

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
