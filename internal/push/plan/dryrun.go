package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/revision"
)

// listMultipliedPaths returns those of the built-in keys whose old values checkCapturedValues compares with the hosts'.
func (t *Target) listMultipliedPaths() (paths revision.Paths) {
	for _, edit := range t.Edits {
		if edit.IsMultiplied && !edit.IsSecret && spec.IsBuiltInKey(cmp.Or(edit.Key, string(edit.Path))) {
			paths = paths.Add(edit.Path)
		}
	}
	return paths
}

// AwaitsMultipliedValues reports whether a connected host with a readable file has yet to report a path that targets multiply.
func (s *State) AwaitsMultipliedValues(targets []Target) bool {
	return slices.ContainsFunc(targets, func(target Target) bool { return s.lacksReports(target.Service, target.listMultipliedPaths()) })
}

func (s *State) lacksReports(service string, paths revision.Paths) bool {
	return len(paths) > 0 && (slices.ContainsFunc(s.findService(service).hosts, func(host *hostState) bool {
		return host.presence.isConnected() && !host.IsUnreadable && !host.ReportedPaths.CoversAll(paths)
	}) || s.hasUnrecordedAgent(service))
}

func (s *State) hasUnrecordedAgent(service string) bool {
	return s.listUnrecorded(&rolloutState{targets: []Target{{Service: service}}}, Presence.isConnected).Count > 0
}

// WatchMultipliedPaths makes the agents report the paths that targets multiply, as a queued start would.
func (d *Decision) WatchMultipliedPaths(targets []Target) {
	for _, target := range targets {
		if paths := target.listMultipliedPaths(); d.state.lacksReports(target.Service, paths) && !d.getService(target.Service).RequestedPaths.CoversAll(paths) {
			service := d.editService(target.Service)
			service.RequestedPaths = service.RequestedPaths.Add(paths...)
		}
	}
}

// CheckStart returns the refusal that QueueRollout and then TakeStart would give now. It changes nothing.
func (s *State) CheckStart(request Request, targets []Target) error {
	d := s.BeginDecision(time.Time{})
	if err := d.QueueRollout(request, targets); err != nil {
		return err
	}
	return d.startRollout(&rolloutState{d.Rollouts[request.ID], d.Targets[request.ID]})
}
