package rehearsal

import (
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// The only surge comes early in the push, when small stages have reached few hosts.
func TestFittedStagesDoNotHideTheHarmOfAValue(t *testing.T) {
	fleet := testsupport.RequireValue(NewFleet(snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "web", HostCount: 200, CPU: 0.5}}, ConfigYAML: "defaults: {autoscaler.enabled: false}",
	})))
	surge := spec.Fault{Kind: spec.FaultTrafficSurge, Factor: spec.One * 3 / 2, At: 50 * spec.Minute, Duration: 10 * spec.Minute}
	scenarios := []spec.Scenario{{Name: "push-during-surge", Mode: spec.ModeStaged, Faults: []spec.Fault{surge}}}
	for fields, expected := range map[string]verdict.Result{"": verdict.Fail, "rollout: [{budget: 1, bake: 1h}, {budget: 1%}]": verdict.Pass} {
		change := testsupport.RequireValue(spec.ParseChange("change", []byte("{services: [web], multiply: {cpu_cost: 1.5}, "+fields+"}")))
		_, outcomes, err := Executor{}.FitAndRehearse(t.Context(), fleet, &change, scenarios, nil)
		testsupport.RequireNoError(t, err)
		testsupport.AssertEqual(t, "result with {"+fields+"}", outcomes[0].Verdict.Result, expected)
	}
}
