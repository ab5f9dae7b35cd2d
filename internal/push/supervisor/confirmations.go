package supervisor

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// knownHostsLifetime is how long a list of known hosts is reused. It is far below hostRetention, so Presence has all others.
const knownHostsLifetime = time.Minute

// knownHosts caches the hosts of the latest recording whose agents have ever asked for a permit, and were not connected at readAt.
type knownHosts struct {
	mutex     sync.Mutex
	recording *rollout.Recording
	readAt    time.Time
	names     []string
}

// listKnownHosts returns hosts that are expected to confirm a halt. The list is durable, so an agent
// that is down stays in it across restarts of the servers.
func (h *Hub) listKnownHosts() []string {
	known, recording := &h.known, h.GetRecording()
	known.mutex.Lock()
	defer known.mutex.Unlock()
	if known.recording == recording && time.Since(known.readAt) < knownHostsLifetime {
		return known.names
	}
	names, agents := slices.Clone(recording.Spares), h.Presence.Agents()
	for _, service := range recording.ListServices() {
		for _, member := range recording.ListMembers(service) {
			names = append(names, member.Name)
		}
	}
	names = slices.DeleteFunc(names, func(name string) bool { return agents.ByName[name] != nil })
	// A recovering replica keeps the previous list.
	_ = h.store.ReadLocal(func(_ *ledger.View, mirror *records.Mirror) error {
		known.names = slices.DeleteFunc(names, func(name string) bool { return recording.IsDown[name] || mirror.State.GetHost(name) == nil })
		known.recording, known.readAt = recording, time.Now()
		return nil
	})
	return known.names
}

// DescribeHalt adds the confirmations to a halt, with at most nameLimit names in each list.
func (h *Hub) DescribeHalt(halt api.Halt, nameLimit int) api.HaltProgress {
	known, p := h.listKnownHosts(), h.Presence
	p.mutex.Lock()
	hasConfirmed, _ := p.confirmations.Peek(halt.ID)
	// The copies take a small part of the time of the lookups.
	hasConfirmed, lastSeen, departed := maps.Clone(hasConfirmed), maps.Clone(p.lastSeen), maps.Clone(p.departed)
	p.mutex.Unlock()
	progress := api.HaltProgress{Halt: halt, ConfirmedCount: len(hasConfirmed)}
	var unconfirmed []string
	for host := range lastSeen {
		if !hasConfirmed[host] && !departed[host] {
			unconfirmed = append(unconfirmed, host)
		}
	}
	for _, host := range known {
		if !hasConfirmed[host] && lastSeen[host].IsZero() {
			unconfirmed = append(unconfirmed, host)
		}
	}
	progress.AgentCount = progress.ConfirmedCount + len(unconfirmed)
	if nameLimit > 0 {
		confirmed := slices.Sorted(maps.Keys(hasConfirmed))
		slices.Sort(unconfirmed)
		progress.ConfirmedHosts = confirmed[:min(nameLimit, len(confirmed))]
		progress.UnconfirmedHosts = unconfirmed[:min(nameLimit, len(unconfirmed))]
	}
	return progress
}
