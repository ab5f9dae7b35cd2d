package mix

import (
	"slices"
	"sync"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// buildBaseline returns the values of a service's baseline that differ from fleet.yaml. Only a person moves a baseline:
// by giving the key another value, or by approving an `accept`. An import and the telemetry merely follow the pushes.
func buildBaseline(fleet *spec.FleetConfig, service string, config rollout.ServiceConfig) (edit spec.Edit) {
	resolveValues := sync.OnceValues(func() (map[string]spec.Setting, error) { return fleet.ResolveValues(service, spec.Inferred{}) })
	for _, setting := range config.Committed {
		if setting.Zone != "" || setting.Corrects != nil || setting.IsSecret || !hasEffect(fleet, setting.Key) {
			continue
		}
		values, _ := resolveValues() // A run reports the error.
		baseline, stated := config.GetBaseline(setting), values[setting.Key]
		isStated := func(value rollout.Value) bool {
			return value == "" && stated.Value == "" || value != "" && spec.EqualValues(setting.Key, stated.Value, value.Decode())
		}
		value := baseline.Original
		if baseline.AcceptedRevision > 0 {
			value = baseline.Accepted
		} else if value == "" {
			continue
		}
		isRestated := stated.Origin == spec.OriginGiven && !isStated(baseline.Original)
		if !isRestated && !isStated(value) && (value == "" || fleet.AcceptsValue(setting.Key, value.Decode())) {
			addValue(&edit, setting.Key, value)
		}
	}
	return edit
}

// ListAcceptedServices returns the sorted services of edits whose baseline accept moves: those that it names, and those whose
// modelled edits may cause the accepted harm, to the whole fleet or to a direct caller or callee.
func ListAcceptedServices(fleet *snapshot.Fleet, accept []spec.Acceptance, edits []ledger.ServiceEdit) (services []string) {
	if len(accept) == 0 {
		return nil
	}
	isNamed, isAdjacent := map[string]bool{}, map[string]bool{}
	for _, acceptance := range accept {
		isNamed[acceptance.Service] = true
	}
	for _, call := range fleet.Calls {
		caller, callee := fleet.Services[call.Caller].Name, fleet.Services[call.Callee].Name
		isAdjacent[caller], isAdjacent[callee] = isAdjacent[caller] || isNamed[callee], isAdjacent[callee] || isNamed[caller]
	}
	for _, edit := range edits {
		isModelled := slices.ContainsFunc(edit.Settings, func(setting rollout.Setting) bool { return len(fleet.Config.ListAffectedKeys(setting.Key)) > 0 })
		for _, service := range edit.Services {
			if isNamed[service] || isModelled && (isNamed[""] || isAdjacent[service]) {
				services = append(services, service)
			}
		}
	}
	slices.Sort(services)
	return services
}
