package model_test

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// describeChainFleet returns web -> api -> db, where api needs registry to boot. Each service has
// 12 hosts at 40% in three zones.
func describeChainFleet(configYAML string) snapshottest.Fleet {
	fleet := snapshottest.Fleet{
		Duration: 2 * time.Hour, SparesPerZone: 30, ConfigYAML: configYAML,
		Calls: []snapshottest.Call{
			{Caller: "web", Callee: "api", Share: 1},
			{Caller: "api", Callee: "db", Share: 1},
			{Caller: "api", Callee: "registry", Kind: snapshot.CallBoot, Share: 1},
		},
	}
	for _, name := range []string{"web", "api", "db", "registry"} {
		fleet.Services = append(fleet.Services, snapshottest.Service{Name: name, HostCount: 12, CPU: 0.4, PeakMemory: 0.6})
	}
	return fleet
}

func newChainFleet(t testing.TB, configYAML string) testFleet {
	t.Helper()
	return newTestFleet(t, describeChainFleet(configYAML))
}

// The selectors of the chain fleet's services, which a snapshot sorts by name.
var onAPI, onDB, onRegistry, onWeb = []int{0}, []int{1}, []int{2}, []int{3}

// runChain runs the chain fleet with the given defaults, measuring utilization.
func runChain(t testing.TB, defaults string, faults ...model.Fault) testRun {
	t.Helper()
	return newChainFleet(t, "defaults: {"+defaults+"}").executeRun(model.RunSpec{Faults: faults})
}

const noControllers = "autoscaler.enabled: false, repair.enabled: false"

func newSurge(factor float64) model.Fault {
	return model.Fault{Kind: spec.FaultTrafficSurge, Services: onWeb, Factor: spec.Ratio(factor * 1e6), At: 10 * minute, Duration: 40 * minute}
}

func newOutage(services []int, rate float64) model.Fault {
	return model.Fault{Kind: spec.FaultErrors, Services: services, Rate: spec.Ratio(rate * 1e6), At: 10 * minute, Duration: 20 * minute}
}

func (r testRun) getUtilization(service string, at spec.Duration) float64 {
	return r.getSpan(service, at).Utilization.Float64()
}

func (r testRun) getFirstTime(service string, kind model.RecordKind) spec.Duration {
	r.t.Helper()
	activities := r.listActivities(service, kind)
	if len(activities) == 0 {
		r.t.Fatalf("service %s has no %v record", service, kind)
	}
	return spec.Duration(activities[0].Time)
}

func TestLoadMovesToSurvivors(t *testing.T) {
	loseZones := func(zones ...int) testRun {
		return runChain(t, noControllers, model.Fault{Kind: spec.FaultHostLoss, Services: onWeb, Zones: zones, At: 10 * minute, Duration: 20 * minute})
	}
	run := loseZones(0)
	expectBetween(t, "errors until ejection, a third for 3 of 30 ticks", run.getErrorRate("web", 10*minute), 0.033, 0.034)
	expectBetween(t, "errors after ejection", run.getErrorRate("web", 15*minute), 0, 0)
	expectBetween(t, "survivors' utilization", run.getUtilization("web", 15*minute), 0.599, 0.601)
	expectBetween(t, "utilization after the hosts return", run.getUtilization("web", 50*minute), 0.399, 0.401)
	expectBetween(t, "errors at 120% load", loseZones(0, 1).getErrorRate("web", 15*minute), 0.166, 0.167)
}

func TestBacklogCausesTimeoutsWithoutLoadShedding(t *testing.T) {
	slowRequests := model.Fault{Kind: spec.FaultBadValue, Services: onDB, Set: spec.Settings{"cpu_cost": "5"}, At: 10 * minute}
	const defaults = noControllers + ", max_retries: 0"
	expectBetween(t, "errors at 200% with shedding", runChain(t, defaults, slowRequests).getErrorRate("api", 20*minute), 0.48, 0.501)
	expectBetween(t, "errors at 200% without shedding", runChain(t, defaults+", load_shedding: false", slowRequests).getErrorRate("api", 20*minute), 0.999, 1)
}

func TestRetriesMaskErrorsAndAddLoad(t *testing.T) {
	for _, test := range []struct {
		policy                    string
		callerErrors, utilization float64
	}{
		{"max_retries: 0", 0.5, 0.4},
		{"max_retries: 2", 0.4, 0.48},
		{"max_retries: 2, retry_budget: 9", 0.125, 0.7},
	} {
		fleet := newChainFleet(t, "defaults: {max_retries: 0, "+noControllers+"}\nservices: {api: {"+test.policy+"}}")
		run := fleet.executeRun(model.RunSpec{Faults: []model.Fault{newOutage(onDB, 0.5)}})
		changed := newChainFleet(t, "defaults: {max_retries: 0, "+noControllers+"}").executeRun(model.RunSpec{
			Change: parseChange(t, "services: [api]\nset: {"+test.policy+"}"), Faults: []model.Fault{newOutage(onDB, 0.5)},
		})
		for _, run := range []testRun{run, changed} {
			expectBetween(t, test.policy+": api errors", run.getErrorRate("api", 20*minute), test.callerErrors-0.001, test.callerErrors+0.001)
			expectBetween(t, test.policy+": db utilization", run.getUtilization("db", 20*minute), test.utilization-0.001, test.utilization+0.001)
		}
	}
}

func TestSlowCalleeCausesTimeoutsAndLowersCPU(t *testing.T) {
	slowdown := model.Fault{Kind: spec.FaultSlowdown, Services: onDB, Latency: 2 * spec.Second, At: 10 * minute, Duration: 20 * minute}
	expectBetween(t, "errors with a 1 s timeout", runChain(t, noControllers, slowdown).getErrorRate("api", 20*minute), 1, 1)
	run := runChain(t, "request_timeout: 10s, autoscaler.min_hosts: 6", slowdown)
	expectBetween(t, "errors with a 10 s timeout", run.getErrorRate("api", 10*minute), 0, 0)
	expectBetween(t, "utilization while waiting", run.getUtilization("api", 10*minute), 0.14, 0.16)
	expectBetween(t, "hosts removed while waiting", run.countHosts("api", model.RecordScaleDown), 6, 12)
}

func TestDeviationsDecayInCallCycles(t *testing.T) {
	description := describeChainFleet("defaults: {max_retries: 0, " + noControllers + "}")
	description.Calls = append(description.Calls, snapshottest.Call{Caller: "db", Callee: "web", Share: 1})
	run := newTestFleet(t, description).injectFaults(
		newOutage(onDB, 1), model.Fault{Kind: spec.FaultSlowdown, Latency: spec.Second, At: 10 * minute, Duration: 20 * minute})
	expectBetween(t, "errors during the fault", run.getErrorRate("web", 20*minute), 0.7, 1)
	// A damping of 0.9 and rounding take 42 ticks.
	expectBetween(t, "time of the last message", run.messages[len(run.messages)-1].Time, sim.Time(30*minute), sim.Time(37*minute+10*spec.Second))
}

func TestColdHostsCostCPUAndCalls(t *testing.T) {
	run := runChain(t, noControllers+", warmup_time: 20m, warmup_cpu_cost: 2, cold_call_factor: 2",
		model.Fault{Kind: spec.FaultMassRestart, Services: onWeb, At: 12*minute + 10*spec.Second})
	expectBetween(t, "web utilization halfway through the warm-up", run.getUtilization("web", 20*minute), 0.59, 0.61)
	expectBetween(t, "api utilization halfway through the warm-up", run.getUtilization("api", 20*minute), 0.56, 0.61)
	expectBetween(t, "api utilization after the warm-up", run.getUtilization("api", 45*minute), 0.399, 0.401)
}

func TestBootNeedsItsDependency(t *testing.T) {
	restart := model.Fault{Kind: spec.FaultMassRestart, Services: onAPI, Zones: []int{0}, At: 12 * minute}
	run := runChain(t, "autoscaler.enabled: false, repair.restarts_before_reimage: 99", restart, newOutage(onRegistry, 1))
	expectBetween(t, "first successful boot", run.getFirstTime("api", model.RecordHostsReady), 30*minute, 36*minute)
	expectBetween(t, "errors of the running api hosts", run.getErrorRate("api", 20*minute), 0, 0)

	restart.Zones = nil
	expectBetween(t, "registry errors under 12 simultaneous boots", runChain(t, "", restart).getErrorRate("registry", 10*minute), 0.009, 0.02)
}

func TestDeepHealthCheckFailsWithCallee(t *testing.T) {
	countRestarts := func(defaults string) int {
		return runChain(t, defaults, newOutage(onDB, 1)).countHosts("api", model.RecordRestart)
	}
	expectBetween(t, "restarts with shallow probes", countRestarts("health_check: shallow, repair.max_unhealthy: 1"), 0, 0)
	expectBetween(t, "restarts with deep probes", countRestarts("health_check: deep, repair.max_unhealthy: 1"), 3*12, 1000)
	countsByOutage := map[bool]int{}
	for _, restart := range runChain(t, "health_check: deep", newOutage(onDB, 1)).listActivities("api", model.RecordRestart) {
		countsByOutage[spec.Duration(restart.Time) < 30*minute] += restart.HostCount
	}
	expectBetween(t, "restarts before the circuit breaker trips", countsByOutage[true], 4, 4)
	expectBetween(t, "restarts of the last hosts to recover, when it resets", countsByOutage[false], 4, 4)
}

func TestStartNeedsAProbeBeforeTheDeadline(t *testing.T) {
	countRestarts := func(settings string) int {
		restart := model.Fault{Kind: spec.FaultMassRestart, Services: onWeb, At: 10 * minute}
		return runChain(t, "autoscaler.enabled: false, repair.max_unhealthy: 1, "+settings, restart).countHosts("web", model.RecordRestart)
	}
	// The deadline is the grace plus two probe periods, and a boot of 20 s takes at most 23.1 s.
	expectBetween(t, "restarts with a period to spare", countRestarts("startup_time: 20s, repair.startup_grace: 14s"), 0, 0)
	expectBetween(t, "restarts with a second to spare", countRestarts("startup_time: 20s, repair.startup_grace: 4s"), 6, 1000)
	expectBetween(t, "restarts by a kubelet, within the deadline", countRestarts("startup_time: 20s, repair.startup_grace: 4s, probes_before_restart: true"), 0, 0)
	// The kubelet's deciding probe is up to a period after the deadline, so a boot of about 25 s often survives, and one of 40 s never.
	expectBetween(t, "restarts by a kubelet, within a period of the deadline", countRestarts("startup_time: 25s, repair.startup_grace: 0s, probes_before_restart: true"), 3, 40)
	expectBetween(t, "restarts by a kubelet, beyond the deadline", countRestarts("startup_time: 29s, repair.startup_grace: 4s, probes_before_restart: true"), 12, 10000)
	expectBetween(t, "restarts by a kubelet, beyond that period", countRestarts("startup_time: 40s, repair.startup_grace: 4s, probes_before_restart: true"), 4*12, 10000)
}

func TestStartupTimeoutRestartsOnlySlowStarts(t *testing.T) {
	countRestarts := func(kind spec.FaultKind, timeout string) int {
		fault := model.Fault{Kind: kind, Services: onWeb, At: 10 * minute, Duration: 10 * minute}
		settings := "autoscaler.enabled: false, repair.max_unhealthy: 1, startup_time: 60s, repair.startup_timeout: " + timeout
		return runChain(t, settings, fault).countHosts("web", model.RecordRestart)
	}
	expectBetween(t, "restarts of starts within the timeout", countRestarts(spec.FaultMassRestart, "200s"), 0, 0)
	expectBetween(t, "restarts of starts beyond the timeout", countRestarts(spec.FaultMassRestart, "20s"), 6, 1000)
	expectBetween(t, "restarts of started hosts", countRestarts(spec.FaultFalseHealth, "200s"), 0, 0)
	expectBetween(t, "restarts of started hosts without a timeout", countRestarts(spec.FaultFalseHealth, "0s"), 6, 1000)
}

func TestBurstsNeedADeviationNearSaturation(t *testing.T) {
	// Each host serves 10 requests per second at most, and its probes fail behind about 20.
	countProbeFailures := func(recordedCPU, surge float64) int {
		metrics := snapshot.MetricsPoint{
			RequestsPerSecond: snapshot.RoundToRatio(60 * recordedCPU), LatencyP50Millis: 100 * spec.One, LatencyP99Millis: 700 * spec.One,
		}
		fleet := newTestFleet(t, snapshottest.Fleet{
			Duration: time.Hour, ConfigYAML: "defaults: {concurrency: 1, queue_limit: 64, " + noControllers + "}",
			Services: []snapshottest.Service{{Name: "db", HostCount: 6, CPU: recordedCPU, Metrics: []snapshot.MetricsPoint{metrics}}},
		})
		fault := newSurge(surge)
		fault.Services = nil
		return fleet.injectFaults(fault).countHosts("db", model.RecordHostsFailed)
	}
	expectBetween(t, "failures after a surge to 96%", countProbeFailures(0.48, 2), 1, 10_000)
	expectBetween(t, "failures after a surge to 60%", countProbeFailures(0.48, 1.25), 0, 0)
	expectBetween(t, "failures at a recorded 96%", countProbeFailures(0.96, 1), 0, 0)
}

func TestLoadBalancerFailsOpen(t *testing.T) {
	for _, test := range []struct {
		zones       []int
		utilization float64
	}{{[]int{0}, 0.6}, {[]int{0, 1}, 0.4}} {
		run := runChain(t, noControllers, model.Fault{Kind: spec.FaultFalseHealth, Zones: test.zones, At: 10 * minute})
		expectBetween(t, "utilization", run.getUtilization("web", 20*minute), test.utilization-0.001, test.utilization+0.001)
		expectBetween(t, "errors", run.getErrorRate("web", 10*minute), 0, 0)
	}
}

func TestAutoscalerFollowsMeasuredCPU(t *testing.T) {
	run := runChain(t, "", newSurge(1.5))
	for _, service := range []string{"web", "api", "db"} {
		expectBetween(t, service+" hosts during the surge", run.getHostCount(service, 40*minute), 17, 21)
		expectBetween(t, service+" hosts after the surge", run.getHostCount(service, 70*minute), 12, 12)
	}
	expectBetween(t, "provisioning time", run.getFirstTime("web", model.RecordHostsStarted)-10*minute, 3*minute, 5*minute)
	if reason := run.listActivities("db", model.RecordScaleUp)[0].Reason; reason != model.ReasonCallerLoad {
		t.Errorf("db scaled up due to %v: expected caller_load", reason)
	}
}

func TestControllersActOnStaleViews(t *testing.T) {
	for name, test := range map[string]struct {
		fault    model.Fault
		expected spec.Duration
	}{
		"old metrics": {model.Fault{Kind: spec.FaultTelemetryDelay, Delay: 7 * minute, At: 9 * minute}, 17*minute + 20*spec.Second},
		"no metrics":  {model.Fault{Kind: spec.FaultTelemetryDelay, Duration: 25 * minute}, 25 * minute},
		"stall":       {model.Fault{Kind: spec.FaultControllerStall, Controller: spec.Autoscaler, Duration: 30 * minute}, 30 * minute},
	} {
		expectBetween(t, name+": first scale-up", runChain(t, "", newSurge(1.5), test.fault).getFirstTime("web", model.RecordScaleUp), test.expected, test.expected)
	}
}

func TestCallersUseStaleHostListsUntilPushed(t *testing.T) {
	stall := model.Fault{Kind: spec.FaultControllerStall, Controller: spec.Pusher, Services: onDB, Duration: 35 * minute}
	for _, surge := range []model.Fault{newSurge(3), newSurge(0.5)} {
		stalled := runChain(t, "autoscaler.min_hosts: 3", surge, stall)
		expectBetween(t, "errors while the pusher stalls", stalled.getErrorRate("db", 25*minute), 0.15, 0.55)
		expectBetween(t, "errors after the push", stalled.getErrorRate("db", 40*minute), 0, 0)
		expectBetween(t, "errors without the stall", runChain(t, "autoscaler.min_hosts: 3", surge).getErrorRate("db", 25*minute), 0, 0)
	}
}

func TestControlPlaneIsFinite(t *testing.T) {
	run := runChain(t, "platform.provision_rate: 1, platform.request_timeout: 2m", newSurge(2))
	started, failed := 0, 0
	for _, service := range []string{"web", "api", "db"} {
		failed += run.countHosts(service, model.RecordRequestFailed)
		for _, activity := range run.listActivities(service, model.RecordHostsStarted) {
			if activity.Time < sim.Time(20*minute) {
				started += activity.HostCount
			}
		}
	}
	expectBetween(t, "hosts provisioned in 10 minutes at 3 a minute", started, 9, 21)
	expectBetween(t, "timed-out requests", failed, 1, 500)

	slowdown := model.Fault{Kind: spec.FaultProvisioningSlowdown, Factor: 5 * spec.One}
	expectBetween(t, "slow provisioning time", runChain(t, "", newSurge(2), slowdown).getFirstTime("web", model.RecordHostsStarted)-10*minute, 16*minute, 24*minute)
}

func TestQuotasAreExact(t *testing.T) {
	description := describeChainFleet("")
	description.SparesPerZone = 2
	run := newTestFleet(t, description).injectFaults(newSurge(2))
	total := run.getHostCount("web", 40*minute) + run.getHostCount("api", 40*minute) + run.getHostCount("db", 40*minute)
	expectBetween(t, "hosts with 6 spares", total, 42, 42)
	expectBetween(t, "errors with 4 of 12 hosts listed", runChain(t, noControllers+", max_backends: 4").getErrorRate("registry", 0), 0.166, 0.167)

	// A zone of 46 machines admits one repair at a time, and a replacement takes up to 4.8 minutes.
	loss := model.Fault{Kind: spec.FaultHostLoss, Services: onWeb, Zones: []int{0}}
	replacements := runChain(t, "", loss).listActivities("web", model.RecordHostsStarted)
	expectBetween(t, "replacements", len(replacements), 4, 4)
	expectBetween(t, "time of the last replacement", spec.Duration(replacements[len(replacements)-1].Time), 18*minute, 26*minute)
}

func TestRepairEscalates(t *testing.T) {
	run := runChain(t, "autoscaler.enabled: false",
		model.Fault{Kind: spec.FaultBadValue, Services: onWeb, Set: spec.Settings{"crash": "on_boot"}, At: minute},
		model.Fault{Kind: spec.FaultMassRestart, Hosts: []string{"web-0003"}, At: 10 * minute})
	expectBetween(t, "first crash", run.getFirstTime("web", model.RecordHostsFailed), 10*minute, 11*minute)
	expectBetween(t, "first reimage", run.getFirstTime("web", model.RecordReimage), 11*minute, 13*minute)
	expectBetween(t, "first replacement", run.getFirstTime("web", model.RecordReplace), 28*minute, 40*minute)
	expectBetween(t, "errors of the other hosts", run.getErrorRate("web", 20*minute), 0, 0)
}

func TestServiceRecoversWhenBadValueIsRemoved(t *testing.T) {
	for _, settings := range []spec.Settings{{"crash": "always"}, {"crash_after": "3m"}} {
		run := runChain(t, noControllers+", restart_on_exit: false",
			model.Fault{Kind: spec.FaultBadValue, Services: onDB, Set: settings, At: 10 * minute, Duration: 15 * minute})
		expectBetween(t, "errors under the bad value", run.getErrorRate("db", 15*minute), 1, 1)
		expectBetween(t, "errors after its removal", run.getErrorRate("web", 30*minute), 0, 0)
	}
}

func TestRestartLoopBypassesRepair(t *testing.T) {
	run := runChain(t, "", model.Fault{Kind: spec.FaultRestartLoop, Services: onDB, Zones: []int{0}, Factor: 100 * spec.One, At: 10 * minute, Duration: 10 * minute})
	resetCount := 0
	for _, event := range run.messages {
		if event.Name == "backend_reset" {
			resetCount++
		}
	}
	expectBetween(t, "connection resets in 60 ticks", resetCount, 60, 60)
	expectBetween(t, "restarts of 4 hosts in 60 ticks", run.countHosts("db", model.RecordRestart), 4*60, 4*60+4)
	expectBetween(t, "reimages", run.countHosts("db", model.RecordReimage), 0, 0)
}

func TestEveryConfigKeyAffectsTheTrace(t *testing.T) {
	faults := []model.Fault{
		newSurge(3), newOutage(onRegistry, 1),
		{Kind: spec.FaultMassRestart, Zones: []int{0}, At: 11 * minute},
		{Kind: spec.FaultFalseHealth, Zones: []int{1}, At: 55 * minute, Duration: 10 * minute},
		{Kind: spec.FaultSlowdown, Services: onDB, Latency: 1200, At: 70 * minute, Duration: 5 * minute},
		{Kind: spec.FaultTrafficSurge, Factor: spec.One / 2, At: 100 * minute},
	}
	computeDigest := func(defaults, change string, mode spec.ChangeMode) sim.Digest {
		description := describeChainFleet("defaults: {" + defaults + "}")
		description.Services[0].HostCount = 60
		runSpec := model.RunSpec{Change: parseChange(t, change), Mode: mode, Faults: faults}
		return newTestFleet(t, description).executeRun(runSpec).Digest
	}
	// These keys have an effect only together with others.
	contexts := map[string]string{
		"drop_expired": "load_shedding: false", "repair.probe_timeout": "load_shedding: false", "replicas": "autoscaler.enabled: false",
		"restart_waits_for_ready": "reload: restart, startup_time: 90s", "restart_overlaps": "reload: restart", "live_before_ready": "startup_time: 240s",
		"probes_before_restart": "startup_time: 15s, repair.startup_grace: 0s, repair.max_unhealthy: 1",
	}
	const inertChange = "services: all\nset: {cpu_cost: 1}"
	for _, key := range spec.ListEffectiveKeys(false) {
		// These act through autoscaler.target_cpu; see TestEditedRequestCountsInjectedContainers and TestPushedTargetFollowsTheAssumedCapacityOfLaterImports.
		// Only the verdict reads SidecarRatioKey and MissingCallShareKey; see its sidecar_test.go and missing_calls_test.go.
		if key.Name == spec.InjectedRequestKey || key.Name == spec.AssumedCoresKey || key.Name == spec.SidecarRatioKey || key.Name == spec.MissingCallShareKey {
			continue
		}
		context, setting := cmp.Or(contexts[key.Name], "banner: hello"), key.Name+": "+alternativeValues[key.Name][0]
		isGateKey := key.Name == "pusher.max_error_rate" || key.Name == "pusher.auto_rollback"
		push := "services: [api]\nmultiply: {cpu_cost: 1.1}"
		if isGateKey {
			push = "services: [api]\nset: {crash: always}"
		}
		deployed := computeDigest(context, "services: all\nset: {"+setting+"}", spec.ModeDeployed)
		if hasEffect := deployed != computeDigest(context, inertChange, spec.ModeDeployed); hasEffect == isGateKey {
			t.Errorf("%s: deploying it changed the trace: %t", key.Name, hasEffect)
		}
		// If the snapshot's value corresponds to the recording, only a change of it has an effect.
		isRelative := strings.Contains(key.Description, "corresponds to the recording")
		if hasEffect := computeDigest(context+", "+setting, push, spec.ModeStaged) != computeDigest(context, push, spec.ModeStaged); hasEffect == isRelative {
			t.Errorf("%s: the trace changed: %t", key.Name, hasEffect)
		}
	}
}
