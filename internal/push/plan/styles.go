package plan

import (
	"slices"
	"sync"

	"github.com/kobaltline/twin/internal/push/revision"
)

// This file holds the rules for revision.Styles. Values with equal JSON text count as equal, so a style travels with its value.

// listVotingFiles returns the values of the hosts whose files decide a service's styles.
func (s *State) listVotingFiles(service *serviceState) (files []revision.HostFile) {
	for _, host := range service.hosts {
		if host.Trust == TrustVerified && !host.IsController && host.ReportsStyles && s.hasVote(host) {
			files = append(files, host.getFile())
		}
	}
	return files
}

// newStyleLookup returns a function that gives a value of scope the styles that it now has on most hosts with the same source,
// because an edit of only quotes is no drift, and earlier releases have committed no styles.
// A value of an open rollout keeps its own, since few hosts may have it yet.
// The styles are unknown if only agents of earlier releases have reported the value.
func (s *State) newStyleLookup(service *serviceState, scope revision.Scope) func(revision.Leaf) (styles revision.Styles, isKnown bool) {
	sampleOnce := func(reportsStyles bool) func() []revision.HostFile {
		return sync.OnceValue(func() []revision.HostFile {
			return s.sampleFiles(service, func(host *Host) bool { return host.ReportsStyles == reportsStyles })
		})
	}
	listFiles, listOlderFiles := sampleOnce(true), sampleOnce(false)
	return func(leaf revision.Leaf) (revision.Styles, bool) {
		if leaf.Value == "" || slices.ContainsFunc(service.locks, func(l lock) bool { return l.rollout.Status.isRunning() && l.Paths.Overlaps(leaf.Path) }) {
			return leaf.Styles, true
		}
		setting := revision.Setting{Leaf: leaf, Source: service.Committed.SelectConfig(scope).FindSource(leaf.Path)}
		peers := service.Committed.SelectPeerFiles(setting, listFiles())
		isKnown := leaf.Styles != "" || len(peers) > 0 || len(service.Committed.SelectPeerFiles(setting, listOlderFiles())) == 0
		return revision.FindCommonStyles(leaf, peers), isKnown
	}
}

// checkStyles refuses a value that a host of the fleet has with another type, because that host would get no write.
func (s *State) checkStyles(target *Target) error {
	for _, edit := range target.Edits {
		values, _ := revision.ParseValues(edit.Path, edit.Value) // QueueRollout has parsed it.
		for _, leaf := range values {
			for _, host := range s.findService(target.Service).hosts {
				held := host.Observed.GetLeaf(leaf.Path)
				isEdited := !edit.IsImplied && !host.IsController && (edit.Zone == "" || edit.Zone == host.Zone)
				if held.Styles != "" && held.Value == leaf.Value && held.Styles.HasOtherType() && isEdited && s.IsInFleet(host.Name) {
					return newRefusal("host %s has the new value of key %s without quotes or with a tag, which gives it another type, and would keep that; "+
						"push another value first, or edit its file", host.Name, leaf.Path)
				}
			}
		}
	}
	return nil
}

// indexStyles returns Answer.Styles.
func (s *State) indexStyles(service *serviceState, write *Write) map[string]string {
	styles, findStyles := map[string]string{}, s.newStyleLookup(service, write.Scope)
	for _, change := range write.Changes {
		if style, _ := findStyles(write.Target.GetLeaf(change.Path)); style != "" || change.From == "" {
			styles[string(change.Path)] = string(style)
		}
	}
	return styles
}

// indexSources returns Answer.Sources.
func (v *hostView) indexSources(write *Write, keys revision.Paths) map[revision.Path]string {
	var configs []revision.Config
	for _, l := range v.service.locks {
		if l.rollout.Status == StatusForward && !v.holdsRollout(l.rollout) && write.HasRollout(l.rollout.ID) {
			configs = append(configs, v.selectAfter(l.Target))
		}
	}
	configs = append(configs, v.desired, v.committed)
	findRollout := func(path revision.Path) string {
		for _, config := range configs {
			if id := config.FindSource(path).Rollout; id != "" && config.GetValue(path) == write.Target.GetValue(path) {
				return id
			}
		}
		return ""
	}
	sources := make(map[revision.Path]string, len(keys))
	for _, key := range keys {
		sources[key] = findRollout(key)
	}
	for _, leaf := range write.Target.SelectPaths(keys) {
		key := leaf.Path
		for !keys.Has(key) {
			key = key.GetParent()
		}
		if key != leaf.Path && findRollout(leaf.Path) != sources[key] {
			sources[leaf.Path] = findRollout(leaf.Path)
		}
	}
	return sources
}

// indexReplacedSources returns Answer.ReplacedSources.
func (v *hostView) indexReplacedSources(write *Write, keys revision.Paths, report *Report) map[revision.Path]string {
	sources := map[revision.Path]string{}
	// An older release has stored no source. Without one, the agent would save this spelling over that of an equal value from another source.
	for _, held := range v.observed.SelectPaths(keys) {
		if report.FindSource == nil || held.Value == "" {
			continue
		}
		if _, isKnown := report.FindSource(held); !isKnown {
			if config := v.selectHeldConfig(revision.Change{Path: held.Path, From: held.Value, To: write.Target.GetValue(held.Path)}); config.GetValue(held.Path) == held.Value {
				sources[held.Path] = config.FindSource(held.Path).Rollout
			}
		}
	}
	for _, change := range write.Changes {
		if restyled := v.Restyled.FindSource(change.Path).Rollout; change.From == "" && restyled != "" {
			sources[change.Path] = restyled
		}
		if change.From == "" || report.FindSource == nil {
			continue
		}
		held, config := v.observed.GetLeaf(change.Path), v.selectHeldConfig(change)
		expected, id := config.GetLeaf(change.Path), config.FindSource(change.Path).Rollout
		switch heldID, isKnown := report.FindSource(held); {
		case !isKnown:
		case held.Value == expected.Value && (heldID != "" || !held.Styles.Contradicts(expected.Styles)):
			if id != heldID {
				sources[change.Path] = id
			}
		case heldID == "" && v.hasImageValue(held):
			sources[change.Path] = revision.ImageSource
		}
	}
	return sources
}

// selectHeldConfig returns the config that the host should have before change.
func (v *hostView) selectHeldConfig(change revision.Change) revision.Config {
	if reversing := v.findReversingRollout(change); reversing != nil {
		return v.selectAfter(v.service.findLock(reversing.ID).Target)
	}
	return v.desired
}

// hasImageValue reports whether the host has joined with held after its key became managed, so that it is not the host's own value.
func (v *hostView) hasImageValue(held revision.Leaf) bool {
	if held.Value == v.committed.GetValue(held.Path) || held.Value == revision.Values(v.own).GetValue(held.Path) || v.hasWritten(held.Path) {
		return false
	}
	return v.JoinNumber != 0 || slices.ContainsFunc(v.service.findLastPush(held.Path).listReverts(), func(revert Revert) bool { return v.hasJoinedAfter(revert.FirstStagePosition) })
}

func (h *Host) hasWritten(path revision.Path) bool {
	return slices.ContainsFunc(h.LastChanges, func(change revision.Change) bool { return change.Path == path })
}

// hasJoinedAfter takes a Rollout.FirstStagePosition, which is 0 without a stage.
func (h *Host) hasJoinedAfter(position uint64) bool { return position != 0 && h.Incarnation > position }
