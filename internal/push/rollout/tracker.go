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
	// writeFailureStageCount is that number at the host's last failure to write a stage, or 0.
	writeFailureStageCount int
	// writeError is the cause of that failure.
	writeError string
	// isOriginal is true if the host belonged to the fleet when the planner started, and isRecordedUp
	// if the latest recording has it as a member that is not down.
	isOriginal, isRecordedUp bool
	// isCounted is true if the host is part of its service's size.
	isCounted bool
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
}

func (t *hostTracker) updateHosts(observation *Observation) {
	r, isFirst := observation.Rollout, t.services == nil
	if isFirst {
		t.services = map[string]*serviceInventory{}
		t.addServices(r.Services, observation)
	}
	if t.limits != observation.Limits && observation.Limits != nil {
		t.limits, t.agents = observation.Limits, nil
		t.addServices(slices.Sorted(maps.Keys(t.limits.Services)), observation)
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
	})
}

// addServices adds each new service with the hosts that it has lost during the current stage, which no other input may name.
func (t *hostTracker) addServices(names []string, observation *Observation) {
	stageStartedAt := observation.Rollout.Checkpoint.LifecycleClock
	for _, name := range names {
		if t.services[name] != nil {
			continue
		}
		t.services[name] = &serviceInventory{name: name, indexes: map[string]int{}}
		t.sorted = append(t.sorted, t.services[name])
		for host, lifecycle := range observation.Lifecycles.ByService[name] {
			if stageStartedAt > 0 && lifecycle.HasLeftSince(stageStartedAt) {
				t.services[name].findOrAddHost(host)
			}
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
		s.hosts = append(s.hosts, observedHost{service: s, record: HostRecord{Member: Member{Name: name, Service: s.name}}})
	}
	return &s.hosts[index]
}

func (t *hostTracker) updateAgents(areOriginal bool) {
	t.visitHosts(func(host *observedHost) { host.agent = nil })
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
	t.visitHosts(func(host *observedHost) { host.isRecordedUp = false })
	for _, name := range services {
		for _, member := range t.recording.ListMembers(name) {
			host := t.services[name].findOrAddHost(member.Name)
			host.record.Zone, host.isRecordedUp = member.Zone, !t.recording.IsDown[member.Name]
			host.isOriginal = host.isOriginal || !t.hasRecordedHosts
		}
	}
	t.hasRecordedHosts = t.hasRecordedHosts || t.recording.CountMembers() > 0
}
