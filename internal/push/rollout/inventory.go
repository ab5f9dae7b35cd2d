package rollout

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// serviceInventory holds the counts of one changed service or caller.
type serviceInventory struct {
	name  string
	hosts []observedHost
	// indexes maps the names of hosts to their positions.
	indexes map[string]int
	// size counts the target hosts that exist now, and unavailableCount those among them that do not serve.
	size, unavailableCount int
	// The same counts for the hosts outside the target zones.
	otherZonesSize, otherZonesUnavailableCount int
	hasListedHost                              bool
	// isSuspect is true if the rollout needs a further host of the service as a second sample.
	isSuspect bool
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

// hostInventory classifies the hosts of one observation.
type hostInventory struct {
	*Observation
	// services holds the changed services and then the callers, each sorted by name.
	services []*serviceInventory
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
	// older release, cannot use their config file, or are required and in Observation.IsBlocked.
	missing, outdated, broken, blocked hostSet
	// stranded holds the hosts of blocked in Observation.IsStranded.
	stranded []*observedHost
	// hasOutdatedStageHost is true if outdated also has a host of the current forward stage, which answers no survey.
	hasOutdatedStageHost bool
	// hasUpdatedHost is true if a host, connected or not, has confirmed the values.
	hasUpdatedHost bool
	// hasBehindHost is true if a host, connected or not, waits for a catch-up stage.
	hasBehindHost bool
	// unwrittenCount counts the hosts of the current stage that report that they could not write its values.
	unwrittenCount int
}

// buildInventory returns a hostInventory that is valid until the next call. Unconfirmed hosts depart only if havePermitsExpired.
func (t *hostTracker) buildInventory(observation *Observation, havePermitsExpired bool) *hostInventory {
	t.updateHosts(observation)
	c := &hostInventory{Observation: observation, services: t.sorted}
	for _, service := range c.services[:len(c.Rollout.Services)] {
		*service = serviceInventory{name: service.name, hosts: service.hosts, indexes: service.indexes, candidates: service.candidates[:0]}
		zones := c.Rollout.Zones[service.name]
		for index := range service.hosts {
			host := &service.hosts[index]
			if host.record.Status != "" || len(zones) == 0 || slices.Contains(zones, host.record.Zone) {
				c.addTargetHost(host)
			} else if host.isCounted = false; host.agent != nil {
				service.otherZonesSize++
				if host.agent.GetUnavailable() {
					service.otherZonesUnavailableCount++
				}
			}
		}
		for index := range service.hosts {
			if host := &service.hosts[index]; host.record.Status == HostListed {
				c.addUnconfirmedHost(host, havePermitsExpired)
			}
		}
	}
	c.addStrandedCandidate()
	slices.Sort(c.departed)
	slices.SortFunc(c.unconfirmed, func(a, b HostRecord) int { return cmp.Compare(a.Name, b.Name) })
	return c
}

func (c *hostInventory) addTargetHost(host *observedHost) {
	r, record, service := c.Rollout, &host.record, host.service
	service.hasListedHost = service.hasListedHost || record.Status != ""
	c.hasUpdatedHost = c.hasUpdatedHost || record.IsUpdated
	c.hasBehindHost = c.hasBehindHost || record.Status == HostBehind
	if record.Status == HostConfirmed && c.isInCurrentStage(record) {
		c.confirmedCount++
		if report := host.report; c.Limits != nil && host.agent.GetUnavailable() && (report == nil || report.GetStarting()) {
			c.restartTime = max(c.restartTime, c.Limits.Services[service.name].RestartTime)
		}
	}
	// The value may be what cut a listed host off. Once a recording lacks the host, each stage's rehearsal covers that.
	isExpected := host.agent == nil && host.isRecordedUp
	isCutOff := isExpected && record.Status != "" && !r.IsReversing && !r.HasEnded()
	host.isCounted = host.agent != nil || isCutOff
	if host.isCounted {
		service.size++
	}
	if (isCutOff || host.agent.GetUnavailable()) && record.Status != HostListed {
		service.unavailableCount++
	}
	switch {
	case host.agent != nil && host.agent.GetInstance() == "" && !r.IsReversing && c.isInCurrentStage(record):
		c.outdated.addHost(record.Name, "")
		c.hasOutdatedStageHost = true
	case !record.NeedsStage(r.IsReversing) || r.HasEnded() && record.Status != HostBehind:
	case host.agent == nil:
		if isExpected || r.IsReversing {
			c.missing.addHost(record.Name, "")
		}
	case host.agent.GetInstance() == "":
		c.outdated.addHost(record.Name, "")
	case c.getHostError(host) != "":
		c.broken.addHost(record.Name, c.getHostError(host))
	case c.IsBlocked[record.Name]:
		if c.isRequired(host) {
			c.blocked.addHost(record.Name, "")
			if c.IsStranded[record.Name] {
				c.stranded = append(c.stranded, host)
			}
		}
	default:
		service.candidates = append(service.candidates, host)
		if c.isRequired(host) {
			c.requiredCount++
		}
	}
}

// getHostError returns why a connected host cannot take the rollout's values, or "".
func (c *hostInventory) getHostError(host *observedHost) string {
	if host.agent != nil && c.IsExcluded[host.record.Name] {
		return ExclusionError
	}
	return host.agent.GetError()
}

// listLackingHosts returns the target hosts of the recording that no stage has updated. A rehearsal has no others, and hosts that
// join or are reimaged during it must not change the result.
func (c *hostInventory) listLackingHosts() (members []Member) {
	for _, service := range c.services[:len(c.Rollout.Services)] {
		for index := range service.hosts {
			host := &service.hosts[index]
			isLacking := host.record.Status != HostConfirmed && !host.record.HasLostValue
			if isLacking && c.Recording.byName[host.record.Name].Service == service.name && c.Rollout.ReachesHost(host.record.Member, c.Recording.Zones) {
				members = append(members, host.record.Member)
			}
		}
	}
	return members
}

// canRepeatStageOnNewHosts reports whether the current stage's hosts and all candidates are of one service, and there are at least
// stageSize candidates, all healthy and never listed. A stage of any others would pass or fail for reasons of their own.
func (c *hostInventory) canRepeatStageOnNewHosts(stageSize int) bool {
	involved := slices.DeleteFunc(slices.Clone(c.services), func(service *serviceInventory) bool {
		return len(service.candidates) == 0 && !slices.ContainsFunc(service.hosts, func(host observedHost) bool { return c.isInCurrentStage(&host.record) })
	})
	isUnfit := func(host *observedHost) bool { return host.record.Status != "" || host.agent.GetUnavailable() }
	return len(involved) == 1 && len(involved[0].candidates) >= max(1, stageSize) && !slices.ContainsFunc(involved[0].candidates, isUnfit)
}

// isRequired is false for new and reimaged hosts in the forward direction: a large fleet always has some, and they catch up.
// So does a host that has failed to write a stage of the rollout's direction.
func (c *hostInventory) isRequired(host *observedHost) bool {
	return c.Rollout.HasEnded() || c.getWriteFailureRank(host) == 0 && (c.Rollout.IsReversing || host.service.isSuspect || host.isOriginal && !host.record.HasLostValue)
}

// getWriteFailureRank rises with the last stage of the rollout's direction that host failed to write. It is 0 if there is none.
func (c *hostInventory) getWriteFailureRank(host *observedHost) int {
	if c.Rollout.IsReversing {
		return max(0, host.writeFailureStageCount-c.Rollout.ForwardStageCount)
	}
	return host.writeFailureStageCount
}

func (c *hostInventory) describeOutdatedAgents() string {
	return fmt.Sprintf("an upgrade of the agent on %v", c.outdated)
}

func (c *hostInventory) isInCurrentStage(record *HostRecord) bool {
	return record.Status == HostListed || record.Status != "" && record.Stage == c.Rollout.CountStages()-1
}

// addUnconfirmedHost needs the candidates of the host's service.
func (c *hostInventory) addUnconfirmedHost(host *observedHost, havePermitsExpired bool) {
	isBlocked := c.IsBlocked[host.record.Name] && (!c.IsStranded[host.record.Name] || !c.Rollout.hasSingleHostStage())
	canApply := host.agent.GetInstance() != "" && c.getHostError(host) == "" && !isBlocked
	if hostError := cmp.Or(c.getHostError(host), c.describeReleasedFailure(host)); hostError != "" {
		c.broken.addHost(host.record.Name, hostError)
		c.unwrittenCount++
		canApply, host.writeFailureStageCount, host.writeError = false, c.Rollout.CountStages(), hostError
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

// describeReleasedFailure returns "" unless host failed to write the current forward stage before its release. An agent reports
// that only while it has permits, so its silence is no recovery. A host without which the service would get nothing is tried again.
func (c *hostInventory) describeReleasedFailure(host *observedHost) string {
	if c.Rollout.IsReversing || host.writeFailureStageCount != c.Rollout.CountStages() || c.Rollout.IsPermitted(&host.record) {
		return ""
	}
	isConfirmed := func(other observedHost) bool { return other.record.Status == HostConfirmed }
	if len(host.service.candidates) == 0 && (c.Rollout.HasEnded() || !slices.ContainsFunc(host.service.hosts, isConfirmed)) {
		return ""
	}
	return host.writeError
}

// hasStartingHost reports whether the bake of a forward stage of the given age waits for a host to start.
func (c *hostInventory) hasStartingHost(stageAge controller.Millis) bool {
	return !c.Rollout.IsReversing && stageAge < int64(c.restartTime)
}

// countServiceSizes returns the number of target hosts of each changed service.
func (c *hostInventory) countServiceSizes() map[string]int {
	sizes := make(map[string]int, len(c.Rollout.Services))
	for _, service := range c.services[:len(c.Rollout.Services)] {
		sizes[service.name] = service.size
	}
	return sizes
}

// countOtherZoneSizes returns Proposal.OtherZoneSizes.
func (c *hostInventory) countOtherZoneSizes() map[string]int {
	sizes := map[string]int{}
	for _, service := range c.services[:len(c.Rollout.Services)] {
		if service.otherZonesSize > 0 {
			sizes[service.name] = service.otherZonesSize
		}
	}
	return sizes
}
