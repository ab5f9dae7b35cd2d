package legacy

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Setting is one key's value for a service, or for its hosts in one zone.
type Setting struct {
	Key  string `json:"key"`
	Zone string `json:"zone,omitempty"`
	// Value is the new value, and Old the committed one before it.
	Value    Value `json:"value,omitempty"`
	Old      Value `json:"old,omitempty"`
	IsSecret bool  `json:"secret,omitempty"`
	// IsOldUnknown marks a setting of a migrated rollout, whose empty Old does not mean that the key was absent.
	// It also marks the correction that its revert leaves: that repeats fleet.yaml's value, from which the hosts then drift.
	IsOldUnknown bool `json:"old_unknown,omitempty"`

	// Rollout pushed the value, or, if the value was adopted, the one that it replaced.
	Rollout string `json:"rollout,omitempty"`
	// Sequence orders the settings of a key: the highest one that applies to a host holds.
	Sequence uint64 `json:"sequence,omitempty"`
	// CommitRevision is the revision of the committed config that added the setting; it is zero in a layer.
	CommitRevision uint64    `json:"commit_revision,omitempty"`
	CommittedAt    time.Time `json:"committed_at,omitzero"`
	// Corrects is nil if agents write the setting. Otherwise the setting only states what the hosts hold by
	// themselves, for as long as fleet.yaml gives the key this outdated value.
	Corrects *Value `json:"corrects,omitempty"`
	// EditedUnixMilli is when most hosts had been edited to an adopted value. It is zero if they never reported another.
	EditedUnixMilli int64 `json:"edited_unix_ms,omitempty"`
	// Baseline is zero in a layer, and before ledger version 3. Read it with GetBaseline.
	Baseline Baseline `json:"baseline,omitzero"`
}

// Layer holds settings that only some hosts have: those of an unfinished or aborted rollout, or adopted ones.
type Layer struct {
	// Rollout is empty for adopted values.
	Rollout  string    `json:"rollout,omitempty"`
	Settings []Setting `json:"settings"`
	// Hosts maps each host to the Unix time in milliseconds at which it was listed.
	Hosts map[string]int64 `json:"hosts"`
	// IsLocked is true while Rollout is unfinished. No other rollout may then edit its keys.
	IsLocked bool `json:"locked,omitempty"`
}

// ServiceConfig is what rollouts and adoptions have added to one service's settings in fleet.yaml.
// The ledger applies entries with its methods, so their rules are part of the ledger's version.
type ServiceConfig struct {
	Committed []Setting `json:"committed,omitempty"`
	Layers    []Layer   `json:"layers,omitempty"`
}

// ContainsKey reports whether key is parent or a member of it, as db.pool.max is of db.
func ContainsKey(parent, key string) bool {
	rest, hasPrefix := strings.CutPrefix(key, parent)
	return hasPrefix && (rest == "" || rest[0] == '.')
}

func (s *Setting) overlapsKey(key string) bool {
	return ContainsKey(s.Key, key) || ContainsKey(key, s.Key)
}

func (s *Setting) appliesToZone(zone string) bool { return s.Zone == "" || s.Zone == zone }

// overridesSetting reports whether s takes precedence over other on a host that has both.
func (s *Setting) overridesSetting(other *Setting) bool {
	return s.Sequence > other.Sequence || s.Sequence == other.Sequence && s.Key == other.Key && s.Zone != ""
}

// ResolveHost returns the settings of one host by key: its desired config. For the empty host name it
// returns the committed settings of zone.
func (c *ServiceConfig) ResolveHost(name, zone string) map[string]Setting {
	resolved := map[string]Setting{}
	addSettings := func(settings []Setting) {
		for _, setting := range settings {
			previous, hasPrevious := resolved[setting.Key]
			if setting.appliesToZone(zone) && (!hasPrevious || setting.overridesSetting(&previous)) {
				resolved[setting.Key] = setting
			}
		}
	}
	addSettings(c.Committed)
	for _, layer := range c.Layers {
		if layer.HasHost(name) {
			addSettings(layer.Settings)
		}
	}
	for key, setting := range resolved {
		if parent, found := findParent(resolved, key); found && parent.overridesSetting(&setting) {
			delete(resolved, key)
		}
	}
	return resolved
}

// findParent returns the newest setting that agents write and of whose value key is a member.
func findParent(settings map[string]Setting, key string) (newest Setting, found bool) {
	for index := range len(key) {
		if key[index] != '.' {
			continue
		}
		parent, exists := settings[key[:index]]
		if exists && parent.Corrects == nil && parent.Sequence >= newest.Sequence {
			newest, found = parent, true
		}
	}
	return newest, found
}

// HasHost reports whether the layer lists the host.
func (l *Layer) HasHost(name string) bool {
	_, found := l.Hosts[name]
	return found
}

// FindLayer returns the layer of a rollout, or nil.
func (c *ServiceConfig) FindLayer(rolloutID string) *Layer {
	for index := range c.Layers {
		if c.Layers[index].Rollout == rolloutID {
			return &c.Layers[index]
		}
	}
	return nil
}

// ListLocks returns the settings of unfinished rollouts that overlap one of settings.
func (c *ServiceConfig) ListLocks(settings []Setting) (locks []Setting) {
	for _, layer := range c.Layers {
		if layer.IsLocked {
			locks = append(locks, selectOverlapping(layer.Settings, settings)...)
		}
	}
	return locks
}

func selectOverlapping(candidates, settings []Setting) []Setting {
	return slices.DeleteFunc(slices.Clone(candidates), func(candidate Setting) bool {
		return !slices.ContainsFunc(settings, func(setting Setting) bool {
			return candidate.overlapsKey(setting.Key) && (setting.Zone == "" || candidate.appliesToZone(setting.Zone))
		})
	})
}

// ListLaterSettings returns what other rollouts and adoptions have given to hosts after the commit of settings,
// which belong to one rollout, and those of them that overlap settings.
func (c *ServiceConfig) ListLaterSettings(settings []Setting) (later, overlapping []Setting) {
	if len(settings) == 0 {
		return nil, nil
	}
	for _, committed := range c.Committed {
		if committed.CommitRevision > settings[0].CommitRevision {
			later = append(later, committed)
		}
	}
	for _, layer := range c.Layers {
		if len(layer.Hosts) > 0 && len(layer.Settings) > 0 && layer.Settings[0].Sequence > settings[0].Sequence {
			later = append(later, layer.Settings...)
		}
	}
	return later, selectOverlapping(later, settings)
}

// DescribeOtherSettings returns a sorted line for each pushed or adopted setting that settings do not cover, with its hosts.
func (c *ServiceConfig) DescribeOtherSettings(settings []Setting) (lines []string) {
	addLines := func(others []Setting, hosts []string) {
		for _, other := range others {
			if other.Sequence > 0 && !other.isCoveredBy(settings) {
				lines = append(lines, fmt.Sprintf("%d %q %q %q", other.Sequence, other.Key, other.Zone, hosts))
			}
		}
	}
	addLines(c.Committed, nil)
	for _, layer := range c.Layers {
		if len(layer.Hosts) > 0 {
			addLines(layer.Settings, slices.Sorted(maps.Keys(layer.Hosts)))
		}
	}
	slices.Sort(lines)
	return lines
}

// CommitSettings gives settings to all hosts, and returns the committed settings that they replace.
func (c *ServiceConfig) CommitSettings(settings []Setting) (replaced []Setting) {
	isCovered := func(old Setting) bool { return old.isCoveredBy(settings) }
	for _, old := range c.Committed {
		if isCovered(old) && old.Sequence > 0 {
			replaced = append(replaced, old)
		}
	}
	c.Committed = append(slices.DeleteFunc(c.Committed, isCovered), settings...)
	for index := range c.Layers {
		c.Layers[index].Settings = slices.DeleteFunc(c.Layers[index].Settings, isCovered)
	}
	return replaced
}

// UncommitSettings undoes CommitSettings. A fleet.yaml that was exported in between still has the
// values, so each leaves a correction.
func (c *ServiceConfig) UncommitSettings(settings, replaced []Setting) {
	for _, setting := range settings {
		c.Committed = slices.DeleteFunc(c.Committed, func(other Setting) bool { return other.Sequence == setting.Sequence })
	}
	c.Committed = append(c.Committed, replaced...)
	for _, setting := range settings {
		c.Committed = append(c.Committed, Setting{
			Key: setting.Key, Zone: setting.Zone, Value: setting.Old, IsSecret: setting.IsSecret, Corrects: &setting.Value,
		})
	}
}

func (s *Setting) isCoveredBy(settings []Setting) bool {
	return slices.ContainsFunc(settings, func(setting Setting) bool {
		return ContainsKey(setting.Key, s.Key) && setting.appliesToZone(s.Zone) && s.Sequence <= setting.Sequence
	})
}

// ListCoveredLayers returns the parts of the layers of adoptions and aborted rollouts that CommitSettings(settings) deletes.
func (c *ServiceConfig) ListCoveredLayers(settings []Setting) (covered []Layer) {
	for _, layer := range c.Layers {
		layer.Settings = slices.DeleteFunc(slices.Clone(layer.Settings), func(old Setting) bool { return !old.isCoveredBy(settings) })
		if len(layer.Hosts) > 0 && len(layer.Settings) > 0 {
			covered = append(covered, layer)
		}
	}
	return covered
}

// ListCoveredCorrections returns the corrections of earlier reverts that CommitSettings(settings) deletes.
func (c *ServiceConfig) ListCoveredCorrections(settings []Setting) []Setting {
	return slices.DeleteFunc(slices.Clone(c.Committed), func(old Setting) bool { return old.Sequence > 0 || !old.isCoveredBy(settings) })
}

// RestoreLayer adds a result of ListCoveredLayers. If the rest of its layer exists, that decides the hosts.
func (c *ServiceConfig) RestoreLayer(covered Layer) {
	layer := c.FindLayer(covered.Rollout)
	if layer == nil || covered.Rollout == "" {
		c.Layers = append(c.Layers, covered)
		return
	}
	for _, setting := range covered.Settings {
		if !slices.ContainsFunc(layer.Settings, func(other Setting) bool { return other.Key == setting.Key && other.Zone == setting.Zone }) {
			layer.Settings = append(layer.Settings, setting)
		}
	}
}

// RedirectCorrections gives the old values of reverted to the corrections that reverts left for its keys.
func (c *ServiceConfig) RedirectCorrections(reverted []Setting) {
	// The setting of a single zone follows that of all zones.
	reverted = slices.SortedStableFunc(slices.Values(reverted), func(a, b Setting) int { return strings.Compare(a.Zone, b.Zone) })
	for index, correction := range c.Committed {
		for _, setting := range reverted {
			isSameKey := correction.Key == setting.Key && setting.appliesToZone(correction.Zone)
			if correction.Corrects == nil || correction.Sequence != 0 || !isSameKey {
				continue
			}
			c.Committed[index].Value, c.Committed[index].IsOldUnknown = setting.Old, setting.IsOldUnknown
			// The empty old value of a secret does not mean that the key was absent.
			c.Committed[index].IsSecret = c.Committed[index].IsSecret || setting.IsSecret
			if setting.IsOldUnknown {
				c.Committed[index].Value = *correction.Corrects
			}
		}
	}
	c.Committed = slices.DeleteFunc(slices.Clone(c.Committed), c.isRedundantCorrection)
}

// isRedundantCorrection reports whether setting gives one zone the value of fleet.yaml, and overrides no correction of all zones with that.
func (c *ServiceConfig) isRedundantCorrection(setting Setting) bool {
	if setting.Corrects == nil || setting.Sequence != 0 || setting.Zone == "" || setting.IsOldUnknown || setting.Value != *setting.Corrects {
		return false
	}
	return !slices.ContainsFunc(c.Committed, func(other Setting) bool {
		return other.Corrects != nil && other.Key == setting.Key && other.Zone == "" && *other.Corrects == setting.Value && other.Value != setting.Value
	})
}

// RemoveEmptyLayers removes the layers that neither lock a key nor give a host a value.
func (c *ServiceConfig) RemoveEmptyLayers() {
	c.Layers = slices.DeleteFunc(c.Layers, func(layer Layer) bool {
		return !layer.IsLocked && (len(layer.Settings) == 0 || len(layer.Hosts) == 0)
	})
}
