package plan

import (
	"maps"
	"slices"

	"github.com/kobaltline/twin/internal/push/revision"
)

// writeAssumption says what a live mix assumes of the writes that hosts may or may not have applied.
type writeAssumption int

const (
	// assumeOpenStages has the writes of the open stages, and no other.
	assumeOpenStages writeAssumption = iota
	assumeApplied
	assumeUnapplied
)

// liveValues holds ServiceConfig.Hosts, Unmanaged and InFleet.
type liveValues struct {
	hosts, unmanaged map[string]revision.Values
	inFleet          map[string]bool
	// alternatives holds the hosts whose modelled values differ from those in hosts under each other assumption.
	alternatives map[writeAssumption][]*hostState
	controllers  []*Host
}

// selectLiveFile returns the values of a host under an assumption. Only a connected host is certain to apply its stage's write.
// Any other permit is unconfirmed until the host's next report, however its stage or its rollout has ended.
func (s *State) selectLiveFile(host *hostState, assumption writeAssumption) revision.Values {
	view := s.getView(host)
	var changes []revision.Change
	for _, assigned := range s.assignments[host.Name] {
		isCertain := assigned.stage.Phase == PhaseApplying && host.presence.isConnected()
		if assigned.stage.Phase != PhaseBaking && !s.isSettled(assigned.Write) && (isCertain || assumption != assumeUnapplied) {
			changes = assigned.Changes
		}
	}
	// An earlier permit that was applied voids the stage's write.
	if assumption == assumeApplied && len(host.Permitted) > 0 {
		changes = host.Permitted
	}
	// A host gets no value of a path before it has reported its own.
	unreported := view.committed.ListValues().Select(func(path revision.Path) bool {
		return !host.ReportedPaths.Covers(path) && view.committed.FindSource(path).Rollout == ""
	})
	return view.observed.ApplyChanges(changes).SetLeaves(unreported...)
}

// getLiveValues returns what the hosts hold once they have applied the open stages.
func (s *State) getLiveValues(service *serviceState) liveValues {
	summary := s.getSummary(service)
	if summary.live.hosts != nil {
		return summary.live
	}
	live := liveValues{
		hosts: map[string]revision.Values{}, unmanaged: map[string]revision.Values{}, inFleet: make(map[string]bool, len(service.hosts)),
		alternatives: map[writeAssumption][]*hostState{}, controllers: s.listDistinctControllers(service),
	}
	config := ServiceConfig{Revision: service.Committed, Hosts: live.hosts}
	isModelled := func(change revision.Change) bool { return s.recording.IsModelled(change.Path) }
	for _, host := range service.hosts {
		if host.IsController || host.Incarnation == 0 {
			continue
		}
		values := s.selectLiveFile(host, assumeOpenStages)
		config.setHost(host.GetScope(), values)
		if live.inFleet[host.Name] = s.IsInFleet(host.Name); !live.inFleet[host.Name] || len(host.Permitted)+len(s.assignments[host.Name]) == 0 {
			continue
		}
		for _, assumption := range []writeAssumption{assumeApplied, assumeUnapplied} {
			if slices.ContainsFunc(values.ListChanges(s.selectLiveFile(host, assumption)), isModelled) {
				live.alternatives[assumption] = append(live.alternatives[assumption], host)
			}
		}
	}
	for _, difference := range s.ListDrift(service.Name) {
		if difference.Host != "" && !service.Committed.Paths.Overlaps(difference.Path) && s.recording.IsModelled(difference.Path) {
			live.unmanaged[difference.Host] = live.unmanaged[difference.Host].SetLeaves(revision.Leaf{Path: difference.Path, Value: difference.From})
		}
	}
	summary.live = live
	return live
}

// listAlternativeHosts returns the hosts of service that have other values under assumption, if those can affect step.
func (s *State) listAlternativeHosts(step *Step, service *serviceState, assumption writeAssumption) []*hostState {
	if hosts := s.getLiveValues(service).alternatives[assumption]; len(hosts) > 0 && s.canAffectStep(service.Name, step) {
		return hosts
	}
	return nil
}

// listDistinctControllers returns the service's first controller agent with each set of modelled values.
func (s *State) listDistinctControllers(service *serviceState) (distinct []*Host) {
	for _, host := range service.hosts {
		if !host.IsController || host.Incarnation == 0 {
			continue
		}
		isEqual := func(other *Host) bool {
			return len(s.listModelledChanges(other.GetConfirmedValues(), host.GetConfirmedValues(), service.Committed.Paths)) == 0
		}
		if !slices.ContainsFunc(distinct, isEqual) {
			distinct = append(distinct, host.Host)
		}
	}
	return distinct
}

// listControllerMixes returns a copy of mix for each further controller agent with other values that can affect step. A mix has one for each service.
func (s *State) listControllerMixes(step *Step, mix Mix) (mixes []Mix) {
	for _, name := range slices.Sorted(maps.Keys(mix.Control)) {
		service := s.services[name]
		for index, controller := range s.getLiveValues(service).controllers {
			if index == 0 || !s.canAffectStep(name, step) {
				continue
			}
			if len(mixes) < index {
				mixes = append(mixes, mix)
				mixes[index-1].Control, mixes[index-1].Candidate = maps.Clone(mix.Control), maps.Clone(mix.Candidate)
			}
			members := slices.DeleteFunc(slices.Clone(service.listMembers()), func(host *Host) bool { return host.IsController && host.Name != controller.Name })
			for _, fleet := range []FleetConfig{mixes[index-1].Control, mixes[index-1].Candidate} {
				config := fleet[name]
				config.Members = members
				fleet[name] = config
			}
		}
	}
	return mixes
}

// listLiveMixes returns the live mix of step, and one for each other assumption or controller agent that can change its verdicts.
func (s *State) listLiveMixes(step *Step) []Mix {
	mixes, services := []Mix{s.buildLiveMix(step, assumeOpenStages)}, s.listServices()
	for _, assumption := range []writeAssumption{assumeApplied, assumeUnapplied} {
		if slices.ContainsFunc(services, func(service *serviceState) bool { return len(s.listAlternativeHosts(step, service, assumption)) > 0 }) {
			mixes = append(mixes, s.buildLiveMix(step, assumption))
		}
	}
	return append(mixes, s.listControllerMixes(step, mixes[0])...)
}
