package migration

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/store/ledger/legacy"
)

// migratedIncarnation precedes the plan.Host.Incarnation of every later arrival.
const migratedIncarnation = 1

type oldHost struct {
	legacy.HostConfig
	desiredConfig legacy.DesiredConfig
	// drifted and behind are those of the old rules.
	drifted, behind revision.Paths
	// stated holds the keys that have a state, and known those whose held value the ledger can tell.
	stated, known revision.Paths
	// copied holds the keys in which the host's image had a pushed value, and so not the host's own.
	copied                   revision.Paths
	held, originals, desired revision.Values
	timeline                 plan.Timeline
	// isUnhealthy is true if the host has failed since an unfinished rollout wrote to it.
	isUnhealthy bool
	reachedBy   []string
}

func (h *oldHost) getScope() revision.Scope {
	return revision.Scope{Zone: h.Zone, Host: h.Name, Incarnation: migratedIncarnation}
}

func parsePaths(keys []string) (paths revision.Paths) {
	for _, key := range keys {
		paths = paths.Add(revision.ParsePath(key))
	}
	return paths
}

// addHost must get the hosts in the order of their names.
func (s *serviceConverter) addHost(config legacy.HostConfig) {
	host := &oldHost{HostConfig: config, desiredConfig: s.resolver.ResolveAgent(&config), stated: parsePaths(slices.Sorted(maps.Keys(config.Keys)))}
	if host.IsController {
		host.Zone = ""
	}
	host.copied = parsePaths(slices.DeleteFunc(slices.Sorted(maps.Keys(config.Keys)), func(key string) bool { return !config.Keys[key].Image.IsPushed }))
	drifted, behind := host.desiredConfig.CompareHost(&config)
	host.drifted, host.behind, s.hosts = parsePaths(drifted), parsePaths(behind), append(s.hosts, host)
}

// addUnreportedHosts adds the hosts that have the values of an aborted rollout of ledger version 1, so that they get overrides.
func (s *serviceConverter) addUnreportedHosts() {
	for _, layer := range s.config.Layers {
		for _, name := range slices.Sorted(maps.Keys(layer.Hosts)) {
			member, isRecorded := s.recording.FindMember(name)
			if _, isKnown := s.view.OpenLegacy().GetHostConfig(name); !isKnown && !layer.IsLocked && isRecorded && s.findHost(name) == nil {
				s.hosts = append(s.hosts, &oldHost{HostConfig: legacy.HostConfig{Member: legacy.Member{Name: name, Service: s.record.Name, Zone: member.Zone}}})
				slices.SortFunc(s.hosts, func(a, b *oldHost) int { return cmp.Compare(a.Name, b.Name) })
			}
		}
	}
}

// markReachedHosts adds a running rollout to plan.Host.ReachedBy of the hosts that it has listed, that have its values, or that have drifted in its paths.
func (s *serviceConverter) markReachedHosts(running *plan.Rollout, paths revision.Paths) {
	layer := cmp.Or(s.config.FindLayer(running.ID), &legacy.Layer{})
	for _, host := range s.hosts {
		_, isListed := layer.Hosts[host.Name]
		if running.Status == plan.StatusReversing { // Its layer no longer states the hosts.
			_, hasRecord := s.view.OpenLegacy().GetRolloutHost(running.ID, host.Name)
			isListed = isListed || hasRecord || host.HasValueOf(running.ID)
		}
		if isListed || slices.ContainsFunc(paths, host.drifted.Overlaps) {
			host.reachedBy = append(host.reachedBy, running.ID)
		}
	}
}

func (s *serviceConverter) findHost(name string) *oldHost {
	if index, found := slices.BinarySearchFunc(s.hosts, name, func(host *oldHost, name string) int { return cmp.Compare(host.Name, name) }); found {
		return s.hosts[index]
	}
	return nil
}

// readHostValues joins the disjoint parts that the states of a host's keys describe. Of a long value, the ledger has only a fingerprint.
func (s *serviceConverter) readHostValues(host *oldHost) {
	var held, originals, desired []revision.Leaf
	var unknown revision.Paths
	for _, key := range slices.Sorted(maps.Keys(host.Keys)) {
		state, path := host.Keys[key], revision.ParsePath(key)
		members := host.stated.Select(func(other revision.Path) bool { return other != path && path.Contains(other) })
		selectPart := func(value legacy.Value) revision.Values {
			return s.parseValues(key, value).Select(func(leaf revision.Path) bool { return !members.Covers(leaf) })
		}
		desiredValue := host.desiredConfig.GetSetting(&host.HostConfig, key).Value
		originals, desired = append(originals, selectPart(state.Original)...), append(desired, selectPart(desiredValue)...)
		if literal, isLiteral := strings.CutPrefix(state.Held, "="); isLiteral {
			held = append(held, selectPart(legacy.Value(literal))...)
			continue
		}
		candidates := append([]legacy.Value{desiredValue, state.DriftValue, state.Original}, s.pushedValues[key]...)
		index := slices.IndexFunc(candidates, func(value legacy.Value) bool {
			digest := sha256.Sum256([]byte(selectPart(value).FormatJSON(path)))
			return state.Held == fmt.Sprintf("#%x", digest[:16])
		})
		if index >= 0 {
			held = append(held, selectPart(candidates[index])...)
		} else {
			unknown = unknown.Add(path)
		}
	}
	host.known = host.stated.Select(func(path revision.Path) bool { return !unknown.Overlaps(path) })
	host.held, host.originals, host.desired = joinParts(held).SelectPaths(host.known), joinParts(originals), joinParts(desired)
}

// joinParts drops the empty mapping that stands for a part whose members all have states of their own.
func joinParts(leaves []revision.Leaf) revision.Values {
	values := revision.NewValues(leaves...)
	return values.Select(func(path revision.Path) bool {
		return values.GetValue(path) != "{}" || len(values.SelectPaths(revision.Paths{path})) == 1
	})
}

func (s *serviceConverter) convertHosts() {
	managed := s.record.Committed.Paths
	for _, old := range s.hosts {
		host := &plan.Host{
			Identity: plan.Identity{Name: old.Name, Service: s.record.Name, Zone: old.Zone, Trust: plan.TrustVerified, IsController: old.IsController},
			Instance: old.Instance, RequestID: old.RequestID, Incarnation: old.getScope().Incarnation, Generation: 1,
			Observed: old.held, ReportedPaths: old.known.ListRoots(), ReconciledPaths: managed.Select(old.stated.Covers).ListRoots(),
			Timeline: sortTimeline(old.timeline), IsUnhealthy: old.isUnhealthy, ReachedBy: old.reachedBy,
			Released: old.stated.Select(func(path revision.Path) bool { return !managed.Covers(path) }),
		}
		if old.Error == legacy.ExclusionError {
			host.Trust = plan.TrustNone
		} else if old.IsServiceUnverified {
			host.Trust = plan.TrustUnverified
		}
		// A JoinRevision of 1 takes no value outside the budgets.
		if old.JoinRevision > 1 {
			host.JoinNumber = s.record.Number + 1
		}
		for _, key := range slices.Sorted(maps.Keys(old.Keys)) {
			if old.Keys[key].IsSecret || old.Keys[key].Image.IsSecret {
				host.Secrets = host.Secrets.Add(revision.ParsePath(key))
			}
		}
		isManaged := func(path revision.Path) bool { return managed.Covers(path) && old.known.Covers(path) }
		driftedCopies := old.copied.Select(old.drifted.Has)
		desired := old.desired.Select(func(path revision.Path) bool { return !driftedCopies.Covers(path) }).
			SetLeaves(s.record.Committed.SelectConfig(old.getScope()).ListValues().SelectPaths(driftedCopies)...)
		for _, change := range old.held.Select(isManaged).ListChanges(desired.Select(isManaged)) {
			if old.drifted.Overlaps(change.Path) {
				host.Drift = append(host.Drift, revision.Leaf{Path: change.Path, Value: change.To})
			} else if old.HasOpenPermit {
				host.Permitted = append(host.Permitted, change)
			}
		}
		host.LastChanges = old.originals.Select(isManaged).ListChanges(old.held.Select(isManaged))
		s.decision.Hosts[host.Name], s.record.Secrets = host, s.record.Secrets.Add(host.Secrets.Select(managed.Overlaps)...)
	}
}
