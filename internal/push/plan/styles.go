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

// omitRestyledLeaves returns host.Observed without the pushed values that a new file has in other styles than the hosts of their rollout.
// The host thus gets a write of them, and they stay omitted until then.
func (s *State) omitRestyledLeaves(service *serviceState, host, previous *Host, written revision.Paths, isNewFile bool) revision.Values {
	if host.IsController || !slices.ContainsFunc(host.Observed, func(leaf revision.Leaf) bool { return leaf.Styles != "" }) {
		return host.Observed
	}
	committed := service.Committed.SelectConfig(host.GetScope())
	values, findStyles := committed.ListValues(), s.newStyleLookup(service, host.GetScope())
	return host.Observed.Select(func(path revision.Path) bool {
		held, pushed, earlier := host.Observed.GetLeaf(path), values.GetLeaf(path), previous.Observed.GetLeaf(path)
		isUnseen := isNewFile && earlier != held || earlier.Value == "" && previous.ReportedPaths.Covers(path)
		if held.Styles == "" || held.Value != pushed.Value || !isUnseen || written.Covers(path) || committed.FindSource(path).Rollout == "" {
			return true
		}
		styles, isKnown := findStyles(pushed)
		return !isKnown || !held.Styles.Contradicts(styles)
	})
}

// indexStyles returns Answer.Styles.
func (s *State) indexStyles(service *serviceState, write *Write) map[string]string {
	styles, findStyles := map[string]string{}, s.newStyleLookup(service, write.Scope)
	for _, change := range write.Changes {
		if style, _ := findStyles(write.Target.GetLeaf(change.Path)); style != "" {
			styles[string(change.Path)] = string(style)
		}
	}
	return styles
}
