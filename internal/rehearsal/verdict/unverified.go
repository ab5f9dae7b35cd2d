package verdict

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

// maxUnverifiedServiceCount limits the services that a verdict lists for one key and one kind of reason.
const maxUnverifiedServiceCount = 10

// relativeKeys have a default that is right by definition: it is the recording.
var relativeKeys = []string{"cpu_cost", "call_factor", "memory_cost", "memory_limit"}

// modelledEdit is one key of a change, with a built-in key of one service whose value it alters.
type modelledEdit struct {
	*scenario.Effect
	key, builtInKey string
}

// listModelledEdits omits inert and opaque keys, and keys that already have their new value.
func listModelledEdits(config *spec.FleetConfig, effect *scenario.Effect) (edits []modelledEdit) {
	for _, key := range effect.Edit.ListKeys() {
		for _, builtInKey := range append(slices.Sorted(maps.Keys(config.Keys[key].Effects)), key) {
			before, _ := effect.Before.GetValue(builtInKey)
			if after, _ := effect.After.GetValue(builtInKey); before != after {
				edits = append(edits, modelledEdit{effect, key, builtInKey})
			}
		}
	}
	return edits
}

// unverifiedList collects up to maxUnverifiedServiceCount entries per key.
type unverifiedList []UnverifiedKey

func (l unverifiedList) isFull(key string) bool {
	count := 0
	for index := range l {
		if l[index].Key == key {
			count++
		}
	}
	return count >= maxUnverifiedServiceCount
}

// describeGuesses returns why the simulated effect of an edit rests on a guess, or "" if it does not.
func describeGuesses(prepared *model.Prepared, edit modelledEdit) string {
	if reason := describeUnmodelledEffect(edit); reason != "" {
		return reason
	}
	var settings, reasons []string
	if _, isMultiplied := edit.Edit.Multiply[edit.builtInKey]; isMultiplied && !slices.Contains(relativeKeys, edit.builtInKey) {
		settings = append(settings, edit.builtInKey)
	}
	for _, row := range listDependencies(edit.builtInKey, edit.Before, edit.After) {
		settings = append(settings, row.settings...)
		if reason := describeMissingTelemetry(&prepared.Snapshot.Fleet, edit.Service, row.telemetry); reason != "" {
			reasons = append(reasons, reason)
		}
	}
	if defaults := listDefaults(prepared, edit.Effect, settings); len(defaults) > 0 {
		reasons = append(reasons, "its effect depends on settings that the fleet does not state: "+strings.Join(defaults, ", "))
	}
	return strings.Join(reasons, "; ")
}

func describeUnmodelledEffect(edit modelledEdit) string {
	before, after := edit.Before, edit.After
	switch section, _, _ := strings.Cut(edit.builtInKey, "."); {
	case section == "autoscaler" && !before.Autoscaler.Enabled && !after.Autoscaler.Enabled:
		return "autoscaler.enabled is false, so the model ignores the key; replicas sets the size of such a service"
	case section == "replicas" && after.Autoscaler.Enabled:
		return "autoscaler.enabled is true, so the model ignores the key"
	case section == "repair" && !before.Repair.Enabled && !after.Repair.Enabled:
		return "repair.enabled is false, so no repair uses the key"
	case edit.builtInKey == "pusher.max_error_rate" && after.Pusher.MaxErrorRate > before.Pusher.MaxErrorRate,
		edit.builtInKey == "pusher.auto_rollback" && !after.Pusher.AutoRollback:
		return "it weakens the protection against every later change, and a scenario can push only some bad values"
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
		return "it limits scaling, and a load ramp reaches a service's limit only if the change alters no other service"
	case edit.builtInKey == "autoscaler.period" && after.Period > max(before.Period, maxTestedPeriod):
		return fmt.Sprintf("with a period above %s, the harm of rising load depends on when it begins", maxTestedPeriod)
	case edit.builtInKey == "platform.max_repairing" && edit.After.Platform.MaxRepairing < edit.Before.Platform.MaxRepairing:
		return "it delays the replacement of lost hosts, and in the built-in scenarios those return within an hour"
	}
	return ""
}

// listDefaults describes those of keys that have twin's default in a service, and that the change does not set.
func listDefaults(prepared *model.Prepared, effect *scenario.Effect, keys []string) (defaults []string) {
	fleet := &prepared.Snapshot.Fleet
	name := fleet.Services[effect.Service].Name
	keys = slices.DeleteFunc(keys, func(key string) bool {
		return effect.Edit.Set[key] != "" || fleet.Config.Defaults[key] != "" || fleet.Config.Services[name][key] != ""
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

func describeMissingTelemetry(fleet *snapshot.Fleet, service int, kind telemetryKind) string {
	describeMissingLatency := func(service int) string {
		if metrics := fleet.Services[service].GetMeanMetrics(); metrics.LatencyP50Millis > 0 && metrics.RequestsPerSecond > 0 {
			return ""
		}
		return fmt.Sprintf("service_metrics.csv has no requests_per_second and latency_p50_ms of %s", fleet.Services[service].Name)
	}
	switch kind {
	case telemetryCalls:
		if len(fleet.Calls) == 0 {
			return "the fleet has no calls.csv"
		}
	case telemetryOwnLatency:
		return describeMissingLatency(service)
	case telemetryCalleeLatency:
		for _, call := range listOutgoingCalls(fleet.Calls, service) {
			if reason := describeMissingLatency(call.Callee); reason != "" {
				return reason
			}
		}
	case telemetryMemory:
		if !slices.ContainsFunc(fleet.Services[service].Slots, func(slot snapshot.Slot) bool { return slot.PeakMemory > 0 }) {
			return "the telemetry has no memory column for the service"
		}
	}
	return ""
}

// listUnfaithful returns the modelled keys of the changed services whose replay does not follow the recording.
func (e *Evaluation) listUnfaithful(fidelity *Fidelity) (unverified unverifiedList) {
	fleet := &e.prepared.Snapshot.Fleet
	for index := range fidelity.Services {
		current := &fidelity.Services[index]
		if current.Deviation == "" {
			continue
		}
		service, _ := fleet.FindService(current.Service)
		effect := e.effects.Find(service)
		// A replay with values that were pushed after the recording began is expected to differ from it.
		if effect == nil || !reflect.DeepEqual(fleet.ListCurrentEdits(current.Service, nil), fleet.ListRecordedEdits(current.Service, nil, 0)) {
			continue
		}
		for _, edit := range listModelledEdits(&fleet.Config, effect) {
			if !unverified.isFull(edit.key) {
				unverified = append(unverified, UnverifiedKey{current.Service, edit.key, "the replay does not follow the recording: " + current.Deviation})
			}
		}
	}
	return unverified
}
