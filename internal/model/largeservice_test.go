package model_test

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestLargeDemandsAreNotTruncated(t *testing.T) {
	for _, hostCount := range []int{64, 65, 1100, 9000} {
		fleet := newTestFleet(t, snapshottest.Fleet{
			Duration: time.Hour, Services: []snapshottest.Service{{Name: "api", HostCount: hostCount, CPU: 0.8}},
		})
		surge := model.Fault{Kind: spec.FaultTrafficSurge, At: 30 * minute, Duration: 20 * minute, Factor: spec.One * 3 / 2}
		runSpec := model.RunSpec{Faults: []model.Fault{surge}, Frozen: allControllers}
		run := fleet.executeRun(runSpec)
		expectBetween(t, "utilization before the surge", run.getSpan("api", 10*minute).Utilization.Float64(), 0.799, 0.801)
		expectBetween(t, "error rate at 120% load", run.getErrorRate("api", 40*minute), 0.16, 0.17)
		expectEqualRuns(t, fleet.executeExhaustively(runSpec), run)
	}
}
