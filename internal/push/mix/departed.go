package mix

import (
	"iter"
	"maps"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/rollout"
)

// HasUnlistedTarget reports whether the mix of stage gives an unfinished rollout's values to a recorded host that no stage has
// listed. Such a host is absent from the recording's last sample, but may still run.
func HasUnlistedTarget(fleet *snapshot.Fleet, layersByService iter.Seq2[string, []rollout.Layer], stage Stage) bool {
	for service, layers := range layersByService {
		for _, layer := range layers {
			hosts := slices.Collect(maps.Keys(layer.Hosts))
			for _, member := range stage.NewHosts {
				if member.Service == service && layer.Rollout == stage.Rollout {
					hosts = append(hosts, member.Name)
				}
			}
			if layer.IsLocked && len(listCompletingPushes(fleet, service, layer, hosts, false)) > len(listCompletingPushes(fleet, service, layer, hosts, true)) {
				return true
			}
		}
	}
	return false
}

// listRecordedHosts returns the hosts of a service that any sample has, in zones unless that is empty.
func listRecordedHosts(fleet *snapshot.Fleet, service string, zones []string) (names []string) {
	index, isRecorded := fleet.FindService(service)
	if !isRecorded {
		return nil
	}
	for _, slot := range fleet.Services[index].Slots {
		if len(zones) == 0 || slices.Contains(zones, fleet.Zones[slot.Zone].Name) {
			names = append(names, slot.Name)
		}
	}
	return names
}
