package incidents_test

import (
	"cmp"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/search"
)

func TestEachChangeGetsSuggestionsThatPass(t *testing.T) {
	expectedKinds := map[string]api.SuggestionKind{"slack-2022": api.SuggestStages, "slack-2021": api.SuggestCompanion, "buildkite-2016": api.SuggestSubset}
	forEachIncident(t, func(t *testing.T, current *incident) {
		fleet, cache := newFleet(t, current.buildSnapshot(t).Fleet), search.NewLocalCache()
		options := search.SuggestOptions{Change: current.loadChange(t, "change.yaml"), Scenarios: scenario.ListBuiltIn(), OnProgress: func(api.Suggestions) {}}
		_, err := rehearsal.Executor{Cache: cache}.Rehearse(t.Context(), fleet, options.Change, options.Scenarios, func(outcome rehearsal.Outcome) {
			options.Rehearsal.Verdicts = append(options.Rehearsal.Verdicts, api.Verdict{Verdict: outcome.Verdict})
		})
		checkError(t, err)
		options.Initial = search.NewSuggestions(options.Rehearsal)
		runner, closeRunner := search.NewLocalRunner(fleet, cache)
		defer closeRunner()
		result, expectedKind := search.Suggest(t.Context(), runner, options), cmp.Or(expectedKinds[current.directory], api.SuggestValue)
		// In ingress-nginx-5671, even the value next to the current one fails a scenario.
		isExpected := current.directory != "ingress-nginx-5671"
		if slices.ContainsFunc(result.Suggestions, func(s api.Suggestion) bool { return s.Kind == expectedKind }) != isExpected {
			t.Errorf("the result is %+v: expected a suggestion of kind %s: %t", result, expectedKind, isExpected)
		}
		for _, suggestion := range result.Suggestions {
			if failed := listFailedScenarios(t, fleet, suggestion.Change, options.Scenarios); len(failed) > 0 {
				t.Errorf("%q fails %v", suggestion.Description, failed)
			}
		}
	})
}
