package model_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// alternativeValues lists, for every built-in key, values that differ from the default.
var alternativeValues = map[string][]string{
	"cpu_cost": {"2", "0.7", "1.02"}, "startup_time": {"240s", "0s", "70s"}, "warmup_time": {"5m", "0s"},
	"warmup_cpu_cost": {"3", "1"}, "cold_call_factor": {"4"}, "request_timeout": {"100ms", "10s"},
	"max_retries": {"0", "5"}, "retry_budget": {"4", "0"}, "load_shedding": {"false"}, "health_check": {"deep"},
	"crash": {"on_boot", "always"}, "crash_after": {"12m"}, "reload": {"restart"}, "reload_cpu_cost": {"3", "1"},
	"call_factor": {"3", "0.5"}, "concurrency": {"2", "64"}, "queue_limit": {"2000", "0"}, "drop_expired": {"true"},
	"memory_cost": {"2", "0.5"}, "memory_limit": {"0.5", "2"}, "restart_on_exit": {"false"}, "restart_waits_for_ready": {"true"},
	"restart_overlaps": {"true"}, "drain_time": {"0s"}, "replicas": {"5", "0", "90"}, "repair.probe_timeout": {"100ms", "1m"},
	"autoscaler.metric": {"concurrency", "requests", "memory"},
	"membership_push":   {"false"}, "max_backends": {"3"}, "live_before_ready": {"true"}, "probes_before_restart": {"true"},
	"autoscaler.enabled": {"false"}, "autoscaler.algorithm": {"target_tracking"}, "autoscaler.period": {"70s", "1s"},
	"autoscaler.target_cpu": {"0.3", "0.8"}, "autoscaler.tolerance": {"0.9", "0"}, "autoscaler.scale_down_window": {"0s", "20m"},
	"autoscaler.min_hosts": {"1", "20"}, "autoscaler.max_hosts": {"20", "60"},
	"repair.enabled": {"false"}, "repair.probe_period": {"45s", "2s"}, "repair.failure_threshold": {"1", "9"},
	"repair.startup_grace": {"0s", "10m"}, "repair.backoff": {"3m", "0s"}, "repair.max_backoff": {"0s"},
	"repair.restarts_before_reimage": {"0", "50"}, "repair.max_unhealthy": {"1"}, "repair.startup_timeout": {"20s", "10m"},
	"pusher.max_error_rate": {"1", "0"}, "pusher.auto_rollback": {"false"}, "pusher.membership_debounce": {"10m", "0s"},
	"platform.provision_time": {"10m", "0s"}, "platform.reimage_time": {"2m"}, "platform.provision_rate": {"1"},
	"platform.push_rate": {"1"}, "platform.max_repairing": {"1", "0"}, "platform.request_timeout": {"10s"},
}

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// drawSettings returns each key with a probability of 1 in rarity, as a YAML mapping.
func drawSettings(random *rand.Rand, rarity int, isFleetWide bool) string {
	entries := []string{"banner: hello"}
	for _, key := range spec.ListEffectiveKeys(false) {
		if key.Name == "repair.startup_timeout" || key.Name == spec.InjectedRequestKey || key.Name == spec.AssumedCoresKey || key.Name == "probes_before_restart" ||
			key.Name == spec.LiveBeforeReadyKey || key.Name == spec.SidecarRatioKey || key.Name == spec.MissingCallShareKey { // A further draw would change the run of every seed, the golden ones included.
			continue
		}
		if random.IntN(rarity) == 0 && (isFleetWide || !strings.HasPrefix(key.Name, "platform.")) {
			entries = append(entries, key.Name+": "+pickOne(random, alternativeValues[key.Name]...))
		}
	}
	return "{" + strings.Join(entries, ", ") + "}"
}

// drawService uses integer arithmetic, so that the telemetry is equal on every architecture.
func drawService(random *rand.Rand, name string, sampleCount int) snapshottest.Service {
	noise, base, slope := sim.Seed(random.Uint64()), 10+random.Int64N(70), random.Int64N(50)-25
	amplitude, hasChurn := pickOne[int64](random, 1, 8, 30), random.IntN(3) == 0
	service := snapshottest.Service{
		Name: name, HostCount: pickOne(random, 1, 2, 3, 7, 18, 70), PeakMemory: pickOne(random, 0, 0.3, 0.6),
		GetCPU: func(slot int, at time.Duration) float64 {
			percent := base + slope*int64(at/time.Minute)/60 + noise.DrawBelow(uint64(slot), 0, sim.Time(at), amplitude)
			return float64(max(min(percent, 100), 0)) / 100
		},
	}
	if hasChurn {
		service.GetMembership = func(slot int) (int, int) {
			return slot % 3 * sampleCount / 8, sampleCount - 1 - slot%2*sampleCount/4
		}
	}
	if random.IntN(3) == 0 {
		onset := sampleCount/3 + random.IntN(sampleCount/4)
		service.Failures = []snapshot.Failure{{Slot: random.IntN(service.HostCount), FirstSample: onset, LastSample: onset + 1}}
	}
	return service
}

// drawFleet returns up to maxServiceCount services. A larger sparsity gives fewer calls.
func drawFleet(random *rand.Rand, maxServiceCount, sparsity int) snapshottest.Fleet {
	fleet := snapshottest.Fleet{
		Duration: 90 * time.Minute, Interval: pickOne(random, 10*time.Second, 15*time.Second, 30*time.Second, 2*time.Minute),
		SparesPerZone: pickOne(random, 0, 2, 30),
		ConfigYAML:    "keys: {banner: {inert: true}}\ndefaults: " + drawSettings(random, 12, true) + "\nservices:\n",
	}
	serviceCount := 1 + random.IntN(maxServiceCount)
	for index := range serviceCount {
		name := fmt.Sprintf("s%d", index)
		fleet.Services = append(fleet.Services, drawService(random, name, int(fleet.Duration/fleet.Interval)))
		fleet.ConfigYAML += "  " + name + ": " + drawSettings(random, 8, false) + "\n"
		for caller := range serviceCount {
			for _, kind := range []snapshot.CallKind{snapshot.CallHard, snapshot.CallSoft, snapshot.CallBoot, snapshot.CallAsync} {
				if random.IntN(sparsity*(3+4*int(kind))) == 0 {
					fleet.Calls = append(fleet.Calls, snapshottest.Call{
						Caller: fmt.Sprintf("s%d", caller), Callee: name, Kind: kind,
						Share: 0.33 / float64(serviceCount), CallerFraction: pickOne(random, 1, 0.25),
					})
				}
			}
		}
	}
	return fleet
}

func drawFault(t testing.TB, random *rand.Rand, serviceCount int) model.Fault {
	kinds := slices.DeleteFunc(spec.ListFaultKinds(), func(kind spec.FaultKind) bool { return kind == spec.FaultMaintenance }) // See addMachineInputs.
	fault := model.Fault{
		Kind: pickOne(random, kinds...), At: spec.Duration(random.IntN(20)) * 145 * spec.Second,
		Duration: pickOne(random, 0, 25*spec.Second, 4*minute, 20*minute), Fraction: pickOne(random, 0, spec.One/3),
		Services: pickOne(random, nil, []int{random.IntN(serviceCount)}), Zones: pickOne(random, nil, nil, []int{0}),
	}
	switch fault.Kind {
	case spec.FaultBadValue, spec.FaultBadPush:
		fault.Set = parseChange(t, "services: all\nset: "+drawSettings(random, 8, fault.Services == nil)).Edits[0].Set
	case spec.FaultSlowdown:
		fault.Latency = pickOne[spec.Duration](random, 300, 2000)
	case spec.FaultErrors:
		fault.Rate = pickOne(random, spec.One/20, spec.One/2, spec.One)
	case spec.FaultTelemetryDelay:
		fault.Delay = pickOne(random, 0, 70*spec.Second, 5*minute)
	case spec.FaultControllerStall:
		fault.Controller = pickOne(random, spec.Autoscaler, spec.Repair, spec.Pusher)
	case spec.FaultTrafficSurge, spec.FaultProvisioningSlowdown, spec.FaultRestartLoop, spec.FaultSlowStart, spec.FaultLoadRamp:
		fault.Factor = pickOne(random, spec.One/2, 3*spec.One)
	}
	return fault
}

// drawRun returns a small fleet and a run that mix all keys, fault kinds and change modes.
func drawRun(t testing.TB, seed uint64) (testFleet, model.RunSpec) {
	random := rand.New(rand.NewPCG(seed, 0))
	fleet := newRandomFleet(t, seed, drawFleet(random, 7, 1))
	return fleet, drawRunSpec(t, random, fleet)
}

func drawRunSpec(t testing.TB, random *rand.Rand, fleet testFleet) model.RunSpec {
	runSpec := model.RunSpec{Replicate: random.IntN(3), Mode: pickOne(random, spec.ModeDeployed, spec.ModeStaged, spec.ModeReverted)}
	if targets := pickOne(random, "", "all", "[s0]"); targets != "" {
		runSpec.Change = parseChange(t, "services: "+targets+"\nset: "+drawSettings(random, 8, targets == "all"))
	}
	for range random.IntN(5) {
		runSpec.Faults = append(runSpec.Faults, drawFault(t, random, len(fleet.Snapshot.Services)))
	}
	if random.IntN(8) == 0 {
		runSpec.Frozen = []spec.ControllerName{pickOne(random, spec.Autoscaler, spec.Repair, spec.Pusher)}
	}
	if runSpec.Replicate == 2 {
		runSpec.LoadJitter, runSpec.PushDelay = true, pickOne(random, 0, 7*spec.Minute)
	}
	if fleet.Snapshot.HasMachines() {
		addMachineInputs(t, random, &runSpec)
	}
	return runSpec
}
