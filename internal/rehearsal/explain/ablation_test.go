package explain

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestAblationComparesAllOfManyViolations(t *testing.T) {
	var description snapshottest.Fleet
	for index := range 30 {
		description.Services = append(description.Services, snapshottest.Service{Name: fmt.Sprint("service", index), HostCount: 2, CPU: 0.3})
	}
	subject := &Subject{
		Fleet:    testsupport.RequireValue(rehearsal.NewFleet(snapshottest.New(t, description))),
		Change:   new(testsupport.RequireValue(spec.ParseChange("change.yaml", []byte("{services: all, set: {crash: always}}")))),
		Scenario: &spec.Scenario{Name: "steady-state"},
	}
	// Without repair there is no churn, but every service is still down.
	for check, removesFailure := range map[verdict.Check]bool{verdict.CheckChurn: true, verdict.CheckErrorSpike: false} {
		subject.Verdict.Violations = []verdict.Violation{{Check: check, Service: "service9"}}
		ablation := Ablation{Frozen: []spec.ControllerName{spec.Repair}}
		testsupport.RequireNoError(t, subject.EvaluateAblation(t.Context(), rehearsal.Executor{}, &ablation))
		testsupport.AssertEqual(t, fmt.Sprint("removal of ", check), ablation.RemovesFailure, removesFailure)
		testsupport.AssertEqual(t, "listed violations", len(ablation.Violations), 20)
	}
}
