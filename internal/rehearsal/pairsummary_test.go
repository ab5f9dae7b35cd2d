package rehearsal

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// The control fails over 2% of the requests, so the changed service has only the fixed margin.
func TestAListedPairHasTheScoreOfAViolationBeyondAnAbsoluteLimit(t *testing.T) {
	fleet := testsupport.RequireValue(NewFleet(snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "web", HostCount: 40, CPU: 0.8}}, ConfigYAML: "defaults: {autoscaler.enabled: false}",
	})))
	surge := spec.Fault{Kind: spec.FaultTrafficSurge, Factor: 2 * spec.One, At: 50 * spec.Minute, Duration: 120 * spec.Minute}
	change := testsupport.RequireValue(spec.ParseChange("change", []byte("{services: [web], multiply: {cpu_cost: 1.02}}")))
	outcome := testsupport.RequireValue(Executor{}.Evaluate(t.Context(), fleet, &change, &spec.Scenario{Name: "surge", Faults: []spec.Fault{surge}}))
	testsupport.AssertEqual(t, "result", outcome.Verdict.Result, verdict.Fail)
	if !slices.ContainsFunc(outcome.Pairs, func(pair verdict.PairSummary) bool { return pair.Score >= outcome.Verdict.Estimate.Mean }) {
		t.Errorf("the pairs are %+v: expected one with at least the mean score %v", outcome.Pairs, outcome.Verdict.Estimate.Mean)
	}
}
