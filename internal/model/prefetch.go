package model

import (
	"unsafe"

	"github.com/kobaltline/twin/internal/model/vec"
)

// The state of a large fleet does not fit the processor's cache. The functions of this file start to load what a later
// iteration of a loop will read, one level of pointers at a time. They change no state.

// serviceLookahead is the count of services whose memory is on its way while executeServices executes an earlier one.
const serviceLookahead = 4

// queueServices adds the services of lanes to the next executeServices.
func (b *block) queueServices(lanes vec.LaneSet) {
	for lane := range lanes.All() {
		if len(b.shard.activeServices) < serviceLookahead {
			vec.Prefetch(b.services[lane : lane+1])
		}
		b.shard.activeServices = append(b.shard.activeServices, &b.services[lane])
	}
}

// executeServices calls execute for each queued service, and empties the queue.
func (s *shard) executeServices(execute func(*service)) {
	services := s.activeServices
	for index := -serviceLookahead / 2; index < len(services); index++ {
		if index >= 0 && index+serviceLookahead < len(services) {
			vec.Prefetch(unsafe.Slice(services[index+serviceLookahead], 1))
		}
		if index+serviceLookahead/2 < len(services) {
			services[index+serviceLookahead/2].prefetchReferences()
		}
		if index >= 0 {
			execute(services[index])
		}
	}
	s.activeServices = services[:0]
}

// prefetchReferences starts to load what most events read beside the service itself.
func (s *service) prefetchReferences() {
	vec.Prefetch(unsafe.Slice(s.getImageConfig(), 1))
	vec.Prefetch(s.summaries[:min(len(s.summaries), 32)])
	vec.Prefetch(s.hosts[:min(len(s.hosts), 16)])
}

func (b *block) prefetchTraffic() {
	b.PrefetchServe(b.sample, b.shard.clock.BeginsSample() || b.loadLanes|b.previousReloadLanes|b.reloadLanes != 0)
}

// prefetchDistance is the count of messages whose handling takes about as long as a load from memory.
const prefetchDistance = 2

func (s *shard) prefetchMessages(remaining []message) {
	if len(remaining) <= 2*prefetchDistance {
		return
	}
	if m := &remaining[2*prefetchDistance]; m.kind == messageHealth || m.kind == messageLoad {
		vec.Prefetch(s.peers[s.peerIndexes[m.service]:][:1])
	}
	if m := &remaining[prefetchDistance]; m.kind == messageHealth {
		peer := &s.peers[s.peerIndexes[m.service]]
		peer.groups.Prefetch()
		vec.Prefetch(peer.readers)
		vec.Prefetch(s.effects[peer.firstCell:][:peer.groups.Count()])
		vec.Prefetch(s.waits[peer.firstCell:][:peer.groups.Count()])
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
