package rollout

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// Observation is the input of one planning step. The planner does not modify it.
type Observation struct {
	// Rollout, Records, Open and Policy come from one view of the ledger.
	Rollout *Rollout
	// Records holds the rollout's hosts by name.
	Records   map[string]HostRecord
	Open      []Rollout
	Policy    *spec.Policy
	Recording *Recording
	// Connected holds the hosts that have a stream to a relay.
	Connected *Membership
}

// hostGroup is the reachable or listed target hosts of one service in one zone.
type hostGroup struct {
	service, zone string
	hostCount     int
	// candidates are the connected hosts that the next stage may list.
	candidates []HostRecord
}

// healthCount counts the updated hosts of one service, or those in its current stage.
type healthCount struct{ total, unhealthy int64 }

type healthKey struct {
	service        string
	isCurrentStage bool
}

// census classifies a rollout's target hosts: the latest recording's members, connected
// hosts that it does not know, and the hosts that a stage has listed.
type census struct {
	*Observation
	groups map[[2]string]*hostGroup
	health map[healthKey]healthCount
	// unconfirmed hosts stay charged; departed ones were unconfirmed and have left the fleet.
	unconfirmed []HostRecord
	departed    []string
	// unreachable holds the members that a stage must still list and that are not connected.
	unreachable []string
	// inFlightCount counts the unconfirmed hosts that can obtain a permit now.
	inFlightCount  int
	confirmedCount int
	// down holds the hosts that would be unreachable, had the recording not shown them as down.
	down []Member
	// stageContact covers the hosts that the current stage listed first, and serviceContact
	// the confirmed hosts of each service.
	stageContact   contactCount
	serviceContact map[string]contactCount
}

// contactCount counts the hosts that have confirmed and are still connected, and the others.
// A config that cuts its hosts off would pass every bake if silence were not counted.
type contactCount struct{ reporting, silent int }

func (c contactCount) addHost(isReporting bool) contactCount {
	if isReporting {
		c.reporting++
	} else {
		c.silent++
	}
	return c
}

func (c contactCount) isMostlySilent() bool { return c.silent > c.reporting }

func takeCensus(observation *Observation) *census {
	c := &census{
		Observation: observation, groups: map[[2]string]*hostGroup{}, health: map[healthKey]healthCount{}, serviceContact: map[string]contactCount{},
	}
	for _, record := range c.Records {
		c.addHost(record)
	}
	addUnlisted := func(member Member) {
		if _, isListed := c.Records[member.Name]; !isListed {
			c.addHost(HostRecord{Member: member})
		}
	}
	c.Recording.visitTargets(c.Rollout, addUnlisted)
	c.Connected.visitTargets(c.Rollout, func(member Member) {
		if c.Recording.byName[member.Name].Service != member.Service {
			addUnlisted(member)
		}
	})
	slices.Sort(c.departed)
	return c
}

// addHost takes a record with an empty Status for a host that no stage has listed.
func (c *census) addHost(record HostRecord) {
	isConnected, isMember := c.Connected.HasMember(record.Name), c.Recording.HasMember(record.Name)
	isTouched := record.Status == HostListed || record.Status == HostConfirmed
	// The agent knows its service better than a recording does. A host that moved can still be reverted.
	hasMoved := isConnected && c.Connected.byName[record.Name].Service != record.Service && (!c.Rollout.IsReversing || record.Status == "")
	if hasMoved || !isConnected && !isMember && c.Recording.End.After(record.ListedAt) {
		if record.Status == HostListed {
			c.departed = append(c.departed, record.Name)
		}
		return
	}
	if isTouched {
		c.addTouchedHost(record, isConnected)
	}
	needsStage := record.NeedsStage(c.Rollout.IsReversing)
	if needsStage && !isConnected && c.Recording.IsDown[record.Name] {
		c.down = append(c.down, record.Member)
	} else if needsStage && !isConnected && (isMember || isTouched) {
		c.unreachable = append(c.unreachable, record.Name)
	}
	if !isConnected && !isTouched {
		return
	}
	key := [2]string{record.Service, record.Zone}
	group := c.groups[key]
	if group == nil {
		group = &hostGroup{service: record.Service, zone: record.Zone}
		c.groups[key] = group
	}
	group.hostCount++
	if needsStage && isConnected {
		group.candidates = append(group.candidates, record)
	}
}

func (c *census) addTouchedHost(record HostRecord, isConnected bool) {
	isInCurrentStage := record.Stage == c.Rollout.CountStages()-1
	if record.Status == HostConfirmed {
		c.confirmedCount++
		if !c.Rollout.IsReversing {
			c.serviceContact[record.Service] = c.serviceContact[record.Service].addHost(isConnected)
		}
	} else {
		c.unconfirmed = append(c.unconfirmed, record)
		if isConnected && c.Rollout.IsPermitted(&record) {
			c.inFlightCount++
		}
	}
	if isInCurrentStage {
		c.stageContact = c.stageContact.addHost(isConnected && record.Status == HostConfirmed)
	}
	if record.IsUpdated {
		c.addHealth(healthKey{record.Service, false}, record.IsUnhealthy)
		if isInCurrentStage {
			c.addHealth(healthKey{record.Service, true}, record.IsUnhealthy)
		}
	}
}

func (c *census) addHealth(key healthKey, isUnhealthy bool) {
	count := c.health[key]
	count.total++
	if isUnhealthy {
		count.unhealthy++
	}
	c.health[key] = count
}

// findWorstService returns the largest share of a service's updated hosts, or of those in
// the current stage, that turned unhealthy. Untouched hosts must not dilute a canary's failure.
func (c *census) findWorstService() (service string, share controller.Millionths) {
	for key, count := range c.health {
		if current := count.unhealthy * controller.One / count.total; current > share || current == share && key.service < service {
			service, share = key.service, current
		}
	}
	return service, share
}

// listGroups returns the groups, sorted by service and zone, with the pusher's view of each.
func (c *census) listGroups(budget *Budget) ([]*hostGroup, []controller.HostGroup) {
	groups := slices.SortedFunc(maps.Values(c.groups), func(a, b *hostGroup) int {
		return cmp.Or(cmp.Compare(a.service, b.service), cmp.Compare(a.zone, b.zone))
	})
	observed := make([]controller.HostGroup, len(groups))
	zoneIndexes, serviceIndex := map[string]int{}, -1
	for index, group := range groups {
		if _, found := zoneIndexes[group.zone]; !found {
			zoneIndexes[group.zone] = len(zoneIndexes)
		}
		if c.serviceContact[group.service].isMostlySilent() {
			group.candidates = nil
		}
		entry := controller.HostGroup{Zone: zoneIndexes[group.zone], Hosts: group.hostCount, Updated: group.hostCount - len(group.candidates)}
		if c.Rollout.IsReversing {
			entry.Updated = len(group.candidates)
		}
		if index == 0 || groups[index-1].service != group.service {
			serviceIndex++
			entry.Reserved = budget.serviceCounts[group.service]
		}
		entry.Service = serviceIndex
		observed[index] = entry
	}
	return groups, observed
}

// selectCandidates returns at most count candidates: unhealthy ones first, then by name.
func (g *hostGroup) selectCandidates(count int) []HostRecord {
	slices.SortFunc(g.candidates, func(a, b HostRecord) int {
		switch {
		case a.IsUnhealthy == b.IsUnhealthy:
			return cmp.Compare(a.Name, b.Name)
		case a.IsUnhealthy:
			return -1
		}
		return 1
	})
	return g.candidates[:min(count, len(g.candidates))]
}
