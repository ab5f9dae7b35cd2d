package rollout

import (
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// listCurrentZones returns the names that the zone of setting has in a recording with zones. A recording calls a zone
// region/zone only while several regions have a zone of that name, so the name changes when a region is added or removed.
func listCurrentZones(setting Setting, zones []snapshot.Zone) (names []string) {
	if setting.Zone == "" || slices.ContainsFunc(zones, func(zone snapshot.Zone) bool { return zone.Name == setting.Zone }) {
		return []string{setting.Zone}
	}
	for _, zone := range zones {
		prefix := zone.Region + "/"
		if strings.TrimPrefix(zone.Name, prefix) == strings.TrimPrefix(setting.Zone, prefix) {
			names = append(names, zone.Name)
		}
	}
	if len(names) == 0 {
		return []string{setting.Zone}
	}
	return names
}
