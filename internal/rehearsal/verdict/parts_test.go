package verdict_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/explain"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

const displacedCalleeErrors = "edits: [{services: [api], set: {max_retries: 0}}, {services: [front], multiply: {cpu_cost: 0.99}}]"

// newChainFleet returns a fleet in which front calls api, and api calls db.
func newChainFleet(t *testing.T) *rehearsal.Fleet {
	t.Helper()
	return newStatedFleet(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "front", HostCount: 4, CPU: 0.1}, {Name: "api", HostCount: 6, CPU: 0.2}, {Name: "db", HostCount: 4, CPU: 0.1}},
		Calls:    []snapshottest.Call{{Caller: "front", Callee: "api", Share: 1}, {Caller: "api", Callee: "db", Share: 1}},
	})
}

func TestAnEditOfACallerDoesNotClearTheFaultsOfAPart(t *testing.T) {
	fleet := newChainFleet(t)
	result := rehearseChange(t, fleet, parseChange(fleet, displacedCalleeErrors), "callee-errors")
	testsupport.AssertEqual(t, "failure and note", [2]bool{len(result.failed) == 1, result.hasNote(verdict.NoteFaultsOfPart)}, [2]bool{true, true})
}

func TestExplainAndReplayHaveTheFaultsOfTheFailedPart(t *testing.T) {
	fleet := newChainFleet(t)
	subject := &explain.Subject{
		Fleet: fleet, Change: parseChange(fleet, displacedCalleeErrors),
		Scenario: &testsupport.RequireValue(spec.SelectScenarios(scenario.ListBuiltIn(), []string{"callee-errors"}))[0],
	}
	subject.Verdict = rehearseChange(t, fleet, subject.Change, "callee-errors").verdicts[0]
	run := testsupport.RequireValue(fleet.PlanPart(subject.Change, subject.Scenario, subject.Verdict.Part)).RunSpec
	db, _ := fleet.Snapshot.FindService("db")
	testsupport.AssertEqual(t, "services with errors", run.Faults[0].Services, []int{db})
	replay := testsupport.RequireValue(subject.Replay(t.Context(), explain.ReplayOptions{RepeatsPairs: true}))
	testsupport.AssertEqual(t, "verified", replay.Verified, true)
	explanation := testsupport.RequireValue(subject.Explain(t.Context(), subject.NewLocalAnalyzer(rehearsal.Executor{})))
	testsupport.AssertEqual(t, "necessary controllers", explanation.NecessaryControllers, []spec.ControllerName{})
	subject.Verdict.Part = 0
	testsupport.AssertEqual(t, "verified with the whole change's faults", testsupport.RequireValue(subject.Replay(t.Context(), explain.ReplayOptions{})).Verified, false)
}

func TestOtherVersionsDoNotDisplaceAServiceFromTheLoadRamp(t *testing.T) {
	services, names := listServices("app", 5, 6, 0.12)
	fleet := newStatedFleet(t, snapshottest.Fleet{Services: append(services, snapshottest.Service{Name: "db", HostCount: 9, CPU: 0.15})})
	change := parseChange(fleet, "edits: [{services: [db], multiply: {cpu_cost: 2}}, {services: "+names+", set: {image: v2, restart_waits_for_ready: true}}]")
	testsupport.AssertEqual(t, "failed scenarios", rehearseChange(t, fleet, change, "changed-load-ramp").failed, []string{"changed-load-ramp"})
}

func TestAReleaseOfFiftyServicesNeedsNoApprovalForItsParts(t *testing.T) {
	services, _ := listServices("app", 50, 3, 0.1)
	fleet := newStatedFleet(t, snapshottest.Fleet{Services: services})
	var edits []string
	for index, service := range services {
		edits = append(edits, fmt.Sprintf("{services: [%s], set: {cpu_cost: 0.9%02d}}", service.Name, index))
	}
	if result := rehearseChange(t, fleet, parseChange(fleet, "edits: ["+strings.Join(edits, ", ")+"]"), "changed-surge"); !result.isPlainPass() {
		t.Errorf("the failures are %v and the unverified keys %v; expected none", result.failed, result.Unverified)
	}
}

func TestMoreHostsHelpAServiceThroughTheLoadRamp(t *testing.T) {
	for hostCount, failureCount := range map[int]int{8: 1, 32: 0} {
		fleet := newStatedFleet(t, snapshottest.Fleet{Services: []snapshottest.Service{{Name: "db", HostCount: hostCount, CPU: 1.6 / float64(hostCount)}}})
		result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], set: {cpu_cost: 1.6}"), "changed-load-ramp")
		testsupport.AssertEqual(t, fmt.Sprintf("failures with %d hosts", hostCount), len(result.failed), failureCount)
	}
}

// newFrontendFleet returns a fleet in which six frontends load db, each through an API of its own if hasAPIs is true.
// Ten other entry points have more callees.
func newFrontendFleet(t *testing.T, databaseCPU float64, hasAPIs bool) *rehearsal.Fleet {
	t.Helper()
	frontends, _ := listServices("front", 6, 4, 0.08)
	others, _ := listServices("app", 10, 3, 0.05)
	description := snapshottest.Fleet{Services: slices.Concat(frontends, others, []snapshottest.Service{
		{Name: "db", HostCount: 12, CPU: databaseCPU}, {Name: "cache", HostCount: 3, CPU: 0.05}, {Name: "queue", HostCount: 3, CPU: 0.05},
	})}
	for _, other := range others {
		description.Calls = append(description.Calls,
			snapshottest.Call{Caller: other.Name, Callee: "cache", Share: 0.1}, snapshottest.Call{Caller: other.Name, Callee: "queue", Share: 0.1})
	}
	for _, frontend := range frontends {
		caller := frontend.Name
		if hasAPIs {
			caller += "-api"
			description.Services = append(description.Services, snapshottest.Service{Name: caller, HostCount: 4, CPU: 0.08})
			description.Calls = append(description.Calls, snapshottest.Call{Caller: frontend.Name, Callee: caller, Share: 1})
		}
		description.Calls = append(description.Calls, snapshottest.Call{Caller: caller, Callee: "db", Share: 0.166})
	}
	return newStatedFleet(t, description)
}

// pushFrontendCalls returns the fleet after pushes of a call_factor to all frontends but front5.
func pushFrontendCalls(fleet *rehearsal.Fleet, factor spec.Value) *rehearsal.Fleet {
	var pushes []snapshot.Push
	for index := range 5 {
		pushes = append(pushes, snapshot.Push{Service: fmt.Sprint("front", index), Edit: spec.Edit{Set: spec.Settings{"call_factor": factor}}})
	}
	return deriveFleet(fleet, snapshot.Mix{Pushes: pushes})
}

func TestStepsGetTheFaultsOfTheirSum(t *testing.T) {
	recorded := newFrontendFleet(t, 0.42, false)
	for fleet, failureCount := range map[*rehearsal.Fleet]int{recorded: 0, pushFrontendCalls(recorded, "1.25"): 1} {
		result := rehearseChange(t, fleet, parseChange(fleet, "services: [front5], set: {call_factor: 1.25}"), "changed-surge")
		testsupport.AssertEqual(t, fmt.Sprintf("failures after %d pushes", len(fleet.Snapshot.Mix.Pushes)), len(result.failed), failureCount)
	}
}

// The last step alone adds less than a margin.
func TestStepsAddUpThroughAMiddleTier(t *testing.T) {
	fleet := pushFrontendCalls(newFrontendFleet(t, 0.42, true), "1.8")
	result := rehearseChange(t, fleet, parseChange(fleet, "services: [front5], set: {call_factor: 1.01}"), "surge-fleet")
	testsupport.AssertEqual(t, "failure and note", [2]bool{len(result.failed) == 1, result.hasNote(verdict.NoteEarlierSteps)}, [2]bool{true, true})
}

func TestEntryPointsBeyondTheTenthGetTheirSurge(t *testing.T) {
	fleet := newFrontendFleet(t, 0.45, true)
	for edit, failureCount := range map[string]int{"replicas: 10": 1, "cpu_cost: 0.95": 0} {
		result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], set: {"+edit+"}"), "surge-entry-points")
		testsupport.AssertEqual(t, "failures of "+edit, len(result.failed), failureCount)
	}
}

func TestEveryServiceOfAnEditOfThirtyGetsItsOwnFaults(t *testing.T) {
	services, names := listServices("app", 30, 3, 0.01)
	services[0].CPU = 0.15 // No sample that is evenly spaced by size has the first service.
	fleet := newStatedFleet(t, snapshottest.Fleet{Services: services})
	result := rehearseChange(t, fleet, parseChange(fleet, "services: "+names+", multiply: {cpu_cost: 2}"), "changed-load-ramp")
	testsupport.AssertEqual(t, "failed scenarios", result.failed, []string{"changed-load-ramp"})
}

func TestOtherEditsDoNotHideTheJointHarmOfACallerAndItsCallee(t *testing.T) {
	services, names := listServices("app", 5, 6, 0.12)
	fleet := newStatedFleet(t, snapshottest.Fleet{
		Services: append(services, snapshottest.Service{Name: "db", HostCount: 9, CPU: 0.05}, snapshottest.Service{Name: "front", HostCount: 9, CPU: 0.02}),
		Calls:    []snapshottest.Call{{Caller: "front", Callee: "db", Share: 1}},
	})
	for _, other := range []string{"image: v2, restart_waits_for_ready: true", "image: v2, restart_waits_for_ready: true, cpu_cost: 1.1", "cpu_cost: 0.8"} {
		change := parseChange(fleet, "edits: [{services: [db], multiply: {cpu_cost: 1.15}}, {services: [front], set: {call_factor: 3}}, {services: "+names+", set: {"+other+"}}]")
		testsupport.AssertEqual(t, "failed scenarios beside "+other, rehearseChange(t, fleet, change, "changed-load-ramp").failed, []string{"changed-load-ramp"})
	}
}

func TestOtherVersionsDoNotHideTheHarmOfAPlatformKey(t *testing.T) {
	services, names := listServices("app", 5, 3, 0.05)
	fleet := newStatedFleet(t, snapshottest.Fleet{Services: append(services, snapshottest.Service{Name: "db", HostCount: 9, CPU: 0.2})})
	autoscaler := spec.Settings{"autoscaler.enabled": "true", "autoscaler.min_hosts": "9", "autoscaler.max_hosts": "18", "autoscaler.target_cpu": "0.7"}
	fleet = deriveFleet(fleet, snapshot.Mix{Pushes: []snapshot.Push{{Service: "db", Edit: spec.Edit{Set: autoscaler}, Baseline: spec.Edit{Set: autoscaler}}}})
	change := parseChange(fleet, "edits: [{services: all, set: {platform.provision_time: 3h}}, {services: "+names+", set: {image: v2, restart_waits_for_ready: true}}]")
	result := rehearseChange(t, fleet, change, "changed-load-ramp")
	testsupport.AssertEqual(t, "failure and note", [2]bool{len(result.failed) == 1, result.hasNote(verdict.NoteFaultsOfPart)}, [2]bool{true, true})
}

func TestOtherVersionsDoNotHideTheJointHarmOfAPlatformKeyAndAnEdit(t *testing.T) {
	services, names := listServices("app", 5, 3, 0.05)
	fleet := newStatedFleet(t, snapshottest.Fleet{Services: append(services, snapshottest.Service{Name: "db", HostCount: 9, CPU: 0.1})})
	autoscaler := spec.Settings{"autoscaler.enabled": "true", "autoscaler.min_hosts": "9", "autoscaler.max_hosts": "18", "autoscaler.target_cpu": "0.7"}
	fleet = deriveFleet(fleet, snapshot.Mix{Pushes: []snapshot.Push{{Service: "db", Edit: spec.Edit{Set: autoscaler}, Baseline: spec.Edit{Set: autoscaler}}}})
	const platformEdit, costEdit = "{services: all, set: {platform.provision_time: 3h}}, ", "{services: [db], multiply: {cpu_cost: 1.5}}, "
	for edits, failureCount := range map[string]int{platformEdit: 0, costEdit: 0, platformEdit + costEdit: 1} {
		change := parseChange(fleet, "edits: ["+edits+"{services: "+names+", set: {image: v2, restart_waits_for_ready: true}}]")
		testsupport.AssertEqual(t, "failures of "+edits, len(rehearseChange(t, fleet, change, "changed-load-ramp").failed), failureCount)
	}
}

func TestTwoEditsGetTheirOwnFaultsBesideOthers(t *testing.T) {
	// The larger fleet has more pairs of edits than get faults of their own.
	for _, test := range []struct {
		otherCount        int
		edits, otherValue string
	}{
		{5, "{services: [db], multiply: {cpu_cost: 1.15}}, {services: [front], multiply: {cpu_cost: 1.3}}", "queue_limit: %d"},
		{12, "{services: [db], multiply: {cpu_cost: 1.15}}, {services: [front], multiply: {cpu_cost: 1.3}}", "queue_limit: %d"},
		{5, "{services: [db], set: {image: v2}}, {services: [front], set: {call_factor: 3}}", "image: v%d"},
		{5, "{services: [db], multiply: {cpu_cost: 1.15}}, {services: [front], set: {image: v2}}", "image: v%d"},
	} {
		otherCount, edits := test.otherCount, test.edits
		services, _ := listServices("app", otherCount, 3, 0.05)
		fleet := newStatedFleet(t, snapshottest.Fleet{
			Services: append(services, snapshottest.Service{Name: "db", HostCount: 9, CPU: 0.05}, snapshottest.Service{Name: "front", HostCount: 9, CPU: 0.02}),
			Calls:    []snapshottest.Call{{Caller: "front", Callee: "db", Share: 1}},
		})
		newEvaluation := func(edits string) *verdict.Evaluation {
			source := &testsupport.RequireValue(spec.SelectScenarios(scenario.ListBuiltIn(), []string{"changed-surge"}))[0]
			return testsupport.RequireValue(verdict.NewEvaluation(fleet.Prepared, scenario.NewResolver(&fleet.Snapshot.Fleet), parseChange(fleet, "edits: ["+edits+"]"), source))
		}
		expected := newEvaluation(edits).NewRequest(verdict.PairKey{}).Run.Faults
		for index, service := range services {
			edits += fmt.Sprintf(", {services: [%s], set: {"+test.otherValue+"}}", service.Name, 1000+index)
		}
		whole, hasFaults := newEvaluation(edits), false
		for number := 1; !hasFaults; number++ {
			part, err := whole.SelectPart(number)
			if err != nil {
				t.Fatalf("no part has the faults of %s beside %d other edits", test.edits, otherCount)
			}
			hasFaults = reflect.DeepEqual(part.NewRequest(verdict.PairKey{}).Run.Faults, expected)
		}
	}
}
