package plan

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/kobaltline/twin/internal/push/revision"
)

// maxInvitedKeyBytes bounds Invitation.Keys. A reply names any others.
const maxInvitedKeyBytes = 8 << 10

// Invitation holds connected hosts that should ask now. Stage is nil unless they may apply its writes.
type Invitation struct {
	Stage *Stage
	Hosts []string
	// IsUrgent is true for a rollback, and for the stage of an incident.
	IsUrgent bool
	// IsReport is true if Hosts only have paths to report. Those that a start of few services awaits come first.
	IsReport bool
	// Keys is empty, or holds those paths.
	Keys revision.Paths
}

// ListInvitations returns the hosts that may apply a write, or have a path to report.
func (s *State) ListInvitations() (invitations []Invitation) {
	isInvited := map[string]bool{}
	for _, stage := range s.ListStages() {
		if stage.Phase != PhaseApplying {
			continue
		}
		rollout := s.rollouts[stage.Rollout]
		invitation := Invitation{Stage: stage, IsUrgent: stage.IsReverse || rollout != nil && rollout.Incident != nil}
		for index, write := range stage.Writes {
			if !s.isSettled(&stage.Writes[index]) && s.hosts[write.Host].presence.isConnected() {
				invitation.Hosts, isInvited[write.Host] = append(invitation.Hosts, write.Host), true
			}
		}
		invitations = append(invitations, invitation)
	}
	var hosts, unreported []string
	services := s.listUnsettledServices()
	slices.SortStableFunc(services, func(a, b *serviceState) int { return cmp.Compare(a.countQueuedTargets(), b.countQueuedTargets()) })
	for _, service := range services {
		for _, write := range service.summary.joins {
			hosts = append(hosts, write.Host)
		}
		for _, host := range service.summary.unreported {
			unreported = append(unreported, host.Name)
		}
		// Only a report shows whether a host has applied a permit that it would not get again.
		for _, host := range service.summary.permitted {
			if isInvited[host.Name] {
				continue
			}
			if write, _ := s.findPermittedWrite(s.getView(host)); write == nil {
				hosts = append(hosts, host.Name)
			}
		}
	}
	return append(invitations, Invitation{Hosts: hosts}, Invitation{Hosts: append(unreported, s.listAwaitedNewHosts()...), IsReport: true})
}

// listAwaitedNewHosts returns the connected agents without any record in the services of the queued starts, and in those with RequestedPaths.
func (s *State) listAwaitedNewHosts() (hosts []string) {
	for _, service := range slices.Sorted(maps.Keys(s.unrecorded)) {
		if s.findService(service).countQueuedTargets() == math.MaxInt && len(s.GetService(service).RequestedPaths) == 0 {
			continue
		}
		for _, name := range slices.Sorted(maps.Keys(s.unrecorded[service])) {
			if s.unrecorded[service][name].isConnected() && s.hosts[name] == nil {
				hosts = append(hosts, name)
			}
		}
	}
	return hosts
}

// countQueuedTargets returns the fewest targets of any queued start in the service, or math.MaxInt.
func (service *serviceState) countQueuedTargets() int {
	count := math.MaxInt
	for _, l := range service.locks {
		if l.rollout.Status == StatusQueued {
			count = min(count, len(l.rollout.targets))
		}
	}
	return count
}

// IsInvitedBefore reports whether ListInvitations puts all recorded hosts that a queued start awaits before a connected host.
func (s *State) IsInvitedBefore(rolloutID, host string) bool {
	rollout := s.rollouts[rolloutID]
	return rollout != nil && len(rollout.targets) < s.findService(s.presences[host].service).countQueuedTargets()
}

// InviteReports returns the invitations for some hosts of one with IsReport. Consecutive hosts that lack the same paths share one.
func (s *State) InviteReports(hosts []string) (invitations []Invitation) {
	for _, name := range hosts {
		keys, byteCount := s.listUnreportedPaths(name), 0
		for _, key := range keys {
			byteCount += len(key)
		}
		if byteCount > maxInvitedKeyBytes {
			keys = nil
		}
		if len(invitations) == 0 || !slices.Equal(invitations[len(invitations)-1].Keys, keys) {
			invitations = append(invitations, Invitation{IsReport: true, Keys: keys})
		}
		last := &invitations[len(invitations)-1]
		last.Hosts = append(last.Hosts, name)
	}
	return invitations
}

// listUnreportedPaths returns the watched paths that a host's record lacks.
func (s *State) listUnreportedPaths(name string) revision.Paths {
	host := s.hosts[name]
	if host == nil {
		return s.listWatchedPaths(s.findService(s.presences[name].service))
	}
	isReported := host.ReportedPaths.NewCoverTest()
	return s.listWatchedPaths(host.service).Select(func(path revision.Path) bool { return !isReported(path) })
}
