package supervisor

import (
	"maps"
	"slices"
)

// ListDisconnectedHosts returns the sorted hosts that are expected to confirm a halt, but have no connected agent.
func (h *Hub) ListDisconnectedHosts() []string {
	known, p := h.listKnownHosts(), h.Presence
	p.mutex.Lock()
	hosts := slices.AppendSeq(slices.Clone(known), maps.Keys(p.disconnected))
	hosts = slices.DeleteFunc(hosts, func(host string) bool { return len(p.agents[host]) > 0 || p.departed[host] })
	p.mutex.Unlock()
	slices.Sort(hosts)
	return slices.Compact(hosts)
}
