package rollout

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// BehindHost is the part of a HostConfig with LackingKeys that decides which stages the host can apply.
type BehindHost struct {
	Member
	LackingKeys    []string `json:"lacking_keys"`
	CatchUpRollout string   `json:"catch_up_rollout,omitempty"`
}

// coversKeys reports whether the layer replaces each of keys in zone.
func (l *Layer) coversKeys(keys []string, zone string) bool {
	return !slices.ContainsFunc(keys, func(key string) bool {
		return !slices.ContainsFunc(l.Settings, func(setting Setting) bool { return ContainsKey(setting.Key, key) && setting.appliesToZone(zone) })
	})
}

// FindBlockedHosts returns Observation.IsBlocked for each of open.
func FindBlockedHosts(view View, hosts iter.Seq[BehindHost], open []Rollout) []map[string]bool {
	blocked, configs := make([]map[string]bool, len(open)), map[string]*ServiceConfig{}
	if len(open) == 0 {
		return blocked
	}
	for index := range blocked {
		blocked[index] = map[string]bool{}
	}
	for host := range hosts {
		for index := range open {
			r := &open[index]
			switch _, isTarget := slices.BinarySearch(r.Services, host.Service); {
			case !isTarget:
			case r.CanCatchUp():
				blocked[index][host.Name] = host.CatchUpRollout != r.ID
			case !r.HasEnded() && !r.IsReversing:
				if configs[host.Service] == nil {
					configs[host.Service] = new(view.GetServiceConfig(host.Service))
				}
				layer := configs[host.Service].FindLayer(r.ID)
				blocked[index][host.Name] = layer != nil && !layer.coversKeys(host.LackingKeys, host.Zone)
			}
		}
	}
	return blocked
}

// ListOutdatedSettings returns the values that host holds in the keys in which it is behind, with the highest Sequence.
func (d *DesiredConfig) ListOutdatedSettings(view View, fleet *spec.FleetConfig, host *HostConfig) (outdated []Setting) {
	_, behind := d.CompareHost(host)
	for _, key := range behind {
		state := host.Keys[key]
		resolver := HostResolver{config: ServiceConfig{Committed: view.ListRolloutSettings(state.Rollout, host.Service)}}
		held := resolver.ResolveHost(host.Member)
		setting, isPushed := held.findSetting(key)
		if !isPushed {
			setting.Value = cmp.Or(state.Original, GetGivenValue(fleet, host.Service, key))
		}
		isSecret := setting.IsSecret || d.GetSetting(host, key).IsSecret
		outdated = append(outdated, Setting{Key: key, Value: setting.Value, IsSecret: isSecret, Sequence: math.MaxUint64, CommittedAt: setting.CommittedAt})
	}
	return outdated
}

// forwardWrite holds the keys that a host lacks of the forward stage that lists it.
type forwardWrite struct {
	layer *Layer
	keys  []string
}

// permitForwardWrites records the committed keys that the host still lacks after the permit. It permits a forward stage
// only if that replaces them all, because the stage was rehearsed with their desired values.
func (h *reconciler) permitForwardWrites() {
	h.host.LackingKeys = nil
	for _, key := range h.lackingKeys {
		if _, isPermitted := h.permit.GetValues()[key]; !isPermitted && h.view.HasVersion3() {
			h.host.LackingKeys = append(h.host.LackingKeys, key)
		}
	}
	for _, write := range h.forwardWrites {
		if write.layer.coversKeys(h.host.LackingKeys, h.host.Zone) {
			h.permitKeys(h.describeStage(h.getRollout(write.layer.Rollout), h.request), write.keys)
		}
	}
}
