package verdict

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

// describeAssumptions returns why the simulated effect of an edit rests on a guess, or "" if it does not.
func describeAssumptions(prepared *model.Prepared, edit modelledEdit) string {
	if strings.HasPrefix(edit.builtInKey, "autoscaler.") && !edit.Before.Autoscaler.Enabled && !edit.After.Autoscaler.Enabled {
		return describeMissingAutoscaler(prepared, edit)
	}
	if (spec.IsMachineKey(edit.builtInKey) || spec.CoversKey(string(spec.NodeAutoscaler), edit.builtInKey)) && !prepared.Snapshot.HasMachines() {
		return reasonWithoutMachines
	}
	if reason := describeUnmodelledEffect(edit); reason != "" {
		return reason
	}
	var settings, reasons []string
	if reason := describeSlowPeriod(&prepared.Snapshot.Fleet, edit); reason != "" {
		reasons = append(reasons, reason)
	}
	if edit.builtInKey == "cpu_cost" && reliesOnSidecarGain(&prepared.Snapshot.Config, edit.Effect) {
		reasons = append(reasons, formatReason(fmt.Sprintf("a sidecar's own CPU limit permits no factor below %s, unless that limit rises too", edit.Before.SidecarRatio),
			riskOverload, "push the lower cost alone, and use the headroom once a new recording shows it"))
	}
	if _, isMultiplied := edit.Edit.Multiply[edit.builtInKey]; isMultiplied && !slices.Contains(relativeKeys, edit.builtInKey) {
		settings = append(settings, edit.builtInKey)
	}
	for _, row := range listDependencies(edit.builtInKey, edit.Before, edit.After) {
		settings = append(settings, row.settings...)
		if cause := describeMissingTelemetry(&prepared.Snapshot.Fleet, edit.Service, row.telemetry); cause != "" {
			reasons = append(reasons, formatReason(cause, getKeyRisk(edit.builtInKey), remedyTelemetry))
		}
		raisesMemory := edit.After.MemoryCost > edit.Before.MemoryCost || edit.After.MemoryLimit < edit.Before.MemoryLimit
		if row.telemetry == telemetryMemory && raisesMemory && prepared.HasMemoryIncrease(edit.Service) {
			reasons = append(reasons, formatReason("a push raised the memory use during the recording, whose peak may be from before that push",
				riskOutOfMemory, remedyLaterRecording))
		}
	}
	if defaults := listDefaults(prepared, edit.Effect, settings); len(defaults) > 0 {
		reasons = append(reasons, formatReason("its effect depends on settings that the fleet does not state: "+strings.Join(defaults, ", "),
			"if the real values differ, then "+getKeyRisk(edit.builtInKey), "state them in fleet.yaml"))
	} else if reliesOnAssumedValue(prepared, edit) {
		reasons = append(reasons, formatReason("its effect depends on the "+edit.builtInKey+" at the start of the recording, which equals twin's default and may never have been stated",
			getKeyRisk(edit.builtInKey), remedyLaterRecording))
	}
	return strings.Join(reasons, " ")
}

// reliesOnSidecarGain reports whether effect lowers cpu_cost by more than the pod's sidecars allow, and uses
// that gain for fewer hosts or for the envelope of an opaque key.
func reliesOnSidecarGain(config *spec.FleetConfig, effect *scenario.Effect) bool {
	return effect.After.CPUCost*spec.One/max(effect.Before.CPUCost, 1) < effect.Before.SidecarRatio && usesCPUHeadroom(config, effect)
}

// usesCPUHeadroom reports whether effect leads to fewer hosts, or has the envelope of an opaque key.
func usesCPUHeadroom(config *spec.FleetConfig, effect *scenario.Effect) bool {
	before, after := effect.Before, effect.After
	factor := after.CPUCost * spec.One / max(before.CPUCost, 1)
	hasFewerHosts := after.Replicas < before.Replicas
	if after.Autoscaler.Enabled {
		const roundingMargin = spec.One / 1000
		hasFewerHosts = after.Autoscaler.TargetCPU > before.Autoscaler.TargetCPU*factor/spec.One+roundingMargin ||
			after.Autoscaler.MinHosts < before.Autoscaler.MinHosts || after.Autoscaler.MaxHosts < before.Autoscaler.MaxHosts
	}
	return hasFewerHosts || before.Autoscaler.Enabled != after.Autoscaler.Enabled || slices.ContainsFunc(effect.Edit.ListKeys(), config.IsOpaque)
}

// describeMissingAutoscaler takes an edit of a disabled autoscaler. It has no effect until a rehearsed change enables
// that, so it is unverified only if an import may have overlooked the autoscaler.
func describeMissingAutoscaler(prepared *model.Prepared, edit modelledEdit) string {
	if _, isMultiplied := edit.Edit.Multiply[edit.builtInKey]; isMultiplied && edit.builtInKey == "autoscaler.target_cpu" {
		return "" // A manifest's diff adds this factor to each edit of CPU, because it cannot know that there is no autoscaler.
	}
	fleet := &prepared.Snapshot.Fleet
	name := fleet.Services[edit.Service].Name
	// Prepare has resolved the same layers, so there is no error.
	values, _ := fleet.Config.ResolveValues(name, prepared.GetInferred(edit.Service), fleet.ListCurrentEdits(name, nil)...)
	if values["autoscaler.enabled"].Origin != spec.OriginImported {
		return ""
	}
	return formatReason("the import found no autoscaler, so the model ignores the key", "if the service does have an autoscaler, then "+riskLateScaling,
		"state autoscaler.enabled in fleet.yaml, or edit replicas, which sets the size of a service without one")
}

func describeUnmodelledEffect(edit modelledEdit) string {
	before, after := edit.Before, edit.After
	switch section, _, _ := strings.Cut(edit.builtInKey, "."); {
	case section == "replicas" && after.Autoscaler.Enabled:
		return formatReason("autoscaler.enabled is true, so the model ignores the key", "if the size does change, then "+riskOverload,
			"edit autoscaler.min_hosts and autoscaler.max_hosts instead, or state autoscaler.enabled: false in fleet.yaml")
	case section == "repair" && !before.Repair.Enabled && !after.Repair.Enabled:
		return formatReason("repair.enabled is false, so no repair uses the key", "if the service does have repair, then "+riskRestartLoop,
			"omit the key, or state repair.enabled: true in fleet.yaml")
	case edit.builtInKey == "pusher.max_error_rate" && after.Pusher.MaxErrorRate > before.Pusher.MaxErrorRate,
		edit.builtInKey == "pusher.auto_rollback" && !after.Pusher.AutoRollback:
		return formatReason("it weakens the protection against every later change, and a scenario can push only some bad values",
			"each later bad push may reach more of the service's hosts, or stay on them", "keep the current value; no run can verify a weaker one")
	}
	return ""
}

// describeUntestedProtection returns why the scenarios may not show what an edit costs by weakening a protection, or "".
func describeUntestedProtection(edit modelledEdit, changedServiceCount int) string {
	const maxTestedPeriod = 5 * spec.Minute // The built-in ramp takes a step every 11 minutes.
	before, after := &edit.Before.Autoscaler, &edit.After.Autoscaler
	limitsGrowth := edit.builtInKey == "autoscaler.enabled" && !after.Enabled ||
		edit.builtInKey == "autoscaler.max_hosts" && after.MaxHosts < before.MaxHosts
	switch {
	case limitsGrowth && before.MinHosts < before.MaxHosts && changedServiceCount > 1:
		return formatReason("it limits scaling, and a load ramp reaches a service's limit only if the change alters no other service",
			riskLateScaling, "submit each service's limit as a change of its own")
	case edit.builtInKey == "autoscaler.period" && after.Period > max(before.Period, maxTestedPeriod):
		return formatReason(fmt.Sprintf("with a period above %s, the harm of rising load depends on when it begins", maxTestedPeriod),
			riskLateScaling, fmt.Sprintf("use a period of at most %s", maxTestedPeriod))
	case edit.builtInKey == "platform.max_repairing" && edit.After.Platform.MaxRepairing < edit.Before.Platform.MaxRepairing:
		return formatReason("it delays the replacement of lost hosts, and in the built-in scenarios those return within an hour",
			"after each lasting loss of many hosts, every service may lack capacity for longer", "keep the current value; no run can verify a lower one")
	}
	return ""
}

// listDefaults describes those of keys that have twin's default in a service, and whose old value the change does not replace.
func listDefaults(prepared *model.Prepared, effect *scenario.Effect, keys []string) (defaults []string) {
	fleet := &prepared.Snapshot.Fleet
	name := fleet.Services[effect.Service].Name
	keys = slices.DeleteFunc(keys, func(key string) bool {
		// A revert can remove a fitted key that fleet.yaml still states.
		return !spec.IsFittedKey(key) && (effect.Edit.Set[key] != "" || fleet.Config.Defaults[key] != "" || fleet.Config.Services[name][key] != "")
	})
	if len(keys) == 0 {
		return nil
	}
	// Prepare has resolved the same layers, so there is no error.
	values, _ := fleet.Config.ResolveValues(name, prepared.GetInferred(effect.Service), fleet.ListCurrentEdits(name, nil)...)
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		if setting := values[key]; setting.Origin == spec.OriginDefault {
			defaults = append(defaults, fmt.Sprintf("%s (assumed %s)", key, setting.Value))
		}
	}
	return defaults
}

// reliesOnAssumedValue reports whether edit may lower a fitted key that has twin's default at the start of the recording, unless fleet.yaml
// states that default. It compares values, because the pushes of earlier releases store the default as their old value.
func reliesOnAssumedValue(prepared *model.Prepared, edit modelledEdit) bool {
	fleet, inferred := &prepared.Snapshot.Fleet, prepared.GetInferred(edit.Service)
	before, after, key, defaults := edit.Before, edit.After, edit.builtInKey, spec.NewDefaultConfig(inferred)
	switch {
	case key == "concurrency" && after.Concurrency < before.Concurrency && before.Concurrency != defaults.Concurrency:
	case key == "request_timeout" && (after.RequestTimeout < before.RequestTimeout || before.RequestTimeout == defaults.RequestTimeout) &&
		hasSlowCallee(fleet, edit.Service, defaults.RequestTimeout):
	default:
		return false
	}
	name := fleet.Services[edit.Service].Name
	assumed, _ := defaults.GetValue(key)
	// Prepare has resolved the same layers, so there is no error.
	stated, _ := fleet.Config.ResolveValues(name, inferred)
	recorded, _ := fleet.Config.ResolveValues(name, inferred, fleet.ListRecordedEdits(name, nil, 0)...)
	return spec.EqualValues(key, recorded[key].Value, assumed) && (stated[key].Origin == spec.OriginDefault || !spec.EqualValues(key, stated[key].Value, assumed))
}

// hasSlowCallee reports whether timeout may fail some recorded calls of a service: it is below 3 times a callee's 99th percentile, or 9 times its median.
func hasSlowCallee(fleet *snapshot.Fleet, service int, timeout spec.Duration) bool {
	const tailRatio = 3
	return slices.ContainsFunc(listOutgoingCalls(fleet.Calls, service), func(call snapshot.Call) bool {
		metrics := fleet.Services[call.Callee].GetMeanMetrics()
		return tailRatio*max(metrics.LatencyP99Millis, tailRatio*metrics.LatencyP50Millis) > spec.Ratio(timeout)*spec.One
	})
}

// describeSlowPeriod returns a reason if edit cuts the timeout below a callee's 99th percentile in a recorded interval with over 1.5 times its mean latency.
// The runs have each callee's mean latency throughout.
func describeSlowPeriod(fleet *snapshot.Fleet, edit modelledEdit) string {
	if edit.builtInKey != "request_timeout" || edit.After.RequestTimeout >= edit.Before.RequestTimeout {
		return ""
	}
	timeout := spec.Ratio(edit.After.RequestTimeout) * spec.One
	for _, call := range listOutgoingCalls(fleet.Calls, edit.Service) {
		callee := &fleet.Services[call.Callee]
		mean := callee.GetMeanMetrics()
		// Up to half of the requests can be as slow as the 99th percentile.
		isSlow := func(point snapshot.MetricsPoint) bool {
			return max(point.LatencyP50Millis, point.LatencyP99Millis) > timeout &&
				(2*point.LatencyP50Millis > 3*mean.LatencyP50Millis || 2*point.LatencyP99Millis > 3*mean.LatencyP99Millis)
		}
		slowCount := 0
		for _, point := range callee.Metrics {
			if isSlow(point) {
				slowCount++
			}
		}
		if slowCount > 0 {
			return formatReason(fmt.Sprintf("requests to %s took longer in a part of the recording, and the runs have only its mean latency", callee.Name),
				fmt.Sprintf("in %d of %d recorded intervals, some of the service's calls to it would have timed out", slowCount, len(callee.Metrics)),
				"use a timeout above its highest recorded latency_p99_ms")
		}
	}
	return ""
}
