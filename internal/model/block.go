package model

import (
	"slices"
	"unsafe"

	"github.com/kobaltline/twin/internal/model/traffic"
	"github.com/kobaltline/twin/internal/model/vec"
)

// blocksPerGroup is the count of blocks that pass through the phases of a tick together. Their columns fit the
// processor's second-level cache, and they have enough active services to overlap the cache misses of those.
const blocksPerGroup = 64

// block executes the owned services of one blockLayout. It holds by value only what every sample needs.
type block struct {
	traffic.Block
	*blockEvents
	*blockLaneData
	shard         *shard
	telemetry     sampleSource
	telemetryCopy telemetryCopy
	// sample is the result of telemetry for sampleIndex.
	sampleIndex   int32
	sample        *traffic.Sample
	firstPosition int
	ownedLanes    vec.LaneSet
	// These lanes have a config with drop_expired, with a deep probe, or with a reload that the trace shows.
	expiringLanes, deepProbeLanes, tracedReloadLanes vec.LaneSet
	// mixedLanes have configs that differ in their traffic.Settings.
	mixedLanes vec.LaneSet
	// changes is the result of this tick's traffic.
	changes traffic.Changes
}

// alignedBlock keeps each column within one cache line, in an array that is large enough to start on a page.
type alignedBlock struct {
	block
	_ [vec.CacheLineSize - unsafe.Sizeof(block{})%vec.CacheLineSize]byte
}

// blockEvents decides whether a tick executes a block.
type blockEvents struct {
	pendingWork
	// nextTimers holds when each lane needs fireTimers. earliestTimer is not later than any of them.
	earliestTimer tick
	_             [4]byte // fills a cache line
	nextTimers    [vec.LaneCount]tick
}

// pendingWork selects the lanes that need scalar work. A block without any executes only for a timer or a new sample.
type pendingWork struct {
	// calleeLanes need inheritEffects, totalsLanes finishTotals, probeLanes probeHosts and touchedLanes startDecisions.
	calleeLanes, totalsLanes, probeLanes, touchedLanes vec.LaneSet
	// routeLanes must publish the load of each route, and watchedLanes are touched in every tick.
	routeLanes, watchedLanes vec.LaneSet
	// overloadedLanes have an overloadReason, and delayedLanes need delaySignals.
	overloadedLanes, delayedLanes vec.LaneSet
	// reloadLanes reload in this tick, and bootLanes have booting callers.
	reloadLanes, bootLanes, previousBootLanes vec.LaneSet
	// loadLanes need updateLoads.
	loadLanes vec.LaneSet
	// changingLanes is empty if the latest tick left the traffic steady, and no service executed after it.
	changingLanes vec.LaneSet
}

// hasPendingWork is faster than a comparison with the zero value, which is a call.
func (w *pendingWork) hasPendingWork() bool {
	words := (*[3]uint64)(unsafe.Pointer(w))
	return words[0]|words[1]|words[2]|uint64(w.changingLanes) != 0
}

var _ [3*8 + 2]byte = [unsafe.Sizeof(pendingWork{})]byte{}

// blockLaneData is the part of a block that only events need.
type blockLaneData struct {
	blockState
	// signalHistory is a ring of past values of Signal, if a telemetry_delay fault needs them.
	signalHistory []vec.Column
	services      [vec.LaneCount]service
}

// blockState holds the inputs from which a block derives those of its traffic.
type blockState struct {
	// externalLoads is the load if every caller follows its recording.
	externalLoads vec.Column
	bootDemands   [vec.LaneCount]int64
	// signalDelays holds the telemetryDelay of each service.
	signalDelays [vec.LaneCount]tick
	// hostTicks is the sum of machineCounts over the current span, provided that they do not change again.
	machineCounts, hostTicks [vec.LaneCount]int32
}

// activeBlock repeats the block's pointer to its events, which can then be read without a cache miss.
type activeBlock struct {
	*block
	events *blockEvents
}

// executeBlocks executes this tick for the blocks that have work.
func (s *shard) executeBlocks() {
	active, now := s.activeBlocks[:0], s.now
	if s.clock.BeginsSample() {
		now = neverTick // Every block is then due.
	}
	for index, all := 0, s.events; index < len(all); index++ {
		if events := &all[index]; events.earliestTimer <= now || events.hasPendingWork() {
			active = append(active, activeBlock{s.blocks[index], events})
		}
	}
	s.activeBlocks = active
	if s.sampleIndex%2 != 0 {
		slices.Reverse(active) // A sample starts with the blocks that the previous one left in the processor's cache.
	}
	for group := range slices.Chunk(active, blocksPerGroup) {
		s.advanceHosts(group)
		s.serveTraffic(group)
	}
}

// advanceHosts executes what precedes a tick's traffic.
func (s *shard) advanceHosts(blocks []activeBlock) {
	for _, b := range blocks {
		if b.events.earliestTimer <= s.now || b.events.totalsLanes != 0 {
			lanes := b.findDueTimers() | b.totalsLanes
			b.queueServices(lanes, lanes)
		}
	}
	s.executeServices((*service).prefetchHosts, (*service).advanceTimers)
}

// findDueTimers returns the lanes that need fireTimers, and sets earliestTimer for the others.
func (b *block) findDueTimers() (due vec.LaneSet) {
	earliest, now := neverTick, b.shard.now
	for lane, timer := range &b.nextTimers {
		if timer <= now {
			due |= 1 << lane
		} else {
			earliest = min(earliest, timer)
		}
	}
	b.earliestTimer = earliest
	return due
}

func (s *service) advanceTimers() {
	b := s.block
	if b.nextTimers[s.lane] <= s.shard.now {
		s.fireTimers()
	}
	if b.totalsLanes&s.bit != 0 {
		s.finishTotals()
		b.totalsLanes &^= s.bit
	}
}

// serveTraffic computes the tick's requests, and lets the services react to them.
func (s *shard) serveTraffic(blocks []activeBlock) {
	blocks[0].selectSample()
	blocks[0].prefetchTraffic()
	for index, b := range blocks {
		if index+2 < len(blocks) {
			blocks[index+2].prefetchHeader()
		}
		if index+1 < len(blocks) {
			blocks[index+1].selectSample()
			blocks[index+1].prefetchTraffic()
		}
		if b.calleeLanes != 0 {
			b.inheritEffects()
		}
		if b.previousBootLanes|b.bootLanes != 0 {
			b.applyBoots()
		}
		b.StartReloads(b.reloadLanes)
		if b.loadLanes != 0 {
			b.updateLoads()
		}
		for lane := range b.BurstingLanes.All() {
			b.services[lane].drawBursts()
		}
		var crossings []traffic.HostID
		b.changes, crossings = b.Serve(&s.clock, b.sample)
		for _, host := range crossings {
			b.services[host.Lane].probeHost(int(host.Slot))
		}
		if b.delayedLanes != 0 {
			b.delaySignals()
		}
		b.changes.Load |= b.routeLanes
		b.calleeLanes |= b.routeLanes
		b.touchedLanes |= b.changes.Due | b.watchedLanes
		lanes := b.probeLanes | b.changes.Load | b.changes.Health | b.overloadedLanes | b.touchedLanes
		b.routeLanes, b.reloadLanes, b.changingLanes = 0, 0, lanes|b.changes.Unsteady
		if lanes != 0 {
			b.queueServices(lanes, b.touchedLanes|b.probeLanes|b.overloadedLanes)
		}
	}
	s.executeServices((*service).prefetchReactions, (*service).reactToTraffic)
}

// selectSample makes the shard's current sample that of the block.
func (b *block) selectSample() {
	if index := b.shard.sampleIndex; index != b.sampleIndex {
		b.sampleIndex, b.sample = index, b.telemetry.selectSample(int(index), &b.Block)
	}
}

// applyBoots sets the demand of the booting callers, which lasts for one tick.
func (b *block) applyBoots() {
	for lane := range (b.previousBootLanes | b.bootLanes).All() {
		b.BootDemand[lane], b.bootDemands[lane] = vec.Float(b.bootDemands[lane]), 0
		b.MarkChanged(1 << lane)
	}
	b.previousBootLanes, b.bootLanes = b.bootLanes, 0
}

// reactToTraffic probes the hosts, publishes the values that changed, and calls the controllers.
func (s *service) reactToTraffic() {
	b := s.block
	if b.probeLanes&s.bit != 0 {
		s.probeHosts()
	}
	if b.changes.Load&s.bit != 0 {
		s.publishLoad()
	}
	if b.changes.Health&s.bit != 0 {
		s.publishHealth()
	}
	if (b.changes.Health|b.overloadedLanes)&s.bit != 0 {
		s.recordOverload()
	}
	if b.touchedLanes&s.bit != 0 {
		s.startDecisions()
	}
}
