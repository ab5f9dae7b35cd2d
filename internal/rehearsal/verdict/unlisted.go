package verdict

import (
	"strings"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

// The model truncates a list that exceeds max_backends. A real balancer may instead reject it and keep a stale one, whose hosts
// the next scale-in removes. No run shows that, so the configs decide whether a service can outgrow its list.

// checkUnlistedHosts returns, in a scenario without faults, a violation for each service that the change lets exceed max_backends by more hosts.
func (e *Evaluation) checkUnlistedHosts() (violations []Violation) {
	for index := 0; len(e.source.Faults) == 0 && index < len(e.effects.Services); index++ {
		effect := &e.effects.Services[index]
		if effect.After.MaxBackends == 0 {
			continue
		}
		current := &scenario.Effect{Service: effect.Service}
		before, after := e.countUnlistedHosts(current, effect.Before), e.countUnlistedHosts(effect, effect.After)
		// An existing excess excuses neither a shorter list, nor a smallest size that exceeds the list by more.
		exempted, exceedsAlways := before, effect.After.Autoscaler.Enabled && effect.After.Autoscaler.MinHosts > max(effect.Before.Autoscaler.MinHosts, effect.After.MaxBackends)
		if exceedsAlways || effect.After.MaxBackends < effect.Before.MaxBackends {
			exempted = 0
		}
		if limit := max(exempted, e.acceptedLimits[Subject{effect.Service, CheckUnlistedHosts}]); after > limit {
			violations = append(violations, Violation{Check: CheckUnlistedHosts, Service: e.getServiceName(effect.Service), Control: before, Candidate: after, Limit: limit})
		}
	}
	return truncate(violations, maxViolationCount/2)
}

// countUnlistedHosts returns by how many hosts the largest size of config exceeds its max_backends. effect has the edit that leads
// to config. An autoscaler.max_hosts that twin only assumes does not count; the key is then unverified.
func (e *Evaluation) countUnlistedHosts(effect *scenario.Effect, config *spec.Config) spec.Ratio {
	size := config.Replicas
	if config.Autoscaler.Enabled {
		size = config.Autoscaler.MaxHosts
		if assumesMaxHosts(e.prepared, effect) {
			size = config.Autoscaler.MinHosts
		}
	}
	if config.MaxBackends == 0 {
		return 0
	}
	return convertCount(max(size-config.MaxBackends, 0))
}

// assumesMaxHosts reports whether neither the fleet nor the edit of effect states the service's autoscaler.max_hosts.
func assumesMaxHosts(prepared *model.Prepared, effect *scenario.Effect) bool {
	fleet := &prepared.Snapshot.Fleet
	name := fleet.Services[effect.Service].Name
	// Prepare has resolved the same layers, so there is no error.
	values, _ := fleet.Config.ResolveValues(name, prepared.GetInferred(effect.Service), append(fleet.ListServiceEdits(name), effect.Edit)...)
	origin := values["autoscaler.max_hosts"].Origin
	return origin == spec.OriginInferred || origin == spec.OriginDefault
}

// describeUnknownGrowth returns a reason if edit shortens the backend list, or alters the autoscaler, of a service that has such
// a list and whose largest size is unknown.
func describeUnknownGrowth(prepared *model.Prepared, edit modelledEdit) string {
	before, after := edit.Before.MaxBackends, edit.After.MaxBackends
	isExposed := edit.builtInKey == "max_backends" && (before == 0 || after < before) || strings.HasPrefix(edit.builtInKey, "autoscaler.")
	if !isExposed || after == 0 || !edit.After.Autoscaler.Enabled || !assumesMaxHosts(prepared, edit.Effect) {
		return ""
	}
	return formatReason("the fleet does not state how far the service can grow",
		"whenever it outgrows the limit, its callers may keep a stale host list, and fail requests", "state autoscaler.max_hosts in fleet.yaml")
}
