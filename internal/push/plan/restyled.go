package plan

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/internal/push/revision"
)

// This file holds the rules for Host.Restyled. A host that skips versions of a key, by its image or by its absence,
// can have the committed JSON text from another source, and so in another type. It then needs a write that no comparison of values finds.

// isRestyled reports whether a write of expected would give held other styles. Only that of a managed mapping can change its tag.
func (service *Service) isRestyled(held, expected revision.Leaf) bool {
	return held.Value != "" && held.Value == expected.Value && (held.Styles.Contradicts(expected.Styles) || expected.Styles.Contradicts(held.Styles) ||
		held.Styles.HasOtherParentTags(expected.Styles) && service.Committed.Paths.Covers(held.Path.GetParent()))
}

// setRestyledLeaves moves the leaves of restyled out of Observed.
func (h *Host) setRestyledLeaves(restyled revision.Config) {
	if h.Restyled = restyled; len(restyled) > 0 {
		h.Observed = h.Observed.Select(func(path revision.Path) bool { return restyled.GetValue(path) == "" })
	}
}

// hasRestyledValue reports whether change is only the return of a leaf from Restyled to Observed.
func (h *Host) hasRestyledValue(change revision.Change) bool {
	return change.From == "" && h.Restyled.GetValue(change.Path) == change.To
}

func (r *Report) hasSource(leaf revision.Leaf, rolloutID string) bool {
	if r.FindSource == nil {
		return false
	}
	id, isKnown := r.FindSource(leaf)
	return isKnown && id == rolloutID
}

// listRestyledLeaves returns Host.Restyled after a report: the pushed values that the ledger first sees in this file, in other styles than on the hosts
// of their rollout, and those of previous that still need their write.
func (s *State) listRestyledLeaves(service *serviceState, host, previous *Host, report *Report, written revision.Paths, isNewFile bool) (restyled revision.Config) {
	hasNewPaths := !slices.Equal(host.ReportedPaths, previous.ReportedPaths) && !s.predatesRestore(previous) && previous.Instance != ""
	if host.IsController || !isNewFile && !hasNewPaths && len(previous.Restyled) == 0 {
		return nil
	}
	committed, findStyles := service.Committed.SelectConfig(host.GetScope()), s.newStyleLookup(service, host.GetScope())
	for _, held := range host.Observed {
		expected, id := committed.GetLeaf(held.Path), committed.FindSource(held.Path).Rollout
		setting := revision.Setting{Leaf: held}
		if previous.Restyled.GetLeaf(held.Path) == held {
			isPermitted := revision.HasChange(previous.Permitted, revision.Change{Path: held.Path, To: held.Value})
			if setting.Source = previous.Restyled.FindSource(held.Path); isPermitted && written.Covers(held.Path) && report.hasSource(held, id) {
				continue
			}
		} else if isUnseen := isNewFile && previous.Observed.GetLeaf(held.Path) != held || hasNewPaths && !previous.ReportedPaths.Covers(held.Path); !isUnseen ||
			id == "" || held.Styles+expected.Styles == "" || written.Covers(held.Path) {
			continue
		}
		if held.Value != expected.Value || !host.ReportsStyles {
			continue
		}
		var isKnown bool
		if expected.Styles, isKnown = findStyles(expected); isKnown && service.isRestyled(held, expected) {
			restyled = append(restyled, setting)
		}
	}
	return restyled
}

// markRestyledLeaves follows the completion or the revert of rollout, which has replaced the values that previous has in target.
// It finds the hosts that were behind, and whose value is now the committed one only by its JSON text.
func (d *Decision) markRestyledLeaves(rollout *Rollout, target *Target, previous revision.Revision) {
	service := d.getService(target.Service)
	for _, stored := range d.state.findService(target.Service).hosts {
		host, isRevert := cmp.Or(d.Hosts[stored.Name], stored.Host), rollout.Status != StatusForward
		if host.IsController || !host.ReportsStyles || !isRevert && rollout.hasReached(host) {
			continue
		}
		committed, added := service.Committed.SelectConfig(host.GetScope()), revision.Config(nil)
		for _, held := range host.Observed.SelectPaths(target.Paths) {
			if !service.isRestyled(held, committed.GetLeaf(held.Path)) || previous.SelectConfig(host.GetScope()).GetValue(held.Path) == held.Value {
				continue
			}
			isWritten := host.hasWritten(held.Path)
			// The image of a host that is younger than the rollout may have a later one's value.
			if isRevert && host.hasJoinedAfter(rollout.FirstStagePosition) && !isWritten {
				added = append(added, revision.Setting{Leaf: held, Source: revision.Source{Rollout: revision.ImageSource}})
			} else if isWritten || committed.FindSource(held.Path).Rollout != "" {
				added = append(added, revision.Setting{Leaf: held})
			}
		}
		d.addRestyledLeaves(host, added)
	}
}

// markJoinedHosts follows the last rollback of rollout. An older release has committed no styles, so only now do the files show those of a restored pushed value.
// A host that has joined since the rollout had no saved spelling of that value, and needs a write if it differs from most hosts.
func (d *Decision) markJoinedHosts(rollout *Rollout, target *Target) {
	service, files := d.getService(target.Service), []revision.HostFile(nil)
	for _, stored := range d.state.findService(target.Service).hosts {
		host := cmp.Or(d.Hosts[stored.Name], stored.Host)
		if host.IsController || !host.ReportsStyles || !host.hasJoinedAfter(rollout.FirstStagePosition) {
			continue
		}
		committed, added := service.Committed.SelectConfig(host.GetScope()), revision.Config(nil)
		for _, held := range host.Observed.SelectPaths(target.Paths) {
			setting := revision.Setting{Leaf: committed.GetLeaf(held.Path), Source: committed.FindSource(held.Path)}
			if setting.Source.Rollout == "" || setting.Styles != "" || held.Styles != "" {
				continue
			}
			if files == nil {
				files = d.state.sampleFiles(d.state.findService(target.Service), func(host *Host) bool { return host.ReportsStyles })
			}
			if setting.Styles = revision.FindCommonStyles(setting.Leaf, service.Committed.SelectPeerFiles(setting, files)); service.isRestyled(held, setting.Leaf) {
				added = append(added, revision.Setting{Leaf: held})
			}
		}
		d.addRestyledLeaves(host, added)
	}
}

func (d *Decision) addRestyledLeaves(host *Host, added revision.Config) {
	if len(added) > 0 {
		marked := *host
		marked.setRestyledLeaves(slices.SortedFunc(slices.Values(slices.Concat(host.Restyled, added)), func(a, b revision.Setting) int { return cmp.Compare(a.Path, b.Path) }))
		d.Hosts[host.Name] = &marked
	}
}
