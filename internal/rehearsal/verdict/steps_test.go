package verdict_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func newPush(service, key, value string) snapshot.Push {
	return snapshot.Push{Service: service, Edit: spec.Edit{Set: spec.Settings{key: spec.Value(value)}}}
}

func TestAStepWithoutAMeasurableEffectCountsWithEarlierStepsOfItsKey(t *testing.T) {
	fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 12, CPU: 0.65}, "")
	pushed := deriveFleet(fleet, snapshot.Mix{Pushes: []snapshot.Push{newPush("db", "cpu_cost", "1.15"), newPush("db", "drain_time", "11s")}})
	for edit, isBlocked := range map[string]bool{"cpu_cost: 1.15001": true, "cpu_cost: 1.14999": false, "drain_time: 12s": false} {
		change := parseChange(pushed, "services: [db], set: {"+edit+"}")
		result := rehearseChange(t, pushed, change, "surge-fleet")
		testsupport.AssertEqual(t, "failure of "+edit, len(result.failed) > 0 && result.hasNote(verdict.NoteEarlierSteps), isBlocked)
		change.Accept = result.SuggestedAccept
		testsupport.AssertEqual(t, "failures with the suggested accept", len(rehearseChange(t, pushed, change, "surge-fleet").failed), 0)
	}
}

func TestStepsThatLowerTheLargestSizeDoNotLowerTheRamp(t *testing.T) {
	fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 12, CPU: 0.3},
		"services: {db: {autoscaler.enabled: true, autoscaler.max_hosts: 24, autoscaler.target_cpu: 0.5}}")
	for limit := 24; limit > 12; limit-- {
		pushed := deriveFleet(fleet, snapshot.Mix{Pushes: []snapshot.Push{newPush("db", "autoscaler.max_hosts", fmt.Sprint(limit))}})
		change := parseChange(pushed, fmt.Sprintf("services: [db], set: {autoscaler.max_hosts: %d}", limit-1))
		if len(rehearseChange(t, pushed, change, "changed-load-ramp").failed) > 0 {
			testsupport.AssertEqual(t, "failure of the first step", limit == 24, false)
			return
		}
	}
	t.Error("every step from 24 hosts to 12 passes")
}

func TestStepsOfDifferentCallersAddUpInTheirCallee(t *testing.T) {
	callers, _ := listServices("caller", 60, 2, 0.1)
	description := snapshottest.Fleet{Services: append(callers, snapshottest.Service{Name: "db", HostCount: 12, CPU: 0.65})}
	var pushes []snapshot.Push
	for _, caller := range callers {
		description.Calls = append(description.Calls, snapshottest.Call{Caller: caller.Name, Callee: "db", Share: 1.0 / 61})
		pushes = append(pushes, newPush(caller.Name, "call_factor", "1.2"))
	}
	fleet := newStatedFleet(t, description)
	for pushCount, failureCount := range map[int]int{0: 0, len(pushes) - 1: 1} {
		pushed := deriveFleet(fleet, snapshot.Mix{Pushes: pushes[:pushCount]})
		result := rehearseChange(t, pushed, parseChange(pushed, "services: [caller59], set: {call_factor: 1.2}"), "surge-fleet")
		testsupport.AssertEqual(t, fmt.Sprint("failures after ", pushCount, " pushes"), len(result.failed), failureCount)
	}
}

func TestARecordingOfAPushedSizeDoesNotMoveTheBaselineAtOnce(t *testing.T) {
	const appliedSample = 600
	fleet := newCallerFleet(t, idleService, snapshottest.Service{
		HostCount: 120, GetMembership: func(slot int) (int, int) { return 0, []int{lastSample, appliedSample - 1}[slot/90] },
		GetCPU: func(_ int, at time.Duration) float64 {
			return []float64{0.4, 0.4 * 120 / 90}[at/(appliedSample*30*time.Second)]
		},
	}, "")
	push := newPush("db", "replicas", "90")
	push.AppliedUnixMilli = fleet.Snapshot.SampleTime(appliedSample).UnixMilli()
	pushed := deriveFleet(fleet, snapshot.Mix{Pushes: []snapshot.Push{push}})
	result := rehearseChange(t, pushed, parseChange(pushed, "services: [db], set: {replicas: 89}"), "surge-entry-points")
	testsupport.AssertEqual(t, "failures of a further cut", len(result.failed), 1)
	result = rehearseChange(t, pushed, parseChange(pushed, "services: [db], set: {cpu_cost: 1.001}"), "surge-entry-points")
	testsupport.AssertEqual(t, "failure with earlier steps", len(result.failed) > 0 && result.hasNote(verdict.NoteEarlierSteps), true)
}

func TestAPassedCutOfTheSizeDoesNotBlockVersions(t *testing.T) {
	fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 12, CPU: 0.15}, "services: {db: {replicas: 12}}")
	pushed := deriveFleet(fleet, snapshot.Mix{Pushes: []snapshot.Push{newPush("db", "replicas", "9")}})
	testsupport.AssertEqual(t, "failures", len(rehearseChange(t, pushed, parseChange(pushed, "services: [db], set: {image: v2}"), "changed-load-ramp").failed), 0)
}

func TestAnOpaqueKeyHidesNoStepBesideIt(t *testing.T) {
	fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 12, CPU: 0.65}, "")
	pushed := derivePushes(fleet, newPush("db", "cpu_cost", "1.15"))
	for edits, isBlocked := range map[string]bool{
		"{services: [db], set: {cpu_cost: 1.151}}, {services: [web], set: {image: v2}}":     true,
		"{services: [db, web], set: {image: v2}}, {services: [db], set: {cpu_cost: 1.151}}": true,
		"{services: [db, web], set: {image: v2}}, {services: [db], set: {drain_time: 4m}}":  false,
		"{services: [db, web], set: {image: v2}}":                                           false,
	} {
		change := parseChange(pushed, "envelope: {cpu_cost: 1.001}, edits: ["+edits+"]")
		result := rehearseChange(t, pushed, change, "surge-fleet")
		testsupport.AssertEqual(t, "failure and note of "+edits, [2]bool{len(result.failed) > 0, result.hasNote(verdict.NoteEarlierSteps)}, [2]bool{isBlocked, isBlocked})
		change.Accept = result.SuggestedAccept
		testsupport.AssertEqual(t, "failures with the suggested accept", len(rehearseChange(t, pushed, change, "surge-fleet").failed), 0)
	}
}

func TestABaselineMayOverrideTheEffectOfOneOfItsKeys(t *testing.T) {
	fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 12, CPU: 0.65},
		`keys: {cache: {effects: {cpu_cost: value, startup_time: "duration('20s')"}}}`+"\nservices: {db: {cache: 1}}")
	for accepted, isBlocked := range map[spec.Value]bool{"1.01": true, "1.1499": false} {
		earlier := newPush("db", "startup_time", "25s")
		earlier.Baseline.Set = spec.Settings{"cache": accepted, "startup_time": "25s"}
		pushed := derivePushes(fleet, newPush("db", "cache", "1.15"), earlier)
		result := rehearseChange(t, pushed, parseChange(pushed, "services: [db], set: {cpu_cost: 1.001}"), "surge-fleet")
		testsupport.AssertEqual(t, "failure with the baseline "+string(accepted), len(result.failed) > 0, isBlocked)
	}
}

func TestABaselineKeepsAGivenOverrideOfAnEffect(t *testing.T) {
	for _, defaultSize := range []string{"95", "200"} {
		fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 120, CPU: 0.65}, "keys: {size: {effects: {replicas: value}}}\nservices: {db: {replicas: 120}}")
		description := fleet.Snapshot.Fleet
		description.Config.Defaults["size"] = spec.Value(defaultSize)
		description.Config.Services["web"] = spec.Settings{"replicas": "12"}
		fleet = testsupport.RequireValue(rehearsal.NewFleet(testsupport.RequireValue(snapshot.New(description, nil))))
		for _, size := range []int{120, 104} {
			pushed := derivePushes(fleet, newPush("db", "size", fmt.Sprint(size)))
			result := rehearseChange(t, pushed, parseChange(pushed, fmt.Sprintf("services: [db], set: {size: %d}", size-1)), "surge-fleet")
			testsupport.AssertEqual(t, fmt.Sprint("failure of a cut from ", size, " with the default ", defaultSize), len(result.failed) > 0, size < 120)
		}
	}
}

func TestAStageIsChargedWithConcurrentSteps(t *testing.T) {
	fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 12, CPU: 0.65}, "")
	for _, test := range []struct {
		earlier, step           snapshot.Push
		isConcurrent, isBlocked bool
	}{
		{newPush("db", "cpu_cost", "1.08"), newPush("web", "call_factor", "1.04"), true, true},
		{newPush("web", "call_factor", "1.15"), newPush("db", "cpu_cost", "1.003"), true, true},
		{newPush("db", "cpu_cost", "1.08"), newPush("web", "call_factor", "1.04"), false, false},
		{newPush("db", "cpu_cost", "1.001"), newPush("web", "call_factor", "1.04"), true, false},
		{newPush("db", "cpu_cost", "2"), newPush("db", "cpu_cost", "1.2"), true, false},
	} {
		test.earlier.IsConcurrent = test.isConcurrent
		for index := range 6 {
			test.step.Hosts = append(test.step.Hosts, fmt.Sprintf("%s-%04d", test.step.Service, index))
		}
		staged := deriveFleet(fleet, snapshot.Mix{Pushes: []snapshot.Push{test.earlier}, Stage: []snapshot.Push{test.step}, LacksApproval: true})
		result := rehearseChange(t, staged, spec.NewChange(spec.ServiceSet{Names: []string{test.step.Service}}, test.step.Edit), "steady-state", "surge-fleet")
		testsupport.AssertEqual(t, fmt.Sprint("failure of ", test.step.Set, " after ", test.earlier.Set), len(result.failed) > 0, test.isBlocked)
	}
}

func TestHarmAtTheRecordedLoadFailsAStageWithoutAnApproval(t *testing.T) {
	built, _, err := snapshot.Build(t.Context(), "testdata/tipping-point")
	testsupport.RequireNoError(t, err)
	for _, lacksApproval := range []bool{false, true} {
		staged := deriveFleet(testsupport.RequireValue(rehearsal.NewFleet(built)), snapshot.Mix{Stage: []snapshot.Push{{Service: "s2"}}, LacksApproval: lacksApproval})
		result := rehearseChange(t, staged, parseChange(staged, "services: [s2], multiply: {call_factor: 1.3}"), "zone-loss-1")
		testsupport.AssertEqual(t, "failure", len(result.failed) > 0 && result.hasNote(verdict.NoteNeedsApproval), lacksApproval)
	}
}

func TestStepsWithoutAMeasurableEffectAddUpAcrossKeys(t *testing.T) {
	fleet := newStatedFleet(t, snapshottest.Fleet{Services: []snapshottest.Service{{Name: "db", HostCount: 12, CPU: 0.65}}})
	for size, isBlocked := range map[string]bool{"12": false, "11": true} {
		pushed := derivePushes(fleet, newPush("db", "replicas", size), newPush("db", "cpu_cost", "1.005"))
		result := rehearseChange(t, pushed, parseChange(pushed, "services: [db], set: {cpu_cost: 1.005001}"), "surge-fleet")
		testsupport.AssertEqual(t, "failure after the size "+size, len(result.failed) > 0, isBlocked)
	}
}

func TestStepsWithoutAMeasurableEffectAddUpWithAnEffectKey(t *testing.T) {
	fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 12, CPU: 0.65}, "keys: {weight: {effects: {cpu_cost: value}}}")
	for weight, isBlocked := range map[string]bool{"1.001": false, "1.08": true} {
		pushed := derivePushes(fleet, newPush("db", "weight", weight), newPush("db", "cpu_cost", "1.02"))
		result := rehearseChange(t, pushed, parseChange(pushed, "services: [db], set: {cpu_cost: 1.02001}"), "surge-fleet")
		testsupport.AssertEqual(t, "failure after the weight "+weight, len(result.failed) > 0, isBlocked)
	}
}

func TestTheFixOfOneServiceHidesNoStepOfAnother(t *testing.T) {
	fleet := newStatedFleet(t, snapshottest.Fleet{Services: []snapshottest.Service{{Name: "batch", HostCount: 4, CPU: 0.5}, {Name: "db", HostCount: 12, CPU: 0.65}}})
	pushed := derivePushes(fleet, newPush("batch", "cpu_cost", "3"), newPush("db", "cpu_cost", "1.08"))
	for step, isBlocked := range map[string]bool{"1.09": true, "1.07": false} {
		change := parseChange(pushed, "edits: [{services: [batch], set: {cpu_cost: 2.5}}, {services: [db], set: {cpu_cost: "+step+"}}]")
		testsupport.AssertEqual(t, "failure of the step to "+step, len(rehearseChange(t, pushed, change, "surge-fleet").failed) > 0, isBlocked)
	}
}

func TestAStageRemovesAtMostAsManyHostsAsItHas(t *testing.T) {
	for limitKey, config := range map[string]string{"replicas": "replicas: 24", "autoscaler.max_hosts": "autoscaler.enabled: true, autoscaler.target_cpu: 0.45"} {
		fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 24, CPU: 0.45}, "services: {db: {"+config+"}}")
		for _, test := range []struct {
			cost      string
			hostCount int
			isBlocked bool
		}{{", cpu_cost: 0.3", 1, false}, {", cpu_cost: 0.3", 15, false}, {"", 1, false}, {"", 23, true}, {", cpu_cost: 0.99", 24, true}} {
			stage := newPush("db", limitKey, "9")
			for index := range test.hostCount {
				stage.Hosts = append(stage.Hosts, fmt.Sprintf("db-%04d", index))
			}
			staged := deriveFleet(fleet, snapshot.Mix{Stage: []snapshot.Push{stage}})
			result := rehearseChange(t, staged, parseChange(staged, "services: [db], set: {"+limitKey+": 9"+test.cost+"}"), "steady-state")
			testsupport.AssertEqual(t, fmt.Sprint("failure with ", limitKey, test), len(result.failed) > 0, test.isBlocked)
		}
	}
}

func TestEarlierStepsAreNotChargedWithRestoredTraffic(t *testing.T) {
	fleet := newStatedFleet(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "api", HostCount: 6, CPU: 0.2}, {Name: "db", HostCount: 6, CPU: 0.7}, {Name: "web", HostCount: 6, CPU: 0.6}},
		Calls:    []snapshottest.Call{{Caller: "web", Callee: "db", Share: 0.9}, {Caller: "api", Callee: "db", Share: 0.1}},
	})
	pushed := derivePushes(fleet, newPush("web", "cpu_cost", "0.7"))
	result := rehearseChange(t, pushed, parseChange(pushed, "services: [web], set: {cpu_cost: 0.69}"), "surge-entry-points", "changed-surge")
	testsupport.AssertEqual(t, "failures", len(result.failed), 0)
}

func TestAnEarlierReductionOfCallsHidesNoStepOfTheCallee(t *testing.T) {
	fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 12, CPU: 0.65 / 0.8}, "")
	pushed := derivePushes(fleet, newPush("db", "cpu_cost", "1.15"), newPush("web", "call_factor", "0.8"))
	for edits, isBlocked := range map[string]bool{
		"{services: [db], set: {cpu_cost: 1.151}}":                                           true,
		"{services: [db], set: {cpu_cost: 1.151}}, {services: [web], set: {cpu_cost: 0.99}}": true,
		"{services: [db], set: {cpu_cost: 1.149}}":                                           false,
	} {
		result := rehearseChange(t, pushed, parseChange(pushed, "edits: ["+edits+"]"), "surge-fleet")
		testsupport.AssertEqual(t, "failure and note of "+edits, [2]bool{len(result.failed) > 0, result.hasNote(verdict.NoteEarlierSteps)}, [2]bool{isBlocked, isBlocked})
	}
}

// Each step adds less than 1/32 to the load of db.
func TestAnEarlierReductionOfCallsInAMiddleTierHidesNoStepOfItsCaller(t *testing.T) {
	recorded := newStatedFleet(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "front", HostCount: 6, CPU: 0.05}, {Name: "api", HostCount: 6, CPU: 0.05}, {Name: "db", HostCount: 12, CPU: 0.8}},
		Calls:    []snapshottest.Call{{Caller: "front", Callee: "api", Share: 1}, {Caller: "api", Callee: "db", Share: 1}},
	})
	isBlocked := func(currentPercent, nextPercent int) bool {
		fleet := derivePushes(recorded, newPush("api", "call_factor", "0.7"), newPush("front", "call_factor", fmt.Sprint(float64(currentPercent)/100)))
		return !passesWithoutApproval(t, fleet, fmt.Sprint("services: [front], set: {call_factor: ", float64(nextPercent)/100, "}"), "surge-fleet")
	}
	percent := 100
	for percent < 160 && !isBlocked(percent, percent+2) {
		percent += 2
	}
	if isBlocked(100, percent) {
		t.Errorf("steps reach a call_factor of %d%%, which is blocked as one change", percent)
	}
}

func TestStepsOfAPlatformKeyAddUpBesideOtherPushes(t *testing.T) {
	recorded := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 9, CPU: 0.2},
		"services: {db: {autoscaler.enabled: true, autoscaler.min_hosts: 9, autoscaler.max_hosts: 18, autoscaler.target_cpu: 0.7}}")
	accepted := newPush("web", "drain_time", "11s")
	accepted.IsAccepted = true
	for name, other := range map[string]snapshot.Push{"a reduction of calls": newPush("web", "call_factor", "0.99"), "a running accept": accepted} {
		for baseline, failureCount := range map[spec.Value]int{"4m": 1, "40m": 0} {
			earlier := newPush("", "platform.provision_time", "40m")
			earlier.Baseline.Set = spec.Settings{"platform.provision_time": baseline}
			fleet := derivePushes(recorded, earlier, other)
			change := parseChange(fleet, "services: all, set: {platform.provision_time: 40m10s}")
			evaluation := testsupport.RequireValue(verdict.NewEvaluation(fleet.Prepared, scenario.NewResolver(&fleet.Snapshot.Fleet), change, &spec.Scenario{Name: "steady"}))
			kind := map[bool]verdict.PairKind{false: verdict.PairLocalBaseline, true: verdict.PairBaseline}[other.IsAccepted]
			if restored := evaluation.NewRequest(verdict.PairKey{Kind: kind}).Run.Change.GetEdit("", ""); failureCount > 0 {
				testsupport.AssertEqual(t, "reference beside "+name, restored.Set["platform.provision_time"], baseline)
			}
			testsupport.AssertEqual(t, fmt.Sprint("failures beside ", name, " with the baseline ", baseline), len(rehearseChange(t, fleet, change, "changed-load-ramp").failed), failureCount)
		}
	}
}

func TestAnAcceptCoversTheLoadOfACallersEarlierPush(t *testing.T) {
	recorded := newStatedFleet(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "cache", HostCount: 12, CPU: 0.66}, {Name: "db", HostCount: 12, CPU: 0.6}, {Name: "web", HostCount: 12, CPU: 0.1}},
		Calls:    []snapshottest.Call{{Caller: "web", Callee: "db", Share: 1}, {Caller: "web", Callee: "cache", Share: 1, Kind: snapshot.CallSoft}},
	})
	for name, test := range map[string]struct {
		acceptedFactor      spec.Ratio
		factor, cost, edits string
		isBlocked           bool
	}{
		"no stored calls":            {0, "1.1", "1.15", "[db], set: {cpu_cost: 1.1502}", true},
		"a small step":               {110, "1.1", "1.15", "[db], set: {cpu_cost: 1.1502}", false},
		"many small steps":           {110, "1.1", "1.25", "[db], set: {cpu_cost: 1.2502}", true},
		"a later push of the caller": {110, "1.2", "1.15", "[db], set: {cpu_cost: 1.1502}", true},
		"steps after fewer calls":    {120, "1.1", "1.23", "[db], set: {cpu_cost: 1.2302}", true},
		"another callee":             {110, "1.1", "1.15", "[cache], set: {cpu_cost: 1.0002}", true},
	} {
		accepted := newPush("db", "cpu_cost", test.cost)
		accepted.Baseline = newPush("db", "cpu_cost", "1.15").Edit
		if test.acceptedFactor > 0 {
			accepted.AcceptedCallFactors = map[string]spec.Ratio{"web": test.acceptedFactor * spec.One / 100}
		}
		fleet := derivePushes(recorded, newPush("web", "call_factor", test.factor), accepted)
		testsupport.AssertEqual(t, "block with "+name, !passesWithoutApproval(t, fleet, "services: "+test.edits, "surge-fleet"), test.isBlocked)
	}
}
