package verdict_test

import (
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestAFaultOnAFractionOfAChangedServiceGetsTwelvePairs(t *testing.T) {
	fleet := newShop(t, 12, 0.2, "")
	for fault, expected := range map[string]int{"services: [db], fraction: 0.25": 12, "services: [idle], fraction: 0.25": 4, "services: [db], zone_ranks: [1]": 4} {
		scenarios := testsupport.RequireValue(spec.ParseScenarios("test", []byte("scenarios: [{name: loss, faults: [{kind: host_loss, at: 1h, "+fault+"}]}]")))
		outcome := testsupport.RequireValue(rehearsal.Executor{}.Evaluate(t.Context(), fleet, parseChange(fleet, "services: [db], multiply: {cpu_cost: 0.99}"), &scenarios[0]))
		testsupport.AssertEqual(t, "pairs with "+fault, outcome.Verdict.Replicates, expected)
	}
}
