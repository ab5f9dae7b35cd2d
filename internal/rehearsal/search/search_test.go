package search

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestInterpolateValue(t *testing.T) {
	for _, c := range []struct {
		key                string
		from, to, expected spec.Value
	}{
		{"cpu_cost", "1", "2", "1.4"},
		{"cpu_cost", "1", "1.1", "1.05"},
		{"max_retries", "2", "5", "3"},
		{"max_retries", "4", "0", "2"},
		{"startup_time", "20s", "240s", "1m9s"},
		{"repair.startup_grace", "10s", "1s", "3s"},
		{"request_timeout", "1s", "10ms", "100ms"},
		{"autoscaler.target_cpu", "0.5", "90%", "0.67"},
		{"worker_threads", "16", "64", "32"},
		{"startup_time", "1m", "60s", "60s"},
		{"health_check", "shallow", "deep", "deep"},
	} {
		if actual := interpolateValue(c.key, c.from, c.to, 0.5); actual != c.expected {
			t.Errorf("%+v: the middle is %s", c, actual)
		}
	}
}

func TestApplyPatchesKeepsTheScopeOfEachEdit(t *testing.T) {
	added := patch{Edits: []patchEdit{{Services: []string{"b"}, Set: spec.Settings{"replicas": "9"}}}}
	for _, text := range []string{
		"{services: [a], set: {cpu_cost: 2}}",
		"{services: [b], set: {cpu_cost: 2}}",
		"{services: [a, b], multiply: {cpu_cost: 2}}",
		"{services: all, set: {cpu_cost: 2}}",
		"{services: [b], zones: [east], set: {cpu_cost: 2}}",
		"{edits: [{services: [a], set: {cpu_cost: 2}}, {services: [b], unset: [cache]}]}",
	} {
		change := testsupport.RequireValue(spec.ParseChange("", []byte(text)))
		digest, patched := change.Digest(), reparseChange(applyPatches(&change, added))
		if patched == nil || change.Digest() != digest {
			t.Fatalf("%s: the result is invalid, or the original was modified", text)
		}
		for _, service := range []string{"a", "b", "c"} {
			for _, zone := range []string{"east", "west"} {
				expected := change.GetEdit(service, zone)
				if service == "b" {
					expected = expected.Override(spec.Edit{Set: added.Edits[0].Set})
				}
				actual := testsupport.RequireValue(json.Marshal(patched.GetEdit(service, zone)))
				if !slices.Equal(actual, testsupport.RequireValue(json.Marshal(expected))) {
					t.Errorf("%s: %s in %s has the edit %s: expected %+v", text, service, zone, actual, expected)
				}
			}
		}
	}
}

func TestCombineRemediesKeepsOnlyNecessaryPatches(t *testing.T) {
	var remedies []remedy
	for _, name := range []string{"v", "w", "x", "y", "z"} {
		remedies = append(remedies, remedy{{Description: name}})
	}
	patches, err := combineRemedies(remedies, func(patches []patch) (bool, error) {
		return strings.Contains(describePatches(patches), "w") && strings.Contains(describePatches(patches), "z"), nil
	})
	if actual := describePatches(patches); err != nil || actual != "w, and z" {
		t.Errorf("the combination is %q, with error %v", actual, err)
	}
}

func TestScenarioNamesAreValidAndDistinct(t *testing.T) {
	var scenarios []spec.Scenario
	for _, service := range []string{"cart", "Cart", "shop/cart", "shop.cart", "購物車", strings.Repeat("x", 200), strings.Repeat("x", 201)} {
		scenarios = append(scenarios, spec.Scenario{Name: formatScenarioName(service, "false-health")})
	}
	if _, err := spec.ParsePolicy("", testsupport.RequireValue(json.Marshal(map[string]any{"scenarios": scenarios}))); err != nil {
		t.Error(err)
	}
}
