package plan

import (
	"slices"

	"github.com/kobaltline/twin/internal/push/revision"
)

// This file holds the rules for revision.Styles. Values with equal JSON text count as equal, so a style travels with its value.

// listVotingFiles returns the values of the hosts whose files decide a service's styles.
func (s *State) listVotingFiles(service *serviceState) (files []revision.Values) {
	for _, host := range service.hosts {
		if host.Trust == TrustVerified && !host.IsController && s.hasVote(host) {
			files = append(files, host.Observed)
		}
	}
	return files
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
func (service *serviceState) omitRestyledLeaves(host, previous *Host, written revision.Paths, isNewFile bool) revision.Values {
	if host.IsController || !slices.ContainsFunc(host.Observed, func(leaf revision.Leaf) bool { return leaf.Styles != "" }) {
		return host.Observed
	}
	committed := service.Committed.SelectConfig(host.GetScope())
	values := committed.ListValues()
	return host.Observed.Select(func(path revision.Path) bool {
		held, pushed, earlier := host.Observed.GetLeaf(path), values.GetLeaf(path), previous.Observed.GetLeaf(path)
		isRestyled := held.Value == pushed.Value && held.Styles.Contradicts(pushed.Styles) && committed.FindSource(path).Rollout != ""
		isUnseen := isNewFile && earlier != held || earlier.Value == "" && previous.ReportedPaths.Covers(path)
		return !isRestyled || !isUnseen || written.Covers(path)
	})
}

// indexStyles returns Answer.Styles.
func indexStyles(write *Write) map[string]string {
	styles := map[string]string{}
	for _, change := range write.Changes {
		if style := write.Target.GetLeaf(change.Path).Styles; style != "" {
			styles[string(change.Path)] = string(style)
		}
	}
	return styles
}
