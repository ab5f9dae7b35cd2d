package verdict

import (
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

// telemetryKind is recorded data, other than CPU, that the effect of a key is computed from.
type telemetryKind uint8

const (
	telemetryCalls telemetryKind = iota + 1
	telemetryCalleeLatency
	telemetryOwnLatency
	telemetryMemory
)

// keyDependency says what the simulated effect of some built-in keys rests on.
type keyDependency struct {
	// keys holds names, and prefixes that end with a dot.
	keys []string
	// settings must not be twin's defaults.
	settings  []string
	telemetry telemetryKind
	// faults, unless it is empty, lists the fault kinds without one of which the keys have no effect.
	faults []spec.FaultKind
	// isExempt, unless it is nil, reports that an edit does not have this dependency.
	isExempt func(before, after *spec.Config) bool
}

var (
	hostFailures = []spec.FaultKind{
		spec.FaultHostLoss, spec.FaultFalseHealth, spec.FaultHang, spec.FaultMassRestart, spec.FaultRestartLoop, spec.FaultBadValue,
	}
	callFailures = append([]spec.FaultKind{spec.FaultErrors, spec.FaultSlowdown, spec.FaultTrafficSurge}, hostFailures...)
)

// keyDependencies may have several rows for one key.
var keyDependencies = []keyDependency{
	{
		keys: []string{"cpu_cost"}, settings: []string{"autoscaler.enabled", "load_shedding"},
		isExempt: func(before, after *spec.Config) bool { return after.CPUCost < before.CPUCost },
	},
	{
		keys: []string{"startup_time"}, settings: []string{"repair.startup_grace", "repair.failure_threshold", "reload"},
		isExempt: func(before, after *spec.Config) bool { return after.StartupTime < before.StartupTime },
	},
	{keys: []string{"warmup_time", "warmup_cpu_cost", "reload_cpu_cost", "max_backends"}, settings: []string{"load_shedding"}},
	{keys: []string{"warmup_cpu_cost", "cold_call_factor"}, settings: []string{"warmup_time"}},
	{keys: []string{"warmup_time"}, settings: []string{"warmup_cpu_cost"}},
	{keys: []string{"reload", "restart_overlaps", "restart_waits_for_ready"}, settings: []string{"startup_time"}},
	{keys: []string{"call_factor", "cold_call_factor", "request_timeout", "membership_push", "drain_time"}, telemetry: telemetryCalls},
	{keys: []string{"request_timeout"}, settings: []string{"max_retries", "request_timeout"}, telemetry: telemetryCalleeLatency},
	{
		keys: []string{"max_retries", "retry_budget"}, settings: []string{"max_retries", "retry_budget", "request_timeout"},
		telemetry: telemetryCalls, faults: callFailures,
	},
	{keys: []string{"health_check"}, settings: []string{"repair.failure_threshold"}, telemetry: telemetryCalls, faults: callFailures},
	{
		keys:     []string{"concurrency", "queue_limit", "load_shedding", "drop_expired", "repair.probe_timeout"},
		settings: []string{"concurrency"}, telemetry: telemetryOwnLatency,
	},
	{
		keys: []string{"memory_cost", "memory_limit"}, telemetry: telemetryMemory,
		// More free memory kills no process, whatever the recorded use, but it makes an autoscaler that reads memory remove hosts.
		isExempt: func(before, after *spec.Config) bool {
			return after.MemoryCost <= before.MemoryCost && after.MemoryLimit >= before.MemoryLimit &&
				(!after.Autoscaler.Enabled || after.Autoscaler.Metric != spec.MetricMemory)
		},
	},
	{
		keys: []string{"autoscaler.metric"}, telemetry: telemetryMemory,
		isExempt: func(_, after *spec.Config) bool { return after.Autoscaler.Metric != spec.MetricMemory },
	},
	{keys: []string{"autoscaler.", "replicas"}, settings: []string{"autoscaler.enabled"}},
	{keys: []string{"autoscaler.target_cpu", "autoscaler.algorithm"}, settings: []string{"startup_time", "platform.provision_time"}},
	{keys: []string{"repair.startup_grace", "repair.startup_timeout", "repair.failure_threshold", "repair.probe_period"}, settings: []string{"startup_time"}},
	{keys: []string{"repair.", "restart_on_exit", "platform.reimage_time", "platform.max_repairing"}, faults: hostFailures},
	{keys: []string{"node_autoscaler.", "platform.launch_time"}, settings: []string{"node_autoscaler.enabled", "platform.launch_time"}},
	{keys: []string{"node_autoscaler.min_utilization", "node_autoscaler.max_removing", "platform.drain_timeout"}, settings: []string{"disruption_budget"}},
	{keys: []string{"disruption_budget", "platform.drain_timeout"}, settings: []string{"startup_time"}, faults: []spec.FaultKind{spec.FaultMaintenance}},
	{
		keys: []string{"crash_after"}, faults: []spec.FaultKind{spec.FaultAgedHosts},
		isExempt: func(_, after *spec.Config) bool { return after.CrashAfter == 0 },
	},
	{
		keys: []string{"pusher.max_error_rate", "pusher.auto_rollback"}, faults: []spec.FaultKind{spec.FaultBadPush},
		isExempt: func(before, after *spec.Config) bool {
			return after.Pusher.MaxErrorRate < before.Pusher.MaxErrorRate && after.Pusher.AutoRollback
		},
	},
}

// representativeKeys has, by controller, the built-in key whose dependencies its own settings have.
var representativeKeys = map[string]string{
	"autoscaler": "autoscaler.algorithm", "repair": "repair.startup_grace", "pusher": "pusher.auto_rollback", "node_autoscaler": "node_autoscaler.min_utilization",
}

// listDependencies returns the rows that apply to an edit of a built-in key, or of a controller's own setting.
func listDependencies(key string, before, after *spec.Config) []*keyDependency {
	return slices.DeleteFunc(listAllDependencies(key), func(row *keyDependency) bool { return row.isExempt != nil && row.isExempt(before, after) })
}

// listAllDependencies returns the rows that apply to some edit of key.
func listAllDependencies(key string) (rows []*keyDependency) {
	if controller, _, _ := strings.Cut(key, "."); !spec.IsBuiltInKey(key) {
		key = representativeKeys[controller]
	}
	matchesKey := func(pattern string) bool {
		return pattern == key || strings.HasSuffix(pattern, ".") && strings.HasPrefix(key, pattern)
	}
	for index := range keyDependencies {
		row := &keyDependencies[index]
		if slices.ContainsFunc(row.keys, matchesKey) {
			rows = append(rows, row)
		}
	}
	return rows
}
