package plan

import (
	"maps"
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/push/revision"
)

// A recording calls a zone region/zone only while several regions have a zone of that name. So the name changes when a region is
// added or removed, and the records follow it. A name without a region stands for that zone of every region.

// listZoneNames returns the sorted names that a zone has in the recording, or the zone itself if it has none.
func (r *Recording) listZoneNames(zone string) (names []string) {
	if _, isRecorded := r.ZoneRegions[zone]; zone == "" || isRecorded {
		return []string{zone}
	}
	for _, name := range slices.Sorted(maps.Keys(r.ZoneRegions)) {
		if prefix := r.ZoneRegions[name] + "/"; strings.TrimPrefix(name, prefix) == strings.TrimPrefix(zone, prefix) {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return []string{zone}
	}
	return names
}

func (r *Recording) hasRenamedZone(stored revision.Revision) bool {
	return slices.ContainsFunc(stored.ListScopes(), func(scope revision.Scope) bool { return r.listZoneNames(scope.Zone)[0] != scope.Zone })
}

// renameTargets returns targets with the recording's names of zones, and whether that differs.
func (r *Recording) renameTargets(targets []Target) (renamed []Target, isDifferent bool) {
	if !slices.ContainsFunc(targets, func(target Target) bool { return r.hasRenamedZone(target.After) || r.hasRenamedZone(target.Before) }) {
		return targets, false
	}
	for _, target := range targets {
		target.After, target.Before = target.After.RenameZones(r.listZoneNames), target.Before.RenameZones(r.listZoneNames)
		edits := target.Edits
		target.Edits = nil
		for _, edit := range edits {
			for _, edit.Zone = range r.listZoneNames(edit.Zone) {
				target.Edits = append(target.Edits, edit)
			}
		}
		renamed = append(renamed, target)
	}
	return renamed, true
}

// FollowZones gives the zones with values of their own the names that they have in the newest recording.
func (d *Decision) FollowZones() {
	recording := d.state.recording
	for _, rollout := range listSortedValues(d.state.rollouts) {
		if targets, isDifferent := recording.renameTargets(rollout.targets); isDifferent {
			d.editRollout(rollout.ID)
			d.Targets[rollout.ID] = targets
		}
	}
	for _, service := range d.state.listServices() {
		if !slices.ContainsFunc(service.listRevisions(), recording.hasRenamedZone) {
			continue
		}
		renamed := d.editService(service.Name)
		renamed.Committed, renamed.References = service.Committed.RenameZones(recording.listZoneNames), slices.Clone(service.References)
		for index := range renamed.References {
			renamed.References[index].Revision = renamed.References[index].Revision.RenameZones(recording.listZoneNames)
		}
		for _, host := range service.hosts {
			// The next report corrects a host that is in another of these regions.
			if zone := recording.listZoneNames(host.Zone)[0]; zone != host.Zone {
				d.Hosts[host.Name] = new(*host.Host)
				d.Hosts[host.Name].Zone = zone
			}
		}
	}
}

func (service *serviceState) listRevisions() []revision.Revision {
	revisions := []revision.Revision{service.Committed}
	for _, l := range service.locks {
		revisions = append(revisions, l.After)
	}
	return revisions
}

// selectZone returns the zone of a report. While a zone has values of its own, only FollowZones renames it, because servers load a recording at different times.
func (service *serviceState) selectZone(previous *Host, reported string) string {
	isRenamed := strings.HasSuffix(reported, "/"+previous.Zone) || strings.HasSuffix(previous.Zone, "/"+reported)
	hasValues := func(stored revision.Revision) bool {
		return slices.ContainsFunc(stored.ListScopes(), func(scope revision.Scope) bool { return scope.Zone == previous.Zone })
	}
	if isRenamed && previous.Service == service.Name && slices.ContainsFunc(service.listRevisions(), hasValues) {
		return previous.Zone
	}
	return reported
}
