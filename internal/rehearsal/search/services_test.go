package search

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/report"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// suggestFields returns the suggestions for a failing change, each of which it has rehearsed as a user would.
func suggestFields(t *testing.T, description snapshottest.Fleet, fields string) api.Suggestions {
	t.Helper()
	fleet, cache := testsupport.RequireValue(rehearsal.NewFleet(snapshottest.New(t, description))), NewLocalCache()
	scenarios := []spec.Scenario{{Name: "no-fault", Mode: spec.ModeStaged}, {Name: "steady-state"}}
	rehearse := func(change *spec.Change) (fitted *spec.Change, result api.Rehearsal) {
		change = fleet.Snapshot.Config.StartFit(change, spec.NewDefaultPolicy().Envelope)
		fitted, outcomes, err := rehearsal.Executor{Cache: cache}.FitAndRehearse(t.Context(), fleet, change, scenarios, nil)
		testsupport.RequireNoError(t, err)
		for _, outcome := range outcomes {
			result.Verdicts = append(result.Verdicts, api.Verdict{Verdict: outcome.Verdict})
		}
		return fitted, result
	}
	options := SuggestOptions{Scenarios: scenarios, OnProgress: func(api.Suggestions) {}}
	options.Change, options.Rehearsal = rehearse(new(testsupport.RequireValue(spec.ParseChange("change", []byte("{"+fields+"}")))))
	options.Initial = NewSuggestions(options.Rehearsal)
	runner, closeRunner := NewLocalRunner(fleet, cache)
	defer closeRunner()
	document := Suggest(t.Context(), runner, options)
	if len(document.FailedScenarios) == 0 || document.Status != api.SearchComplete {
		t.Fatalf("%s: the search is %+v; expected a complete one for a failed change", fields, document)
	}
	for _, suggestion := range document.Suggestions {
		_, result := rehearse(suggestion.Change)
		testsupport.AssertEqual(t, "failures of "+suggestion.Description, len(report.ListFailures(result)), 0)
		testsupport.AssertEqual(t, "fitted values of "+suggestion.Description, len(suggestion.Change.Fitted), 0)
	}
	return document
}

func findKind(document api.Suggestions, kind api.SuggestionKind) api.Suggestion {
	if index := slices.IndexFunc(document.Suggestions, func(found api.Suggestion) bool { return found.Kind == kind }); index >= 0 {
		return document.Suggestions[index]
	}
	return api.Suggestion{}
}

func TestAWideChangeIsOfferedWithoutTheServicesThatFail(t *testing.T) {
	fleet := snapshottest.Fleet{
		Services: []snapshottest.Service{
			{Name: "batch", HostCount: 6, CPU: 0.1}, {Name: "db", HostCount: 6, CPU: 0.8}, {Name: "queue", HostCount: 6, CPU: 0.8}, {Name: "web", HostCount: 6, CPU: 0.2},
		},
		Calls:      []snapshottest.Call{{Caller: "web", Callee: "db", Share: 1}},
		ConfigYAML: "defaults: {autoscaler.enabled: false}",
	}
	for fields, expected := range map[string]string{
		"services: all, multiply: {cpu_cost: 1.6}":                                                       "db for db, queue for queue",
		"services: all, multiply: {cpu_cost: 1.6}, set: {image: v2}":                                     "db for db, queue for queue",
		"services: all, multiply: {call_factor: 2}":                                                      "web for db",
		"services: [db, queue], multiply: {cpu_cost: 1.6}":                                               "",
		"services: all, multiply: {cpu_cost: 1.6}, set: {platform.provision_time: 1m}":                   "",
		"edits: [{services: [db], multiply: {cpu_cost: 1.6}}, {services: [web], set: {max_retries: 1}}]": "db for db",
	} {
		document := suggestFields(t, fleet, fields)
		suggestion := findKind(document, api.SuggestServices)
		var causes []string
		for _, omitted := range suggestion.Omitted {
			causes = append(causes, omitted.Service+" for "+omitted.Violation.Service)
			testsupport.AssertEqual(t, fields+": targets "+omitted.Service, suggestion.Change.TargetsService(omitted.Service), false)
			testsupport.AssertEqual(t, fields+": the report has the cause", strings.Contains(string(report.RenderSuggestions(document)), omitted.Service+" fails "), true)
		}
		testsupport.AssertEqual(t, fields, strings.Join(causes, ", "), expected)
	}
}

func TestMoreServicesAreOmittedThanAVerdictLists(t *testing.T) {
	const failingCount = 45
	fleet := snapshottest.Fleet{Services: []snapshottest.Service{{Name: "idle", HostCount: 2, CPU: 0.1}}, ConfigYAML: "defaults: {autoscaler.enabled: false}"}
	for index := range failingCount {
		fleet.Services = append(fleet.Services, snapshottest.Service{Name: fmt.Sprint("busy-", index), HostCount: 2, CPU: 0.8})
	}
	suggestion := findKind(suggestFields(t, fleet, "services: all, set: {cpu_cost: 1.6}"), api.SuggestServices)
	testsupport.AssertEqual(t, "omitted services", len(suggestion.Omitted), failingCount)
	testsupport.AssertEqual(t, "remaining services", suggestion.Change.Services.Names, []string{"idle"})
}

func TestUnlistedHostsHaveSuggestions(t *testing.T) {
	for _, test := range []struct{ settings, edit, expectedDescription string }{
		{"max_backends: 10, autoscaler.max_hosts: 10", "autoscaler.max_hosts: 20", "max_backends: 20"},
		{"max_backends: 6, autoscaler.enabled: false", "replicas: 7", "max_backends: 7"},
		{"autoscaler.max_hosts: 12", "max_backends: 10", "autoscaler.max_hosts: 10"},
		{"autoscaler.max_hosts: 12", "max_backends: 10", "max_backends: 12 instead of 10"},
	} {
		fleet := snapshottest.Fleet{
			Services: []snapshottest.Service{{Name: "web", HostCount: 6, CPU: 0.3}}, SparesPerZone: 5, ConfigYAML: "defaults: {" + test.settings + "}",
		}
		output := string(report.RenderSuggestions(suggestFields(t, fleet, "services: [web], set: {"+test.edit+"}")))
		if !strings.Contains(output, test.expectedDescription) {
			t.Errorf("%+v: the suggestions for %s are %s", test, verdict.CheckUnlistedHosts, output)
		}
	}
}
