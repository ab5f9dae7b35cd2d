package model_test

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// The random runs never draw repair.startup_timeout.
func TestEvaluatingEveryLaneChangesNoRunWithAStartupTimeout(t *testing.T) {
	for _, timeout := range alternativeValues["repair.startup_timeout"] {
		fleet := newTestFleet(t, snapshottest.Fleet{
			Duration: time.Hour, ConfigYAML: "defaults: {startup_time: 60s, repair.startup_timeout: " + timeout + "}",
			Services: []snapshottest.Service{{Name: "web", HostCount: 70, CPU: 0.2}},
		})
		for _, kind := range []spec.FaultKind{spec.FaultMassRestart, spec.FaultFalseHealth} {
			runSpec := model.RunSpec{Faults: []model.Fault{{Kind: kind, At: 10 * minute, Duration: 10 * minute}}}
			expectEqualRuns(t, fleet.executeExhaustively(runSpec), fleet.executeRun(runSpec))
		}
	}
}

func TestRepairOfAProcessThatIsLiveBeforeReadyEndsOnlyHangs(t *testing.T) {
	fleet := newTestFleet(t, snapshottest.Fleet{
		Duration: time.Hour, ConfigYAML: "defaults: {startup_time: 60s, repair.startup_grace: 0s, repair.max_unhealthy: 1, live_before_ready: true, autoscaler.enabled: false}",
		Services: []snapshottest.Service{{Name: "web", HostCount: 12, CPU: 0.2}},
	})
	for kind, repairCount := range map[spec.FaultKind]int{spec.FaultMassRestart: 0, spec.FaultHang: 4} {
		runSpec := model.RunSpec{Faults: []model.Fault{{Kind: kind, Zones: []int{0}, At: 10 * minute}}}
		run := fleet.executeRun(runSpec)
		expectEqualRuns(t, fleet.executeExhaustively(runSpec), run)
		expectBetween(t, "restarts by repair", run.countHosts("web", model.RecordRestart), repairCount, repairCount)
		expectBetween(t, "completed starts", run.countHosts("web", model.RecordHostsReady), 4, 4)
	}
}
