package traffic

import (
	"unsafe"

	"github.com/kobaltline/twin/internal/model/vec"
)

// Changes lists the lanes that need the caller's attention after a tick.
type Changes struct {
	// Health is set if the result of GetHealth may have changed, and Load if OutgoingLoad did.
	Health, Load vec.LaneSet
	// Due is set if a wake condition of Metrics holds.
	Due vec.LaneSet
	// Unsteady is empty if Serve would report no lane in the remaining ticks of the sample, as long as the block is not
	// modified. The caller may omit those calls; only Signal is then out of date.
	Unsteady vec.LaneSet
}

// Serve computes one tick. The Weights of b.Hosts must belong to sample. crossings lists the hosts whose IsOverloaded
// changed, until the next call with the block's Workspace.
func (b *Block) Serve(clock *Clock, sample *Sample) (changes Changes, crossings []HostID) {
	b.workspace.crossings = b.workspace.crossings[:0]
	if b.unhealthyLanes != 0 {
		b.prefetchCalls()
	}
	if b.accumulatedTicks < clock.now {
		kernels.accumulateMetrics(b, clock.now)
	}
	if b.hasNewInputs {
		type memory = [unsafe.Sizeof(Disturbances{})]byte // compares faster than numbers
		b.isDisturbed = *(*memory)(unsafe.Pointer(&b.Disturbances)) != *(*memory)(unsafe.Pointer(noDisturbances))
		b.hasNewInputs = false
	}
	if b.staleLanes != 0 {
		kernels.deriveVariation(b, b.staleLanes)
	}
	if clock.beginsSample {
		kernels.readMeanWeights(b, sample)
		b.staleLanes = b.activeLanes
	}
	if b.WarmingLanes != 0 {
		b.staleLanes |= b.WarmingLanes
		b.warmHosts()
	}
	if b.staleLanes != 0 {
		b.weighHosts(b.staleLanes)
	}
	b.queueLanes |= b.staleLanes
	lanes := b.queueLanes | b.changedLanes
	if b.unsettledLanes != 0 {
		lanes |= b.updateRetryLoads(b.unsettledLanes)
	}
	b.staleLanes, b.changedLanes = 0, 0
	if lanes|b.reloadLanes != 0 {
		var loaded vec.LaneSet
		b.queueLanes |= b.reloadLanes
		changes.Health, loaded = b.settleRetries(sample, lanes|b.reloadLanes)
		reloaded := b.reloadLanes & (b.lossyLanes | b.slowLanes | b.burstyLanes)
		if lanes|reloaded != 0 {
			changes.Load = kernels.deriveOutputs(b, sample, lanes|reloaded) & b.activeLanes
		}
		if loaded != 0 {
			b.commitBacklogs(loaded)
		}
		b.queueLanes |= reloaded // The next tick must remove the reload from their sums.
	}
	var dueLater vec.LaneSet
	changes.Due, dueLater = kernels.deriveMetrics(b, sample, clock)
	b.reloadLanes = 0
	if b.burstyLanes != 0 {
		b.endBursts()
	}
	changes.Unsteady = dueLater | b.queueLanes | b.WarmingLanes | b.unsettledLanes | b.BurstingLanes | b.changedLanes
	return changes, b.workspace.crossings
}

// settleRetries alternates between the health that a load causes and the retries that this health causes, until they
// agree. It returns the lanes whose health changed, and those whose queues it computed.
func (b *Block) settleRetries(sample *Sample, lanes vec.LaneSet) (changed, loaded vec.LaneSet) {
	for iteration := 1; lanes != 0; iteration++ {
		loaded |= b.updateQueues(sample, lanes)
		if !b.isDisturbed && (b.lossyLanes|b.slowLanes|b.irregularLanes|b.failingLanes|b.unhealthyLanes)&lanes == 0 {
			break // The lanes had no errors, and have none now.
		}
		lanes &= kernels.deriveHealth(b, sample, lanes)
		changed |= lanes
		for lane := range lanes.All() {
			b.calls[lane].updateRetries(b.GetHealth(lane), b.workspace)
			b.retriedLanes.Assign(1<<lane, b.calls[lane].hasRetries())
		}
		b.unsettledLanes = lanes
		if lanes == 0 || iteration == maxRetryIterations {
			break
		}
		lanes = b.updateRetryLoads(lanes)
	}
	return changed, loaded
}

// updateRetryLoads returns the lanes whose RetryLoad changed.
func (b *Block) updateRetryLoads(lanes vec.LaneSet) (changed vec.LaneSet) {
	b.unsettledLanes = 0
	for lane := range lanes.All() {
		load := vec.Float(0)
		if b.retriedLanes.Contains(lane) {
			load = b.calls[lane].sumRetries()
		}
		if load != b.RetryLoad[lane] {
			b.RetryLoad[lane], b.isDisturbed, b.hasNewInputs = load, true, true
			changed |= 1 << lane
		}
	}
	return changed
}

// updateQueues brings lost and queueSums up to date with the load of lanes. It returns the lanes that it passed to loadHosts.
func (b *Block) updateQueues(sample *Sample, lanes vec.LaneSet) vec.LaneSet {
	changed, queued, lossy, slow := kernels.scaleLoad(b, sample, lanes)
	changed, b.queueLanes = changed|b.queueLanes, 0
	lossy, slow = lossy&lanes, (slow|b.backlogLanes|b.latencyLanes|b.otherMetricLanes)&lanes
	if lossy|slow|(b.lossyLanes|b.slowLanes)&lanes == 0 {
		return 0
	}
	for lane := range (b.lossyLanes & lanes &^ lossy).All() {
		b.lost[lane] = 0
	}
	if pending := lossy & (changed | ^b.lossyLanes); pending != 0 {
		b.sumLosses(pending)
	}
	loaded := slow & (queued | b.backlogLanes)
	for lane := range (b.loadedLanes & lanes &^ loaded).All() {
		for index := range b.queueSums.listColumns() {
			b.queueSums.listColumns()[index][lane] = 0
		}
	}
	pending := loaded & (changed | ^b.loadedLanes)
	if pending != 0 {
		b.loadHosts(pending)
		b.backlogLanes |= pending // commitBacklogs finds those that have one.
	}
	b.lossyLanes, b.slowLanes, b.loadedLanes = b.lossyLanes&^lanes|lossy, b.slowLanes&^lanes|slow, b.loadedLanes&^lanes|loaded
	return pending
}

// MeasureRecording completes a sample, so that a replay of it has no deviation. Every
// recorded slot must have a live host, and LiveCount must count those that have a weight.
func (b *Block) MeasureRecording(sample *Sample) {
	kernels.deriveVariation(b, b.activeLanes)
	b.weighHosts(b.activeLanes)
	for lane := range b.activeLanes.All() {
		sample.Demand[lane] = b.liveWeight[lane].Add(b.corrections.deadWeight[lane])
	}
	b.queueLanes, b.backlogLanes, b.latencyLanes = b.activeLanes, 0, b.activeLanes
	b.updateQueues(sample, b.activeLanes)
	for lane := range b.activeLanes.All() {
		inverseWeight := vec.Float(1).Div(sample.Demand[lane].Max(1))
		processing := computeMeanCost(b, lane, inverseWeight).Sub(1).Max(0).Mul(b.serviceTime[lane])
		sample.delay[lane] = b.queueSums.delay[lane].Mul(inverseWeight).Add(processing)
		if lost := b.lost[lane].Add(b.queueSums.rejected[lane]); lost > 0 {
			sample.loss[lane] = uint16(lost.Mul(inverseWeight).Mul(lossUnit)) + 1
		}
	}
}
