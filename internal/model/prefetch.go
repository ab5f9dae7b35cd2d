package model

import (
	"unsafe"

	"github.com/kobaltline/twin/internal/model/vec"
)

// The state of a large fleet does not fit the processor's cache. The functions of this file start to load what a later
// iteration of a loop will read, one level of pointers at a time. They change no state.

// serviceLookahead is the count of services whose memory is on its way while executeServices executes an earlier one.
const serviceLookahead = 4

// activeService is a service of which executeServices will read the first size bytes.
type activeService struct {
	service *service
	size    uintptr
}

func (a activeService) prefetch() {
	vec.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(a.service)), a.size))
}

// queueServices adds the services of lanes to the next executeServices. Those outside wholeLanes will only send messages.
func (b *block) queueServices(lanes, wholeLanes vec.LaneSet) {
	for lane := range lanes.All() {
		active := activeService{&b.services[lane], unsafe.Offsetof(b.services[0].counts)}
		if wholeLanes.Contains(lane) {
			active.size = unsafe.Sizeof(b.services[0])
		}
		if len(b.shard.activeServices) < serviceLookahead {
			active.prefetch()
		}
		b.shard.activeServices = append(b.shard.activeServices, active)
	}
}

// executeServices calls execute for each queued service, and empties the queue. prefetch starts to load what execute
// reads beside the service itself.
func (s *shard) executeServices(prefetch, execute func(*service)) {
	services := s.activeServices
	for index := -serviceLookahead / 2; index < len(services); index++ {
		if index >= 0 && index+serviceLookahead < len(services) {
			services[index+serviceLookahead].prefetch()
		}
		if index+serviceLookahead/2 < len(services) {
			prefetch(services[index+serviceLookahead/2].service)
		}
		if index >= 0 {
			execute(services[index].service)
		}
	}
	s.activeServices = services[:0]
}

func (s *service) prefetchConfig() {
	memory := viewBytes(unsafe.Slice(s.getImageConfig(), 1))
	if s.counts[classFailing] == 0 {
		memory = memory[:unsafe.Offsetof(hostConfig{}.policy)]
	}
	vec.Prefetch(memory)
}

// prefetchHosts covers the first slots, after which the processor prefetches by itself.
func (s *service) prefetchHosts() {
	s.prefetchConfig()
	vec.Prefetch(s.summaries[:min(len(s.summaries), 32)])
	vec.Prefetch(s.hosts[:min(len(s.hosts), 16)])
}

func (s *service) prefetchReactions() {
	if s.block.probeLanes&s.bit != 0 {
		s.prefetchHosts()
	}
	if s.block.overloadedLanes&s.bit != 0 {
		s.prefetchConfig()
	}
	if s.block.changes.Due&s.bit != 0 {
		vec.Prefetch(unsafe.Slice(s.getImageConfig(), 1))
		vec.Prefetch(s.controllerStates[instanceAutoscaler])
	}
}

// prefetchSums starts to load what recordSpans reads of the block.
func (b *block) prefetchSums() {
	vec.Prefetch(unsafe.Slice(&b.Metrics, 1))
	vec.Prefetch(viewBytes(unsafe.Slice(&b.blockState, 1))[unsafe.Offsetof(blockState{}.machineCounts):])
}

// prefetchHeader starts to load what prefetchTraffic reads.
func (b *block) prefetchHeader() {
	memory := viewBytes(unsafe.Slice(b, 1))
	vec.Prefetch(memory[unsafe.Offsetof(b.WarmingLanes):])
	vec.Prefetch(memory[:1]) // The compiler's nil check reads the first byte.
}

// prefetchTraffic starts to load what serveTraffic reads of the block.
func (b *block) prefetchTraffic() {
	s := b.shard
	for lane := range b.calleeLanes.All() {
		const maxEdgeCount = 32
		route := s.routeStarts[b.firstPosition+lane]
		vec.Prefetch(s.effectEdges[s.edgeStarts[route]:min(s.edgeStarts[route+1], s.edgeStarts[route]+maxEdgeCount)])
	}
	if b.loadLanes != 0 {
		vec.Prefetch(viewBytes(unsafe.Slice(b.blockLaneData, 1))[:unsafe.Offsetof(blockState{}.bootDemands)])
	}
	b.PrefetchServe(b.sample, s.clock.BeginsSample(), b.loadLanes|b.reloadLanes, b.calleeLanes)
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
	} else if m.kind == messageLoad {
		vec.Prefetch(s.loadEdges[s.peers[s.peerIndexes[m.service]].firstRoute])
	}
}

func (s *shard) prefetchReplies(remaining []message) {
	if len(remaining) <= prefetchDistance || remaining[prefetchDistance].service == remaining[prefetchDistance-1].service {
		return
	}
	if peerIndex := s.peerIndexes[remaining[prefetchDistance].service]; peerIndex >= 0 && int(peerIndex) < s.serviceCount {
		vec.Prefetch(unsafe.Slice(s.getService(s.positions[peerIndex]), 1))
	}
}
