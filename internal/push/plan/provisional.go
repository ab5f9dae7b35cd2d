package plan

import (
	"github.com/kobaltline/twin/internal/push/revision"
)

// This file holds the rules for Service.ProvisionalPaths, whose first vote lacked the hosts that could have decided it.

// listProvisionalPaths returns those of paths in which no value has a majority of votes, but one could get it from the unknown ones.
func listProvisionalPaths(paths revision.Paths, votes []revision.Vote) revision.Paths {
	return paths.Select(func(path revision.Path) bool {
		counts, totalCount, unknownCount, maxCount := map[revision.Value]int{}, 0, 0, 0
		for index := range votes {
			switch vote := &votes[index]; {
			case !vote.IsCounted:
				continue
			case vote.Unknown.Has(path):
				unknownCount++
			case !vote.Pending.Has(path):
				value := vote.Values.GetValue(path)
				counts[value]++
				maxCount = max(maxCount, counts[value])
			}
			totalCount++
		}
		return 2*maxCount <= totalCount && 2*(maxCount+unknownCount) > totalCount
	})
}

// setProvisionalPaths keeps those of paths that have a default only if hasUnknownHost is true, because only a host without a record could lose its value.
func (service *Service) setProvisionalPaths(paths revision.Paths, hasUnknownHost bool) {
	service.ProvisionalPaths = paths.Select(func(path revision.Path) bool { return hasUnknownHost || service.HostSpecific.Has(path) })
}

// repeatVote begins the rollback of reverted. It gives a default to each provisional path within paths that has none, if a majority of the hosts
// has since reported one own value. A host that has joined that rollout without an own value has no vote, and gets the default.
func (d *Decision) repeatVote(name string, paths revision.Paths, reverted *Rollout) {
	record, service := d.getService(name), d.state.findService(name)
	paths = record.ProvisionalPaths.Select(func(path revision.Path) bool {
		return paths.Covers(path) && record.HostSpecific.Has(path) && !record.hasPushedMember(path)
	})
	if len(paths) == 0 {
		return
	}
	var votes []revision.Vote
	leaves := paths
	for _, host := range service.hosts {
		if host.Incarnation == 0 {
			continue
		}
		view := d.state.getView(host)
		values := view.addOwnValues(record.Committed.SelectConfig(host.GetScope())).ListValues().SelectPaths(paths)
		if len(values) == 0 && !reverted.requiresHost(host.Host) {
			continue
		}
		leaves = leaves.Add(values.ListPaths()...)
		votes = append(votes, revision.Vote{Scope: host.GetScope(), Values: values, IsCounted: view.castVote(nil).IsCounted && d.state.hasVote(host)})
	}
	for index := range votes {
		reported := d.state.hosts[votes[index].Scope.Host].ReportedPaths
		votes[index].Unknown = leaves.Select(func(path revision.Path) bool { return !reported.Covers(path) })
		votes[index].Abstentions = votes[index].Unknown
	}
	votes = append(votes, d.state.listUnknownVotes(service, leaves, leaves)...)
	discountSingleVote(votes, leaves)
	captured, undecided := record.Committed.Capture(leaves, votes, nil), listProvisionalPaths(leaves, votes)
	defaulted := paths.Select(func(path revision.Path) bool { return captured.SelectConfig(revision.Scope{}).GetValue(path) != "" })
	if len(defaulted) > 0 {
		d.storeCommitted(name, record.Committed.CopyPaths(captured, defaulted))
	}
	edited := d.editService(name)
	edited.HostSpecific = edited.HostSpecific.Select(func(path revision.Path) bool { return !defaulted.Has(path) })
	edited.ProvisionalPaths = edited.ProvisionalPaths.Select(func(path revision.Path) bool { return !paths.Has(path) || undecided.Has(path) })
}

// keepProvisionalValues completes the first record of a host that a recording lists. It may be one that a vote has lacked, so a default
// from fleet.yaml does not replace its value. That stays drift, or is its own if a rollout has decided the path since.
func (s *State) keepProvisionalValues(host *Host, service *serviceState) {
	paths := service.ProvisionalPaths.Select(func(path revision.Path) bool { return !service.HostSpecific.Covers(path) })
	if len(paths) == 0 || !s.recording.Hosts[host.Name] {
		return
	}
	committed := service.Committed.SelectConfig(host.GetScope())
	for _, leaf := range revision.Values(service.listImageValues(host.Observed, nil, nil, paths...)).SelectPaths(paths) {
		if committed.FindSource(leaf.Path) == (revision.Source{}) {
			host.Drift = append(host.Drift, committed.ListValues().GetLeaf(leaf.Path))
		} else {
			host.Own = sortLeaves(append(host.Own, leaf))
		}
	}
}
