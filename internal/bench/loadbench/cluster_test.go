package loadbench

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func TestEveryModeGetsRightAnswersFromRealProcesses(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 2, CoresPerWorker: 1})
	policy := spec.NewDefaultPolicy()
	policy.Scenarios = scenario.ListBuiltIn()[:4]
	if _, err := cluster.Client.ApplyPolicy(t.Context(), policy); err != nil {
		t.Fatal(err)
	}
	for seed, mode := range []Mode{ModeSerial, ModeBurst, ModeOpenLoop, ModeVersions} {
		report, err := Run(t.Context(), cluster.Client, Options{
			Mode: mode, Seed: uint64(seed), Fleet: generator.Options{HostCount: 60, ServiceCount: 10, CallCount: 20},
			Mix: Mix{Opaque: 0.4, FleetWide: 0.33, Harmful: 0.33, Duplicate: 0.33}, SubmitterCount: 2,
			ChangeCount: 5, BurstCount: 1, Rate: 5, Duration: time.Second, SlideInterval: time.Second / 2,
			Timeout: time.Minute, VerifyCount: 2, Logf: t.Logf,
		})
		if err != nil || report.Answered != 5 || report.VerifiedVerdicts != 2 || len(report.WrongAnswers) > 0 {
			t.Errorf("%s: report %+v, error %v", mode, report, err)
		}
		if hasTable := len(report.TimeTables) == 1; hasTable != (mode == ModeBurst) {
			t.Errorf("%s: time tables are %+v, expected one for each burst", mode, report.TimeTables)
		}
	}
}
