package model

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/internal/model/traffic"
	"github.com/kobaltline/twin/internal/model/vec"
	"github.com/kobaltline/twin/internal/sim"
)

// shard implements sim.Shard. It has no reference to the plan, so a service can read only its own parameters.
type shard struct {
	commonParameters
	*wiring
	sampleOfTick []int32
	allShards    []uint16
	serviceCount int
	onMessage    func(Message)
	// transcript, unless it is nil, receives the messages that the services send.
	transcript *transcript
	// answerRequests is platform.step, except in a pass of a differential run.
	answerRequests func(now tick, requests []message) (replies []message, _ error)

	// blocks and events are parallel.
	blocks           []*block
	events           []blockEvents
	measuredServices []*service
	platform         *platform
	callState
	// sampleIndex is that of the current tick. Restore does not change it.
	sampleIndex int32
	// That sample covers the ticks from sampleStart to before sampleEnd.
	sampleStart, sampleEnd int

	// The remaining fields are valid during one step.
	now            tick
	clock          traffic.Clock
	output         *sim.Output
	activeBlocks   []activeBlock
	activeServices []activeService
	workspace      *traffic.Workspace
	decider        decider
	slotBuffer     []int
	zoneBuffer     []int32
	// requests holds the previous tick's messages to the platform, and sent this tick's part of transcript.
	requests, sent, memberships []message
}

func newShard(compiled *plan, connections *wiring, isReporting bool, options Options) *shard {
	s := &shard{commonParameters: compiled.common, wiring: connections, sampleOfTick: compiled.sampleOfTick, sampleIndex: -1}
	s.onMessage = options.OnMessage
	s.decider.controllers, s.decider.caller = options.Controllers, options.Caller
	s.platform = newPlatform(s, &compiled.platform, isReporting)
	s.answerRequests = s.platform.step
	for receiver := range options.ShardCount {
		s.allShards = append(s.allShards, uint16(receiver))
	}
	s.callState = connections.initialCalls.clone()
	blocks, lanes := make([]alignedBlock, len(connections.blocks)), make([]blockLaneData, len(connections.blocks))
	s.events = make([]blockEvents, len(blocks))
	s.workspace = traffic.NewWorkspace()
	slotCount := 0
	for _, owned := range connections.blocks {
		for lane := range owned.lanes.All() {
			slotCount += estimateSlotCount(connections.layouts[owned.block].services[lane])
		}
	}
	memory := slotMemory{make([]host, slotCount), make([]hostSummary, slotCount)}
	for blockIndex, owned := range connections.blocks {
		layout := connections.layouts[owned.block]
		b := &blocks[blockIndex].block
		b.shard, b.telemetry, b.firstPosition, b.ownedLanes = s, layout.getSampleSource(&b.telemetryCopy), blockIndex*vec.LaneCount, owned.lanes
		b.blockEvents, b.blockLaneData = &s.events[blockIndex], &lanes[blockIndex]
		b.sampleIndex = -1
		for lane := range (^owned.lanes).All() {
			b.nextTimers[lane] = neverTick
		}
		b.Initialize(layout.isWide, s.workspace)
		s.blocks = append(s.blocks, b)
		for lane := range owned.lanes.All() {
			b.ReserveSlots(lane, estimateSlotCount(layout.services[lane]))
			b.services[lane].initialize(b, lane, compiled.services[layout.services[lane].index], &memory)
			s.serviceCount++
			if b.services[lane].measuresTicks {
				s.measuredServices = append(s.measuredServices, &b.services[lane])
			}
		}
		for lane := range b.mixedLanes.All() {
			b.AllowMixedSettings(lane)
		}
	}
	return s
}

// Step implements sim.Shard. A step is a tick.
func (s *shard) Step(step int, inputs []sim.Batch, output *sim.Output) error {
	s.now, s.output, s.sent = tick(step), output, s.sent[:0]
	s.decider.reset()
	s.reserveRecords()
	s.receiveBatches(inputs)
	if step > 0 {
		replies, err := s.answerRequests(s.now-1, s.requests)
		if err != nil {
			return err
		}
		s.deliverReplies(replies)
	}
	s.setClock()
	s.executeBlocks()
	if err := s.decider.callProcesses(); err != nil {
		return err
	}
	for _, service := range s.measuredServices {
		service.recordTick()
	}
	if end := s.now + 1; end%spanTicks == 0 || end == s.tickCount {
		s.recordSpans()
	}
	if s.transcript != nil {
		s.transcript.storeTick(s.now, s.sent)
	}
	output.EventCount += int64(s.serviceCount)
	return nil
}

// receiveBatches applies the messages of the previous tick, and collects those for the platform.
func (s *shard) receiveBatches(inputs []sim.Batch) {
	s.requests = s.requests[:0]
	for _, batch := range inputs {
		vec.Prefetch(batch[:min(len(batch), 64*messageWords)]) // Other cores have written them.
	}
	for _, batch := range inputs {
		messages := decodeBatch(batch)
		for index := range messages {
			s.prefetchMessages(messages[index:])
			switch m := &messages[index]; m.kind {
			case messageLoad:
				s.receiveLoad(m)
			case messageHealth:
				s.receiveHealth(s.peerIndexes[m.service], decodeHealth(m))
			case messageBoots:
				s.receiveBoots(m)
			case messageBackendReset:
				s.reloadCallers(m)
			default:
				s.requests = append(s.requests, *m)
			}
		}
	}
	for index, received := range s.receivedLanes {
		if received.health|received.load != 0 {
			s.events[index].calleeLanes |= received.health
			s.events[index].loadLanes |= received.load
		}
	}
	clear(s.receivedLanes)
}

// deliverReplies applies one tick's messages from the platform to the owned services that they concern. The order of
// the replies to different services has no effect.
func (s *shard) deliverReplies(replies []message) {
	s.memberships = s.memberships[:0]
	for index := range replies {
		s.prefetchReplies(replies[index:])
		m := &replies[index]
		peerIndex := s.peerIndexes[m.service]
		if peerIndex < 0 {
			continue
		}
		if m.kind == messageMembership {
			s.memberships = append(s.memberships, *m)
		}
		if int(peerIndex) < len(s.positions) {
			if s.onMessage != nil {
				s.onMessage(m.describe(s.now))
			}
			s.getService(s.positions[peerIndex]).receiveReply(m)
		}
	}
	slices.SortFunc(s.memberships, func(a, b message) int { return int(cmp.Or(a.first-b.first, a.service-b.service)) })
	for index := range s.memberships {
		s.reloadCallers(&s.memberships[index])
	}
}

func (s *shard) getService(position int32) *service {
	return &s.blocks[position/vec.LaneCount].services[uint32(position)%vec.LaneCount]
}

// setClock makes this tick's sample the current one.
func (s *shard) setClock() {
	if index := s.sampleOfTick[s.now]; index != s.sampleIndex {
		s.sampleIndex = index
		s.sampleStart, _ = slices.BinarySearch(s.sampleOfTick, index)
		s.sampleEnd, _ = slices.BinarySearch(s.sampleOfTick, index+1)
	}
	s.clock = traffic.NewClock(int(s.now), s.sampleStart, s.sampleEnd-1)
}
