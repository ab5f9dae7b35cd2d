package model

import (
	"unsafe"

	"github.com/kobaltline/twin/internal/model/vec"
)

// The state of a large fleet does not fit the processor's cache. The functions of this file start to load what a later
// iteration of a loop will read, one level of pointers at a time. They change no state.

// prefetchMasks starts to load what prefetchTick reads.
func (b *block) prefetchMasks() {
	const start = unsafe.Offsetof(b.WarmingLanes)
	vec.Prefetch(viewBytes(unsafe.Slice(b, 1))[start:unsafe.Offsetof(b.externalLoads)])
	vec.Prefetch(viewBytes(unsafe.Slice(b, 1))[:1]) // The compiler's nil check reads the first byte.
}

// prefetchTick starts to load what this tick will read.
func (b *block) prefetchTick() {
	hasTimer := b.earliestTimer <= b.shard.now
	for lane := range b.calleeLanes.All() {
		vec.Prefetch(b.shard.owned[b.firstPosition+lane].routes[0].edges)
	}
	for lane := 0; hasTimer && lane < vec.LaneCount; lane++ {
		if b.nextTimers[lane] <= b.shard.now {
			vec.Prefetch(b.services[lane : lane+1])
		}
	}
	b.PrefetchServe(b.sample, b.hasNewLoads || hasTimer || b.transientLanes|b.reloadLanes != 0, b.calleeLanes != 0)
}

// prefetchDistance is the count of messages whose handling takes about as long as a load from memory.
const prefetchDistance = 2

func (s *shard) prefetchMessages(remaining []message) {
	if len(remaining) <= 2*prefetchDistance {
		return
	}
	if m := &remaining[2*prefetchDistance]; m.kind == messageHealth || m.kind == messageLoad {
		vec.Prefetch(s.peers[s.peerIndexes[m.service]:][:1])
		vec.Prefetch(s.tables[s.peerIndexes[m.service]:][:1])
	}
	if m := &remaining[prefetchDistance]; m.kind == messageHealth {
		vec.Prefetch(s.peers[s.peerIndexes[m.service]].readers)
		vec.Prefetch(s.tables[s.peerIndexes[m.service]].Outcomes)
	} else if m.kind == messageLoad {
		vec.Prefetch(s.loadEdges[s.peers[s.peerIndexes[m.service]].firstRoute])
	}
}

func (s *shard) prefetchReplies(remaining []message) {
	if len(remaining) <= prefetchDistance || remaining[prefetchDistance].service == remaining[prefetchDistance-1].service {
		return
	}
	if peerIndex := s.peerIndexes[remaining[prefetchDistance].service]; peerIndex >= 0 && int(peerIndex) < s.serviceCount {
		vec.Prefetch(unsafe.Slice(s.getService(s.peers[peerIndex].position), 1))
	}
}
