// Package machines_test checks that each loop of shared machines emerges from the general fleet model.
package machines_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/explain"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

// The change of each loop violates check in service, and its explanation has an event of the kind action.
var loops = []struct {
	directory, service string
	check              verdict.Check
	action             string
}{
	{"consolidation", "billing", verdict.CheckErrorSpike, "node_autoscaler.evict"},
	{"blocked-maintenance", "ledger", verdict.CheckChurn, "platform.drain_blocked"},
	{"surge-during-reimage", "web", verdict.CheckFailedRequests, "platform.pending"},
}

// loadSubject returns the verdict of a change file in the example's own scenario.
func loadSubject(t *testing.T, directory, file string) *explain.Subject {
	built, _, err := snapshot.Build(t.Context(), directory)
	testsupport.RequireNoError(t, err)
	subject := &explain.Subject{
		Fleet: testsupport.RequireValue(rehearsal.NewFleet(built)), Change: new(testsupport.RequireValue(spec.LoadChange(filepath.Join(directory, file)))),
		Scenario: &testsupport.RequireValue(spec.LoadScenarios(filepath.Join(directory, "scenario.yaml")))[0],
	}
	subject.Verdict = evaluateScenario(t, subject.Fleet, subject.Change, *subject.Scenario)
	return subject
}

func evaluateScenario(t *testing.T, fleet *rehearsal.Fleet, change *spec.Change, source spec.Scenario) verdict.Verdict {
	return testsupport.RequireValue(rehearsal.ReferenceExecutor.Evaluate(t.Context(), fleet, change, &source)).Verdict
}

func TestChangeFailsAndItsFixPasses(t *testing.T) {
	for _, loop := range loops {
		t.Run(loop.directory, func(t *testing.T) {
			subject := loadSubject(t, loop.directory, "change.yaml")
			if !slices.ContainsFunc(subject.Verdict.Violations, func(v verdict.Violation) bool { return v.Check == loop.check && v.Service == loop.service }) {
				t.Errorf("violations are %+v: expected %s in %s", subject.Verdict.Violations, loop.check, loop.service)
			}
			explanation := testsupport.RequireValue(subject.Explain(t.Context(), subject.NewLocalAnalyzer(rehearsal.ReferenceExecutor)))
			if !slices.ContainsFunc(explanation.Timeline, func(event explain.Event) bool { return event.Kind == loop.action }) {
				t.Errorf("the timeline is %+v: expected %s", explanation.Timeline, loop.action)
			}
			if isNecessary := slices.Contains(explanation.NecessaryControllers, spec.NodeAutoscaler); isNecessary != (loop.directory != "blocked-maintenance") {
				t.Errorf("the necessary controllers are %v", explanation.NecessaryControllers)
			}
			if fixed := loadSubject(t, loop.directory, "fix.yaml").Verdict; fixed.Result != verdict.Pass {
				t.Errorf("the fix has the violations %+v", fixed.Violations)
			}
		})
	}
}

func TestSurgeNeedsTheReimageToDoHarm(t *testing.T) {
	subject := loadSubject(t, "surge-during-reimage", "change.yaml")
	subject.Scenario.Faults = subject.Scenario.Faults[1:]
	if result := evaluateScenario(t, subject.Fleet, subject.Change, *subject.Scenario); result.Result != verdict.Pass {
		t.Errorf("the surge alone has the violations %+v", result.Violations)
	}
}

func failsBuiltInScenario(t *testing.T, fleet *rehearsal.Fleet, change *spec.Change) bool {
	return slices.ContainsFunc(scenario.ListBuiltIn(), func(builtIn spec.Scenario) bool {
		result := evaluateScenario(t, fleet, change, builtIn)
		if result.Result == verdict.Fail {
			t.Logf("%s fails with %+v", builtIn.Name, result.Violations[0])
		}
		return result.Result == verdict.Fail
	})
}

func TestBuiltInScenariosBlockEachChange(t *testing.T) {
	for _, loop := range loops {
		if subject := loadSubject(t, loop.directory, "change.yaml"); !failsBuiltInScenario(t, subject.Fleet, subject.Change) {
			t.Errorf("every built-in scenario passes the change of %s", loop.directory)
		}
	}
}

func TestBusyFleetDependsOnItsNodeAutoscaler(t *testing.T) {
	built := testsupport.RequireValue(generator.GenerateSnapshot(t.Context(), generator.Options{
		Profile: generator.ProfileBusy, HostCount: 600, MachineCount: 51, ServiceCount: 45, CallCount: 180, Seed: 1, End: time.Unix(1767614400, 0),
	}))
	change := testsupport.RequireValue(spec.ParseChange("change.yaml", []byte("services: all\nset: {node_autoscaler.enabled: false}")))
	if !failsBuiltInScenario(t, testsupport.RequireValue(rehearsal.NewFleet(built)), &change) {
		t.Error("every built-in scenario passes without the node autoscaler")
	}
}

func TestTheFirstInteractionOfADisabledNodeAutoscalerHasPendingInstances(t *testing.T) {
	built := testsupport.RequireValue(generator.GenerateSnapshot(t.Context(), generator.Options{
		Profile: generator.ProfileBusy, HostCount: 1200, MachineCount: 100, ServiceCount: 40, CallCount: 160, Seed: 77, End: time.Unix(1799565840, 0),
	}))
	change := testsupport.RequireValue(spec.ParseChange("change.yaml", []byte("services: all\nset: {node_autoscaler.enabled: false}")))
	zoneLoss := testsupport.RequireValue(spec.SelectScenarios(scenario.ListBuiltIn(), []string{"zone-loss-1"}))[0]
	interactions := evaluateScenario(t, testsupport.RequireValue(rehearsal.NewFleet(built)), &change, zoneLoss).Interactions
	if len(interactions) == 0 || !slices.Contains(interactions[0].Chain, "platform.pending") {
		t.Errorf("the interactions are %+v: expected platform.pending in the first", interactions)
	}
}
