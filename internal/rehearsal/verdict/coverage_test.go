package verdict_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestAnUntestedOrHarmfulEditIsNoPlainPass(t *testing.T) {
	moved := func(slot int) (int, int) {
		if slot%3 == 0 {
			return 120, 719
		}
		return 0, 119
	}
	for name, test := range map[string]struct {
		config, change string
		getMembership  func(int) (int, int)
	}{
		"moved hosts":     {"", "services: [db], zones: [east-1], set: {crash: always}", moved},
		"long warm-up":    {"", "services: [db], multiply: {memory_cost: 10}, set: {warmup_time: 8h}", nil},
		"unset section":   {"services: {db: {pusher.max_error_rate: 0.001}}", "services: [db], unset: [pusher]", nil},
		"smaller effect":  {"", "edits: [{services: [web], zones: [east-1], multiply: {memory_limit: 0.6}}, {services: [web], zones: [east-2], set: {startup_time: 5s}}]", nil},
		"pooled envelope": {"", "edits: [{services: [db], set: {image: a}}, {services: [web], set: {image: b}}], envelope: {cpu_cost: 1.05, startup_time: 1.05}", nil},
		"replaced mapping": {
			"services: {db: {cache.gib: 8}}\nkeys: {cache.gib: {effects: {cpu_cost: '1.0 / double(value)'}}}", "services: [db], set: {cache: false}", nil,
		},
	} {
		fleet := testsupport.RequireValue(rehearsal.NewFleet(snapshottest.New(t, snapshottest.Fleet{
			Services: []snapshottest.Service{
				{Name: "db", HostCount: 3, CPU: 0.2, PeakMemory: 0.5, GetMembership: test.getMembership}, {Name: "web", HostCount: 400, CPU: 0.2},
			},
			ConfigYAML: "defaults: {autoscaler.enabled: false, load_shedding: true, warmup_cpu_cost: 1.5}\n" + test.config,
		})))
		if result := rehearseChange(t, fleet, parseChange(fleet, test.change), "steady-state"); len(result.failed)+len(result.Unverified) == 0 {
			t.Errorf("%s: {%s} passes without an approval", name, test.change)
		}
	}
}

func TestAnEntryPointWithFewCalleesGetsASurge(t *testing.T) {
	for _, entryCount := range []int{4, 10} {
		entries, _ := listServices("entry", entryCount, 6, 0.15)
		databases, _ := listServices("db", entryCount, 12, 0.4)
		description := snapshottest.Fleet{Services: append(append(entries, databases...), snapshottest.Service{Name: "log", HostCount: 6, CPU: 0.1})}
		for index, entry := range entries {
			description.Calls = append(description.Calls, snapshottest.Call{Caller: entry.Name, Callee: databases[index].Name, Share: 1})
			if index < 3 {
				description.Calls = append(description.Calls, snapshottest.Call{Caller: entry.Name, Callee: "log", Share: 0.3})
			}
		}
		fleet := newStatedFleet(t, description)
		for _, database := range databases {
			change := parseChange(fleet, "services: ["+database.Name+"], set: {replicas: 9}")
			if result := rehearseChange(t, fleet, change, "surge-entry-points"); len(result.failed) == 0 {
				t.Errorf("9 replicas of %s pass behind one of %d entry points", database.Name, entryCount)
			}
		}
		last := rehearseChange(t, fleet, parseChange(fleet, "services: [db3], set: {replicas: 10}"))
		testsupport.AssertEqual(t, fmt.Sprintf("plain pass of 10 replicas behind the fourth of %d entry points", entryCount), last.isPlainPass(), false)
	}
}

func TestAnyOfManyServicesWithoutAnAutoscalerFailsTheRamp(t *testing.T) {
	services, _ := listServices("service", 12, 12, 0.5)
	var entries string
	for _, service := range services {
		entries += service.Name + ": {autoscaler.enabled: true, autoscaler.max_hosts: 24, autoscaler.target_cpu: 0.5}, "
	}
	fleet := newStatedFleet(t, snapshottest.Fleet{Services: services, ConfigYAML: "services: {" + entries + "}"})
	const harmful = "services: [service7], set: {autoscaler.enabled: false}"
	for _, fields := range []string{
		harmful,
		"services: all, set: {autoscaler.enabled: false}",
		"edits: [{" + harmful + "}, {services: [service0, service1, service2], set: {autoscaler.max_hosts: 23}}]",
		"edits: [{" + harmful + "}, {services: [service0, service1, service2], multiply: {cpu_cost: 0.99}}]",
	} {
		if result := rehearseChange(t, fleet, parseChange(fleet, fields), "changed-load-ramp"); len(result.failed) == 0 {
			t.Errorf("{%s} passes the ramp", fields)
		}
	}
}

func TestAPushThatNeedsItsControllerKeysAtOnceIsUnverified(t *testing.T) {
	service := snapshottest.Service{HostCount: 12, CPU: 0.15}
	fleet := newCallerFleet(t, service, service, "services: {web: {reload: restart, startup_time: 200s, repair.startup_grace: 200s}, db: {reload: restart, startup_time: 7m}}")
	for fields, isPlainPass := range map[string]bool{
		"services: [web], set: {startup_time: 240s, repair.startup_grace: 10m}":                               false,
		"services: [web], set: {startup_time: 180s, repair.startup_grace: 10m}":                               true,
		"edits: [{services: [web], set: {startup_time: 180s}}, {services: [db], set: {repair.backoff: 20s}}]": true,
	} {
		result := rehearseChange(t, fleet, parseChange(fleet, fields), "no-fault", "false-health-brief")
		if len(result.failed) > 0 || result.isPlainPass() != isPlainPass {
			t.Errorf("{%s} fails %v with the unverified keys %+v: expected a pass, without an approval: %t", fields, result.failed, result.Unverified, isPlainPass)
		}
	}
}

func TestAValueThatIsJudgedAgainstAnAssumedOneIsUnverified(t *testing.T) {
	service := snapshottest.Service{HostCount: 12, CPU: 0.2, Metrics: []snapshot.MetricsPoint{
		{RequestsPerSecond: snapshot.RoundToRatio(1000), LatencyP50Millis: snapshot.RoundToRatio(20)},
	}}
	fleet := newCallerFleet(t, service, service, "services: {db: {concurrency: 8, restart_on_exit: true}}")
	for _, edit := range []string{"concurrency: 10", "concurrency: 8", "restart_on_exit: true"} {
		for name, isStated := range map[string]bool{"web": false, "db": true} {
			result := rehearseChange(t, fleet, parseChange(fleet, "services: ["+name+"], set: {"+edit+"}"), "steady-state")
			testsupport.AssertEqual(t, "plain pass of "+edit+" in "+name, result.isPlainPass(), isStated)
		}
	}
}

func TestAnEnvelopeThatAnAssumedAutoscalerAbsorbsIsUnverified(t *testing.T) {
	for _, test := range []struct {
		cpu         float64
		config      string
		isPlainPass bool
	}{{0.58, "", false}, {0.58, "defaults: {autoscaler.enabled: true}", true}, {0.35, "", true}} {
		fleet := newShop(t, 12, test.cpu, test.config)
		result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], set: {image: v2}"), "steady-state")
		testsupport.AssertEqual(t, fmt.Sprintf("plain pass of %+v", test), result.isPlainPass(), test.isPlainPass)
	}
}

func TestAChangeThatIsInvalidWithoutItsControllerKeysIsUnverified(t *testing.T) {
	fleet := newShop(t, 12, 0.3,
		"defaults: {autoscaler.min_hosts: 2}\nservices: {db: {shards: 8, autoscaler.max_hosts: 14}}\nkeys: {shards: {effects: {autoscaler.min_hosts: 'int(value)'}}}")
	result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], set: {shards: 15, autoscaler.max_hosts: 18}"), "no-fault")
	if len(result.failed) > 0 || !strings.Contains(fmt.Sprint(result.Unverified), "until controllers have the key") {
		t.Errorf("the change fails %v with the unverified keys %v: expected a pass that needs an approval of max_hosts", result.failed, result.Unverified)
	}
}
