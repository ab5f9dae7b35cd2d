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

// knownHostsLifetime is how long a list of known hosts is reused. Presence has those that connected since.
const knownHostsLifetime = time.Minute

// knownHosts caches the hosts of the latest recording whose agents have ever asked for a permit.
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
	// A recovering replica keeps the previous list.
	_ = h.store.ReadLocal(func(_ *ledger.View, mirror *records.Mirror) error {
		names := slices.Clone(recording.Spares)
		for _, service := range recording.ListServices() {
			for _, member := range recording.ListMembers(service) {
				names = append(names, member.Name)
			}
		}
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
	progress := api.HaltProgress{Halt: halt, ConfirmedCount: len(hasConfirmed)}
	var confirmed, unconfirmed []string
	for host := range p.lastSeen {
		if !hasConfirmed[host] && !p.departed[host] {
			unconfirmed = append(unconfirmed, host)
		}
	}
	for _, host := range known {
		if !hasConfirmed[host] && p.lastSeen[host].IsZero() {
			unconfirmed = append(unconfirmed, host)
		}
	}
	if nameLimit > 0 {
		confirmed = slices.Collect(maps.Keys(hasConfirmed))
	}
	p.mutex.Unlock()
	progress.AgentCount = progress.ConfirmedCount + len(unconfirmed)
	if nameLimit > 0 {
		slices.Sort(confirmed)
		slices.Sort(unconfirmed)
		progress.ConfirmedHosts = confirmed[:min(nameLimit, len(confirmed))]
		progress.UnconfirmedHosts = unconfirmed[:min(nameLimit, len(unconfirmed))]
	}
	return progress
}
