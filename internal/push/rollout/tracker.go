package rollout

import (
	"maps"
	"slices"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// observedHost is a host of a changed service or of a caller.
type observedHost struct {
	service *serviceInventory
	// record has no Status if no stage has listed the host.
	record HostRecord
	// agent is nil if the host is disconnected, and report if it has not answered about the current stage.
	agent  *twinv1.HostPresence
	report *twinv1.HealthReport
	// stageCount is the number of stages that had started when the host was last connected.
	stageCount int
	// abruptLossStageCount is that number when this planner last saw the host disconnect, or 0 if that was a shutdown.
	abruptLossStageCount int
	// joinStageCount is that number when this planner first saw its agent.
	joinStageCount int
	// writeFailureStageCount is that number at the host's last failure to write a stage, or 0.
	writeFailureStageCount int
	// writeError is the cause of that failure.
	writeError string
	// isOriginal is true if the host belonged to the fleet when the planner started, and isRecordedUp
	// if the latest recording has it as a member that is not down.
	isOriginal, isRecordedUp bool
	// hasLeftRecording is true if a recording since the host disconnected lacks it.
	hasLeftRecording bool
	// wasConnected is true once this planner has seen the host's agent.
	wasConnected bool
	// isCounted is true if the host is part of its service's size.
	isCounted bool
}

// isControl reports whether the host belongs to the comparison group.
func (h *observedHost) isControl() bool {
	return h.record.Status == "" || h.record.Status == HostBehind
}

// hostTracker joins the agents, the ledger's records and the recording by host. A new leader starts
// from the hosts of that moment.
type hostTracker struct {
	services map[string]*serviceInventory
	// sorted holds the changed services and then the callers.
	sorted []*serviceInventory
	// The hosts reflect these inputs.
	limits           *Limits
	recording        *Recording
	agents           *Agents
	revision         uint64
	hasRecordedHosts bool
	// firstStageCount is the number of stages that had started at the first observation.
	firstStageCount int
}

func (t *hostTracker) updateHosts(observation *Observation) {
	r, isFirst := observation.Rollout, t.services == nil
	if isFirst {
		t.services, t.firstStageCount = map[string]*serviceInventory{}, r.CountStages()
		t.addServices(r.Services)
	}
	if t.limits != observation.Limits && observation.Limits != nil {
		t.limits, t.agents = observation.Limits, nil
		t.addServices(slices.Sorted(maps.Keys(t.limits.Services)))
	}
	if t.agents != observation.Agents {
		t.agents = observation.Agents
		t.updateAgents(isFirst || r.CountStages() == 0)
	}
	if isFirst || t.revision != r.Revision {
		t.revision = r.Revision
		t.updateRecords(observation.Records)
	}
	if t.recording != observation.Recording {
		t.recording = observation.Recording
		t.updateMembers(r.Services)
	}
	t.visitHosts(func(host *observedHost) {
		host.report = nil
		for _, report := range host.agent.GetReports() {
			if int(report.GetStage()) == r.CountStages()-1 && report.GetRollout() == r.ID {
				host.report = report
			}
		}
		if !host.wasConnected {
			host.joinStageCount = r.CountStages()
		}
		if host.agent != nil {
			host.stageCount, host.wasConnected, host.hasLeftRecording = r.CountStages(), true, false
		}
	})
	if t.firstStageCount == r.CountStages() && r.Checkpoint.Absences != nil {
		t.restoreLosses(r)
	}
}

// selectCounts returns the counts that include host while it is disconnected, or nil.
func (a *Absences) selectCounts(host *observedHost) map[string]int {
	switch {
	case !host.isControl():
		return a.Listed
	case host.isRecordedUp:
		return a.Other
	}
	return nil
}

func (t *hostTracker) countAbsences(r *Rollout) *Absences {
	absences := &Absences{Listed: map[string]int{}, Other: map[string]int{}}
	for _, service := range t.sorted[:len(r.Services)] {
		for index := range service.hosts {
			if counts := absences.selectCounts(&service.hosts[index]); counts != nil && service.hosts[index].agent == nil {
				counts[service.name]++
			}
		}
	}
	return absences
}

// restoreLosses attributes to the current stage those of the hosts that this planner has never seen that exceed its Absences.
func (t *hostTracker) restoreLosses(r *Rollout) {
	remaining := Absences{Listed: map[string]int{}, Other: map[string]int{}}
	maps.Copy(remaining.Listed, r.Checkpoint.Absences.Listed)
	maps.Copy(remaining.Other, r.Checkpoint.Absences.Other)
	for _, service := range t.sorted[:len(r.Services)] {
		for index := range service.hosts {
			host := &service.hosts[index]
			if host.wasConnected || host.record.Status != "" && host.record.Stage == r.CountStages()-1 {
				continue
			}
			host.stageCount = -1
			if counts := remaining.selectCounts(host); counts[service.name] > 0 {
				counts[service.name]--
			} else if counts != nil {
				host.stageCount = r.CountStages()
			}
		}
	}
}

func (t *hostTracker) addServices(names []string) {
	for _, name := range names {
		if t.services[name] == nil {
			t.services[name] = &serviceInventory{name: name, indexes: map[string]int{}}
			t.sorted = append(t.sorted, t.services[name])
		}
	}
}

func (t *hostTracker) visitHosts(visit func(*observedHost)) {
	for _, service := range t.sorted {
		for index := range service.hosts {
			visit(&service.hosts[index])
		}
	}
}

// findOrAddHost returns a pointer that is valid until the next call. A host that moves is in both of its services.
func (s *serviceInventory) findOrAddHost(name string) *observedHost {
	index, found := s.indexes[name]
	if !found {
		index = len(s.hosts)
		s.indexes[name] = index
		s.hosts = append(s.hosts, observedHost{service: s, record: HostRecord{Member: Member{Name: name, Service: s.name}}, stageCount: -1})
	}
	return &s.hosts[index]
}

func (t *hostTracker) updateAgents(areOriginal bool) {
	t.visitHosts(func(host *observedHost) {
		if t.agents.IsStopped[host.record.Name] {
			host.abruptLossStageCount = 0
		} else if host.agent != nil && t.agents.ByName[host.record.Name] == nil {
			host.abruptLossStageCount = host.stageCount
		}
		host.agent = nil
	})
	for _, service := range t.sorted {
		for _, agent := range t.agents.ByService[service.name] {
			host := service.findOrAddHost(agent.GetHost())
			host.agent, host.isOriginal = agent, host.isOriginal || areOriginal
		}
	}
}

func (t *hostTracker) updateRecords(records map[string]HostRecord) {
	t.visitHosts(func(host *observedHost) { host.record = HostRecord{Member: host.record.Member} })
	for name, record := range records {
		if service := t.services[record.Service]; service != nil {
			service.findOrAddHost(name).record = record
		}
	}
}

// updateMembers takes the members of the first recording as original hosts.
func (t *hostTracker) updateMembers(services []string) {
	t.visitHosts(func(host *observedHost) {
		host.isRecordedUp, host.hasLeftRecording = false, !t.recording.HasMember(host.record.Name)
	})
	for _, name := range services {
		for _, member := range t.recording.ListMembers(name) {
			host := t.services[name].findOrAddHost(member.Name)
			host.record.Zone, host.isRecordedUp = member.Zone, !t.recording.IsDown[member.Name]
			host.isOriginal = host.isOriginal || !t.hasRecordedHosts
		}
	}
	t.hasRecordedHosts = t.hasRecordedHosts || t.recording.CountMembers() > 0
}
