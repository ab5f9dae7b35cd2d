package mix

import (
	"sync"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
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
