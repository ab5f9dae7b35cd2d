package verdict_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestEditThatLeavesAnAssumptionOfTheImportIsUnverified(t *testing.T) {
	const slowStart, liveEarly = "startup_time: 60s", "startup_time: 60s, repair.startup_grace: 10s, live_before_ready: true"
	const memory, custom = "autoscaler.enabled: false, hpa.non_cpu_metric: memory", "autoscaler.enabled: true, hpa.non_cpu_metric: custom"
	for _, test := range []struct{ imported, set, reason string }{
		{slowStart, "pod.readiness_delay: 80", ""},
		{slowStart, "pod.readiness_delay: 90", "readiness probe"},
		{slowStart, "pod.added_readiness_delay: 20", ""},
		{slowStart, "pod.added_readiness_delay: 30", "readiness probe"},
		{slowStart, "assumed_cpu_cores: 2", ""},
		{liveEarly, "image: next", ""},
		{liveEarly, "image: next}, envelope: {startup_time: 1.6", "how early"},
		{liveEarly, "startup_time: 50s", ""},
		{liveEarly, "startup_time: 70s", "how early"},
		{liveEarly, "repair.startup_grace: 0s", "how early"},
		{liveEarly, "livenessProbe.httpGet.path: /ready", "how early"},
		{memory, "image: next", ""},
		{memory, "resources.requests.memory: 2Gi", "follows memory"},
		{"autoscaler.enabled: true, hpa.non_cpu_metric: memory", "cpu_cost: 1.5", "follows memory"},
		{custom, "image: next", ""},
		{custom, "cpu_cost: 3", "reads no CPU"},
		{custom + ", autoscaler.metric: cpu, load_shedding: true", "cpu_cost: 1.3", ""},
		{custom + ", autoscaler.metric: cpu, load_shedding: true", "cpu_cost: 3", "violates cost"},
	} {
		fleet := newShop(t, 12, 0.2, "imported: {db: {"+test.imported+"}}")
		result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], set: {"+test.set+"}"), "no-fault")
		if (len(result.Unverified) > 0) != (test.reason != "") || !strings.Contains(fmt.Sprint(result.Unverified), test.reason) {
			t.Errorf("%+v: unverified is %+v", test, result.Unverified)
		}
	}
}

func TestSettingOfANewControllerHasNoOldValue(t *testing.T) {
	for wasEnabled, isUnverified := range map[string]bool{"false": false, "true": true} {
		fleet := newShop(t, 12, 0.2, "defaults: {autoscaler.enabled: "+wasEnabled+", repair.enabled: "+wasEnabled+"}")
		for _, set := range []string{"autoscaler.enabled: true, autoscaler.scale_down_window: 5m", "repair.enabled: true, repair.failure_threshold: 3"} {
			result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], set: {"+set+"}"), "no-fault")
			if strings.Contains(fmt.Sprint(result.Unverified), "old value") != isUnverified {
				t.Errorf("%s after enabled: %s: unverified is %+v", set, wasEnabled, result.Unverified)
			}
		}
	}
}

func TestEarlierRaiseOfTheMainContainerIsNoGainForASidecar(t *testing.T) {
	service := snapshottest.Service{HostCount: 12, CPU: 0.1, PeakMemory: 0.2}
	for _, test := range []struct{ key, value, edit string }{
		{"cpu_cost", "0.125", "set: {replicas: 6}"},
		{"memory_limit", "2", "multiply: {memory_limit: 0.6}, set: {pod.containers.proxy.resources.limits.memory: 160Mi}"},
	} {
		fleet := newCallerFleet(t, service, service, "imported: {db: {autoscaler.enabled: false, sidecar_cpu_ratio: 1}}")
		for appliedAt, isUnverified := range map[int64]bool{0: true, fleet.Snapshot.SampleTime(100).UnixMilli(): true, 1: false} {
			push := newPush("db", test.key, test.value)
			push.AppliedUnixMilli = appliedAt
			result := rehearseChange(t, derivePushes(fleet, push), parseChange(fleet, "services: [db], "+test.edit), "no-fault")
			if strings.Contains(fmt.Sprint(result.Unverified), "sidecar") != isUnverified {
				t.Errorf("%+v, applied at %d: unverified is %+v", test, appliedAt, result.Unverified)
			}
		}
	}
}

func TestHostCountOfADaemonSetIsNoDeviation(t *testing.T) {
	growing := snapshottest.Service{HostCount: 9, CPU: 0.05, GetMembership: func(slot int) (int, int) { return slot / 6 * 480, lastSample }}
	for marker, isPlainPass := range map[string]bool{"": false, "pod.follows_nodes: true": true} {
		fleet := newCallerFleet(t, idleService, growing, "imported: {db: {autoscaler.enabled: false, "+marker+"}}")
		if result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], set: {image: next}"), "no-fault"); result.isPlainPass() != isPlainPass {
			t.Errorf("with %q, unverified is %+v", marker, result.Unverified)
		}
	}
}

func TestTargetThatOnlyFollowsALimitIsNoLateControllerKey(t *testing.T) {
	fleet := newShop(t, 12, 0.7, "defaults: {platform.provision_time: 5s}\nservices: {db: "+
		"{autoscaler: {enabled: true, target_cpu: 0.7, min_hosts: 2}, startup_time: 5s, reload: restart, restart_overlaps: true}}")
	change := parseChange(fleet, "services: [db], multiply: {cpu_cost: 0.25, autoscaler.target_cpu: 0.25}")
	if result := rehearseChange(t, fleet, change, "no-fault", "rollback"); !result.isPlainPass() {
		t.Errorf("%v fail, and unverified is %+v", result.failed, result.Unverified)
	}
}

func TestCutOfACPULimitCausesNoOscillation(t *testing.T) {
	fleet := newShop(t, 12, 0.15, "defaults: {platform.provision_time: 5s}\nservices: {db: {autoscaler: {enabled: true, target_cpu: 0.15, min_hosts: 2}, startup_time: 5s}}")
	change := parseChange(fleet, "services: [db], multiply: {cpu_cost: 2, autoscaler.target_cpu: 2}")
	if result := rehearseChange(t, fleet, change, "no-fault", "rollback"); len(result.failed) > 0 {
		t.Errorf("%v fail", result.failed)
	}
}

func TestShorterDeadlineForAnUnmeasuredStartIsUnverified(t *testing.T) {
	const imported = "imported: {db: {startup_time: 1s, repair.startup_grace: 2m, pod.lacks_readiness_probe: true}}"
	for _, test := range []struct {
		config, set  string
		isUnverified bool
	}{
		{imported, "repair.startup_grace: 80s", true},
		{imported, "repair.startup_grace: 3m", false},
		{imported, "image: next", false},
		{imported + ", services: {db: {startup_time: 30s}}", "repair.startup_grace: 80s", false},
	} {
		fleet := newShop(t, 12, 0.2, "{"+test.config+"}")
		result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], set: {"+test.set+"}"), "no-fault")
		if strings.Contains(fmt.Sprint(result.Unverified), "without a readiness probe") != test.isUnverified {
			t.Errorf("%+v: unverified is %+v", test, result.Unverified)
		}
	}
}
