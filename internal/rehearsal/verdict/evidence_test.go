package verdict_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// newCallerFleet returns a fleet in which web calls db.
func newCallerFleet(t *testing.T, web, db snapshottest.Service, configYAML string) *rehearsal.Fleet {
	t.Helper()
	web.Name, db.Name = "web", "db"
	return newStatedFleet(t, snapshottest.Fleet{
		Services: []snapshottest.Service{web, db}, Calls: []snapshottest.Call{{Caller: "web", Callee: "db", Share: 1}}, ConfigYAML: configYAML,
	})
}

func rehearseScenarios(t *testing.T, fleet *rehearsal.Fleet, change *spec.Change, scenariosYAML string) (result rehearsalResult) {
	t.Helper()
	scenarios := testsupport.RequireValue(spec.ParseScenarios("scenarios", []byte("scenarios: ["+scenariosYAML+"]")))
	for _, outcome := range testsupport.RequireValue(rehearsal.Executor{}.Rehearse(t.Context(), fleet, change, scenarios, nil)) {
		result.verdicts = append(result.verdicts, outcome.Verdict)
		if outcome.Verdict.Result == verdict.Fail {
			result.failed = append(result.failed, outcome.Verdict.Scenario)
		}
	}
	result.Assessment = verdict.Assess(result.verdicts)
	return result
}

var idleService = snapshottest.Service{HostCount: 12, CPU: 0.2, PeakMemory: 0.8}

func TestOnlyAFaultOnItsOwnServiceExercisesAKey(t *testing.T) {
	fleet := newCallerFleet(t, idleService, idleService, "")
	for service, isUnverified := range map[string]bool{"web": true, "db": false} {
		result := rehearseScenarios(t, fleet, parseChange(fleet, "services: [db], set: {repair.max_backoff: 4m}"),
			"{name: restart, faults: [{kind: mass_restart, services: ["+service+"], at: 1h}]}")
		testsupport.AssertEqual(t, "unverified with a fault on "+service, len(result.Unverified) > 0, isUnverified)
	}
}

func TestAnExcusedOutageOfACallerNeedsAnApproval(t *testing.T) {
	for reload, isPlainPass := range map[string]bool{"restart": false, "hot": true} {
		fleet := newCallerFleet(t, snapshottest.Service{HostCount: 1, CPU: 0.2}, idleService,
			"services: {web: {reload: "+reload+", startup_time: 3m, repair.startup_grace: 40m}}")
		result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], set: {replicas: 13}"), "no-fault")
		testsupport.AssertEqual(t, "plain pass with reload "+reload, result.isPlainPass(), isPlainPass)
	}
}

func TestALongBakeDoesNotHideALaterStage(t *testing.T) {
	fleet := newStatedFleet(t, snapshottest.Fleet{
		// Before hour 3, the load falls, which leaves room for any stage.
		Services: []snapshottest.Service{{Name: "web", HostCount: 12, GetCPU: func(_ int, at time.Duration) float64 {
			return []float64{0.85, 0.5}[at/(170*time.Minute)%2]
		}}},
		ConfigYAML: "keys: {banner: {inert: true}}\nservices: {web: {reload: restart, startup_time: 100s}}",
	})
	for _, bake := range []string{"5m", "6h"} {
		change := parseChange(fleet, "services: [web], set: {banner: new}, rollout: [{budget: 1, bake: "+bake+"}, {budget: 25%, bake: 2m}]")
		testsupport.AssertEqual(t, "failures after a bake of "+bake, len(rehearseChange(t, fleet, change, "no-fault").failed), 1)
	}
}

func TestAnotherEditDoesNotFailTheCrashContainmentOfAVersion(t *testing.T) {
	fleet := newCallerFleet(t, snapshottest.Service{HostCount: 24, CPU: 0.15}, idleService, "")
	change := parseChange(fleet, "edits: [{services: [db], set: {image: v2}}, {services: [web], set: {replicas: 25}}]")
	testsupport.AssertEqual(t, "failures", len(rehearseChange(t, fleet, change, "no-fault").failed), 0)
}

func TestAnUnfaithfulReplayMakesEveryEffectiveKeyUnverified(t *testing.T) {
	// The recording has 12 hosts, and the replay 24.
	fleet := newCallerFleet(t, idleService, idleService, "keys: {banner: {inert: true}}\nservices: {db: {replicas: 24}}")
	pushed := deriveFleet(fleet, snapshot.Mix{Pushes: []snapshot.Push{{Service: "db", Edit: spec.Edit{Set: spec.Settings{"banner": "new"}}}}})
	for _, fields := range []string{"services: [db], set: {image: v2}", "services: [db], multiply: {cpu_cost: 1.1}", "services: [web], multiply: {call_factor: 1.1}"} {
		for _, current := range []*rehearsal.Fleet{fleet, pushed} {
			if result := rehearseChange(t, current, parseChange(current, fields), "steady-state"); len(result.Unverified) == 0 {
				t.Errorf("{%s} needs no approval after %d pushes", fields, len(current.Snapshot.Mix.Pushes))
			}
		}
	}
}

func TestAPushedMemoryLimitCountsOnce(t *testing.T) {
	fleet := newCallerFleet(t, idleService, idleService, "")
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		pushed := deriveFleet(fleet, snapshot.Mix{Pushes: []snapshot.Push{{
			Service: "db", Edit: spec.Edit{Set: spec.Settings{"memory_limit": "0.625"}},
			AppliedUnixMilli: fleet.Snapshot.SampleTime(1 + random.IntN(lastSample)).UnixMilli(),
		}}})
		for factor, failureCount := range map[string]int{"1.2": 0, "1.3": 1} { // The peak is 80% of the limit.
			result := rehearseChange(t, pushed, parseChange(pushed, "services: [db], multiply: {memory_cost: "+factor+"}"), "steady-state")
			testsupport.AssertEqual(t, "failures of factor "+factor, len(result.failed), failureCount)
		}
	})
}

func TestStepsInAZoneAddUp(t *testing.T) {
	fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 1, CPU: 0.2}, "services: {db: {startup_time: 2m, repair.startup_grace: 2h}}")
	for _, zones := range [][]string{nil, {"east-1"}} {
		pushed := deriveFleet(fleet, snapshot.Mix{Pushes: []snapshot.Push{{Service: "db", Zones: zones, Edit: spec.Edit{Set: spec.Settings{"startup_time": "213s"}}}}})
		result := rehearseChange(t, pushed, parseChange(pushed, "services: [db], zones: [east-1], set: {startup_time: 234s}"), "changed-restart")
		testsupport.AssertEqual(t, fmt.Sprint("failures after a push to ", zones), len(result.failed), 1)
	}
}

func TestFaultsNearBothEndsOfTheRecordingGetAVerdict(t *testing.T) {
	fleet := newCallerFleet(t, idleService, idleService, "")
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		offset := time.Duration(1+random.IntN(9)) * time.Minute
		rehearseScenarios(t, fleet, parseChange(fleet, "services: [db], set: {startup_time: 100s}"), fmt.Sprintf(
			"{name: ends, vary: %t, faults: [{kind: mass_restart, at: %s}, {kind: mass_restart, at: %s}]}", random.IntN(2) == 0, offset, 6*time.Hour-offset))
	})
}

func TestEditsWithoutASingleMeaningAreRefused(t *testing.T) {
	fleet := newCallerFleet(t, idleService, idleService, "keys: {pool: {effects: {replicas: value}}}")
	for edits, isRefused := range map[string]bool{
		"{services: [db], zones: [east-1], set: {replicas: 0}}":                                      true,
		"{services: [db], zones: [east-1], set: {pool: 1}}":                                          true,
		"{services: [db], zones: [east-1], set: {cpu_cost: 1.1}}":                                    false,
		"{services: [db], set: {cache.size: 5}}, {services: [db], zones: [east-1], unset: [cache]}":  true,
		"{services: [db], unset: [cache]}, {services: [db], zones: [east-1], set: {cache.size: 5}}":  false,
		"{services: [db], set: {cache.size: 5}}, {services: [web], zones: [east-1], unset: [cache]}": false,
	} {
		testsupport.AssertEqual(t, "refusal of "+edits, fleet.ValidateInput(parseChange(fleet, "edits: ["+edits+"]"), nil) != nil, isRefused)
	}
}

func TestACollapseThatRecursAtTheRecordedLoadIsNoPlainPass(t *testing.T) {
	built, _, err := snapshot.Build(t.Context(), "testdata/tipping-point")
	testsupport.RequireNoError(t, err)
	fleet := testsupport.RequireValue(rehearsal.NewFleet(built))
	if result := rehearseChange(t, fleet, parseChange(fleet, "services: [s2], multiply: {call_factor: 1.3}"), "zone-loss-2"); result.isPlainPass() {
		t.Error("a change that collapses s4 after a zone loss passes without an approval")
	}
}

func TestARunHasTheLatestHostsCapacity(t *testing.T) {
	service := drawReplacedService(rand.New(rand.NewPCG(1, 1)), 6, 6, 0)
	service.GetCPU = func(slot int, _ time.Duration) float64 { return []float64{0.2, 0.8}[slot/6] }
	description := snapshottest.New(t, snapshottest.Fleet{Services: []snapshottest.Service{service}, ConfigYAML: statedDefaults}).Fleet
	for slot := range 6 {
		description.Services[0].Slots[slot].Capacity *= 4
	}
	fleet := testsupport.RequireValue(rehearsal.NewFleet(testsupport.RequireValue(snapshot.New(description, nil))))
	testsupport.AssertEqual(t, "failures", len(rehearseChange(t, fleet, parseChange(fleet, "services: [db], multiply: {cpu_cost: 1.4}"), "steady-state").failed), 1)
}

func TestAPushedCallFactorCountsOnceOrNeedsAnApproval(t *testing.T) {
	fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 12, CPU: 0.7}, "")
	push := snapshot.Push{Service: "web", Zones: []string{"east-1"}, Edit: spec.Edit{Set: spec.Settings{"call_factor": "3"}}}
	for sample, isPlainPass := range map[int]bool{-1: true, 100: false, 600: false} {
		push.AppliedUnixMilli = fleet.Snapshot.SampleTime(sample).UnixMilli()
		pushed := deriveFleet(fleet, snapshot.Mix{Pushes: []snapshot.Push{push}})
		result := rehearseChange(t, pushed, parseChange(pushed, "services: [db], multiply: {cpu_cost: 1.1}"), "steady-state")
		testsupport.AssertEqual(t, fmt.Sprint("plain pass after a push at sample ", sample), result.isPlainPass(), isPlainPass)
	}
}

func TestAPlanThatNeverReachesItsRollbackNeedsAnApproval(t *testing.T) {
	fleet := newStatedFleet(t, snapshottest.Fleet{Services: []snapshottest.Service{{Name: "web", HostCount: 1500, CPU: 0.2}}, Duration: 2 * time.Hour})
	for budget, isPlainPass := range map[string]bool{"1": false, "5%": true} {
		change := parseChange(fleet, "services: [web], multiply: {cpu_cost: 0.9}, rollout: [{budget: "+budget+", bake: 10m}]")
		result := rehearseChange(t, fleet, change, "rollback")
		testsupport.AssertEqual(t, "plain pass with a budget of "+budget, result.isPlainPass(), isPlainPass)
	}
}

func TestAFactorThatTakesAnInferredValueOutOfRangeIsInvalidInput(t *testing.T) {
	fleet := newCallerFleet(t, idleService, snapshottest.Service{HostCount: 12, CPU: 0.6}, "services: {db: {autoscaler.enabled: true}}")
	var inputError *spec.InputError
	if err := fleet.ValidateInput(parseChange(fleet, "services: [db], multiply: {autoscaler.target_cpu: 19}"), nil); !errors.As(err, &inputError) {
		t.Errorf("error is %v, expected an InputError", err)
	}
}

func TestADeviationThatAPushExplainsNeedsNoApproval(t *testing.T) {
	for _, sample := range []int{300, 700, 800} {
		// The push doubles the hosts. If they are missing long after it, the replay is wrong.
		for _, isApplied := range []bool{true, false} {
			database := snapshottest.Service{HostCount: 12, CPU: 0.4}
			if isApplied && sample <= lastSample {
				database = snapshottest.Service{
					HostCount: 24, GetMembership: func(slot int) (int, int) { return slot / 12 * sample, lastSample },
					GetCPU: func(_ int, at time.Duration) float64 { return []float64{0.4, 0.2}[min(int(at.Minutes()*2)/sample, 1)] },
				}
			}
			fleet := newCallerFleet(t, idleService, database, "services: {db: {replicas: 12}}")
			push := newPush("db", "replicas", "24")
			push.AppliedUnixMilli = fleet.Snapshot.SampleTime(sample).UnixMilli()
			pushed := deriveFleet(fleet, snapshot.Mix{Pushes: []snapshot.Push{push}})
			result := rehearseChange(t, pushed, parseChange(pushed, "services: [db], multiply: {cpu_cost: 1.1}"), "no-fault", "steady-state")
			testsupport.AssertEqual(t, fmt.Sprint("plain pass after a push at sample ", sample, ", applied ", isApplied), result.isPlainPass(), isApplied || sample > 300)
		}
	}
}

func TestAnotherEditDoesNotLetAVersionReachAllHostsAtOnce(t *testing.T) {
	fleet := newCallerFleet(t, idleService, idleService, "keys: {banner: {inert: true}}")
	change := parseChange(fleet, "edits: [{services: [db], set: {image: v2}}, {services: [web], set: {banner: new}}], rollout: [{budget: 100%, bake: 5m}]")
	testsupport.AssertEqual(t, "failures", len(rehearseChange(t, fleet, change, "no-fault").failed), 1)
}
