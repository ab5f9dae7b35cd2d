package plan

import (
	"slices"

	"github.com/kobaltline/twin/internal/push/revision"
)

// HostCounts counts the hosts that hold a rollout's values, and the unhealthy ones among them.
type HostCounts struct {
	Updated   int `json:"updated,omitempty"`
	Unhealthy int `json:"unhealthy,omitempty"`
}

// ListHolders returns the hosts of one target's service that hold the values of a running rollout.
func (s *State) ListHolders(rolloutID string, target *Target) (holders []*Host) {
	rollout := s.rollouts[rolloutID]
	if rollout == nil || rollout.Status == StatusQueued {
		return nil
	}
	for _, host := range s.findService(target.Service).hosts {
		view := s.getView(host)
		if host.IsController || !view.holdsTarget(lock{rollout, target}, view.observed) {
			continue
		}
		// A host whose own value is the rollout's has nothing to withdraw.
		if rollout.Status != StatusReversing || !view.observed.EqualsInPaths(view.committed, target.Paths) {
			holders = append(holders, host.Host)
		}
	}
	return holders
}

// CountHosts returns the HostCounts of an open rollout.
func (s *State) CountHosts(rolloutID string) (counts HostCounts) {
	_, targets := s.GetRollout(rolloutID)
	for index := range targets {
		for _, host := range s.ListHolders(rolloutID, &targets[index]) {
			if counts.Updated++; s.hosts[host.Name].presence == PresenceUnhealthy {
				counts.Unhealthy++
			}
		}
	}
	return counts
}

// CatchUp is the state of the delivery of one source to the hosts that have missed it.
type CatchUp struct {
	// IsStaged is true while a stage is open, and IsPending while a connected host waits for one.
	IsStaged, IsPending bool
	// FailedHosts is sorted by service, and has an empty name for a failure without a known host.
	FailedHosts []string
}

// ListCatchUps returns the unfinished catch-ups by the ID of their rollout.
func (s *State) ListCatchUps() map[string]*CatchUp {
	catchUps := map[string]*CatchUp{}
	visitSources := func(write *Write, visit func(*CatchUp)) {
		for _, source := range write.Sources {
			if catchUps[source.Rollout] == nil {
				catchUps[source.Rollout] = &CatchUp{}
			}
			visit(catchUps[source.Rollout])
		}
	}
	for _, stage := range s.ListStages() {
		for index := range stage.Writes {
			if stage.Rollout == "" && !stage.IsReverse {
				visitSources(&stage.Writes[index], func(catchUp *CatchUp) { catchUp.IsStaged = true })
			}
		}
	}
	for _, service := range s.listUnsettledServices() {
		for _, write := range service.summary.pending {
			visitSources(write, func(catchUp *CatchUp) { catchUp.IsPending = catchUp.IsPending || !write.IsReverse })
		}
		for _, failure := range service.Failures {
			visitSources(&failure.Write, func(catchUp *CatchUp) { catchUp.FailedHosts = append(catchUp.FailedHosts, failure.Host) })
		}
	}
	return catchUps
}

// ListServiceNames returns the sorted names of the services with a record, a host or a recording.
func (s *State) ListServiceNames() (names []string) {
	for _, service := range listSortedValues(s.services) {
		names = append(names, service.Name)
	}
	return names
}

// ListHosts returns the records of a service's agents, sorted by name.
func (s *State) ListHosts(service string) (hosts []*Host) {
	for _, host := range s.findService(service).hosts {
		hosts = append(hosts, host.Host)
	}
	return hosts
}

// IsSecret reports whether no document may show the value of a path of service.
func (s *State) IsSecret(service string, path revision.Path) bool {
	found := s.findService(service)
	return s.isSecret(found, path) || slices.ContainsFunc(found.hosts, func(host *hostState) bool { return host.Secrets.Overlaps(path) })
}

// Lock is a path of a service that an open rollout holds or awaits.
type Lock struct {
	Rollout *Rollout
	Service string
	Path    revision.Path
}

// ListLocks returns one Lock for each open rollout that holds or awaits a path of the edits of targets.
func (s *State) ListLocks(targets []Target) (locks []Lock) {
	for _, target := range targets {
		for _, l := range s.findService(target.Service).locks {
			index := slices.IndexFunc(target.Edits, func(edit Edit) bool { return l.Paths.Overlaps(edit.Path) })
			if index >= 0 && !slices.ContainsFunc(locks, func(listed Lock) bool { return listed.Rollout == l.rollout.Rollout }) {
				locks = append(locks, Lock{l.rollout.Rollout, target.Service, target.Edits[index].Path})
			}
		}
	}
	return locks
}
