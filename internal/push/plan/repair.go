package plan

import (
	"maps"
	"slices"

	"github.com/kobaltline/twin/internal/push/revision"
)

// RepairHostSpecificPaths gives a service the host-specific and the nested paths of converted, which release 0.5.0 has omitted from its conversion of the same ledger.
// It changes no committed value, so every rollout stays revertible. A host that has since lost its image's value to the default gets drift.
func (d *Decision) RepairHostSpecificPaths(converted *Service) {
	stored := d.state.findService(converted.Name)
	for _, path := range slices.Sorted(maps.Keys(converted.Layouts)) {
		if layout := converted.Layouts[path]; stored.Committed.Paths.Has(path) && len(layout.NestedPaths) > len(stored.Layouts[path].NestedPaths) {
			d.editService(converted.Name).AddLayout(revision.Paths{path}, Layout{NestedPaths: layout.NestedPaths}, layout.CommittedAt)
		}
	}
	paths := converted.HostSpecific.Select(func(path revision.Path) bool {
		return stored.Committed.Paths.Covers(path) && !stored.HostSpecific.Covers(path) && !stored.Adopted.Overlaps(path)
	})
	if len(paths) == 0 {
		return
	}
	service := d.editService(converted.Name)
	service.HostSpecific, service.PushedDigests = service.HostSpecific.Add(paths...), slices.Concat(converted.PushedDigests, service.PushedDigests)
	service.WrongDefaults = service.WrongDefaults.Add(paths...)
	revisions := []revision.Revision{service.Committed}
	for _, l := range stored.locks {
		revisions = append(revisions, l.After)
	}
	for _, r := range revisions {
		for _, scope := range r.ListScopes() {
			config := r.SelectConfig(scope)
			service.AddPushedValues(config.ListValues().Select(func(path revision.Path) bool { return config.FindSource(path).Rollout != "" }))
		}
	}
	for _, host := range stored.hosts {
		d.restoreOwnValues(d.state.getView(host), paths)
	}
}

// restoreOwnValues makes the values that twin has replaced in paths the host's own ones. It causes no write.
func (d *Decision) restoreOwnValues(view *hostView, paths revision.Paths) {
	record, service := *view.Host, d.getService(view.Service)
	for _, write := range view.Writes {
		own := revision.Leaf{Path: write.Path, Value: write.From}
		isKnown := revision.Values(view.own).ListPaths().Has(own.Path) || view.committed.GetValue(own.Path) == own.Value
		if !paths.Covers(own.Path) || isKnown || service.wasPushed(own) {
			continue
		}
		record.Own = sortLeaves(append(slices.Clone(record.Own), own))
		if view.desired.FindSource(own.Path).Rollout == "" {
			record.Drift = sortLeaves(append(slices.Clone(record.Drift), own))
		}
		d.Hosts[record.Name] = &record
	}
}
