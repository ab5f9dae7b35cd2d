package incidents_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/search"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

// suggestAlternatives rehearses change in the built-in scenarios, and searches for alternatives.
func suggestAlternatives(t *testing.T, fleet *rehearsal.Fleet, change *spec.Change) api.Suggestions {
	cache := search.NewLocalCache()
	options := search.SuggestOptions{Change: change, Scenarios: scenario.ListBuiltIn(), OnProgress: func(api.Suggestions) {}}
	_, err := rehearsal.Executor{Cache: cache}.Rehearse(t.Context(), fleet, change, options.Scenarios, func(outcome rehearsal.Outcome) {
		options.Rehearsal.Verdicts = append(options.Rehearsal.Verdicts, api.Verdict{Verdict: outcome.Verdict})
	})
	checkError(t, err)
	options.Initial = search.NewSuggestions(options.Rehearsal)
	runner, closeRunner := search.NewLocalRunner(fleet, cache)
	defer closeRunner()
	return search.Suggest(t.Context(), runner, options)
}

func TestEachChangeGetsSuggestionsThatPass(t *testing.T) {
	expectedKinds := map[string]api.SuggestionKind{"slack-2022": api.SuggestStages, "slack-2021": api.SuggestCompanion, "buildkite-2016": api.SuggestSubset}
	forEachIncident(t, func(t *testing.T, current *incident) {
		fleet := newFleet(t, current.buildSnapshot(t).Fleet)
		result := suggestAlternatives(t, fleet, current.loadChange(t, "change.yaml"))
		expectedKind := cmp.Or(expectedKinds[current.directory], api.SuggestValue)
		for _, suggestion := range result.Suggestions {
			if failed := listFailedScenarios(t, fleet, suggestion.Change, scenario.ListBuiltIn()); len(failed) > 0 {
				t.Errorf("%q fails %v", suggestion.Description, failed)
			}
		}
		hasKind := slices.ContainsFunc(result.Suggestions, func(s api.Suggestion) bool { return s.Kind == expectedKind })
		if current.directory == "ingress-nginx-5671" {
			knownbug.Expect(t, "no-suggested-probe-threshold", !hasKind, "even the value next to the current one fails a scenario")
		}
		if !hasKind {
			t.Errorf("the result is %+v: expected a suggestion of kind %s", result, expectedKind)
		}
	})
}

func TestSuggestionOmitsOneHarmfulKeyAndWeakensTheOther(t *testing.T) {
	current := findIncident("dynamodb-2015")
	change, err := spec.ParseChange("", []byte("{services: [table-metadata], set: {crash: always}, multiply: {cpu_cost: 9}}"))
	checkError(t, err)
	result := suggestAlternatives(t, newFleet(t, current.buildSnapshot(t).Fleet), &change)
	if !slices.ContainsFunc(result.Suggestions, func(suggestion api.Suggestion) bool {
		return strings.HasPrefix(suggestion.Description, "Omit crash. Use cpu_cost times 1.") && slices.Equal(suggestion.Change.ListKeys(), []string{"cpu_cost"})
	}) {
		t.Errorf("the result is %+v: expected a lower cpu_cost without crash", result)
	}
}
