package model

import (
	"cmp"
	"slices"
	"unsafe"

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

	blocks []*block
	// blockOrders holds blocks, and their reverse.
	blockOrders      [2][]*block
	measuredServices []*service
	platform         *platform
	callState
	// sampleIndex is that of each block's sample. Restore changes neither.
	sampleIndex int32

	// The remaining fields are valid during one step.
	now        tick
	output     *sim.Output
	decider    decider
	slotBuffer []int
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
	s.callState = newCallState(connections)
	blocks := make([]alignedBlock, len(connections.blocks))
	for blockIndex, owned := range connections.blocks {
		layout := connections.layouts[owned.block]
		b := &blocks[blockIndex].block
		*b = block{shard: s, telemetry: layout.getSampleSource(), firstPosition: blockIndex * vec.LaneCount, ownedLanes: owned.lanes}
		b.Initialize(layout.isWide)
		s.blocks = append(s.blocks, b)
		for lane := range owned.lanes.All() {
			b.services[lane].initialize(b, lane, compiled.services[layout.services[lane].index])
			s.serviceCount++
			if b.services[lane].measuresTicks {
				s.measuredServices = append(s.measuredServices, &b.services[lane])
			}
		}
		for lane := range b.mixedLanes.All() {
			b.AllowMixedSettings(lane)
		}
	}
	s.blockOrders = [...][]*block{s.blocks, slices.Clone(s.blocks)}
	slices.Reverse(s.blockOrders[1])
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
	s.selectSample()
	// Each tick starts with the blocks that the previous one left in the processor's cache.
	blocks := s.blockOrders[step%len(s.blockOrders)]
	for index, b := range blocks {
		if index+2 < len(blocks) {
			blocks[index+2].prefetchMasks()
			blocks[index+1].prefetchTick()
		}
		b.advanceHosts()
		if b.hasNewLoads {
			b.updateLoads()
		}
		b.serveTraffic()
		for lane := range b.touchedLanes.All() {
			b.services[lane].startDecisions()
		}
	}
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
		if received != (receivedLanes{}) {
			s.blocks[index].calleeLanes |= received.health
			s.blocks[index].hasNewLoads = s.blocks[index].hasNewLoads || received.load != 0
			s.blocks[index].MarkAttemptsChanged(received.load)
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
		if position := s.peers[peerIndex].position; position >= 0 {
			if s.onMessage != nil {
				s.onMessage(m.describe(s.now))
			}
			s.getService(position).receiveReply(m)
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

// block executes the owned services of one blockLayout.
type block struct {
	traffic.Block
	shard     *shard
	telemetry sampleSource
	// sample is the latest result of telemetry.
	sample        *traffic.Sample
	firstPosition int
	ownedLanes    vec.LaneSet
	// These lanes have a config with drop_expired, with a deep probe, or with a reload that the trace shows.
	expiringLanes, deepProbeLanes, tracedReloadLanes vec.LaneSet
	// mixedLanes have configs that differ in their traffic.Settings.
	mixedLanes vec.LaneSet
	// changes is the result of this tick's traffic.
	changes traffic.Changes
	blockState
	services [vec.LaneCount]service
}

// alignedBlock keeps each column within one cache line, in an array that is large enough to start on a page.
type alignedBlock struct {
	block
	_ [vec.CacheLineSize - unsafe.Sizeof(block{})%vec.CacheLineSize]byte
}

// blockState selects the lanes that need scalar work.
type blockState struct {
	// calleeLanes need inheritEffects, totalsLanes finishTotals, probeLanes probeHosts and touchedLanes startDecisions.
	calleeLanes, totalsLanes, probeLanes, touchedLanes vec.LaneSet
	// routeLanes must publish the load of each route, and watchedLanes are touched in every tick.
	routeLanes, watchedLanes vec.LaneSet
	// overloadedLanes have an overloadReason.
	overloadedLanes vec.LaneSet
	// reloadLanes reload in this tick, and bootLanes have booting callers. transientLanes had either in the previous one.
	reloadLanes, bootLanes, transientLanes vec.LaneSet
	hasNewLoads                            bool
	// nextTimers holds when each lane needs fireTimers. earliestTimer is not later than any of them.
	earliestTimer tick
	nextTimers    [vec.LaneCount]tick
	// externalLoads is the load if every caller follows its recording.
	externalLoads vec.Column
	// reloadFactors holds the mean of the live hosts' hostConfig.reloadFactor.
	reloadFactors vec.Column
	bootDemands   [vec.LaneCount]int64
}

// advanceHosts executes what precedes a tick's traffic.
func (b *block) advanceHosts() {
	b.touchedLanes |= b.watchedLanes
	b.inheritEffects()
	if now := b.shard.now; b.earliestTimer <= now {
		b.earliestTimer = neverTick
		for lane := range b.ownedLanes.All() {
			if b.nextTimers[lane] <= now {
				b.services[lane].fireTimers()
			} else {
				b.earliestTimer = min(b.earliestTimer, b.nextTimers[lane])
			}
		}
	}
	for lane := range b.totalsLanes.All() {
		b.services[lane].finishTotals()
	}
	b.totalsLanes = 0
	b.applyTransients()
}

// applyTransients sets the inputs that last for one tick.
func (b *block) applyTransients() {
	lanes := b.transientLanes | b.reloadLanes | b.bootLanes
	for lane := range lanes.All() {
		b.BootDemand[lane], b.bootDemands[lane] = vec.Float(b.bootDemands[lane]), 0
		b.ReloadFactor[lane] = 1
		if b.reloadLanes.Contains(lane) {
			b.ReloadFactor[lane] = b.reloadFactors[lane]
		}
	}
	b.MarkChanged(lanes)
	b.transientLanes, b.reloadLanes, b.bootLanes = b.reloadLanes|b.bootLanes, 0, 0
}

// selectSample makes this tick's sample the current one.
func (s *shard) selectSample() {
	index := s.sampleOfTick[s.now]
	beginsSample := s.now > 0 && index != s.sampleOfTick[s.now-1]
	if !beginsSample && index == s.sampleIndex {
		return
	}
	s.sampleIndex = index
	for _, b := range s.blocks {
		b.sample = b.telemetry.selectSample(int(index), &b.Block)
		if beginsSample {
			b.MarkHostsChanged(b.ownedLanes)
		}
	}
}

// serveTraffic computes the tick's requests, probes the hosts, and publishes the values that changed.
func (b *block) serveTraffic() {
	for lane := range b.BurstyLanes.All() {
		b.services[lane].addBursts()
	}
	b.changes = b.Serve(int(b.shard.now), b.sample)
	for _, host := range b.Crossings {
		b.services[host.Lane].probeHost(int(host.Slot))
	}
	for lane := range b.probeLanes.All() {
		b.services[lane].probeHosts()
	}
	for lane := range (b.changes.Load | b.routeLanes).All() {
		b.services[lane].publishLoad()
	}
	for lane := range b.changes.Health.All() {
		b.services[lane].publishHealth()
	}
	for lane := range (b.changes.Health | b.overloadedLanes).All() {
		b.services[lane].recordOverload()
	}
	b.routeLanes = 0
	b.touchedLanes |= b.changes.Due
}
