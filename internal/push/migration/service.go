package migration

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/store/ledger/legacy"
)

type serviceConverter struct {
	*converter
	record   *plan.Service
	resolver *legacy.HostResolver
	// config starts as the current one, and loses each ended rollout once that is converted.
	config legacy.ServiceConfig
	// hosts is sorted by name.
	hosts []*oldHost
	// pushedValues holds the values that rollouts have given to each key.
	pushedValues map[string][]legacy.Value
	// lastRollouts holds the rollouts of record.LastPushes.
	lastRollouts map[revision.Path]*oldRollout
	// originals states the hosts' own values of all managed paths.
	originals revision.Revision
	// baseline is nil unless a rollout has accepted a trade-off, which the commit with the revision acceptedRevision did.
	baseline         *plan.Reference
	acceptedRevision uint64
}

func (c *converter) getService(name string) *serviceConverter {
	if c.services[name] == nil {
		config := c.view.OpenLegacy().GetServiceConfig(name)
		if !c.view.HasVersion3() { // Its migration removes them.
			config.Committed = slices.DeleteFunc(config.Committed, legacy.IsControllerCorrection)
		}
		c.services[name] = &serviceConverter{
			converter: c, record: &plan.Service{Name: name, Number: c.decision.Progress.Number}, config: config,
			resolver: legacy.NewHostResolver(&c.recording.Config, c.recording.Zones, name, config), pushedValues: map[string][]legacy.Value{},
		}
	}
	return c.services[name]
}

func (s *serviceConverter) selectEffective(config legacy.ServiceConfig) legacy.ServiceConfig {
	return config.SelectEffective(&s.recording.Config, s.recording.Zones, s.record.Name)
}

// addRolloutPaths must get the newest rollout first.
func (s *serviceConverter) addRolloutPaths(old *oldRollout, edit legacy.RolloutEdit) {
	for _, setting := range edit.Settings {
		path := revision.ParsePath(setting.Key)
		if s.pushedValues[setting.Key] = append(s.pushedValues[setting.Key], setting.Value); setting.IsSecret {
			s.record.Secrets = s.record.Secrets.Add(path)
		}
		if _, isKnown := s.record.LastPushes[path]; !isKnown && old.HasEnded() {
			if s.record.LastPushes == nil {
				s.record.LastPushes, s.lastRollouts = map[revision.Path]plan.LastPush{}, map[revision.Path]*oldRollout{}
			}
			s.record.LastPushes[path], s.lastRollouts[path] = plan.LastPush{Limits: old.limits, EndedAt: old.EndedAt}, old
		}
	}
}

// listManagedPaths returns the keys of the settings in force, and those in which a host has missed a revert, or has a reverted value from its image.
func (s *serviceConverter) listManagedPaths() (paths revision.Paths) {
	effective := s.selectEffective(s.config)
	settings := effective.Committed
	for _, layer := range effective.Layers {
		settings = append(settings, layer.Settings...)
	}
	for _, setting := range settings {
		if paths = paths.Add(revision.ParsePath(setting.Key)); setting.IsSecret {
			s.record.Secrets = s.record.Secrets.Add(revision.ParsePath(setting.Key))
		}
	}
	for _, host := range s.hosts {
		paths = paths.Add(host.behind...).Add(host.copied.Select(host.drifted.Has)...)
	}
	// A completed rollout keeps its paths, although a later one of a parent has replaced its settings.
	for _, key := range slices.Sorted(maps.Keys(s.pushedValues)) {
		if paths.Covers(revision.ParsePath(key)) {
			paths = paths.Add(revision.ParsePath(key))
		}
	}
	return paths
}

// convertCommitted captures the hosts' own values, and then applies the settings to them.
func (s *serviceConverter) convertCommitted() {
	paths := s.listManagedPaths()
	var leaves revision.Paths
	var votes []revision.Vote
	for _, host := range s.hosts {
		s.readHostValues(host)
		leaves = leaves.Add(host.originals.SelectPaths(paths).ListPaths()...)
	}
	var pendingVotes []revision.Vote
	for _, host := range s.hosts {
		unstated := leaves.Add(paths...).Select(func(path revision.Path) bool { return !host.stated.Covers(path) })
		vote := revision.Vote{
			Scope: host.getScope(), Values: host.originals.Select(func(path revision.Path) bool { return !host.copied.Covers(path) }),
			Abstentions: unstated.Add(leaves.Select(host.copied.Covers)...), IsCounted: !host.IsController && !host.IsServiceUnverified,
		}
		votes = append(votes, vote)
		// The old ledger knew a key only on the hosts that a stage had reached. The others have values too, and count against every majority.
		vote.Pending = unstated
		pendingVotes = append(pendingVotes, vote)
	}
	s.originals = revision.Revision{Paths: paths}.Capture(leaves, pendingVotes, nil)
	s.record.Committed = s.buildRevision(s.config, paths)
	// Ledger version 1 knew no hosts, so none may have stated a path.
	unstated := paths.Select(func(path revision.Path) bool {
		return s.record.Name != "" && !slices.ContainsFunc(s.hosts, func(host *oldHost) bool { return host.stated.Overlaps(path) })
	})
	isPartlyStated := func(path revision.Path) bool {
		return slices.ContainsFunc(votes, func(vote revision.Vote) bool { return vote.IsCounted && vote.Abstentions.Has(path) })
	}
	s.record.HostSpecific = plan.ListHostSpecificPaths(leaves.Add(paths.Select(isPartlyStated)...), votes, s.originals).Add(unstated...)
	for _, key := range slices.Sorted(maps.Keys(s.pushedValues)) {
		for _, value := range s.pushedValues[key] {
			s.record.AddPushedValues(s.parseValues(key, value))
		}
	}
	if len(paths) > 0 || len(s.hosts) > 0 {
		s.decision.Services[s.record.Name] = s.record
	}
}

// scopedSetting is a committed setting, or one of a layer with its hosts.
type scopedSetting struct {
	legacy.Setting
	layer *legacy.Layer
}

// buildRevision returns the values of paths that config gives to the hosts, without the unfinished rollouts. A correction is no setting:
// it only states what the hosts hold by themselves.
func (s *serviceConverter) buildRevision(config legacy.ServiceConfig, paths revision.Paths) revision.Revision {
	effective := s.selectEffective(config)
	var settings []scopedSetting
	for _, setting := range effective.Committed {
		settings = append(settings, scopedSetting{setting, nil})
	}
	for index, layer := range effective.Layers {
		for _, setting := range layer.Settings {
			if !layer.IsLocked {
				settings = append(settings, scopedSetting{setting, &effective.Layers[index]})
			}
		}
	}
	slices.SortStableFunc(settings, func(a, b scopedSetting) int { return compareSettings(a.Setting, b.Setting) })
	result := s.originals.SelectPaths(paths)
	for _, setting := range settings {
		if setting.Corrects == nil && paths.Overlaps(revision.ParsePath(setting.Key)) {
			result = s.applySetting(result, setting, s.findSource(setting.Setting))
		}
	}
	return result.SelectPaths(paths)
}

// compareSettings sorts a setting after those that it overrides.
func compareSettings(a, b legacy.Setting) int {
	return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Zone, b.Zone))
}

// findSource returns none for an adopted setting, which names the rollout that it has replaced.
func (s *serviceConverter) findSource(setting legacy.Setting) revision.Source {
	if old := s.getRollout(setting.Rollout); old.ID != "" && old.Sequence == setting.Sequence {
		return revision.Source{Rollout: old.ID, Limits: old.limits}
	}
	return revision.Source{}
}

func (s *serviceConverter) applySetting(r revision.Revision, setting scopedSetting, source revision.Source) revision.Revision {
	path, values := revision.ParsePath(setting.Key), s.parseValues(setting.Key, setting.Value)
	if setting.layer == nil {
		return r.SetPath(setting.Zone, path, values, source)
	}
	var scopes []revision.Scope
	for _, name := range slices.Sorted(maps.Keys(setting.layer.Hosts)) {
		if host := s.findHost(name); host != nil && !host.IsController {
			scopes = append(scopes, host.getScope())
		}
	}
	return r.MapConfigs(func(scope revision.Scope, config revision.Config) revision.Config {
		if scope.Host == "" || !setting.layer.HasHost(scope.Host) || setting.Zone != "" && setting.Zone != scope.Zone {
			return config
		}
		return config.SetPath(path, values, source)
	}, scopes...)
}
