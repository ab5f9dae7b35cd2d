package spec

// MeasureDifference returns the largest relative difference of a built-in key between two configs, in tenths.
// A different boolean or choice counts as ten.
func MeasureDifference(before, after *Config) (tenths int) {
	for index := range builtInKeys {
		key := &builtInKeys[index]
		difference := key.compare(before, after)
		if key.multiply == nil {
			difference *= 10
		}
		tenths = max(tenths, difference, -difference)
	}
	return tenths
}

// GetValue returns the canonical value of a built-in key, or false if no built-in key has that name.
func (c *Config) GetValue(name string) (Value, bool) {
	key := keysByName[name]
	if key == nil {
		return "", false
	}
	return Value(key.get(c)), true
}

// NormalizeValue returns the spelling of a key's value that digests use.
func NormalizeValue(name string, value Value) Value { return normalizeValue(name, value) }
