// Package drift compares what an import reports about a service with the values that twin has pushed to it.
package drift

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/kobaltline/twin/api/spec"
)

// Expectation describes a key whose value a rollout, a revert or an adoption has decided.
type Expectation struct {
	// Values holds the committed value, and then those of single zones, and those that unfinished and aborted rollouts have given to some hosts.
	Values []spec.Value
	// ChangedAt is the time of the last completion, revert or adoption of the key.
	ChangedAt time.Time
}

// relativeTolerances has the keys that an import measures or computes instead of reading them.
var relativeTolerances = map[string]float64{
	"startup_time": 0.1, spec.InjectedRequestKey: 0.1, spec.SidecarRatioKey: 0.1, "autoscaler.target_cpu": 0.01,
	spec.AssumedCoresKey: math.Inf(1), // It is the unit of the CPU target, and each import may choose another.
}

// FindImported returns the sorted keys for which an import at importedAt has observed a value that no rollout explains.
// An import says nothing about a key that has changed since.
func FindImported(imported spec.Settings, importedAt time.Time, expectations map[string]Expectation) (keys []string) {
	for _, key := range slices.Sorted(maps.Keys(expectations)) {
		observed, isReported := imported[key]
		isObserved := func(expected spec.Value) bool {
			expectedNumber := parseNumber(expected)
			return spec.EqualValues(key, observed, expected) || math.Abs(parseNumber(observed)-expectedNumber) <= relativeTolerances[key]*expectedNumber
		}
		if isReported && importedAt.After(expectations[key].ChangedAt) && !slices.ContainsFunc(expectations[key].Values, isObserved) {
			keys = append(keys, key)
		}
	}
	return keys
}

// parseNumber returns a number, the seconds of a duration, or NaN for any other value.
func parseNumber(value spec.Value) float64 {
	if number, err := strconv.ParseFloat(string(value), 64); err == nil {
		return number
	}
	if duration, err := time.ParseDuration(string(value)); err == nil {
		return duration.Seconds()
	}
	return math.NaN()
}
