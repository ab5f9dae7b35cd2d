package verdict

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

// An upgrade of a controller alters no settings, so it has no scenario.Effect, though it acts on every service.

// inputTelemetry has the telemetry without which the model assumes the value of an autoscaler's input.
var inputTelemetry = map[spec.ControllerInput]telemetryKind{
	spec.InputRequests: telemetryOwnLatency, spec.InputConcurrency: telemetryOwnLatency, spec.InputLatency: telemetryOwnLatency, spec.InputMemory: telemetryMemory,
}

// listLiveUpgradeKeys returns the keys of the change's upgrades, except that of the pusher, which twin itself runs.
func (e *Evaluation) listLiveUpgradeKeys() (keys []string) {
	for _, name := range slices.Sorted(maps.Keys(e.run.Change.Controllers)) {
		if name != spec.Pusher {
			keys = append(keys, spec.ControllerKeyPrefix+string(name))
		}
	}
	return keys
}

// listKeysWithAssumedInputs returns the upgrade or the settings of an autoscaler, for each service that lacks the telemetry of one of its inputs.
// It adds the upgrade of a node autoscaler that has no pool to observe.
func (e *Evaluation) listKeysWithAssumedInputs() (unverified unverifiedList) {
	fleet := &e.prepared.Snapshot.Fleet
	if _, isUpgraded := e.run.Change.Controllers[spec.NodeAutoscaler]; isUpgraded && !fleet.HasMachines() {
		unverified.addKeys("", []string{spec.ControllerKeyPrefix + string(spec.NodeAutoscaler)}, reasonWithoutMachines)
	}
	_, isUpgraded := e.run.Change.Controllers[spec.Autoscaler]
	for _, input := range fleet.Config.UpgradeControllers(e.run.Change).Controllers[spec.Autoscaler].Inputs {
		for _, group := range e.effects.Groups {
			missing := describeMissingTelemetry(fleet, group.Service, inputTelemetry[input])
			if missing == "" || !group.After.Autoscaler.Enabled || !isUpgraded && group.Before.Autoscaler == group.After.Autoscaler {
				continue
			}
			keys := []string{spec.ControllerKeyPrefix + string(spec.Autoscaler)}
			if !isUpgraded {
				keys = slices.DeleteFunc(group.Edit.ListKeys(), func(key string) bool {
					return !slices.ContainsFunc(append(fleet.Config.ListAffectedKeys(key), key), func(name string) bool { return strings.HasPrefix(name, "autoscaler.") })
				})
			}
			unverified.addKeys(e.getServiceName(group.Service), keys, formatReason(fmt.Sprintf("the autoscaler reads the input %s, and %s", input, missing), riskLateScaling, remedyTelemetry))
		}
	}
	return unverified
}

// listLowFidelityUpgrades is listLowFidelityKeys for upgrades.
func (e *Evaluation) listLowFidelityUpgrades(fidelity *Fidelity) (unverified unverifiedList) {
	keys := e.listLiveUpgradeKeys()
	if len(keys) == 0 {
		return nil
	}
	deviations := e.mapDeviations(fidelity)
	for _, service := range slices.Sorted(maps.Keys(deviations)) {
		unverified.addKeys(e.getServiceName(service), keys, formatReason("the replay does not follow the recording: "+deviations[service], riskOverload, remedyFidelity))
	}
	return unverified
}
