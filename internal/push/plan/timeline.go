package plan

import (
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/push/revision"
)

// timelineMargin is how long before the newest recording a Timeline reaches, because that recording may be deleted.
const timelineMargin = 24 * time.Hour

// maxOtherChangeBytes bounds the two values of one of Transition.OtherChanges.
const maxOtherChangeBytes = 256

// Transition holds the modelled values that changed at one time.
type Transition struct {
	At time.Time `json:"at"`
	// Changes applies to the zones that ZoneChanges lacks.
	Changes     []revision.Change            `json:"changes,omitempty"`
	ZoneChanges map[string][]revision.Change `json:"zone_changes,omitempty"`
	// OtherChanges holds the short values of a committed config that were not modelled then. A later fleet.yaml may give them effects.
	OtherChanges []revision.Change `json:"other_changes,omitempty"`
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

// SelectModelled returns the timeline of the values that are modelled now, and the paths among them that no host's timeline has.
func (t Timeline) SelectModelled(recording *Recording) (selected Timeline, laterModelled revision.Paths) {
	for _, transition := range t {
		for _, change := range transition.OtherChanges {
			if recording.IsModelled(change.Path) {
				transition.Changes, laterModelled = append(slices.Clip(transition.Changes), change), laterModelled.Add(change.Path)
			}
		}
		if len(transition.Changes)+len(transition.ZoneChanges) > 0 {
			selected = append(selected, transition)
		}
	}
	return selected, laterModelled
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
	if len(transition.Changes)+len(transition.ZoneChanges)+len(transition.OtherChanges) == 0 {
		return timeline
	}
	// Two servers that answer the copies of one request must store equal records.
	if transition.At = transition.At.Add(time.Second - 1).Truncate(time.Second).UTC(); transition.At.Before(timeline.getLastTime()) {
		transition.At = timeline.getLastTime()
	}
	return append(slices.DeleteFunc(slices.Clone(timeline), func(old Transition) bool { return s.isExpired(old.At) }), transition)
}

func (s *State) listModelledChanges(before, after revision.Values, paths revision.Paths) []revision.Change {
	isCovered := paths.NewCoverTest()
	return slices.DeleteFunc(before.ListChanges(after), func(change revision.Change) bool {
		return !isCovered(change.Path) || !s.recording.IsModelled(change.Path)
	})
}

// extendHostTimeline returns the Timeline of host, which follows previous.
func (s *State) extendHostTimeline(previous, host *Host, report *Report) Timeline {
	timeline, known := previous.Timeline, previous.ReportedPaths.Select(host.ReportedPaths.NewCoverTest())
	if previous.Service != host.Service {
		timeline, known = nil, nil
	}
	// A restored ledger learns of the writes of lost rollouts only now.
	unexplained := revision.Values(host.Unexplained).ListPaths().Select(func(path revision.Path) bool { return !known.Covers(path) && !host.hasUncertainWrite(path) })
	timeline = s.extendTimeline(timeline, Transition{At: report.WrittenAt, Changes: s.listModelledChanges(revision.NewValues(host.Unexplained...), host.Observed, unexplained)})
	edited := Transition{At: report.Time, Changes: s.listModelledChanges(previous.Observed, host.Observed, known)}
	isLost := func(change revision.Change) bool {
		_, isWritten := report.Replaced[change.Path]
		return isWritten && !slices.Contains(previous.Permitted, change)
	}
	if slices.ContainsFunc(edited.Changes, isLost) && !report.WrittenAt.IsZero() {
		edited.At = report.WrittenAt
	}
	return s.extendTimeline(timeline, edited)
}

// recordCapturedChanges precedes the capture of newly managed values. One that the hosts have got lately was not theirs all along.
func (d *Decision) recordCapturedChanges(name string, captured revision.Values) {
	for _, leaf := range captured {
		var transitions []Transition
		for _, host := range d.state.findService(name).hosts {
			for _, transition := range slices.Backward(host.Timeline) {
				if index := slices.IndexFunc(transition.Changes, func(change revision.Change) bool { return change.Path == leaf.Path }); index >= 0 {
					if transition.Changes[index].To == leaf.Value {
						transitions = append(transitions, Transition{At: transition.At, Changes: transition.Changes[index : index+1]})
					}
					break
				}
			}
		}
		if 2*len(transitions) > len(d.state.findService(name).hosts) {
			slices.SortStableFunc(transitions, func(a, b Transition) int { return a.At.Compare(b.At) })
			service := d.editService(name)
			service.Timeline = d.state.extendTimeline(service.Timeline, transitions[len(transitions)/2])
		}
	}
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
	for _, change := range service.Committed.SelectConfig(revision.Scope{}).ListValues().ListChanges(next.SelectConfig(revision.Scope{}).ListValues()) {
		if !d.state.recording.IsModelled(change.Path) && len(change.From)+len(change.To) <= maxOtherChangeBytes && service.Committed.Paths.Covers(change.Path) && next.Paths.Covers(change.Path) {
			transition.OtherChanges = append(transition.OtherChanges, change)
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
