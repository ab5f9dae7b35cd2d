package verdict

import (
	"slices"
	"strconv"
	"strings"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

// listReadinessDelays returns the markers of a readiness probe that takes over a tick longer than the simulated start.
func (e *Evaluation) listReadinessDelays(group *scenario.Effect) (keys []string, reason string) {
	for _, marker := range []struct {
		key    string
		offset spec.Duration
	}{{spec.ReadinessDelayKey, 0}, {spec.AddedReadinessDelayKey, group.Before.StartupTime}} {
		seconds, err := strconv.ParseFloat(string(group.Edit.Set[marker.key]), 64)
		allowance := group.After.StartupTime + spec.Duration(model.TickLength) - marker.offset
		if err == nil && seconds*float64(spec.Second) > float64(allowance) && e.prepared.Snapshot.Config.IsOpaque(marker.key) {
			keys = append(keys, marker.key)
		}
	}
	return keys, formatReason("a startup or readiness probe delays a start by more than the envelope's startup_time",
		riskSlowRecovery, "state an envelope whose startup_time covers the delay")
}

// listKeysWithUnknownLiveness returns the keys after which live_before_ready may no longer hold, although a start needs it.
func (e *Evaluation) listKeysWithUnknownLiveness(group *scenario.Effect) (keys []string, reason string) {
	before, after := group.Before, group.After
	deadline := after.Repair.GetStartupDeadline()
	if !after.LiveBeforeReady || !after.Repair.Enabled || after.StartupTime < deadline {
		return nil, ""
	}
	isShorter := deadline < before.Repair.GetStartupDeadline() || !before.Repair.Enabled
	for _, edit := range listModelledEdits(&e.prepared.Snapshot.Config, group) {
		if edit.builtInKey == "startup_time" && after.StartupTime > before.StartupTime || strings.HasPrefix(edit.builtInKey, "repair.") && isShorter {
			keys = append(keys, edit.key)
		}
	}
	hasWideEnvelope := e.run.Change.Envelope.StartupTime > spec.NewDefaultPolicy().Envelope.StartupTime
	for _, key := range group.Edit.ListKeys() {
		if hasWideEnvelope && e.prepared.Snapshot.Config.IsOpaque(key) || spec.CoversKey("livenessProbe", key) || spec.CoversKey("startupProbe", key) {
			keys = append(keys, key)
		}
	}
	return keys, formatReason("a start outlasts repair's deadline, and the recording does not show how early a process passes the probe",
		riskRestartLoop, "give the probe a deadline beyond the whole start")
}

// listKeysWithUnmeasuredStart returns the keys that shorten repair's deadline for a start whose length the recording does not show.
func (e *Evaluation) listKeysWithUnmeasuredStart(group *scenario.Effect) (keys []string, reason string) {
	config, name, before, after := &e.prepared.Snapshot.Config, e.getServiceName(group.Service), group.Before, group.After
	isShorter := after.Repair.GetStartupDeadline() < before.Repair.GetStartupDeadline() || !before.Repair.Enabled
	if config.Imported[name][spec.MissingReadinessProbeKey] == "" || config.Services[name]["startup_time"] != "" || !after.Repair.Enabled || !isShorter {
		return nil, ""
	}
	for _, edit := range listModelledEdits(config, group) {
		if strings.HasPrefix(edit.builtInKey, "repair.") {
			keys = append(keys, edit.key)
		}
	}
	return keys, formatReason("it shortens the time for a start, and without a readiness probe the recording does not show how long one takes",
		riskRestartLoop, "state startup_time in fleet.yaml")
}

// listKeysWithUnknownScaling returns the keys whose effect depends on an autoscaler's metric that the model lacks.
func (e *Evaluation) listKeysWithUnknownScaling(group *scenario.Effect) (keys []string, reason string) {
	before, after := group.Before, group.After
	switch e.prepared.Snapshot.Config.Imported[e.getServiceName(group.Service)][spec.NonCPUMetricKey] {
	case "memory":
		isRequest := func(key string) bool { return strings.HasSuffix(key, "resources.requests.memory") }
		reliesOnScaling := after.Autoscaler.Enabled && after.Autoscaler.Metric != spec.MetricMemory && after.CPUCost > before.CPUCost
		if reliesOnScaling || before.MemoryCost != after.MemoryCost || before.Replicas != after.Replicas || slices.ContainsFunc(group.Edit.ListKeys(), isRequest) {
			return e.listEffectiveKeys(group), formatReason("the service's autoscaler follows memory, which the rehearsal does not simulate",
				riskMemoryScaling, remedyMemoryTarget)
		}
	case "custom":
		const maxLoadFactor = 2 // that of the largest built-in surge
		needsScaling := func(span model.SpanMetrics) bool {
			return maxLoadFactor*multiply(span.Utilization, after.CPUCost) > before.CPUCost
		}
		if after.Autoscaler.Enabled && after.Autoscaler.Metric == spec.MetricCPU && after.CPUCost > before.CPUCost &&
			slices.ContainsFunc(e.prepared.GetRecordedSpans(group.Service), needsScaling) && len(listDefaults(e.prepared, group, []string{"autoscaler.metric"})) > 0 {
			return e.listEffectiveKeys(group), formatReason("the rehearsal adds hosts for more CPU, but the service's autoscaler reads no CPU",
				riskLateScaling, "state the nearest autoscaler.metric in fleet.yaml")
		}
	}
	return nil, ""
}

// listKeysWithEarlierGain returns the keys that use up a raise of the main container's limits, which the model gives to the
// whole pod until the recording shows it.
func (e *Evaluation) listKeysWithEarlierGain(group *scenario.Effect) (keys []string, reason string) {
	fleet, name, before, after := &e.prepared.Snapshot.Fleet, e.getServiceName(group.Service), group.Before, group.After
	cutsSidecarMemory := after.MemoryLimit < before.MemoryLimit && slices.ContainsFunc(group.Edit.ListKeys(), func(key string) bool {
		return strings.HasPrefix(key, "pod.") && strings.HasSuffix(key, ".resources.limits.memory")
	})
	if !cutsSidecarMemory && before.SidecarRatio == 0 {
		return nil, ""
	}
	resolveRecorded := func(sample int) spec.Config {
		config, _ := fleet.Config.Resolve(name, e.prepared.GetInferred(group.Service), fleet.ListRecordedEdits(name, nil, sample)...) // Prepare has resolved it.
		return config
	}
	first := resolveRecorded(0)
	// SidecarRatio refers to the last sample. Unless a sidecar is the bottleneck there, earlier gains were real.
	recordedCost := first.CPUCost
	if before.SidecarRatio < spec.One {
		recordedCost = resolveRecorded(fleet.SampleCount - 1).CPUCost
	}
	hasCPUGain := before.CPUCost < multiply(recordedCost, before.SidecarRatio)
	usesMemoryGain := cutsSidecarMemory && before.MemoryLimit > first.MemoryLimit
	usesCPUGain := hasCPUGain && (after.CPUCost > before.CPUCost || usesCPUHeadroom(&fleet.Config, group))
	if usesMemoryGain || usesCPUGain {
		return e.listEffectiveKeys(group), formatReason("it relies on the gain of an earlier push, which a sidecar's own limit may prevent, and which the recording does not show throughout",
			riskOverload, remedyLaterRecording)
	}
	return nil, ""
}
