package plan

import (
	"maps"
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
	written := revision.NewPaths(slices.Sorted(maps.Keys(report.Replaced))...)
	paths := written.Select(func(path revision.Path) bool { return !previous.ReportedPaths.Covers(path) })
	for _, change := range previous.Observed.ListChanges(host.Observed) {
		isKnownChange := isSameFile && previous.ReportedPaths.Covers(change.Path) || written.Covers(change.Path)
		if isKnownChange && !slices.Contains(previous.Permitted, change) {
			paths = paths.Add(change.Path)
		}
	}
	return paths
}

// hasReached reports whether a running rollout has reached a host, or is about to with permitted, the result of listPermittedChanges.
// Any other host with its values has them from an image or an earlier rollout. The targets of a reopened rollout already state its hosts.
func (r *Rollout) hasReached(host *Host, permitted []revision.Change) bool {
	return r.EndStatus != "" || slices.Contains(host.ReachedBy, r.ID) || len(host.Permitted) == 0 && len(permitted) > 0
}
