package testbed

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testbed/appserver"
	"github.com/kobaltline/twin/test/testsupport"
)

// The policy allows three times the CPU. Without a surge api bears over twice its CPU, and with one it does not.
func TestAVersionThatExceedsItsFittedEnvelopeIsReversed(t *testing.T) {
	if !*isMachineIdle {
		t.Skip("-idle-machine is not set")
	}
	t.Parallel()
	surge := map[string]any{"kind": "traffic_surge", "factor": 1.6, "at": "1h", "duration": "1h"}
	for expectedStatus, faults := range map[string][]any{"complete": {}, "reverted": {surge}} {
		t.Run(expectedStatus, func(t *testing.T) {
			t.Parallel()
			system := startTestSystem(t, Settings{"autoscaler.enabled": false})
			fleetDirectory := filepath.Join(system.Directory, "fleet")
			testsupport.RequireValue(system.Record(t.Context(), minute, fleetDirectory))
			policy := map[string]any{
				"min_bake": "5s", "signals": system.GetSignals(), "envelope": map[string]any{"cpu_cost": 3},
				"scenarios": []any{map[string]any{"name": "load", "faults": faults}},
			}
			testsupport.RequireNoError(t, system.StartCluster(t.Context(), fleetDirectory, policy))
			change := map[string]any{
				"services": []string{"api"}, "set": Settings{"version": appserver.VersionDoubleCPU}, "rollout": []any{map[string]any{"budget": 1, "bake": "8s"}},
			}
			rollout, err := system.PushChange(t.Context(), change, 60*minute)
			testsupport.RequireNoError(t, err)
			t.Logf("%s: %s", rollout.Status, rollout.Reason)
			if rollout.Status != expectedStatus || expectedStatus == "reverted" && !strings.Contains(rollout.Reason, "cpu_cost") {
				t.Errorf("the rollout is %+v; expected %s", rollout, expectedStatus)
			}
		})
	}
}
