package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// hostMemory is what a planner remembers of a host. A new leader starts without it, from the hosts of that moment.
type hostMemory struct {
	service *serviceCensus
	// isOriginal is true if the host belonged to the fleet when the planner started.
	isOriginal bool
	// The host was last seen connected in this planning step, when this many stages had started.
	stepIndex, stageCount int
	lastAgent             *twinv1.HostPresence
}

// observedHost is a host of a changed service or of a caller.
type observedHost struct {
	// record has no Status if no stage has listed the host.
	record HostRecord
	// agent is nil if the host is disconnected.
	agent *twinv1.HostPresence
	hostMemory
	// isCounted is true if the host is part of its service's size.
	isCounted bool
}

// serviceCensus holds the counts of one changed service or caller.
type serviceCensus struct {
	name     string
	isCaller bool
	hosts    []observedHost
	// size counts the target hosts that exist now, and unavailableCount those among them that do not serve.
	size, unavailableCount int
	hasListedHost          bool
	// candidates holds the hosts that the next stage may list.
	candidates []*observedHost
}

// hostSet counts hosts, and keeps the first of their names.
type hostSet struct {
	count           int
	example, detail string
}

func (s *hostSet) addHost(name, detail string) {
	if s.count == 0 || name < s.example {
		s.example, s.detail = name, detail
	}
	s.count++
}

// String returns the count with the example.
func (s hostSet) String() string {
	text := fmt.Sprintf("%d hosts, such as %q", s.count, s.example)
	if s.count == 1 {
		text = fmt.Sprintf("host %q", s.example)
	}
	if s.detail != "" {
		text += ": " + s.detail
	}
	return text
}

// census classifies the hosts of one observation.
type census struct {
	*Observation
	// services holds the changed services and then the callers, each sorted by name.
	services []*serviceCensus
	// unconfirmed hosts stay charged. departed ones were unconfirmed, and no longer can apply their stage.
	unconfirmed []HostRecord
	departed    []string
	// inFlightCount counts the unconfirmed hosts that can obtain a permit now, and stoppedCount those that a halt
	// has kept from it. confirmedCount counts the confirmed hosts of the current stage.
	inFlightCount, stoppedCount, confirmedCount int
	// restartTime is the longest rehearsed one among those confirmed hosts that are still starting.
	restartTime spec.Duration
	// requiredCount counts the candidates without which the rollout does not end.
	requiredCount int
	// These hosts need a stage and are no candidates: they are disconnected, have an agent of an
	// older release, or cannot use their config file.
	missing, outdated, broken hostSet
}

// hostTracker takes the census of each planning step.
type hostTracker struct {
	hosts            map[string]*hostMemory
	services         map[string]*serviceCensus
	sorted           []*serviceCensus
	limits           *Limits
	stepIndex        int
	hasRecordedHosts bool
}

// addServices adds the changed services, and the callers once they are known.
func (t *hostTracker) addServices(observation *Observation) {
	addService := func(name string, isCaller bool) {
		if t.services[name] == nil {
			t.services[name] = &serviceCensus{name: name, isCaller: isCaller}
			t.sorted = append(t.sorted, t.services[name])
		}
	}
	if t.hosts == nil {
		t.hosts, t.services = map[string]*hostMemory{}, map[string]*serviceCensus{}
		for _, name := range observation.Rollout.Services {
			addService(name, false)
		}
	}
	if t.limits != observation.Limits && observation.Limits != nil {
		t.limits = observation.Limits
		for _, name := range slices.Sorted(maps.Keys(t.limits.Services)) {
			addService(name, true)
		}
	}
}

// addRecordedHosts adds the members of the first recording that the planner sees.
func (t *hostTracker) addRecordedHosts(observation *Observation) {
	if t.hasRecordedHosts || observation.Recording.CountMembers() == 0 {
		return
	}
	t.hasRecordedHosts = true
	for _, name := range observation.Rollout.Services {
		for _, member := range observation.Recording.ListMembers(name) {
			memory := cmp.Or(t.hosts[member.Name], &hostMemory{service: t.services[name], stageCount: -1})
			memory.isOriginal, t.hosts[member.Name] = true, memory
		}
	}
}

// markConnected brings the hosts' memories up to date with the agents and the records.
func (t *hostTracker) markConnected(observation *Observation) {
	t.stepIndex++
	stageCount := observation.Rollout.CountStages()
	for _, service := range t.sorted {
		for _, agent := range observation.Agents.ByService[service.name] {
			memory := t.hosts[agent.GetHost()]
			if memory == nil {
				memory = &hostMemory{isOriginal: t.stepIndex == 1 || stageCount == 0}
				t.hosts[agent.GetHost()] = memory
			}
			memory.service, memory.lastAgent, memory.stepIndex, memory.stageCount = service, agent, t.stepIndex, stageCount
		}
	}
	for name, record := range observation.Records {
		if t.hosts[name] == nil && t.services[record.Service] != nil {
			t.hosts[name] = &hostMemory{service: t.services[record.Service], stageCount: -1}
		}
	}
}

// takeCensus returns a census that is valid until the next call. Unconfirmed hosts depart only if havePermitsExpired.
func (t *hostTracker) takeCensus(observation *Observation, havePermitsExpired bool) *census {
	t.addServices(observation)
	t.addRecordedHosts(observation)
	t.markConnected(observation)
	c := &census{Observation: observation, services: t.sorted}
	for _, service := range c.services {
		*service = serviceCensus{name: service.name, isCaller: service.isCaller, hosts: service.hosts[:0], candidates: service.candidates[:0]}
	}
	for name, memory := range t.hosts {
		host := observedHost{record: c.Records[name], hostMemory: *memory}
		if memory.stepIndex == t.stepIndex {
			host.agent = memory.lastAgent
		}
		if host.record.Status == "" {
			host.record.Member = Member{Name: name, Service: memory.service.name, Zone: c.Recording.byName[name].Zone}
		} else if host.record.Service != memory.service.name {
			// The host has moved to another service. Its next request deletes the record.
			host.agent = nil
		}
		memory.service.hosts = append(memory.service.hosts, host)
	}
	for _, service := range c.services[:len(c.Rollout.Services)] {
		zones := c.Rollout.Zones[service.name]
		for index := range service.hosts {
			host := &service.hosts[index]
			if host.record.Status != "" || len(zones) == 0 || slices.Contains(zones, host.record.Zone) {
				c.addTargetHost(host, havePermitsExpired)
			}
		}
	}
	slices.Sort(c.departed)
	slices.SortFunc(c.unconfirmed, func(a, b HostRecord) int { return cmp.Compare(a.Name, b.Name) })
	return c
}

func (c *census) addTargetHost(host *observedHost, havePermitsExpired bool) {
	r, record, service := c.Rollout, &host.record, host.service
	service.hasListedHost = service.hasListedHost || record.Status != ""
	switch {
	case record.Status == HostListed:
		c.addUnconfirmedHost(host, havePermitsExpired)
	case record.Status == HostConfirmed && c.isInCurrentStage(record):
		c.confirmedCount++
		if report := c.findReport(host); c.Limits != nil && host.agent.GetUnavailable() && (report == nil || report.GetStarting()) {
			c.restartTime = max(c.restartTime, c.Limits.Services[service.name].RestartTime)
		}
	}
	// The value may be what cut a listed host off. Once a recording lacks the host, each stage's rehearsal covers that.
	isExpected := host.agent == nil && c.Recording.HasMember(record.Name) && !c.Recording.IsDown[record.Name]
	isCutOff := isExpected && record.Status != "" && !r.IsReversing && !r.HasEnded()
	host.isCounted = host.agent != nil || isCutOff
	if host.isCounted {
		service.size++
	}
	if (isCutOff || host.agent.GetUnavailable()) && record.Status != HostListed {
		service.unavailableCount++
	}
	switch {
	case !record.NeedsStage(r.IsReversing) || r.HasEnded() && record.Status != HostBehind:
	case host.agent == nil:
		if isExpected || r.IsReversing {
			c.missing.addHost(record.Name, "")
		}
	case host.agent.GetInstance() == "":
		c.outdated.addHost(record.Name, "")
	case host.agent.GetError() != "":
		c.broken.addHost(record.Name, host.agent.GetError())
	default:
		service.candidates = append(service.candidates, host)
		if c.isRequired(host) {
			c.requiredCount++
		}
	}
}

// isRequired is false for new and reimaged hosts in the forward direction: a large fleet always has some, and they catch up.
func (c *census) isRequired(host *observedHost) bool {
	return c.Rollout.IsReversing || c.Rollout.HasEnded() || host.isOriginal && !host.record.HasLostValue
}

func (c *census) isInCurrentStage(record *HostRecord) bool {
	return record.Status == HostListed || record.Status != "" && record.Stage == c.Rollout.CountStages()-1
}

func (c *census) addUnconfirmedHost(host *observedHost, havePermitsExpired bool) {
	canApply := host.agent.GetInstance() != "" && host.agent.GetError() == ""
	if host.agent.GetError() != "" {
		c.broken.addHost(host.record.Name, host.agent.GetError())
	}
	switch {
	case !canApply && havePermitsExpired:
		c.departed = append(c.departed, host.record.Name)
		return
	case canApply && c.Rollout.IsPermitted(&host.record) && !c.IsHalted:
		c.inFlightCount++
	case canApply:
		c.stoppedCount++
	}
	c.unconfirmed = append(c.unconfirmed, host.record)
}

// hasStartingHost reports whether the bake of a forward stage of the given age waits for a host to start.
func (c *census) hasStartingHost(stageAge controller.Millis) bool {
	return !c.Rollout.IsReversing && stageAge < int64(c.restartTime)
}

// countServiceSizes returns the number of target hosts of each changed service.
func (c *census) countServiceSizes() map[string]int {
	sizes := make(map[string]int, len(c.Rollout.Services))
	for _, service := range c.services[:len(c.Rollout.Services)] {
		sizes[service.name] = service.size
	}
	return sizes
}
