package model

import (
	"math"

	"github.com/kobaltline/twin/internal/base/fixed"
)

// requestKind is an operation that a service asks of a zone.
type requestKind uint8

const (
	requestNone    requestKind = iota
	requestScaleUp             // needs a spare
	requestReplace             // needs a spare, and counts against platform.max_repairing
	requestReimage             // counts against platform.max_repairing

	// requestHasChange accompanies the kind in a message if the platform.* keys of a staged change apply.
	requestHasChange = 1 << 8
)

const (
	// maxZoneAttempts is the count of zones that a request for a machine tries before it waits.
	maxZoneAttempts = 3
	// provisionFailureProbability is the chance that a provisioned machine never comes up.
	provisionFailureProbability = fixed.One / 100
)

func (h *host) queueRequest(kind requestKind) {
	h.flags |= flagRequestDue
	h.request, h.retryAt = kind, 0
}

func (h *host) cancelRequest() {
	h.flags &^= flagRequestDue
	h.request, h.attempt, h.retryAt = requestNone, 0, 0
}

// sendRequests is the last change to hosts in a tick, and the replies are handled first in the next tick. So a reply
// always finds its request unchanged, and needs no identifier.
func (s *service) sendRequests() {
	if s.counts[classRequestDue] == 0 {
		return
	}
	for _, slot := range s.listSlots(classRequestDue) {
		h := &s.hosts[slot]
		kind := int32(h.request)
		if s.shard.stagesPlatformChange && (s.getConfig(slot).key.layers.contains(changeLayer) || s.staging.imageLayers.contains(changeLayer)) {
			kind |= requestHasChange
		}
		s.sendToPlatform(messageRequest, s.chooseZone(slot), int32(slot), kind)
		h.flags &^= flagRequestDue
		s.summaries[slot].classes &^= 1 << classRequestDue
	}
	s.counts[classRequestDue] = 0
}

// chooseZone returns the zone to ask: first the slot's own, then others from a random start.
func (s *service) chooseZone(slot int) uint16 {
	h, zoneCount := &s.hosts[slot], uint32(s.shard.zoneCount)
	if h.request == requestReimage {
		return h.zone
	}
	if h.attempt == 0 {
		return h.homeZone
	}
	start := uint32(s.random.drawFraction(slot, purposeZoneChoice, s.shard.now-tick(h.attempt)))
	return uint16((uint32(h.homeZone) + 1 + (start+uint32(h.attempt))%(zoneCount-1)) % zoneCount)
}

// receiveDenial does the little of updateHost and expireTimer that it needs. In a shortage, most messages are denials.
func (s *service) receiveDenial(slot int, timeout tick, mayTryOtherZone bool) {
	h, summary := &s.hosts[slot], &s.summaries[slot]
	s.touch()
	if mayTryOtherZone && int(h.attempt)+1 < min(s.shard.zoneCount, maxZoneAttempts) {
		h.attempt++
		h.flags |= flagRequestDue
		s.counts[classRequestDue] += 1 - summary.classes.count(classRequestDue)
		summary.classes |= 1 << classRequestDue
		return
	}
	h.attempt, h.retryAt = 0, timeout
	summary.nextTimer, s.hostTimer = min(summary.nextTimer, timeout), min(s.hostTimer, timeout)
	if timeout <= s.shard.now {
		s.expireTimer()
	}
}

func (s *service) receiveGrant(slot int, zone uint16, completion tick) {
	h, variant := &s.hosts[slot], s.getConfig(slot).key.variant
	next := host{phase: phaseProvisioning, request: h.request, zone: zone, homeZone: h.homeZone, deadline: completion}
	if h.request == requestReimage {
		next.phase, next.flags = phaseReimaging, h.flags&flagUnlisted
		next.reimages, next.lastRepairAt = min(h.reimages, math.MaxUint8-1)+1, s.shard.now
	} else {
		s.releaseMachine(slot, s.getSpareReturnTick())
		if s.zoneVariants != nil {
			variant = s.selectNewVariant(slot, zone)
		}
	}
	s.endProcess(slot, phaseAbsent, 0)
	*h = next
	h.config = s.findConfig(variant, s.selectFaultLayers(slot, s.staging.imageLayers))
	s.updateHost(slot)
}

// selectNewVariant returns the variant of a slot's next machine. Scaling up into the slot of a live host adds that host.
func (s *service) selectNewVariant(slot int, zone uint16) int {
	if s.hosts[slot].request == requestScaleUp && slot < len(s.slots) && s.slots[slot].isLatest && s.slots[slot].zone == zone {
		return s.slotVariants[slot]
	}
	return s.zoneVariants[zone]
}

// getSpareReturnTick returns when a machine that is discarded as faulty now is a spare again.
func (s *service) getSpareReturnTick() tick {
	return s.shard.now + ceilTicks(s.getImageConfig().Platform.ReimageTime)
}

// releaseMachine returns a slot's machine, if it has one, to its zone's spare pool at the given tick, or when a lost
// machine is reachable again. A pool of shared machines needs no release, because the slot's next request implies it.
func (s *service) releaseMachine(slot int, availableAt tick) {
	h := &s.hosts[slot]
	if h.phase == phaseLost || h.phase == phaseReimaging {
		availableAt = max(availableAt, h.deadline)
	}
	if h.hasMachine() && !s.shard.hasMachines && availableAt < s.shard.tickCount {
		s.sendToPlatform(messageRelease, h.zone, int32(availableAt), 0)
	}
}

// abandonProvisioning gives up the machine that is being installed and asks for another.
func (s *service) abandonProvisioning(slot int, availableAt tick) {
	s.releaseMachine(slot, availableAt)
	s.recordActivity(slot, RecordRequestFailed, ReasonNone)
	h := &s.hosts[slot]
	*h = host{phase: phaseRequested, flags: flagRequestDue, request: h.request, homeZone: h.homeZone}
}

func (s *service) finishProvisioning(slot int) {
	if s.random.drawFraction(slot, purposeProvisionFailure, s.shard.now) < provisionFailureProbability {
		s.abandonProvisioning(slot, s.getSpareReturnTick())
		return
	}
	s.bootMachine(slot)
	s.addMember(slot)
}
