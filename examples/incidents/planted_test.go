package incidents_test

import (
	"cmp"
	"flag"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

var useReferenceFleet = flag.Bool("reference", false, "plant the incidents in the 40,000-host reference fleet")

// plantServices adds an incident's services, calls and per-service settings to fleet. They are
// spread over its zones, and share its spares, control plane and platform settings.
func plantServices(fleet, planted *snapshot.Fleet) {
	previous := snapshot.Fleet{Services: slices.Clone(fleet.Services), Calls: fleet.Calls}
	for _, service := range planted.Services {
		service.CPU, service.Slots = slices.Repeat(service.CPURow(0), fleet.SampleCount), slices.Clone(service.Slots)
		for index := range service.Slots {
			service.Slots[index].Zone, service.Slots[index].LastSample = index%len(fleet.Zones), fleet.SampleCount-1
		}
		fleet.Services = append(fleet.Services, service)
	}
	slices.SortFunc(fleet.Services, func(a, b snapshot.Service) int { return cmp.Compare(a.Name, b.Name) })
	fleet.Calls = nil
	for _, source := range []*snapshot.Fleet{&previous, planted} {
		for _, call := range source.Calls {
			call.Caller, _ = fleet.FindService(source.Services[call.Caller].Name)
			call.Callee, _ = fleet.FindService(source.Services[call.Callee].Name)
			fleet.Calls = append(fleet.Calls, call)
		}
	}
	slices.SortFunc(fleet.Calls, func(a, b snapshot.Call) int {
		return cmp.Or(cmp.Compare(a.Caller, b.Caller), cmp.Compare(a.Callee, b.Callee), cmp.Compare(a.Kind, b.Kind))
	})
	maps.Copy(fleet.Config.Services, planted.Config.Services)
	maps.Copy(fleet.Config.Keys, planted.Config.Keys)
}

func buildPlantedFleet(t *testing.T) *rehearsal.Fleet {
	options := generator.Options{HostCount: 1000, ServiceCount: 30, CallCount: 120, Seed: 1, End: time.Date(2026, 1, 1, 18, 0, 0, 0, time.UTC)}
	if *useReferenceFleet {
		options.HostCount, options.ServiceCount, options.CallCount = 40_000, 3000, 60_000
	}
	generated, err := generator.GenerateSnapshot(t.Context(), options)
	checkError(t, err)
	// The default repair limit would contain azure-2012, whose own fleet states this one.
	generated.Config.Defaults["platform.max_repairing"] = "0.5"
	for _, current := range incidents {
		plantServices(&generated.Fleet, &current.buildSnapshot(t).Fleet)
	}
	planted, err := snapshot.New(generated.Fleet, nil)
	checkError(t, err)
	fleet, err := rehearsal.NewFleet(planted)
	checkError(t, err)
	return fleet
}

func TestBuiltInScenariosCatchPlantedChanges(t *testing.T) {
	fleet := buildPlantedFleet(t)
	executor := rehearsal.Executor{Options: rehearsal.ReferenceExecutor.Options, Cache: rehearsal.NewControlCache(2 << 30)}
	forEachIncident(t, func(t *testing.T, current *incident) {
		rehearse := func(file string) (failedScenarios, incidentScenarios []string) {
			outcomes, err := executor.Rehearse(t.Context(), fleet, current.loadChange(t, file), scenario.ListBuiltIn(), func(rehearsal.Outcome) {})
			checkError(t, err)
			for _, outcome := range outcomes {
				if outcome.Verdict.Result != verdict.Pass {
					failedScenarios = append(failedScenarios, outcome.Verdict.Scenario)
				}
				if slices.ContainsFunc(outcome.Verdict.Violations, current.isExpectedViolation) {
					incidentScenarios = append(incidentScenarios, outcome.Verdict.Scenario)
				}
			}
			t.Logf("%d scenarios block %s: %v", len(failedScenarios), file, failedScenarios)
			return failedScenarios, incidentScenarios
		}
		if failedScenarios, _ := rehearse("change.yaml"); len(failedScenarios) == 0 {
			t.Fatal("no built-in scenario blocks the change")
		}
		_, incidentScenarios := rehearse("fix.yaml")
		// Half a zone of cold caches leaves this fleet so near a collapse that one more restart often causes it, whatever the stages.
		isKnownBug := current.directory == "slack-2022" && slices.Equal(incidentScenarios, []string{"push-during-zone-loss"})
		if len(incidentScenarios) > 0 && !isKnownBug {
			t.Fatalf("the fix violates %s in %s in the scenarios %v", current.check, current.service, incidentScenarios)
		}
		if current.directory == "slack-2022" && !*useReferenceFleet {
			knownbug.Expect(t, "slack-2022-fix-fails-zone-loss", isKnownBug, "the fix has the incident's violation in push-during-zone-loss")
		}
	})
}
