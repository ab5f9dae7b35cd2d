package mix

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// LaterChanges says what has changed since a rollout's start, apart from the committed settings of one of its services.
type LaterChanges struct {
	// HasGivenValue is true after a change of a modelled key of that service in fleet.yaml.
	HasGivenValue bool
	// HasConnectedService is true after a modelled change of a service that calls connect with it.
	HasConnectedService bool
}

// ComputeRestoredCPUCost returns the factor on the CPU of service that the revert of r's opaque keys was measured to have. It returns 0
// without a measurement, and for a recording that began before r completed, which has samples with the restored cost.
func ComputeRestoredCPUCost(fleet *snapshot.Fleet, r *rollout.Rollout, service string) spec.Ratio {
	cost := r.Checkpoint.CPUCosts[service]
	if cost.Factor <= 0 || r.CompletedAt.After(fleet.SampleTime(0)) {
		return 0
	}
	return spec.One * spec.One / cost.Factor
}

// AddRestoredCosts extends inverse, which undoes r, by the CPU and the startup time that the opaque keys of edit were measured to save.
// It omits a saving within tolerance, and one on which neither a later modelled setting of config nor later can depend.
func AddRestoredCosts(
	inverse *spec.Change, fleet *snapshot.Fleet, r *rollout.Rollout, edit ledger.RolloutEdit, config rollout.ServiceConfig, tolerance spec.Envelope, later LaterChanges,
) {
	isLater := func(setting rollout.Setting) bool {
		return hasEffect(&fleet.Config, setting.Key) && setting.Corrects == nil && setting.CommittedAt.After(r.CompletedAt)
	}
	isOpaque := func(setting rollout.Setting) bool { return fleet.Config.IsOpaque(setting.Key) }
	hasOwnChange := later.HasGivenValue || slices.ContainsFunc(config.Committed, isLater)
	if _, isRecorded := fleet.FindService(edit.Service); !isRecorded || !inverse.TargetsService(edit.Service) ||
		!slices.ContainsFunc(edit.Settings, isOpaque) || !hasOwnChange && !later.HasConnectedService {
		return
	}
	added := spec.ScopedEdit{Services: spec.ServiceSet{Names: []string{edit.Service}}, Edit: spec.Edit{Multiply: map[string]spec.Ratio{}}}
	if !inverse.TargetsHost(edit.Service, "") {
		added.Zones = inverse.ListZones(edit.Service)
	}
	addFactor := func(key string, factor, tolerated, envelope spec.Ratio) {
		isModelled := slices.ContainsFunc(edit.Settings, func(setting rollout.Setting) bool {
			return slices.Contains(fleet.Config.ListAffectedKeys(setting.Key), key)
		})
		if factor > max(tolerated, spec.One) && !isModelled {
			added.Multiply[key] = factor * spec.One / cmp.Or(envelope, spec.One)
		}
	}
	if hasOwnChange {
		addFactor("startup_time", computeRestoredStartupFactor(fleet, r, edit, config), tolerance.StartupTime, inverse.Envelope.StartupTime)
	}
	addFactor("cpu_cost", ComputeRestoredCPUCost(fleet, r, edit.Service), tolerance.CPUCost, inverse.Envelope.CPUCost)
	if len(added.Multiply) > 0 {
		inverse.Edits = append(inverse.Edits, added)
	}
}

// computeRestoredStartupFactor divides the last startup time that was measured before r by the longest that has been stated or measured since.
func computeRestoredStartupFactor(fleet *snapshot.Fleet, r *rollout.Rollout, edit ledger.RolloutEdit, config rollout.ServiceConfig) spec.Ratio {
	earlier := slices.DeleteFunc(slices.Clone(config.Committed), func(setting rollout.Setting) bool { return !setting.CommittedAt.Before(r.CompletedAt) })
	restored, own := findLastStartupTime(append(earlier, edit.Replaced...)), r.Checkpoint.StartupTimes[edit.Service]
	current, _ := fleet.Config.Resolve(edit.Service, spec.Inferred{}, fleet.ListServiceEdits(edit.Service)...) // A run reports the error.
	divisor := max(own.Mean, cmp.Or(own.Stated, restored.Stated), findLastStartupTime(config.Committed).Mean, current.StartupTime, rollout.MinStartupMillis)
	return spec.Ratio(restored.Mean) * spec.One / spec.Ratio(divisor)
}
