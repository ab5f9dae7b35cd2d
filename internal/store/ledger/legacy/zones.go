package legacy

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

// AddZoneAliases returns settings, and a copy of each for every other name under which c stores its zone: with or
// without a region. A name without a region applies to all regions that have such a zone.
func (c *ServiceConfig) AddZoneAliases(settings []Setting) []Setting {
	stored := slices.Clone(c.Committed)
	for _, layer := range c.Layers {
		stored = append(stored, layer.Settings...)
	}
	aliased := slices.Clone(settings)
	for _, setting := range settings {
		for _, other := range stored {
			isAlias := strings.HasSuffix(setting.Zone, "/"+other.Zone) || strings.HasSuffix(other.Zone, "/"+setting.Zone)
			if isAlias && setting.Zone != "" && other.Zone != "" && other.overlapsKey(setting.Key) {
				aliased = append(aliased, setting)
				aliased[len(aliased)-1].Zone = other.Zone
			}
		}
	}
	return aliased
}
