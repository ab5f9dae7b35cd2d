package verdict_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// Within either envelope, most hosts boot more slowly than their probes allow. Which ones depends on the recording's time.
// Only the second fails if the crashing change keeps the envelope.
func TestCrashContainmentDoesNotAssumeTheEnvelope(t *testing.T) {
	assertCrashIsContained(t, "17s", "1.7")
	assertCrashIsContained(t, "2m", "4")
}

func TestAFirstStageStopsACrashOnHostsThatRepairRestartsDuringTheirBoot(t *testing.T) {
	assertCrashIsContained(t, "29s", "1")
}

func assertCrashIsContained(t *testing.T, startupTime, startupFactor string) {
	t.Helper()
	for hour := range 8 {
		fleet := newStatedFleet(t, snapshottest.Fleet{
			Services: []snapshottest.Service{{Name: "db", HostCount: 8, CPU: 0.15}}, End: time.Unix(1_700_000_000, 0).Add(time.Duration(hour) * time.Hour).Truncate(time.Hour),
			ConfigYAML: "services: {db: {reload: restart, restart_overlaps: true, restart_on_exit: true, startup_time: " + startupTime + ", probes_before_restart: true, repair.enabled: true,\n" +
				"  repair.probe_period: 10s, repair.failure_threshold: 3, repair.startup_grace: 0s, repair.restarts_before_reimage: 1000000}}",
		})
		change := parseChange(fleet, "services: [db], set: {image: v2}, envelope: {cpu_cost: 1, startup_time: "+startupFactor+"}")
		for _, result := range rehearseChange(t, fleet, change, "no-fault").verdicts {
			if slices.ContainsFunc(result.Violations, func(violation verdict.Violation) bool { return violation.Check == verdict.CheckCrashContainment }) {
				t.Errorf("the recording of hour %d fails: %+v", hour, result.Violations)
			}
		}
	}
}
