package evidence

import (
	"maps"
	"slices"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/rollout"
)

// observedHost is a present or former host of a watched service.
type observedHost struct {
	name string
	// listing is nil unless a stage has listed the host.
	listing *plan.Listing
	// agent is nil if the host is disconnected, and report if it has not answered about the current stage.
	agent  *twinv1.HostPresence
	report *twinv1.HealthReport
	// wasRecorded is true if the first recording that the monitor saw has the host.
	wasRecorded bool
}

func (h *observedHost) getOutcome() plan.Outcome {
	if h.listing == nil {
		return plan.OutcomeUnapplied
	}
	return h.listing.Outcome
}

// getPast returns the host's health with the old value. For a host that lacks the value, only a crash loop is not in its state.
func (h *observedHost) getPast() health.Past {
	switch {
	case h.listing != nil && h.listing.WasDown:
		return health.PastDown
	case h.report.GetWasCrashLooping(), h.listing == nil && h.report.GetCrashLooping():
		return health.PastCrashLoop
	}
	return health.PastUp
}

// hasPastCPU reports whether the reported past CPU is comparable with the current one. That of a host that was down is not.
// A replica reports the CPU of its workload before the rollout.
func (h *observedHost) hasPastCPU(cohort health.Cohort) bool {
	return cohort != health.CohortStage || h.getPast() != health.PastDown || plan.IsReplicaName(h.name, h.listing.Service)
}

// watchedService is a service with a listed host, or a hard caller of one. A host that moves is in both of its services.
type watchedService struct {
	name     string
	isCaller bool
	hosts    []observedHost
	// indexes maps the names of hosts to their positions.
	indexes map[string]int
}

// findOrAddHost returns a pointer that is valid until the next call.
func (s *watchedService) findOrAddHost(name string) *observedHost {
	index, found := s.indexes[name]
	if !found {
		index = len(s.hosts)
		s.indexes[name], s.hosts = index, append(s.hosts, observedHost{name: name})
	}
	return &s.hosts[index]
}

// hostTracker joins the listings, the agents, the lifecycles and the recording by host.
type hostTracker struct {
	byName map[string]*watchedService
	// watched holds the changed services and then the callers.
	watched []*watchedService
	// The hosts reflect these inputs.
	recording *rollout.Recording
	agents    *rollout.Agents
}

func (t *hostTracker) updateHosts(o *Observation) {
	if t.byName == nil {
		t.byName = map[string]*watchedService{}
	}
	t.addServices(o)
	for _, service := range t.watched {
		for index := range service.hosts {
			service.hosts[index].listing = nil
		}
		if t.recording != o.Recording && !service.isCaller {
			for _, member := range o.Recording.ListMembers(service.name) {
				host := service.findOrAddHost(member.Name)
				host.wasRecorded = host.wasRecorded || t.recording == nil || t.recording.CountMembers() == 0
			}
		}
		if t.agents != o.Agents {
			service.updateAgents(o.Agents)
		}
	}
	for index, listing := range o.Listings {
		t.byName[listing.Service].findOrAddHost(listing.Host).listing = &o.Listings[index]
	}
	t.recording, t.agents = o.Recording, o.Agents
	surveyedID, surveyedIndex := GetSurveySubject(o.Stage)
	for _, service := range t.watched {
		for index := range service.hosts {
			host := &service.hosts[index]
			host.report = nil
			for _, report := range host.agent.GetReports() {
				if report.GetStage() == surveyedIndex && report.GetRollout() == surveyedID {
					host.report = report
				}
			}
		}
	}
}

// addServices adds each new service with the hosts that it has had, which no other input names once they have left.
func (t *hostTracker) addServices(o *Observation) {
	addService := func(name string, isCaller bool) {
		if t.byName[name] != nil {
			return
		}
		service := &watchedService{name: name, isCaller: isCaller, indexes: map[string]int{}}
		for _, host := range slices.Sorted(maps.Keys(o.Lifecycles.ByService[name])) {
			service.findOrAddHost(host)
		}
		t.byName[name], t.watched, t.agents = service, append(t.watched, service), nil
	}
	if len(t.watched) == 0 {
		isChanged := map[string]bool{}
		for _, listing := range o.Listings {
			isChanged[listing.Service] = true
		}
		for _, name := range slices.Sorted(maps.Keys(isChanged)) {
			addService(name, false)
		}
	}
	for _, service := range t.watched {
		if !service.isCaller {
			for _, name := range o.Limits.Services[service.name].Callers {
				addService(name, true)
			}
		}
	}
}

func (s *watchedService) updateAgents(agents *rollout.Agents) {
	for index := range s.hosts {
		s.hosts[index].agent = nil
	}
	for _, agent := range agents.ByService[s.name] {
		s.findOrAddHost(agent.GetHost()).agent = agent
	}
}
