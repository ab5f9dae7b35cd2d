package plan

import (
	"maps"
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/push/revision"
)

// Layout says where new keys belong in a file. It is no part of a config, and no comparison reads it.
type Layout struct {
	// NestedPaths have the name of a built-in key, and are nested like an application key.
	NestedPaths revision.Paths `json:"nested_paths,omitempty"`
	// Orders holds the order of the names in a mapping, by its JSON pointer.
	Orders map[string][]string `json:"orders,omitempty"`
	// CommittedAt is set in a service's record, whose latest order of a mapping holds.
	CommittedAt time.Time `json:"committed_at,omitzero"`
}

func (l Layout) isEmpty() bool { return len(l.NestedPaths)+len(l.Orders) == 0 }

// mergeLater returns the union, in which the orders of later take precedence.
func (l Layout) mergeLater(later Layout) Layout {
	orders := make(map[string][]string, len(l.Orders))
	maps.Copy(orders, l.Orders)
	maps.Copy(orders, later.Orders)
	return Layout{NestedPaths: l.NestedPaths.Add(later.NestedPaths...), Orders: orders, CommittedAt: later.CommittedAt}
}

// mergeCommitted sorts layouts by their time.
func mergeCommitted(layouts []Layout) (merged Layout) {
	slices.SortStableFunc(layouts, func(a, b Layout) int { return a.CommittedAt.Compare(b.CommittedAt) })
	for _, layout := range layouts {
		merged = merged.mergeLater(layout)
	}
	return merged
}

// AddLayout keeps the layout of a rollout of paths, because a host may skip the rollout that added a key.
func (service *Service) AddLayout(paths revision.Paths, layout Layout, committedAt time.Time) {
	if layout.CommittedAt = committedAt; layout.isEmpty() {
		return
	}
	layouts := make(map[revision.Path]Layout, len(service.Layouts))
	maps.Copy(layouts, service.Layouts)
	for _, path := range paths {
		layouts[path] = mergeCommitted([]Layout{layouts[path], layout})
	}
	service.Layouts = layouts
}

// mergeLayouts returns the layout of the committed and the running rollouts of keys.
func (service *serviceState) mergeLayouts(keys revision.Paths) (merged Layout) {
	var committed []Layout
	for _, path := range slices.Sorted(maps.Keys(service.Layouts)) {
		if keys.Overlaps(path) {
			committed = append(committed, service.Layouts[path])
		}
	}
	merged = mergeCommitted(committed)
	for _, l := range service.locks {
		if l.rollout.Status == StatusForward && keys.OverlapsAny(l.Paths) {
			merged = merged.mergeLater(l.rollout.Layout)
		}
	}
	return merged
}
