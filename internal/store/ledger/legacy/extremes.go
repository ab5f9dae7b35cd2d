package legacy

import (
	"maps"
	"slices"
	"strings"
)

// No rule reads the extremes. The apply code of ledger version 3 stores them, and must keep its results.

// maxBundledConfigCount bounds the configs in Baseline.BundledLowest, and those in Baseline.BundledHighest.
const maxBundledConfigCount = 16

// AddReplacedValue extends Lowest and Highest to value, if that is numeric.
func (b *Baseline) AddReplacedValue(value Value) {
	magnitude, isNumeric := parseMagnitude(value)
	if lowest, hasLowest := parseMagnitude(b.Lowest); isNumeric && (!hasLowest || magnitude < lowest) {
		b.Lowest = value
	}
	if highest, hasHighest := parseMagnitude(b.Highest); isNumeric && (!hasHighest || magnitude > highest) {
		b.Highest = value
	}
}

func (b *Baseline) copyExtremes(source Baseline) {
	b.Lowest, b.Highest, b.BundledLowest, b.BundledHighest = source.Lowest, source.Highest, source.BundledLowest, source.BundledHighest
}

// listBundledOldValues returns, by zone and key, the values that the settings with IsBundled replace.
func listBundledOldValues(settings []Setting) map[string]map[string]Value {
	valuesByZone := map[string]map[string]Value{}
	for _, setting := range settings {
		if !setting.Baseline.IsBundled || setting.IsSecret || setting.Old == setting.Value {
			continue
		}
		if valuesByZone[setting.Zone] == nil {
			valuesByZone[setting.Zone] = map[string]Value{}
		}
		valuesByZone[setting.Zone][setting.Key] = setting.Old
	}
	return valuesByZone
}

// bundleExtremes appends Lowest and Highest of key to BundledLowest and BundledHighest, and removes the configs that
// are no more extreme. Each config keeps the first old value of every other key.
func (b *Baseline) bundleExtremes(key string, oldValues map[string]Value) {
	appendExtreme := func(bundled, latest Value, sign int64) Value {
		configs := decodeBundledConfigs(bundled)
		getMagnitude := func(config map[string]Value) int64 {
			magnitude, _ := parseMagnitude(config[key])
			return sign * magnitude
		}
		if magnitude, isNumeric := parseMagnitude(latest); isNumeric {
			configs = slices.DeleteFunc(configs, func(config map[string]Value) bool { return getMagnitude(config) <= sign*magnitude })
			configs = append(configs, map[string]Value{key: latest})
		}
		if len(configs) > maxBundledConfigCount {
			configs = mergeNearestConfigs(configs, key, getMagnitude)
		}
		var lines []string
		for _, config := range configs {
			values := maps.Collect(maps.All(oldValues))
			maps.Copy(values, config)
			lines = append(lines, string(EncodeStatedValues(values)))
		}
		return Value(strings.Join(lines, "\n"))
	}
	b.copyExtremes(Baseline{BundledLowest: appendExtreme(b.BundledLowest, b.Lowest, -1), BundledHighest: appendExtreme(b.BundledHighest, b.Highest, 1)})
}

// mergeNearestConfigs merges the two adjacent configs, other than the first and the last, whose merger spans the fewest units of key.
// The result has the earlier value of key and the later values of the other keys, so no step after a fix is lost.
func mergeNearestConfigs(configs []map[string]Value, key string, getMagnitude func(map[string]Value) int64) []map[string]Value {
	computeSpan := func(index int) int64 { return getMagnitude(configs[index]) - getMagnitude(configs[index+2]) }
	nearest := 1
	for index := 2; index+2 < len(configs); index++ {
		if computeSpan(index) < computeSpan(nearest) {
			nearest = index
		}
	}
	configs[nearest+1][key] = configs[nearest][key]
	return slices.Delete(configs, nearest, nearest+1)
}

func decodeBundledConfigs(encoded Value) (configs []map[string]Value) {
	for line := range strings.Lines(string(encoded)) {
		configs = append(configs, decodeStatedValues(Value(line)))
	}
	return configs
}

// findZoneBaseline returns the baseline of the committed setting with the key and the zone of setting, or the zero value.
func (c *ServiceConfig) findZoneBaseline(setting *Setting) Baseline {
	for _, other := range c.Committed {
		if other.Key == setting.Key && other.Zone == setting.Zone && other.Corrects == nil {
			return c.GetBaseline(other)
		}
	}
	return Baseline{}
}
