package verdict

import (
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestAChangeNeedsNoApprovalOfHarmThatItOnlyInherits(t *testing.T) {
	const changed, bystander, caller, margin = 0, 1, 2, spec.One / 1000
	parseChange := func(text string) *spec.Change {
		return new(testsupport.RequireValue(spec.ParseChange("change", []byte(text))))
	}
	recording := snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "api", HostCount: 3, CPU: 0.3}, {Name: "db", HostCount: 3, CPU: 0.3}, {Name: "web", HostCount: 3, CPU: 0.3}},
		Calls:    []snapshottest.Call{{Caller: "web", Callee: "api", Share: 1}},
	})
	prepared := testsupport.RequireValue(model.Prepare(snapshottest.CommitChange(t, recording, parseChange("{services: [db], set: {cpu_cost: 1.1}}"))))
	source := testsupport.RequireValue(spec.SelectScenarios(scenario.ListBuiltIn(), []string{"surge-fleet"}))[0]
	// The earlier pushes add 16 margins to one pair in inheritedPeriod, and the change a tenth of a margin to stepCount pairs.
	for _, test := range []struct {
		name                                              string
		victim, stepCount, approvalCount, inheritedPeriod int
		expected                                          Result
	}{
		{"a difference in one pair", bystander, 1, 0, 7, Pass},
		{"a difference in most pairs", bystander, 20, 1, 7, Pass},
		{"harm near the margin", bystander, 1, 1, 11, Pass},
		{"the changed service", changed, 1, 1, 7, Pass},
		{"its caller", caller, 1, 1, 7, Pass},
		{"severe harm", bystander, 1, 0, 3, Fail},
	} {
		e := testsupport.RequireValue(NewEvaluation(prepared, scenario.NewResolver(&prepared.Snapshot.Fleet), parseChange("{services: [api], set: {cpu_cost: 1.01}}"), &source))
		for needed := e.advanceTrials().needed; len(needed) > 0; needed = e.advanceTrials().needed {
			for _, key := range needed {
				m := Measurement{Subject: Subject{test.victim, CheckFailedRequests}, Margin: margin, ChangedMargin: margin}
				if key.Kind == PairBaseline && key.Replicate%test.inheritedPeriod == 0 {
					m.Control = 16 * margin
				} else if key.Kind == PairChange && key.Replicate < test.stepCount {
					m.Candidate = margin / 10
				}
				e.Add(PairRequest{Key: key}, &PairResult{Measurements: []Measurement{m}})
			}
		}
		testsupport.AssertEqual(t, "result for "+test.name, e.stepTrials[0].test.result, test.expected)
		testsupport.AssertEqual(t, "approvals for "+test.name, len(e.listApprovalTrials()), test.approvalCount)
	}
}
