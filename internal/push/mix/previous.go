package mix

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/records"
)

// DerivePrevious returns pinned with, on top of its config, the values that the completed rollout of change replaced.
// It substitutes for that rollout's deleted snapshot. It returns an error if the model rejects those values or change on them.
func DerivePrevious(pinned *snapshot.Snapshot, change *spec.Change, edits []records.ServiceEdits) (*snapshot.Snapshot, error) {
	mix := pinned.Mix
	mix.Pushes = slices.Clone(mix.Pushes)
	edits = slices.DeleteFunc(slices.Clone(edits), func(service records.ServiceEdits) bool { return service.Service == "" })
	for _, service := range edits {
		byZone := map[string]assignments{}
		for _, edit := range service.Edits {
			if byZone[edit.Zone] == nil {
				byZone[edit.Zone] = assignments{}
			}
			if !edit.IsSecret {
				byZone[edit.Zone][edit.Key] = edit.Old.Decode()
			}
		}
		mix.Pushes = append(mix.Pushes, listZonePushes(service.Service, nil, byZone)...)
	}
	previous, err := pinned.DeriveMix(mix)
	if err != nil {
		return nil, err
	}
	for _, service := range edits {
		current := slices.Clip(previous.ListCurrentEdits(service.Service, nil))
		_, beforeError := previous.Config.Resolve(service.Service, spec.Inferred{}, current...)
		for _, zone := range append(change.ListZones(service.Service), "") {
			_, afterError := previous.Config.Resolve(service.Service, spec.Inferred{}, append(current, change.GetEdit(service.Service, zone))...)
			if err := cmp.Or(beforeError, afterError); err != nil {
				return nil, err
			}
		}
	}
	return previous, nil
}

// listZonePushes returns the push of all zones, and then those of single ones.
func listZonePushes(service string, hosts []string, byZone map[string]assignments) (pushes []snapshot.Push) {
	for _, zone := range slices.Sorted(maps.Keys(byZone)) {
		push := snapshot.Push{Service: service, Hosts: hosts, Edit: byZone[zone].toEdit()}
		if zone != "" {
			push.Zones = []string{zone}
		}
		pushes = append(pushes, push)
	}
	return pushes
}
