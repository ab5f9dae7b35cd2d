package access

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

const maxValueRuneCount = 2000

// ListPolicyDifferences describes each field that differs, in the order of their names. The last lines name the scenarios that do.
func ListPolicyDifferences(previous, current spec.Policy) (lines []string) {
	before, after := flattenPolicy(previous), flattenPolicy(current)
	for _, name := range listDifferingKeys(before, after) {
		lines = append(lines, fmt.Sprintf("%s %.*s -> %.*s", name,
			maxValueRuneCount, cmp.Or(before[name], "(none)"), maxValueRuneCount, cmp.Or(after[name], "(none)")))
	}
	before, after = mapScenarioDigests(previous), mapScenarioDigests(current)
	namesByAction := map[string][]string{}
	for _, name := range listDifferingKeys(before, after) {
		action := "edited"
		if before[name] == "" {
			action = "added"
		} else if after[name] == "" {
			action = "removed"
		}
		namesByAction[action] = append(namesByAction[action], name)
	}
	for _, action := range slices.Sorted(maps.Keys(namesByAction)) {
		lines = append(lines, fmt.Sprintf("scenarios %s: %s", action, strings.Join(namesByAction[action], ", ")))
	}
	return lines
}

func listDifferingKeys(before, after map[string]string) []string {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after))
	slices.Sort(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return before[key] == after[key] })
}

func mapScenarioDigests(policy spec.Policy) map[string]string {
	digests := map[string]string{}
	for _, scenario := range policy.Scenarios {
		digests[scenario.Name] = scenario.Digest()
	}
	return digests
}

func flattenPolicy(policy spec.Policy) map[string]string {
	fields := map[string]string{}
	policy.Scenarios = nil
	var addFields func(prefix string, encoded json.RawMessage)
	addFields = func(prefix string, encoded json.RawMessage) {
		var members map[string]json.RawMessage
		if json.Unmarshal(encoded, &members) != nil || len(members) == 0 {
			fields[prefix[1:]] = string(encoded)
		}
		for name, member := range members {
			addFields(prefix+"."+name, member)
		}
	}
	encoded, _ := json.Marshal(policy) // A decoded policy always encodes.
	addFields("", encoded)
	return fields
}
