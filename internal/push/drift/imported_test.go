package drift

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
)

func TestImportedValueIsDriftIfItFollowsThePushAndDiffers(t *testing.T) {
	importedAt := time.Unix(1000, 0)
	for _, test := range []struct {
		key            string
		imported       spec.Value
		expectedValues []spec.Value
		pushAge        time.Duration
		isDrift        bool
	}{
		{"autoscaler.max_hosts", "8", []spec.Value{"30"}, time.Second, true},
		{"autoscaler.max_hosts", "29", []spec.Value{"30"}, time.Second, true},
		{"autoscaler.max_hosts", "30", []spec.Value{"30"}, time.Second, false},
		{"autoscaler.max_hosts", "8", []spec.Value{"30"}, 0, false},
		{"autoscaler.max_hosts", "8", []spec.Value{"30"}, -time.Second, false},
		{"autoscaler.max_hosts", "8", []spec.Value{"30", "8"}, time.Second, false},
		{"autoscaler.max_hosts", "", []spec.Value{"30"}, time.Second, false},
		{"autoscaler.enabled", "false", []spec.Value{"true"}, time.Second, true},
		{"repair.startup_grace", "240s", []spec.Value{"4m"}, time.Second, false},
		{"startup_time", "47s", []spec.Value{"45s"}, time.Second, false},
		{"startup_time", "1m", []spec.Value{"45s"}, time.Second, true},
		{"autoscaler.target_cpu", "0.3334", []spec.Value{"0.3333"}, time.Second, false},
		{"autoscaler.target_cpu", "0.52", []spec.Value{"0.5"}, time.Second, true},
		{spec.AssumedCoresKey, "4", []spec.Value{"2"}, time.Second, false},
		{"pool_size", "10", []spec.Value{"10.0"}, time.Second, false},
		{"pool_size", "10", []spec.Value{""}, time.Second, true},
	} {
		imported := spec.Settings{"unpushed": "1"}
		if test.imported != "" {
			imported[test.key] = test.imported
		}
		keys := FindImported(imported, importedAt, map[string]Expectation{test.key: {test.expectedValues, importedAt.Add(-test.pushAge)}})
		if (len(keys) == 1) != test.isDrift {
			t.Errorf("the drifted keys for %+v are %q", test, keys)
		}
	}
}
