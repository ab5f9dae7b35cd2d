package model_test

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/fleet/spec"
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
