package supervisor

import (
	"cmp"
	"context"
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
	// The presences reflect these inputs, until nextExpiry unless that is zero.
	agents     *rollout.Agents
	recording  *rollout.Recording
	nextExpiry time.Time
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
		t.hosts = map[string]*trackedHost{}
	}
	if t.hosts[name] == nil {
		t.hosts[name] = &trackedHost{service: service, seenAt: now}
	}
	return t.hosts[name]
}

// UpdatePresences returns the presences that have changed.
func (t *ConnectionTracker) UpdatePresences(agents *rollout.Agents, controllers *rollout.Membership, recording *rollout.Recording, now time.Time) map[string]recordstore.HostPresence {
	if t.agents == agents && t.recording == recording && (t.nextExpiry.IsZero() || now.Before(t.nextExpiry)) {
		return nil
	}
	for _, host := range t.hosts {
		if host.connection != 0 {
			host.seenAt, host.connection = now, 0
		}
	}
	t.addConnections(agents, controllers, now)
	if t.recording != recording {
		for _, service := range recording.ListServices() {
			for _, member := range recording.ListMembers(service) {
				t.expectHost(member.Name, service, now)
			}
		}
	}
	t.agents, t.recording, t.nextExpiry = agents, recording, time.Time{}
	changes := map[string]recordstore.HostPresence{}
	for name, host := range t.hosts {
		current, expiry := recordstore.HostPresence{Service: host.service, Presence: host.connection}, host.seenAt.Add(rollout.ReconnectTimeout)
		switch {
		case host.connection != 0:
		case now.Before(expiry):
			if current.Presence = plan.PresenceReconnecting; t.nextExpiry.IsZero() || expiry.Before(t.nextExpiry) {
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
	return changes
}

func (t *ConnectionTracker) addConnections(agents *rollout.Agents, controllers *rollout.Membership, now time.Time) {
	connectHost := func(name, service string, presence plan.Presence) {
		host := t.expectHost(name, service, now)
		host.service, host.connection = cmp.Or(service, plan.SpareService), presence
	}
	for name, agent := range agents.ByName {
		switch {
		case agent.GetInstance() == "": // An agent of an older release gets no permit, and the rollouts wait for its upgrade.
			connectHost(name, agent.GetService(), plan.PresenceReconnecting)
		case agent.GetUnavailable():
			connectHost(name, agent.GetService(), plan.PresenceUnhealthy)
		default:
			connectHost(name, agent.GetService(), plan.PresenceHealthy)
		}
	}
	for _, service := range controllers.ListServices() {
		for _, member := range controllers.ListMembers(service) {
			connectHost(member.Name, service, plan.PresenceHealthy)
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
			if changes := tracker.UpdatePresences(h.Presence.Agents(), h.Presence.GetControllers(), h.GetRecording(), time.Now()); len(changes) > 0 {
				h.store.SetPresences(changes)
			}
			h.hasPresences.Store(true)
		}
		return getObservationDelay(start)
	})
}
