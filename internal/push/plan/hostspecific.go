package plan

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/internal/push/revision"
)

// maxPushedDigestCount bounds Service.PushedDigests.
const maxPushedDigestCount = 256

// ListHostSpecificPaths returns those of the captured paths that have no default, although no majority of votes lacks them.
func ListHostSpecificPaths(paths revision.Paths, votes []revision.Vote, captured revision.Revision) revision.Paths {
	defaults := captured.SelectConfig(revision.Scope{})
	return paths.Select(func(path revision.Path) bool {
		balance := 0
		for _, vote := range votes {
			switch {
			case !vote.IsCounted:
			case vote.Pending.Has(path) || !vote.Abstentions.Has(path) && vote.Values.GetValue(path) == "":
				balance++
			default:
				balance--
			}
		}
		return balance <= 0 && defaults.GetValue(path) == ""
	})
}

// listImageValues returns Host.Own for a disk that the ledger does not know: what its image has in the host-specific paths.
// It omits the values that a rollout has delivered, because an image can be the copy of a host.
func (service *serviceState) listImageValues(report *Report, observed revision.Values, hasMoved bool) (own []revision.Leaf) {
	for _, path := range service.HostSpecific {
		values := observed
		for written := path; written != ""; written = written.GetParent() {
			if text, isWritten := report.Replaced[written]; isWritten {
				values, _ = revision.ParseValues(written, text) // Invalid text counts as no value.
				if hasMoved {                                   // What the agent has replaced can be a pushed value of the previous service.
					values = nil
				}
			}
		}
		own = append(own, slices.DeleteFunc(slices.Clone(values.SelectPaths(revision.Paths{path})), service.wasPushed)...)
	}
	return sortLeaves(own)
}

// AddPushedValues remembers those of values that are in host-specific paths. Beyond maxPushedDigestCount, no path stays host-specific.
func (service *Service) AddPushedValues(values revision.Values) {
	for _, leaf := range values.Select(service.HostSpecific.Covers) {
		if !service.wasPushed(leaf) {
			service.PushedDigests = append(slices.Clip(service.PushedDigests), computeLeafDigest(leaf))
		}
	}
	if len(service.PushedDigests) > maxPushedDigestCount {
		service.HostSpecific, service.PushedDigests = nil, nil
	}
}

func (service *Service) wasPushed(leaf revision.Leaf) bool {
	return slices.Contains(service.PushedDigests, computeLeafDigest(leaf))
}

func computeLeafDigest(leaf revision.Leaf) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %s", leaf.Path, leaf.Value))
	return hex.EncodeToString(digest[:6])
}

// captureImageValues returns r with the hosts' own values of those host-specific paths to which it gives no pushed value, so that rehearsals have them.
func (s *State) captureImageValues(name string, r revision.Revision) revision.Revision {
	service := s.findService(name)
	leaves := service.HostSpecific.Select(func(path revision.Path) bool {
		isPushed := func(scope revision.Scope) bool { return r.SelectConfig(scope).FindSource(path).Rollout != "" }
		return r.Paths.Covers(path) && !slices.ContainsFunc(r.ListScopes(), isPushed)
	})
	if len(leaves) == 0 {
		return r
	}
	var votes []revision.Vote
	for _, host := range service.hosts {
		view := s.getView(host)
		vote := view.castVote(nil)
		vote.Values = view.addOwnValues(r.SelectConfig(host.GetScope())).ListValues()
		votes = append(votes, vote)
	}
	return r.Capture(leaves, votes, nil)
}
