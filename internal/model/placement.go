package model

import (
	"math"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model/vec"
	"github.com/kobaltline/twin/internal/sim"
)

const (
	// maxMachineProbeCount is the length of an instance's hash sequence. A quarter of a pool's positions are recorded machines.
	maxMachineProbeCount = 256
	// An instance avoids the machines of its own service for antiAffinityProbeCount probes, unless that has more slots than maxAntiAffinitySlotCount.
	antiAffinityProbeCount, maxAntiAffinitySlotCount = 64, 32
)

// placement is where the instance in a slot is. It is 0 for an empty slot, positive on a machine, and negative while pending.
type placement int32

func placeOnMachine(zone, position int) placement {
	return placement(1 + position*snapshot.MaxPoolCount + zone)
}

func placeInQueue(zone int, since tick) placement { return -placeOnMachine(zone, int(since)) }

// split returns the pool, and the position of the machine or the tick of the request.
func (p placement) split() (zone, value int) {
	encoded := uint32(max(p, -p) - 1)
	return int(encoded % snapshot.MaxPoolCount), int(encoded / snapshot.MaxPoolCount)
}

// pendingInstance is a request that waits in a pool's queue.
type pendingInstance struct {
	request message
	since   tick
}

// chargeRule gives what the instances of a service count against a pool. In a large pool their sum is a multiple of one
// machine, rounded without bias, so most instances change no shared counter.
type chargeRule struct {
	request spec.Ratio
	// unit is 0 if charges are exact. Otherwise offset is added to the sum before that is rounded down.
	unit, offset spec.Ratio
}

func (p *platform) getChargeRule(service int32, zone int) chargeRule {
	recorded, rule := &p.layout.pools[zone], chargeRule{request: p.layout.requests[service]}
	if len(recorded.machines) >= minRoundedMachineCount {
		rule.unit = recorded.machineSize
		rule.offset = spec.Ratio(p.getRandomSource(service).drawIndex(zone, purposeCharge, 0, int(rule.unit)))
	}
	return rule
}

// computeAddedCharge returns the charge of the instance that follows count others.
func (r chargeRule) computeAddedCharge(count int32) spec.Ratio {
	if r.unit == 0 {
		return r.request
	}
	sum := (spec.Ratio(count)*r.request+r.offset)%r.unit + r.request
	if sum < r.unit {
		return 0
	}
	return sum - sum%r.unit
}

func (p *platform) getInstanceCounts(service int32, zone int) *instanceCounts {
	return &p.instanceCounts[int(service)*len(p.poolStates)+zone]
}

// setPlacement moves the instance in a slot, and updates the counts and the charges. It returns the changes to those.
func (p *platform) setPlacement(service, slot int32, next placement) (placedCharge, totalCharge spec.Ratio) {
	placements := &p.placements[service]
	if missingCount := int(slot) + 1 - len(*placements); missingCount > 0 {
		*placements = append(*placements, make([]placement, missingCount)...)
	}
	freedPlaced, freedTotal := p.countInstance(service, (*placements)[slot], -1)
	placedCharge, totalCharge = p.countInstance(service, next, 1)
	(*placements)[slot] = next
	p.addResident(service, slot)
	return placedCharge - freedPlaced, totalCharge - freedTotal
}

// countInstance takes a delta of 1 or -1, and returns the charges of the instance.
func (p *platform) countInstance(service int32, at placement, delta int32) (placedCharge, totalCharge spec.Ratio) {
	if at == 0 {
		return 0, 0
	}
	zone, position := at.split()
	state, counts, rule := &p.poolStates[zone], p.getInstanceCounts(service, zone), p.getChargeRule(service, zone)
	totalCharge = rule.computeAddedCharge(counts.total + min(delta, 0))
	state.totalCharge += spec.Ratio(delta) * totalCharge
	if at > 0 {
		placedCharge = totalCharge
		if counts.placed != counts.total {
			placedCharge = rule.computeAddedCharge(counts.placed + min(delta, 0))
		}
		state.placedCharge += spec.Ratio(delta) * placedCharge
		counts.placed += delta
		state.machines[position].instanceCount += delta
	}
	counts.total += delta
	return placedCharge, totalCharge
}

// prefetchInstances starts to load what the messages of a tick read of their services, which a large fleet has in no cache.
func (p *platform) prefetchInstances() {
	for index := range p.inbox {
		if service := int(p.inbox[index].service); index == 0 || int32(service) != p.inbox[index-1].service {
			vec.Prefetch(p.placements[service : service+1])
			vec.Prefetch(p.instanceCounts[service*len(p.poolStates):][:len(p.poolStates)])
			vec.Prefetch(p.layout.requests[service : service+1])
		}
	}
	for _, m := range p.inbox {
		if own := p.placements[m.service]; m.kind != messagePushRequest && int(m.first) < len(own) && m.first >= 0 {
			vec.Prefetch(own[m.first : m.first+1])
		}
	}
}

// receiveReleases empties the slots that services give up. A request gives up its slot's previous instance too.
func (p *platform) receiveReleases(config *spec.PlatformConfig) {
	p.selectFreedMachines()
	for _, m := range p.inbox {
		if m.kind == messageProtection {
			p.isProtected[m.service] = m.first != 0
		}
		if m.kind != messageRequest && m.kind != messageInstanceRelease || int(m.first) >= len(p.placements[m.service]) {
			continue
		}
		previous, kind := p.placements[m.service][m.first], operationRelease
		if previous == 0 {
			continue
		}
		if m.kind == messageInstanceRelease && m.second == releaseFaulty {
			kind = operationFaultyRelease
		}
		placedCharge, totalCharge := p.setPlacement(m.service, m.first, 0)
		p.recordOperation(kind, m.service, 0, previous, -placedCharge, totalCharge)
		if previous > 0 {
			zone, position := previous.split()
			p.leaveMachine(zone, position, kind == operationFaultyRelease, config)
		}
	}
}

// leaveMachine follows the release of an instance from its machine.
func (p *platform) leaveMachine(zone, position int, isFaulty bool, config *spec.PlatformConfig) {
	state := &p.poolStates[zone]
	if isFaulty {
		faulty := state.machines[position]
		faulty.needsReimage[causeRepair] = true
		state.setMachine(position, faulty)
	}
	if state.waveSet.contains(position) {
		p.finishDrain(zone, position, config)
	}
}

// fitsMachine reports whether the request of a service fits on the largest machine of a pool.
func (p *platform) fitsMachine(service int32, zone int) bool {
	return p.layout.requests[service] <= p.layout.pools[zone].maxMachineSize
}

// computeNeededCharge returns what a service's next instance in a pool would add to its placed charge. If that fits in any case
// and no trace needs it, it returns 0.
func (p *platform) computeNeededCharge(service int32, zone int) spec.Ratio {
	// Rounding adds less than one machine to a charge.
	if state := &p.poolStates[zone]; p.recordedTrace == nil && state.hasCapacity(p.layout.requests[service]+p.layout.pools[zone].machineSize) {
		return 0
	}
	return p.getChargeRule(service, zone).computeAddedCharge(p.getInstanceCounts(service, zone).placed)
}

func (p *pool) hasCapacity(charge spec.Ratio) bool {
	return p.machineCounts[groupReady] > 0 && charge <= p.capacity-p.placedCharge
}

// decidePendingInstance takes the needed charge of the first instance in the queue.
func (p *pool) decidePendingInstance(charge spec.Ratio, hasExpired bool) operationKind {
	switch {
	case p.hasCapacity(charge):
		return operationServed
	case hasExpired:
		return operationTimeout
	}
	return operationBlocked
}

// decideRequest takes the needed charge of a request.
func (p *pool) decideRequest(charge spec.Ratio) operationKind {
	switch {
	case len(p.queue) == 0 && p.hasCapacity(charge):
		return operationGrant
	case p.isDegraded():
		return operationDegradedRefusal
	}
	return operationRefusal
}

// servePendingInstances places a pool's pending instances in order, until one does not fit. The others time out after
// platform.request_timeout, so that they try other pools again.
func (p *platform) servePendingInstances(zone int) {
	state, timeout := &p.poolStates[zone], ceilTicks(p.getDistributorConfig().RequestTimeout)
	for ; len(state.queue) > 0; state.queue = state.queue[1:] {
		pending := &state.queue[0]
		if hasExpired := p.now >= pending.since+timeout; p.isReplayed(pending.request.service) {
			if !p.replayPendingInstance(pending.request.service, zone, hasExpired) {
				return
			}
		} else if !p.servePendingInstance(pending, zone, hasExpired) {
			return
		}
	}
}

func (p *platform) servePendingInstance(pending *pendingInstance, zone int, hasExpired bool) (hasLeftQueue bool) {
	request, at, kind := &pending.request, placeInQueue(zone, pending.since), operationObsolete
	var charge, totalCharge spec.Ratio
	if p.placements[request.service][request.first] == at {
		charge = p.computeNeededCharge(request.service, zone)
		kind = p.poolStates[zone].decidePendingInstance(charge, hasExpired)
	}
	switch kind {
	case operationServed:
		at, totalCharge = p.grantInstance(request, zone, true)
	case operationTimeout:
		_, totalCharge = p.setPlacement(request.service, request.first, 0)
		p.addReply(message{request.service, messageDenial, uint16(zone) << 1, request.first, int32(p.now + 1)})
	default:
	}
	p.recordOperation(kind, request.service, 0, at, charge, totalCharge)
	return kind != operationBlocked
}

// placeRequestedInstances serves a tick's requests in the order of sortRequests.
func (p *platform) placeRequestedInstances() {
	p.requests = p.requests[:0]
	for index := range p.inbox {
		if m := &p.inbox[index]; m.kind == messageRequest {
			priority := p.getRandomSource(m.service).drawFraction(int(m.first), purposeQueueOrder, p.now)
			p.requests = append(p.requests, uint64(priority)<<32|uint64(index))
		}
	}
	p.sortRequests()
	for _, request := range p.requests {
		m, priority := &p.inbox[uint32(request)], uint32(request>>32)
		p.replayRequests(priority, m.service)
		p.placeInstance(m, priority)
	}
	p.replayRequests(math.MaxUint32, 0)
}

// placeInstance tries the requested pool and two others. Without capacity, the instance waits in the first that can grow.
func (p *platform) placeInstance(request *message, priority uint32) {
	const noPool = -1
	poolCount, queueZone := len(p.poolStates), noPool
	start := 0
	for attempt := range min(poolCount, maxZoneAttempts) {
		zone := int(request.index)
		if attempt == 1 {
			start = p.getRandomSource(request.service).drawIndex(int(request.first), purposeZoneChoice, p.now, poolCount-1)
		}
		if attempt > 0 {
			zone = (zone + 1 + (start+attempt)%(poolCount-1)) % poolCount
		}
		if !p.fitsMachine(request.service, zone) {
			continue
		}
		var charge spec.Ratio // A queue refuses any charge. If a replay has none, a charge of 0 is refused only if all others are.
		if len(p.poolStates[zone].queue) == 0 {
			charge = p.computeNeededCharge(request.service, zone)
		}
		kind := p.poolStates[zone].decideRequest(charge)
		if kind == operationGrant {
			at, totalCharge := p.grantInstance(request, zone, false)
			p.recordOperation(kind, request.service, priority, at, charge, totalCharge)
			return
		}
		p.recordOperation(kind, request.service, priority, placeOnMachine(zone, 0), charge, 0)
		if queueZone == noPool || p.poolStates[queueZone].isDegraded() && kind == operationRefusal {
			queueZone = zone
		}
	}
	if queueZone == noPool {
		timeout := p.now + ceilTicks(p.getDistributorConfig().RequestTimeout)
		p.addReply(message{request.service, messageDenial, request.index << 1, request.first, int32(timeout)})
		return
	}
	_, totalCharge := p.setPlacement(request.service, request.first, placeInQueue(queueZone, p.now))
	p.recordOperation(operationEnqueue, request.service, priority, placeInQueue(queueZone, p.now), 0, totalCharge)
	p.poolStates[queueZone].queue = append(p.poolStates[queueZone].queue, pendingInstance{*request, p.now})
	p.addReply(message{request.service, messagePending, uint16(queueZone), request.first, 0})
}

// isDegraded reports whether over a third of the pool is lost, so that launches are unlikely to succeed.
func (p *pool) isDegraded() bool { return 3*p.machineCounts[groupUnreachable] > p.countMachines() }

// grantInstance returns the instance's placement, and the change to the pool's total charge.
func (p *platform) grantInstance(request *message, zone int, hasWaited bool) (at placement, totalCharge spec.Ratio) {
	at = placeOnMachine(zone, p.selectMachine(request, zone, hasWaited))
	if _, totalCharge = p.setPlacement(request.service, request.first, at); !p.answersService(request.service) {
		return at, totalCharge
	}
	granted := message{request.service, messageGrant, uint16(zone), request.first, 0}
	duration := multiplyDuration(p.getConfig(request.second&requestHasChange != 0).ProvisionTime, p.getSlowdown(&granted))
	granted.second = int32(min(p.now+p.getRandomSource(request.service).drawDuration(int(request.first), purposePlatformTime, p.now, duration, durationSpread), neverTick))
	p.replies = append(p.replies, granted)
	return at, totalCharge
}

// selectMachine returns the first ready position of the instance's hash sequence. An instance that has waited gets one
// of the machines for which it waited. The pool must have a ready machine.
func (p *platform) selectMachine(request *message, zone int, hasWaited bool) int {
	state, own := &p.poolStates[zone], p.placements[request.service]
	random := randomSource(sim.Seed(p.getRandomSource(request.service)).Derive(uint64(request.first)))
	position := 0
	for probe := range maxMachineProbeCount {
		if hasWaited && len(state.arrivals) > 0 {
			position = int(state.arrivals[random.drawConsistentIndex(probe, p.now, len(state.arrivals))])
		} else {
			position = random.drawIndex(probe, purposeMachine, p.now, p.layout.pools[zone].countPositions())
		}
		if state.readySet.contains(position) &&
			(probe >= antiAffinityProbeCount || len(own) > maxAntiAffinitySlotCount || !slices.Contains(own, placeOnMachine(zone, position))) {
			return position
		}
	}
	for position %= len(state.machines); !state.readySet.contains(position); {
		position = (position + 1) % len(state.machines)
	}
	return position
}

// drawIndex returns a uniformly distributed value in [0, count).
func (r randomSource) drawIndex(slot int, use purpose, now tick, count int) int {
	return int(sim.Seed(r).DrawBelow(uint64(slot), uint64(use), now.toTime(), int64(count)))
}

// drawConsistentIndex is drawIndex by jump consistent hashing: a count that is higher by 1 changes one in count results.
func (r randomSource) drawConsistentIndex(slot int, now tick, count int) (index int) {
	jumps := randomSource(sim.Seed(r).Derive(uint64(slot)))
	for next := 0; next < count; {
		index = next
		next = (index + 1) * int(fixed.One) / (int(jumps.drawFraction(index, purposeMachine, now)) + 1)
	}
	return index
}
