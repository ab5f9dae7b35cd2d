package verdict_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

const (
	propertySeedCount, lastSample = 8, 719
	// statedDefaults has twin's defaults, without an autoscaler, so that no key is unverified for an unstated setting.
	statedDefaults = "defaults: {autoscaler.enabled: false, load_shedding: true, startup_time: 20s, reload: hot, warmup_time: 1m, " +
		"warmup_cpu_cost: 1.5, repair.startup_grace: 2m, repair.failure_threshold: 3, max_retries: 2, retry_budget: 0.2}\n"
)

func runSeeds(t *testing.T, checkProperty func(t *testing.T, random *rand.Rand)) {
	for seed := range uint64(propertySeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { checkProperty(t, rand.New(rand.NewPCG(seed, 33))) })
	}
}

// newStatedFleet puts statedDefaults before description.ConfigYAML.
func newStatedFleet(t *testing.T, description snapshottest.Fleet) *rehearsal.Fleet {
	t.Helper()
	description.ConfigYAML, description.SparesPerZone = statedDefaults+description.ConfigYAML, 8
	return testsupport.RequireValue(rehearsal.NewFleet(snapshottest.New(t, description)))
}

func deriveFleet(fleet *rehearsal.Fleet, mix snapshot.Mix) *rehearsal.Fleet {
	return testsupport.RequireValue(rehearsal.NewFleet(testsupport.RequireValue(fleet.Snapshot.DeriveMix(mix))))
}

func (r *rehearsalResult) isPlainPass() bool { return len(r.failed)+len(r.Unverified) == 0 }

// drawReplacedService returns db, whose first oldCount hosts are replaced by newCount others at a random sample.
func drawReplacedService(random *rand.Rand, oldCount, newCount int, cpu float64) snapshottest.Service {
	sample := 20 + random.IntN(lastSample-40)
	return snapshottest.Service{Name: "db", HostCount: oldCount + newCount, CPU: cpu, PeakMemory: 0.5, GetMembership: func(slot int) (int, int) {
		if slot < oldCount {
			return 0, sample - 1
		}
		return sample, lastSample
	}}
}

func listServices(prefix string, count, hostCount int, cpu float64) (services []snapshottest.Service, names string) {
	for index := range count {
		services = append(services, snapshottest.Service{Name: fmt.Sprint(prefix, index), HostCount: hostCount, CPU: cpu})
		names += services[index].Name + ", "
	}
	return services, "[" + strings.TrimSuffix(names, ", ") + "]"
}

func TestACrashInAnyCurrentZoneIsNoPlainPass(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		oldCount, newCount := 1+random.IntN(3), 1+random.IntN(4)
		fleet := newStatedFleet(t, snapshottest.Fleet{
			Services:   []snapshottest.Service{drawReplacedService(random, oldCount, newCount, 0.8)},
			ConfigYAML: fmt.Sprintf("services: {db: {autoscaler.enabled: %t}}", random.IntN(2) == 0),
		})
		for slot := oldCount; slot < oldCount+newCount; slot++ {
			change := parseChange(fleet, fmt.Sprintf("services: [db], zones: [east-%d], set: {crash: always}", 1+slot%3))
			if result := rehearseChange(t, fleet, change, "no-fault", "steady-state"); result.isPlainPass() {
				t.Errorf("a crash in the zone of slot %d passes, after %d hosts replaced %d", slot, newCount, oldCount)
			}
		}
	})
}

func TestAStageMeetsOtherRolloutsOnItsLiveHosts(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		count := 3 + random.IntN(6)
		fleet := newStatedFleet(t, snapshottest.Fleet{Services: []snapshottest.Service{drawReplacedService(random, count, count, 0.4)}})
		// The recording lacks the hosts of the second prefix.
		for _, prefix := range []string{"db", "unrecorded"} {
			var hosts []string
			for slot := count; slot < 2*count; slot++ {
				hosts = append(hosts, fmt.Sprintf("%s-%04d", prefix, slot))
			}
			staged := deriveFleet(fleet, snapshot.Mix{
				Pushes: []snapshot.Push{{Service: "db", Hosts: hosts, Edit: spec.Edit{Set: spec.Settings{"memory_cost": "1.6"}}}},
				Stage:  []snapshot.Push{{Service: "db", Hosts: hosts, Edit: spec.Edit{Set: spec.Settings{"memory_limit": "0.625"}}}},
			})
			if result := rehearseChange(t, staged, parseChange(staged, "services: [db], set: {memory_limit: 0.625}"), "steady-state"); len(result.failed) == 0 {
				t.Errorf("128%% of the memory limit passes on %v", hosts)
			}
		}
	})
}

func TestAStageThatNoSimulatedHostGetsFails(t *testing.T) {
	fleet := newStatedFleet(t, snapshottest.Fleet{Services: []snapshottest.Service{drawReplacedService(rand.New(rand.NewPCG(1, 1)), 1, 1, 0.2)}})
	change := parseChange(fleet, "services: [db], zones: [east-1], set: {cpu_cost: 0.9}")
	staged := deriveFleet(fleet, snapshot.Mix{Stage: []snapshot.Push{{Service: "db", Hosts: []string{"db-0001"}, Edit: change.GetEdit("db", "east-1")}}})
	testsupport.AssertEqual(t, "failed scenarios", len(rehearseChange(t, staged, change, "steady-state").failed), 1)
}

func TestHarmIsJudgedOnTheLatestHostCount(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		small := 3 + random.IntN(4)
		large := small * (3 + random.IntN(2))
		for _, counts := range [][2]int{{large, small}, {small, large}} {
			service := drawReplacedService(random, counts[0], counts[1], 0)
			service.GetCPU = func(slot int, _ time.Duration) float64 {
				return 0.8 * float64(small) / float64(counts[min(slot/counts[0], 1)])
			}
			fleet := newStatedFleet(t, snapshottest.Fleet{Services: []snapshottest.Service{service}})
			result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], multiply: {cpu_cost: 1.5}"), "steady-state")
			testsupport.AssertEqual(t, fmt.Sprint("failure after scaling ", counts), len(result.failed) > 0, counts[1] == small)
		}
	})
}

func TestHarmlessEditsOfOtherServicesNeverHideHarm(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		others, names := listServices([]string{"a", "z"}[random.IntN(2)], 20+random.IntN(20), 3+random.IntN(3), 0.15)
		fleet := newStatedFleet(t, snapshottest.Fleet{Services: append(others, snapshottest.Service{Name: "db", HostCount: 12, CPU: 0.5})})
		harmless := []string{"set: {restart_waits_for_ready: true}", "set: {startup_time: 1s}", "multiply: {cpu_cost: 0.1}"}[random.IntN(3)]
		for scenario, harmful := range map[string]string{"changed-hangs": "repair.failure_threshold: 3000", "changed-load-ramp": "replicas: 7"} {
			edits := "{services: [db], set: {" + harmful + "}}"
			for _, fields := range []string{edits, edits + ", {services: " + names + ", " + harmless + "}"} {
				if result := rehearseChange(t, fleet, parseChange(fleet, "edits: ["+fields+"]"), scenario); len(result.failed) == 0 {
					t.Errorf("%s passes %s", fields, scenario)
				}
			}
		}
	})
}

func TestHarmToAnyNumberOfEqualServicesFails(t *testing.T) {
	for _, count := range []int{1, 10, 1000} {
		services, _ := listServices("service", count, 3, 0.05)
		fleet := newStatedFleet(t, snapshottest.Fleet{Services: services})
		if result := rehearseChange(t, fleet, parseChange(fleet, "services: all, set: {crash_after: 24h, startup_time: 40s}"), "aged-hosts"); len(result.failed) == 0 {
			t.Errorf("a leak in %d services passes", count)
		}
	}
}

func TestServiceNamesDoNotDecideWhichEntryPointsGetASurge(t *testing.T) {
	entries, _ := listServices("entry", 4, 6, 0.15)
	databases, _ := listServices("db", 4, 12, 0.4)
	description := snapshottest.Fleet{Services: append(entries, databases...)}
	for index := range databases {
		description.Calls = append(description.Calls, snapshottest.Call{Caller: entries[index].Name, Callee: databases[index].Name, Share: 1})
	}
	fleet := newStatedFleet(t, description)
	for _, service := range databases {
		if result := rehearseChange(t, fleet, parseChange(fleet, "services: ["+service.Name+"], set: {replicas: 9}"), "surge-entry-points"); len(result.failed) == 0 {
			t.Errorf("9 replicas of %s pass", service.Name)
		}
	}
}

func TestEqualDigestsGiveEqualVerdicts(t *testing.T) {
	fleet := newStatedFleet(t, snapshottest.Fleet{Services: []snapshottest.Service{{Name: "db", HostCount: 9, CPU: 0.3}, {Name: "web", HostCount: 12, CPU: 0.3}}})
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		settings := []string{"image: v2", "crash: never", "cpu_cost: 1.1", "startup_time: 30s", "flag: true"}
		random.Shuffle(len(settings), func(a, b int) { settings[a], settings[b] = settings[b], settings[a] })
		settings = settings[:3+random.IntN(3)]
		var edits []string
		for _, setting := range settings {
			edits = append(edits, []string{"{services: [db, web], set: {%[1]s}}", "{services: [web], set: {%[1]s}}, {services: [db], set: {%[1]s}}"}[random.IntN(2)])
			edits[len(edits)-1] = fmt.Sprintf(edits[len(edits)-1], setting)
		}
		whole, split := parseChange(fleet, "services: [db, web], set: {"+strings.Join(settings, ", ")+"}"), parseChange(fleet, "edits: ["+strings.Join(edits, ", ")+"]")
		testsupport.AssertEqual(t, "digest", split.Digest(), whole.Digest())
		encodeVerdicts := func(change *spec.Change) string {
			return string(testsupport.RequireValue(json.Marshal(rehearseChange(t, fleet, change, "no-fault", "changed-crashes").verdicts)))
		}
		testsupport.AssertEqual(t, "verdicts", encodeVerdicts(split), encodeVerdicts(whole))
	})
}

func TestHarmJustShortOfATippingPointFailsAloneAndInAWiderChange(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		cpu := 0.45 + 0.15*random.Float64()
		databases, allNames := listServices("db", 5+random.IntN(10), 12, cpu)
		others, otherNames := listServices("other", 5+random.IntN(10), 6, 0.66)
		callers, _ := listServices("web", len(databases), 12, 0.3)
		description := snapshottest.Fleet{Services: slices.Concat(databases, others, callers)}
		for index := range callers {
			description.Calls = append(description.Calls, snapshottest.Call{Caller: callers[index].Name, Callee: databases[index].Name, Share: 1})
		}
		fleet := newStatedFleet(t, description)
		isFailed := func(edits string) bool {
			return len(rehearseChange(t, fleet, parseChange(fleet, "edits: ["+edits+"]"), "surge-fleet").failed) > 0
		}
		// The surge takes the first pair to a utilization of 98%, and half of the others beyond 100%.
		factor := 0.655 / cpu
		for _, format := range []string{
			"{services: [db0], multiply: {cpu_cost: %.3f}}",
			"{services: " + allNames + ", multiply: {cpu_cost: %.3f}}",
			"{services: [db0], multiply: {cpu_cost: %.3f}}, {services: " + otherNames + ", multiply: {cpu_cost: 0.9}}",
		} {
			if edits := fmt.Sprintf(format, factor); !isFailed(edits) {
				t.Errorf("%s passes at a utilization of %.3f", edits, cpu)
			}
		}
	})
}

func TestServicesThatCannotGrowDoNotWeakenTheRamp(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		others, names := listServices([]string{"a", "z"}[random.IntN(2)], 5+random.IntN(20), 3, 0.1)
		config := "services:\n  db: {autoscaler.enabled: true, autoscaler.max_hosts: 24, autoscaler.target_cpu: 0.5}\n"
		for _, other := range others {
			config += "  " + other.Name + ": {autoscaler.enabled: true, autoscaler.min_hosts: 3, autoscaler.max_hosts: 3}\n"
		}
		fleet := newStatedFleet(t, snapshottest.Fleet{Services: append(others, snapshottest.Service{Name: "db", HostCount: 12, CPU: 0.5}), ConfigYAML: config})
		for _, services := range []string{"[db]", "[db, " + names[1:]} {
			if result := rehearseChange(t, fleet, parseChange(fleet, "services: "+services+", set: {autoscaler.enabled: false}"), "changed-load-ramp"); len(result.failed) == 0 {
				t.Errorf("no autoscaler in %s passes", services)
			}
		}
	})
}
