package plan

import (
	"slices"

	"github.com/kobaltline/twin/internal/push/revision"
)

// addReachingRollouts adds the service's running rollouts for which isReaching is true to h.ReachedBy, and removes the ended ones.
func (h *Host) addReachingRollouts(service *serviceState, isReaching func(lock) bool) {
	var ids []string
	for _, l := range service.locks {
		if l.rollout.Status.isRunning() && (slices.Contains(h.ReachedBy, l.rollout.ID) || isReaching(l)) {
			ids = append(ids, l.rollout.ID)
		}
	}
	h.ReachedBy = ids
}

// listUnpermittedPaths returns the paths that have changed between previous and host without a stored permit: by an edit, or in a stage
// that a restore has lost. Unless isSameFile is true, only the agent's own writes count, because any other difference comes from an image.
func listUnpermittedPaths(report *Report, previous, host *Host, isSameFile bool) revision.Paths {
	written := report.parsed.writtenKeys
	wasReported := previous.ReportedPaths.NewCoverTest()
	paths := written.Select(func(path revision.Path) bool { return !wasReported(path) })
	for _, change := range previous.Observed.ListChanges(host.Observed) {
		isKnownChange := isSameFile && wasReported(change.Path) || written.Covers(change.Path)
		if isKnownChange && !revision.HasChange(previous.Permitted, change) {
			paths = paths.Add(change.Path)
		}
	}
	return paths
}

// addPermit records that write is permitted. Only its forward sources reach the host: a rollback also lists hosts that have a value from an image.
func (h *Host) addPermit(service *serviceState, write *Write) {
	h.Permitted = write.Changes
	h.addReachingRollouts(service, func(l lock) bool { return l.rollout.Status == StatusForward && write.HasRollout(l.rollout.ID) })
}

// predictHost returns a host's record with the permit that another server may be about to give it for a rollout.
// A decision that edits the host's record conflicts with the report of that permit.
func (s *State) predictHost(view *hostView, rolloutID string) *Host {
	if len(view.Permitted) == 0 && len(s.assignments[view.Name]) > 0 {
		if write, _ := s.findPermittedWrite(view); write != nil && write.HasRollout(rolloutID) {
			host := *view.Host
			host.addPermit(view.service, write)
			return &host
		}
	}
	return view.Host
}

// hasReached reports whether a running rollout has reached a host. Any other host with its values has them from an image or an earlier rollout.
// The targets of a reopened rollout already state its hosts.
func (r *Rollout) hasReached(host *Host) bool {
	return r.EndStatus != "" || slices.Contains(host.ReachedBy, r.ID)
}
