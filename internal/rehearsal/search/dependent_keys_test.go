package search

import (
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestAlternativeKeepsTheTranslationOfAManifestField(t *testing.T) {
	parseEdit := func(text string) *spec.Change {
		return new(testsupport.RequireValue(spec.ParseChange("", []byte("{services: [cart], "+text+"}"))))
	}
	for text, expected := range map[string][]string{
		"set: {spec.strategy.type: Recreate, restart_overlaps: false}":           nil,
		"set: {spec.strategy.type: Recreate, restart_overlaps: false, image: b}": {"Omit image", "Omit restart_overlaps, spec.strategy.type"},
		"set: {repair.enabled: false}, unset: [livenessProbe.httpGet.path]":      nil,
		"multiply: {autoscaler.target_cpu: 2, injected_cpu_request: 0.5}":        nil,
		"set: {pod.nodeName: a, pod.unmodelled_fields: pod.nodeName}":            nil,
		"set: {restart_overlaps: false, image: b}":                               {"Omit image", "Omit restart_overlaps"},
	} {
		var descriptions []string
		for _, subset := range listSubsets(parseEdit(text)) {
			descriptions = append(descriptions, subset.Description)
		}
		testsupport.AssertEqual(t, text, descriptions, expected)
	}
	for text, expectsValues := range map[string]bool{
		"multiply: {cpu_cost: 3}, set: {resources.requests.cpu: 300m}":    false,
		"multiply: {cpu_cost: 3}, set: {image: b}":                        true,
		"multiply: {autoscaler.target_cpu: 2, injected_cpu_request: 0.5}": true,
	} {
		testsupport.AssertEqual(t, text, len(listNearerValues(parseEdit(text), []spec.Settings{{}}, 1)) > 0, expectsValues)
	}
}
