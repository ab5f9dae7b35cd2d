package supervisor

import (
	"cmp"
	"context"
	"maps"
	"time"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/recordstore"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// ConnectionTracker derives the plan.Presence of each host from the connected agents and the recording. The zero value is ready to use.
type ConnectionTracker struct {
	hosts map[string]*trackedHost
	// unsettled holds the hosts whose next result may differ from their last one, although their agents stay as they are.
	unsettled map[string]*trackedHost
	// The presences reflect these inputs, until nextExpiry unless that is zero.
	agents      *rollout.Agents
	controllers *rollout.Membership
	recording   *rollout.Recording
	nextExpiry  time.Time
}

type trackedHost struct {
	service string
	// seenAt is the last time at which the host was connected, or that at which it became known.
	seenAt time.Time
	// connection is zero unless the host was connected at seenAt. published is its last result.
	connection plan.Presence
	published  recordstore.HostPresence
}

// expectHost gives an unknown host the reconnect timeout to appear.
func (t *ConnectionTracker) expectHost(name, service string, now time.Time) *trackedHost {
	if t.hosts == nil {
		t.hosts, t.unsettled = map[string]*trackedHost{}, map[string]*trackedHost{}
	}
	if t.hosts[name] == nil {
		t.hosts[name] = &trackedHost{service: service, seenAt: now}
	}
	t.unsettled[name] = t.hosts[name]
	return t.hosts[name]
}

// UpdatePresences returns the presences that have changed.
func (t *ConnectionTracker) UpdatePresences(agents *rollout.Agents, controllers *rollout.Membership, recording *rollout.Recording, now time.Time) map[string]recordstore.HostPresence {
	if t.agents == agents && t.recording == recording && (t.nextExpiry.IsZero() || now.Before(t.nextExpiry)) {
		return nil
	}
	t.updateConnections(agents, controllers, now)
	if t.recording != recording {
		maps.Copy(t.unsettled, t.hosts)
		for _, service := range recording.ListServices() {
			for _, member := range recording.ListMembers(service) {
				t.expectHost(member.Name, service, now)
			}
		}
	}
	t.agents, t.controllers, t.recording, t.nextExpiry = agents, controllers, recording, time.Time{}
	changes, reconnecting := map[string]recordstore.HostPresence{}, map[string]*trackedHost{}
	for name, host := range t.unsettled {
		current, expiry := recordstore.HostPresence{Service: host.service, Presence: host.connection}, host.seenAt.Add(rollout.ReconnectTimeout)
		switch {
		case host.connection != 0:
		case now.Before(expiry):
			if current.Presence, reconnecting[name] = plan.PresenceReconnecting, host; t.nextExpiry.IsZero() || expiry.Before(t.nextExpiry) {
				t.nextExpiry = expiry
			}
		case !recording.HasMember(name):
			delete(t.hosts, name)
		case recording.IsMemberOf(name, host.service) && !recording.IsDown[name]:
			current.Presence = plan.PresenceLost
		}
		if current != host.published {
			changes[name], host.published = current, current
		}
	}
	t.unsettled = reconnecting
	return changes
}

// updateConnections visits the hosts whose agents have changed, and all agents of controllers.
func (t *ConnectionTracker) updateConnections(agents *rollout.Agents, controllers *rollout.Membership, now time.Time) {
	updateHost := func(name string) {
		var service string
		var connection plan.Presence
		controller, isController := controllers.FindMember(name)
		switch agent := agents.ByName[name]; {
		case isController:
			service, connection = controller.Service, plan.PresenceHealthy
		case agent == nil:
		case agent.GetUnavailable():
			service, connection = agent.GetService(), plan.PresenceUnhealthy
		default:
			service, connection = agent.GetService(), plan.PresenceHealthy
		}
		host := t.expectHost(name, service, now)
		if host.connection != 0 {
			host.seenAt = now
		}
		if host.connection = connection; connection != 0 {
			host.service = cmp.Or(service, plan.SpareService)
		}
	}
	for agent := range agents.ScanChangedAgents(cmp.Or(t.agents, &rollout.Agents{})) {
		updateHost(agent.GetHost())
	}
	for _, membership := range []*rollout.Membership{cmp.Or(t.controllers, &rollout.Membership{}), controllers} {
		for _, service := range membership.ListServices() {
			for _, member := range membership.ListMembers(service) {
				updateHost(member.Name)
			}
		}
	}
}

// followConnections gives the store each change of a presence until ctx ends. The hosts with a record may not have reached a new server yet.
func (h *Hub) followConnections(ctx context.Context) {
	var tracker ConnectionTracker
	expectStoredHosts := func(_ *ledger.View, mirror *records.Mirror) error {
		for _, service := range mirror.State.ListServiceNames() {
			for _, host := range mirror.State.ListHosts(service) {
				tracker.expectHost(host.Name, service, time.Now())
			}
		}
		return nil
	}
	repeatUntilDone(ctx, nil, func(context.Context) time.Duration {
		start := time.Now()
		if h.hasPresences.Load() || h.store.ReadLocal(expectStoredHosts) == nil {
			snapshot := h.Presence.selectAgents()
			if changes := tracker.UpdatePresences(snapshot.agents, snapshot.controllers, h.GetRecording(), time.Now()); len(changes) > 0 {
				h.store.SetPresences(changes)
			}
			h.hasPresences.Store(true)
		}
		return getObservationDelay(start)
	})
}
