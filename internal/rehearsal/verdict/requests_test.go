package verdict_test

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestAVerdictReadsOnlyTheServicesOfARequestsSubjects(t *testing.T) {
	fleet, removedCount := newShop(t, 12, 0.6, "services: {db: {autoscaler.enabled: false}}"), 0
	change := parseChange(fleet, "services: all, multiply: {cpu_cost: 1.1}")
	for index, expected := range rehearseChange(t, fleet, change).verdicts {
		evaluation := testsupport.RequireValue(verdict.NewEvaluation(fleet.Prepared, scenario.NewResolver(&fleet.Snapshot.Fleet), change, &scenario.ListBuiltIn()[index]))
		step := evaluation.Next()
		for ; step.Verdict == nil; step = evaluation.Next() {
			for _, request := range step.Needed {
				pair, _, err := rehearsal.Executor{}.ExecutePair(t.Context(), fleet, request.Run)
				testsupport.RequireNoError(t, err)
				testsupport.AssertEqual(t, "replicate of the run", request.Run.Replicate, request.Key.Replicate)
				measurementCount := len(pair.Measurements)
				pair.Measurements = slices.DeleteFunc(pair.Measurements, func(m verdict.Measurement) bool {
					return request.Subjects != nil && !slices.ContainsFunc(request.Subjects, func(subject verdict.Subject) bool { return subject.Service == m.Service })
				})
				removedCount += measurementCount - len(pair.Measurements)
				evaluation.Add(request, pair)
			}
		}
		testsupport.AssertEqual(t, "verdict", *step.Verdict, expected)
	}
	if removedCount == 0 {
		t.Error("no request omitted a service that differs")
	}
}

func TestAFaultOnAFractionOfAChangedServiceGetsTwelvePairs(t *testing.T) {
	fleet := newShop(t, 12, 0.2, "")
	for fault, expected := range map[string]int{"services: [db], fraction: 0.25": 12, "services: [idle], fraction: 0.25": 4, "services: [db], zone_ranks: [1]": 4} {
		scenarios := testsupport.RequireValue(spec.ParseScenarios("test", []byte("scenarios: [{name: loss, faults: [{kind: host_loss, at: 1h, "+fault+"}]}]")))
		outcome := testsupport.RequireValue(rehearsal.Executor{}.Evaluate(t.Context(), fleet, parseChange(fleet, "services: [db], multiply: {cpu_cost: 0.99}"), &scenarios[0]))
		testsupport.AssertEqual(t, "pairs with "+fault, outcome.Verdict.Replicates, expected)
	}
}
