package testbed

import (
	"flag"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testbed/appserver"
	"github.com/kobaltline/twin/test/testsupport"
)

// Real servers that lack CPU time fail requests, and a stage then rightly reverses for that reason
// instead of the expected one. So this test cannot share the machine with other packages' tests.
var isMachineIdle = flag.Bool("idle-machine", false, "run TestRolloutThroughRealAgents, which needs an otherwise idle machine")

func TestRolloutThroughRealAgents(t *testing.T) {
	if !*isMachineIdle {
		t.Skip("-idle-machine is not set")
	}
	t.Parallel()
	for version, expectedReason := range map[string]string{
		"v2": "", appserver.VersionCrash: "unhealthy", appserver.VersionCrashLoop: "unhealthy", appserver.VersionHang: "no evidence",
		appserver.VersionErrors: "error rate", appserver.VersionDoubleCPU: "cpu_cost",
	} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			system := startTestSystem(t, nil)
			fleetDirectory := filepath.Join(system.Directory, "fleet")
			testsupport.RequireValue(system.Record(t.Context(), minute, fleetDirectory))
			policy := map[string]any{
				"min_bake": "5s", "signals": system.GetSignals(),
				"scenarios": []any{map[string]any{"name": "no-fault", "change": "staged"}},
			}
			testsupport.RequireNoError(t, system.StartCluster(t.Context(), fleetDirectory, policy))
			change := map[string]any{
				"services": []string{"api"}, "set": Settings{"version": version},
				"rollout": []any{map[string]any{"budget": 1, "bake": "8s"}},
			}
			rollout, err := system.PushChange(t.Context(), change, 60*minute)
			testsupport.RequireNoError(t, err)
			everCount, currentCount := system.CountVersionHosts(version)
			expectedStatus, isAsExpected := "complete", currentCount >= 6
			if expectedReason != "" {
				expectedStatus, isAsExpected = "reverted", everCount >= 1 && everCount <= 2 && currentCount == 0
			}
			t.Logf("%s after %d hosts: %s", rollout.Status, everCount, rollout.Reason)
			if rollout.Status != expectedStatus || !strings.Contains(rollout.Reason, expectedReason) || !isAsExpected {
				t.Errorf("the rollout is %+v; %d hosts ran the version and %d still do; expected %s", rollout, everCount, currentCount, expectedStatus)
			}
		})
	}
}
