package mix

import (
	"maps"
	"slices"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
)

// The model fits the recording to the config that each host had at each sample. A host's own timeline tells that, and that of the
// committed config stands in for a host without an agent. The pushes of this file all have ended, so no run has them.

// period holds the samples from first up to end, which it excludes.
type period struct{ first, end int }

// listPeriods divides the recording at the transitions of timelines.
func (s *service) listPeriods(timelines ...plan.Timeline) (periods []period) {
	boundaries := []int{0, s.fleet.SampleCount}
	for _, transition := range slices.Concat(timelines...) {
		if offset, interval := transition.At.Sub(s.fleet.SampleTime(0)), s.fleet.Interval.Standard(); offset > 0 {
			boundaries = append(boundaries, int(min((offset+interval-1)/interval, time.Duration(s.fleet.SampleCount))))
		}
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	for index, end := range boundaries[1:] {
		periods = append(periods, period{boundaries[index], end})
	}
	return periods
}

func (s *service) setPeriod(push snapshot.Push, during period) snapshot.Push {
	push.AppliedUnixMilli, push.RemovedUnixMilli = s.fleet.SampleTime(during.first).UnixMilli(), s.fleet.SampleTime(during.end).UnixMilli()
	return push
}

// getPastConfig returns the committed config of a zone at a sample.
func (s *service) getPastConfig(zone string, sample int) revision.Config {
	config := s.Record.Committed.SelectConfig(revision.Scope{Zone: zone})
	return replaceValues(config, s.timeline.Rewind(config.ListValues(), zone, s.fleet.SampleTime(sample)), s.recording.IsModelled)
}

// resolvePast is resolveConfig for the modelled keys of a past config. It states the unpushed value of each key that was pushed later,
// because fleet.yaml may have followed that push.
func (s *service) resolvePast(config revision.Config, changed revision.Paths) assignments {
	resolved := s.resolveConfig(config).selectKeys(s.isModelled)
	keys := slices.Collect(maps.Keys(resolved))
	for _, path := range changed {
		if key := s.Record.GetKey(path); config.GetValue(path) == "" && !s.Record.Originals[path].IsUnknown && !spec.IsPlatformKey(key) {
			keys = append(keys, key)
		}
	}
	return s.selectValues(resolved, keys)
}

// listChangedPaths returns the paths that have changed since the recording began.
func (s *service) listChangedPaths(timeline plan.Timeline) (paths revision.Paths) {
	for _, transition := range timeline {
		if !transition.At.After(s.fleet.SampleTime(0)) {
			continue
		}
		for _, changes := range append(slices.Collect(maps.Values(transition.ZoneChanges)), transition.Changes) {
			for _, change := range changes {
				paths = paths.Add(change.Path)
			}
		}
	}
	return paths
}

// listRecordedPushes returns the pushes that the recording reflects. If isConstant is true, the current ones of all hosts and of zones precede them.
func (s *service) listRecordedPushes() (pushes []snapshot.Push, isConstant bool) {
	scopes := s.Record.Committed.ListScopes()
	for _, transition := range s.timeline {
		for zone := range transition.ZoneChanges {
			scopes = append(scopes, revision.Scope{Zone: zone})
		}
	}
	zones, periods := s.listZones(scopes), s.listPeriods(s.timeline)
	isConstant = !slices.ContainsFunc(periods, func(during period) bool {
		return slices.ContainsFunc(append(zones, ""), func(zone string) bool {
			current := s.Record.Committed.SelectConfig(revision.Scope{Zone: zone})
			return !s.getPastConfig(zone, during.first).ListValues().Equals(current.ListValues())
		})
	})
	var changed revision.Paths
	if !isConstant {
		changed = s.listChangedPaths(s.timeline)
		for _, during := range periods {
			resolveZone := func(zone string) assignments { return s.resolvePast(s.getPastConfig(zone, during.first), changed) }
			for _, push := range s.listSharedPushes(zones, resolveZone) {
				pushes = append(pushes, s.setPeriod(push, during))
			}
		}
	}
	return append(pushes, s.listRecordedHostPushes(changed)...), isConstant
}

// listRecordedHostPushes returns what single hosts held instead of the committed values.
func (s *service) listRecordedHostPushes(changed revision.Paths) (pushes []snapshot.Push) {
	type sampledZone struct {
		zone   string
		sample int
	}
	var periods []period
	groups, shared, caches := map[period]*hostGroups{}, map[sampledZone]revision.Config{}, map[sampledZone]*configCache[assignments]{}
	for _, slot := range s.slots {
		host := s.findMember(slot.Name)
		if host == nil || host.IsController {
			continue
		}
		isRead := func(path revision.Path) bool {
			// A host gets no value of a path before it has reported its own.
			isKnown := host.ReportedPaths.Covers(path) || host.Incarnation != 0 && s.Record.Committed.SelectConfig(host.GetScope()).FindSource(path).Rollout != ""
			return s.Revision.Paths.Covers(path) && isKnown && s.recording.IsModelled(path) && !s.laterModelled.Has(path) &&
				!spec.IsServiceKey(string(path)) && (s.controller == nil || !isLiveControllerPath(path))
		}
		for _, during := range s.listPeriods(s.timeline, host.Timeline) {
			key := sampledZone{s.fleet.Zones[slot.Zone].Name, during.first}
			if caches[key] == nil {
				shared[key], caches[key] = s.getPastConfig(key.zone, key.sample), &configCache[assignments]{}
			}
			config := replaceValues(shared[key], host.Timeline.Rewind(host.Observed, "", s.fleet.SampleTime(during.first)), isRead)
			if config.Equals(shared[key]) {
				continue
			}
			difference := caches[key].getResult(config, func() assignments {
				return s.computeDifference(s.resolvePast(shared[key], changed), s.resolvePast(config, changed))
			})
			if len(difference) == 0 {
				continue
			}
			if groups[during] == nil {
				groups[during], periods = &hostGroups{}, append(periods, during)
			}
			groups[during].addHost(host.Name, difference)
		}
	}
	for _, during := range periods {
		for _, group := range groups[during].list {
			pushes = append(pushes, s.setPeriod(snapshot.Push{Service: s.name, Hosts: group.hosts, Edit: group.values.toEdit()}, during))
		}
	}
	return pushes
}
