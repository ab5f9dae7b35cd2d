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
