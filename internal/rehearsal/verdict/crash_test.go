package verdict_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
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

// countSingleHostCrashFailures rehearses an image for the only host of db beside a flag, in a fleet with serviceCount services of one host.
func countSingleHostCrashFailures(t *testing.T, serviceCount int) (inertCount, opaqueCount int) {
	t.Helper()
	services, names := listServices("cron", serviceCount-1, 1, 0.1)
	services = append(services, snapshottest.Service{Name: "app", HostCount: 24, CPU: 0.1}, snapshottest.Service{Name: "db", HostCount: 1, CPU: 0.1})
	countFailures := func(configYAML string) int {
		fleet := newStatedFleet(t, snapshottest.Fleet{Services: services, ConfigYAML: configYAML})
		change := parseChange(fleet, "edits: [{services: [db], set: {image: v2}}, {services: [app], set: {banner: sale}}, {services: "+names+
			", set: {banner: sale}}], rollout: [{budget: 1}, {budget: 100%}]")
		return len(rehearseChange(t, fleet, change, "no-fault").failed)
	}
	return countFailures("keys: {banner: {inert: true}}"), countFailures("")
}

func TestAStageOfManyHostsStopsTheCrashOfTheOnlyHostOfAService(t *testing.T) {
	inertCount, opaqueCount := countSingleHostCrashFailures(t, 11)
	testsupport.AssertEqual(t, "failures beside an inert and an opaque flag", [2]int{inertCount, opaqueCount}, [2]int{})
}
