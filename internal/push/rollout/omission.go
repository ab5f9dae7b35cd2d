package rollout

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// Omissions describes the configs that the revert of a completed rollout creates by keeping the values of stopped rollouts
// from the hosts that have skipped them, and that no earlier rehearsal had.
type Omissions struct {
	// Rollouts holds the sorted IDs of the stopped rollouts.
	Rollouts []string
	// Settings holds, by host, the values that replace theirs and the lost values that the revert gives back, with the highest Sequence.
	Settings map[string][]Setting
	// NeedsRehearsal is true if there are stopped rollouts, or if an earlier revert has left a host without a rollout.
	NeedsRehearsal bool
}

// PlanOmissions returns the Omissions of the revert of the completed rollout r for hosts.
func PlanOmissions(view View, recording *Recording, r *Rollout, hosts []HostConfig) Omissions {
	b, omissions := newGrantBuilder(view, recording, nil), Omissions{Settings: map[string][]Setting{}}
	for _, host := range hosts {
		h, settings := &reconciler{grantBuilder: b, config: &b.getResolver(host.Service).config, host: host}, map[string]Setting{}
		for key, state := range host.Keys {
			if holder := h.getRollout(state.Rollout); (holder.ID == r.ID || holder.IsReversing) && len(state.Fallbacks) > 0 {
				settings[key], _ = h.findCommittedSetting(key, func(setting Setting) bool { return setting.Rollout != r.ID && setting.Sequence < holder.Sequence })
			}
		}
		for _, key := range slices.Sorted(maps.Keys(host.Keys)) {
			if lost := host.Keys[key].Lost; lost.Sequence == r.Sequence {
				// A member with its own state may be secret.
				setting := Setting{Key: key, Value: host.selectPart(key, lost.Value), IsSecret: lost.IsSecret || host.Keys[key].IsSecret, Sequence: math.MaxUint64}
				setting.IsSecret = isSecretSetting(&recording.Config, setting)
				omissions.Settings[host.Name] = append(omissions.Settings[host.Name], setting)
				delete(settings, key)
			}
		}
		var stoppedIDs []string
		spared := h.planWithoutRollouts(settings, func(id string) bool {
			if h.isStopped(id) {
				stoppedIDs = append(stoppedIDs, id)
			}
			return h.isStopped(id)
		})
		omissions.NeedsRehearsal = omissions.NeedsRehearsal || (spared != nil || host.HasOmission && host.HasValueOf(r.ID)) && h.findLastGap(spared) > 0
		if spared == nil || h.findLastGap(spared) == 0 {
			continue
		}
		omissions.Rollouts = append(omissions.Rollouts, stoppedIDs...)
		for _, key := range slices.Sorted(maps.Keys(spared)) {
			setting := Setting{Key: key, Value: spared[key].Value, IsSecret: spared[key].IsSecret || settings[key].IsSecret, Sequence: math.MaxUint64}
			if spared[key].Key == "" {
				setting.Value = host.Keys[key].Original
			}
			if spared[key].Rollout == "" {
				setting.Value = cmp.Or(setting.Value, GetGivenValue(&recording.Config, host.Service, key))
			}
			omissions.Settings[host.Name] = append(omissions.Settings[host.Name], setting)
		}
	}
	omissions.Rollouts = slices.Compact(slices.Sorted(slices.Values(omissions.Rollouts)))
	return omissions
}
