package relay

import (
	"slices"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/rollout"
)

// applyNotice updates the held halts, and passes a change on to every stream: first to
// the hosts' primary links, so that the relays together reach every host in half the time.
func (r *Relay) applyNotice(notice *twinv1.HaltNotice) {
	r.haltMutex.Lock()
	defer r.haltMutex.Unlock()
	if !r.halts.ApplyNotice(notice) {
		return
	}
	for _, isSecondary := range [...]bool{false, true} {
		for agent := range r.connections {
			if agent.isSecondary == isSecondary {
				agent.broadcastNotice(notice)
			}
		}
	}
}

// getHalts returns a copy of the held halts.
func (r *Relay) getHalts() *rollout.HaltSet {
	r.haltMutex.RLock()
	defer r.haltMutex.RUnlock()
	return new(r.halts)
}

// reportUnknownHalts sends every server those of a host's halts that the relay neither holds nor has cleared.
// A permit request carries them too, but only to one server, which may be unreachable or lack a majority.
func (r *Relay) reportUnknownHalts(halts []*twinv1.Halt) {
	if len(halts) == 0 {
		return
	}
	isKnown := r.getHalts().CollectKnownIDs()
	unknown := slices.DeleteFunc(slices.Clone(halts), func(halt *twinv1.Halt) bool { return isKnown[halt.GetId()] })
	if len(unknown) == 0 {
		return
	}
	r.haltMutex.RLock()
	defer r.haltMutex.RUnlock()
	for conn := range r.watches {
		conn.SendMessage(&twinv1.WatchRequest{Halts: unknown})
	}
}

// hasUnknownHalt reports whether the relay neither holds nor has cleared the halt with one of ids.
func (r *Relay) hasUnknownHalt(ids []string) bool {
	if len(ids) == 0 {
		return false
	}
	isKnown := r.getHalts().CollectKnownIDs()
	return slices.ContainsFunc(ids, func(id string) bool { return !isKnown[id] })
}
