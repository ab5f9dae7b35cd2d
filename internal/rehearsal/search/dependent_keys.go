package search

import (
	"regexp"
	"slices"

	"github.com/kobaltline/twin/api/spec"
)

// translations pairs the fields of a manifest with the keys to which a diff translates them. While a change holds
// such a field, it is rehearsed only through those keys, so an alternative may neither omit nor weaken them.
var translations = []struct{ fields, keys *regexp.Regexp }{
	{regexp.MustCompile(`^spec\.(strategy|updateStrategy)\.`), regexp.MustCompile(`^restart_(overlaps|waits_for_ready)$`)},
	{regexp.MustCompile(`^(pod\..*\.)?(liveness|startup)Probe\.`), regexp.MustCompile(`^repair\.`)},
	{
		regexp.MustCompile(`^(pod\..*\.)?resources\.(limits|requests)\.`),
		regexp.MustCompile(`^(cpu_cost|memory_limit|autoscaler\.target_cpu|injected_cpu_request|assumed_cpu_cores)$`),
	},
	{regexp.MustCompile(`^(hpa|scaledobject)\.`), regexp.MustCompile(`^(autoscaler\..*|replicas)$`)},
	// These built-in keys only qualify the target.
	{regexp.MustCompile(`^(injected_cpu_request|assumed_cpu_cores)$`), regexp.MustCompile(`^autoscaler\.target_cpu$`)},
}

// markerKeys report that other keys of a diff need an approval. They are no edits of their own.
var markerKeys = append([]string{spec.AddedLimitsKey, spec.UnmodelledFieldsKey, spec.MissingRequestKey, spec.ReadinessDelayKey, spec.AddedReadinessDelayKey},
	spec.ContextKeys...)

// findFixedKeys returns those of keys that translate an opaque one.
func findFixedKeys(keys []string) map[string]bool {
	isFixed := map[string]bool{}
	for _, translation := range translations {
		if slices.ContainsFunc(keys, func(key string) bool { return translation.fields.MatchString(key) && !spec.IsBuiltInKey(key) }) {
			for _, key := range keys {
				isFixed[key] = isFixed[key] || translation.keys.MatchString(key)
			}
		}
	}
	return isFixed
}

// groupDependentKeys partitions keys, without markerKeys, so that a field is in one group with its translation.
func groupDependentKeys(keys []string) (groups [][]string) {
	for _, key := range keys {
		if !slices.Contains(markerKeys, key) {
			groups = append(groups, []string{key})
		}
	}
	for _, translation := range translations {
		if !slices.ContainsFunc(keys, translation.fields.MatchString) || !slices.ContainsFunc(keys, translation.keys.MatchString) {
			continue
		}
		var merged []string
		groups = slices.DeleteFunc(groups, func(group []string) bool {
			isPart := slices.ContainsFunc(group, translation.fields.MatchString) || slices.ContainsFunc(group, translation.keys.MatchString)
			if isPart {
				merged = append(merged, group...)
			}
			return isPart
		})
		groups = append(groups, sortUnique(merged))
	}
	return groups
}
