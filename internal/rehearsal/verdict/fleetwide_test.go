package verdict_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// The tests in this file build, on a small fleet, the conditions that a fleet of 30,000 services has by chance.

// checkFleetWideVerdict expects a violation in expectedAffected, or a pass if that is empty.
func checkFleetWideVerdict(t *testing.T, source *snapshot.Snapshot, changeFields, scenarioFields, expectedAffected string) verdict.Verdict {
	t.Helper()
	fleet, err := rehearsal.NewFleet(source)
	testsupport.RequireNoError(t, err)
	change, err := spec.ParseChange("change", []byte("{services: all, "+changeFields+"}"))
	testsupport.RequireNoError(t, err)
	scenarios, err := spec.ParseScenarios("scenarios", []byte("scenarios: [{name: test, vary: true, "+scenarioFields+"}]"))
	testsupport.RequireNoError(t, err)
	evaluated, err := rehearsal.Executor{}.Evaluate(t.Context(), fleet, &change, &scenarios[0])
	result := evaluated.Verdict
	testsupport.RequireNoError(t, err)
	hasAffectedService := slices.ContainsFunc(result.Violations, func(v verdict.Violation) bool { return v.Service == expectedAffected })
	if (expectedAffected != "" && !hasAffectedService) || (expectedAffected == "" && result.Result != verdict.Pass) {
		t.Errorf("{%s} in {%s}: violations %+v, expected victim %q", changeFields, scenarioFields, result.Violations, expectedAffected)
	}
	return result
}

func hasNote(result verdict.Verdict, code verdict.NoteCode) bool {
	return slices.ContainsFunc(result.Notes, func(note verdict.Note) bool { return note.Code == code })
}

func TestSaturatedPushQueueNeitherBlocksHarmlessChangesNorHidesOneVictim(t *testing.T) {
	generated, err := generator.Generate(t.Context(), generator.Options{
		HostCount: 2000, ServiceCount: 400, CallCount: 4000, Seed: 2, End: time.Date(2026, time.January, 5, 0, 0, 0, 0, time.UTC),
	})
	testsupport.RequireNoError(t, err)
	generated.Config.Defaults["platform.push_rate"] = "2"
	generated.Config.Services["user-db"] = spec.Settings{"startup_time": "12m", "repair.startup_grace": "24m"}
	source, err := snapshot.New(generated.Fleet, nil)
	testsupport.RequireNoError(t, err)
	const restarts = "faults: [{kind: mass_restart, fraction: 0.33, at: 2h}]"
	maxReplicateCount := 0
	for _, scenario := range []string{restarts, "faults: [{kind: traffic_surge, factor: 1.5, at: 2h, duration: 30m}]"} {
		for _, factor := range []string{"0.99", "1.005", "1.012", "1.02"} {
			result := checkFleetWideVerdict(t, source, "multiply: {cpu_cost: "+factor+"}", scenario, "")
			if !hasNote(result, verdict.NoteHostsExhausted) {
				t.Errorf("factor %s: notes %+v; expected a note of contention", factor, result.Notes)
			}
			maxReplicateCount = max(maxReplicateCount, result.Replicates)
		}
	}
	checkFleetWideVerdict(t, source, "multiply: {cpu_cost: 1.01}, set: {repair.startup_grace: 6m}", restarts, "user-db")
	if maxReplicateCount > 43 {
		t.Errorf("a change needed %d replicates: expected at most 43", maxReplicateCount)
	}
	t.Run("harmless changes need at most 4 replicates", func(t *testing.T) {
		knownbug.Expect(t, "contention-multiplies-replicates", maxReplicateCount > 4, fmt.Sprintf("a change needed %d replicates", maxReplicateCount))
	})
}

// newPeak returns a utilization of 0.2 that is peakCPU for duration from start on.
func newPeak(start, duration time.Duration, peakCPU float64) func(int, time.Duration) float64 {
	return func(_ int, at time.Duration) float64 {
		if at >= start && at < start+duration {
			return peakCPU
		}
		return 0.2
	}
}

func TestASaturatedServiceExcusesNoViolation(t *testing.T) {
	source := snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{
			{Name: "saturated", HostCount: 3, GetCPU: newPeak(time.Hour, 3*time.Hour, 0.99)},
			{Name: "busy", HostCount: 3, GetCPU: newPeak(time.Hour, time.Hour, 0.96)},
		},
		ConfigYAML: "defaults: {autoscaler.enabled: false}",
	})
	checkFleetWideVerdict(t, source, "multiply: {cpu_cost: 1.02}", "", "saturated")
	checkFleetWideVerdict(t, source, "multiply: {cpu_cost: 1.06}", "", "busy")
}

func TestAnInertPushDoesNotExcuseLargeStages(t *testing.T) {
	checkFleetWideVerdict(t, snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "api", HostCount: 12, CPU: 0.4}}, ConfigYAML: "defaults: {reload: restart, startup_time: 60s}",
	}), "multiply: {cpu_cost: 1.02}, rollout: [{budget: 100%}]", "change: staged", "api")
}

func TestPushThatMeetsSomePeakUnderEveryPlanPasses(t *testing.T) {
	description := snapshottest.Fleet{ConfigYAML: "defaults: {autoscaler.enabled: false, reload: restart, warmup_cpu_cost: 1, startup_time: 60s}"}
	for index := range 120 {
		description.Services = append(description.Services, snapshottest.Service{
			Name: fmt.Sprintf("api-%03d", index), HostCount: 4, GetCPU: newPeak(time.Duration(index*37%180)*time.Minute, 10*time.Minute, 0.95),
		})
	}
	description.ConfigYAML += "\nchecks: {error_spike: {rate: 0.03}}"
	result := checkFleetWideVerdict(t, snapshottest.New(t, description), "multiply: {cpu_cost: 0.99}", "change: staged", "")
	if !hasNote(result, verdict.NoteUnavoidablePushCost) {
		t.Errorf("notes are %+v, expected %s", result.Notes, verdict.NoteUnavoidablePushCost)
	}
}

func TestStageThatMeetsARecordedPeakOnlyByItsStartTimePasses(t *testing.T) {
	source := snapshottest.New(t, snapshottest.Fleet{
		// The second stage restarts a host during the peak. Those of the inert push, ten minutes apart, do not.
		Services:   []snapshottest.Service{{Name: "api", HostCount: 4, GetCPU: newPeak(42*time.Minute, 10*time.Minute, 0.98)}},
		ConfigYAML: "defaults: {autoscaler.enabled: false, reload: restart, startup_time: 80s, pusher.max_error_rate: 1}",
	})
	result := checkFleetWideVerdict(t, source, "multiply: {cpu_cost: 0.99}, rollout: [{budget: 1, bake: 40m}]", "change: staged", "")
	if !hasNote(result, verdict.NoteUnconfirmed) {
		t.Errorf("notes are %+v, expected %s", result.Notes, verdict.NoteUnconfirmed)
	}
}

func TestSaturatedServicesDoNotHideOneWhoseOverrideIsReplaced(t *testing.T) {
	source := snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{
			{Name: "saturated", HostCount: 3, GetCPU: newPeak(time.Hour, 5*time.Hour, 0.999)},
			{Name: "overriding", HostCount: 3, GetCPU: newPeak(time.Hour, 10*time.Minute, 0.975)},
		},
		ConfigYAML: "defaults: {autoscaler.enabled: false}\nservices: {overriding: {cpu_cost: 0.89}}",
	})
	checkFleetWideVerdict(t, source, "set: {cpu_cost: 1}", "", "overriding")
}
