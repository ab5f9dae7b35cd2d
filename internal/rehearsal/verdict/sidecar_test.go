package verdict_test

import "testing"

func TestAGainThatASidecarPreventsIsUnverified(t *testing.T) {
	const defaults = "defaults: {autoscaler.enabled: true, load_shedding: true, startup_time: 20s, platform.provision_time: 4m, sidecar_cpu_ratio: "
	for _, test := range []struct {
		ratio, targetFactor string
		isUnverified        bool
	}{{"1", "0.6", true}, {"1", "0.5", false}, {"0.4", "0.6", false}} {
		fleet := newShop(t, 12, 0.4, defaults+test.ratio+"}")
		change := parseChange(fleet, "services: [db], multiply: {cpu_cost: 0.5, autoscaler.target_cpu: "+test.targetFactor+"}")
		if result := rehearseChange(t, fleet, change, "no-fault", "changed-load-ramp"); (len(result.Unverified) > 0) != test.isUnverified {
			t.Errorf("%+v: unverified is %+v", test, result.Unverified)
		}
	}
}
