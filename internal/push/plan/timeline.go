package plan

import (
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/push/revision"
)

// timelineMargin is how long before the newest recording a Timeline reaches, because that recording may be deleted.
const timelineMargin = 24 * time.Hour

// Transition holds the modelled values that changed at one time.
type Transition struct {
	At time.Time `json:"at"`
	// Changes applies to the zones that ZoneChanges lacks.
	Changes     []revision.Change            `json:"changes,omitempty"`
	ZoneChanges map[string][]revision.Change `json:"zone_changes,omitempty"`
}

// Timeline holds the transitions of a host's file or of a committed config, oldest first. It tells which values a recording reflects.
type Timeline []Transition

// Rewind returns the values of a zone at a time, given its current ones.
func (t Timeline) Rewind(current revision.Values, zone string, at time.Time) revision.Values {
	for _, transition := range slices.Backward(t) {
		if !transition.At.After(at) {
			break
		}
		changes, isOwn := transition.ZoneChanges[zone]
		if !isOwn {
			changes = transition.Changes
		}
		leaves := make([]revision.Leaf, len(changes))
		for index, change := range changes {
			leaves[index] = revision.Leaf{Path: change.Path, Value: change.From}
		}
		current = current.ReplaceLeaves(leaves...)
	}
	return current
}

func (t Timeline) getLastTime() time.Time {
	if len(t) == 0 {
		return time.Time{}
	}
	return t[len(t)-1].At
}

func (s *State) isExpired(at time.Time) bool {
	return at.Before(s.recording.StartedAt.Add(-timelineMargin))
}

// extendTimeline returns timeline with transition, unless that is empty, and without what no recording needs.
func (s *State) extendTimeline(timeline Timeline, transition Transition) Timeline {
	if len(transition.Changes)+len(transition.ZoneChanges) == 0 {
		return timeline
	}
	// Two servers that answer the copies of one request must store equal records.
	if transition.At = transition.At.Add(time.Second - 1).Truncate(time.Second).UTC(); transition.At.Before(timeline.getLastTime()) {
		transition.At = timeline.getLastTime()
	}
	return append(slices.DeleteFunc(slices.Clone(timeline), func(old Transition) bool { return s.isExpired(old.At) }), transition)
}

func (s *State) listModelledChanges(before, after revision.Values, paths revision.Paths) []revision.Change {
	return slices.DeleteFunc(before.ListChanges(after), func(change revision.Change) bool {
		return !paths.Covers(change.Path) || !s.recording.IsModelled(change.Path)
	})
}

// extendHostTimeline returns the Timeline of host, which follows previous.
func (s *State) extendHostTimeline(previous, host *Host, at time.Time) Timeline {
	if previous.Service != host.Service {
		return nil
	}
	changes := s.listModelledChanges(previous.Observed, host.Observed, previous.ReportedPaths.Select(host.ReportedPaths.Covers))
	return s.extendTimeline(previous.Timeline, Transition{At: at, Changes: changes})
}

// recordTransition precedes the replacement of a service's committed config. Newly managed paths have had their values all along.
func (d *Decision) recordTransition(service *Service, next revision.Revision) {
	listChanges := func(zone string) []revision.Change {
		scope := revision.Scope{Zone: zone}
		return d.state.listModelledChanges(service.Committed.SelectConfig(scope).ListValues(), next.SelectConfig(scope).ListValues(), service.Committed.Paths.Select(next.Paths.Covers))
	}
	transition := Transition{At: d.WallTime, Changes: listChanges(""), ZoneChanges: map[string][]revision.Change{}}
	for _, scope := range slices.Concat(service.Committed.ListScopes(), next.ListScopes()) {
		if scope.Host != "" {
			continue
		}
		if changes := listChanges(scope.Zone); !slices.Equal(changes, transition.Changes) {
			transition.ZoneChanges[scope.Zone] = changes
		}
	}
	service.Timeline = d.state.extendTimeline(service.Timeline, transition)
	if !d.state.selectModelled(service.Committed).Equals(d.state.selectModelled(next)) {
		service.ModelNumber = d.Progress.Number
	}
}

func (s *State) selectModelled(r revision.Revision) revision.Revision {
	return r.SelectPaths(r.Paths.Select(s.recording.IsModelled))
}
