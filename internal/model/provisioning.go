package model

import (
	"math"
	"slices"

	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/sim"
)

// requestKind is an operation that a service asks of a zone.
type requestKind uint8

const (
	requestNone    requestKind = iota
	requestScaleUp             // needs a spare
	requestReplace             // needs a spare, and counts against platform.max_repairing
	requestReimage             // counts against platform.max_repairing
)

const (
	// maxZoneAttempts is the count of zones that a request for a machine tries before it waits.
	maxZoneAttempts = 3
	// provisionFailureProbability is the chance that a provisioned machine never comes up.
	provisionFailureProbability = fixed.One / 100
)

func (h *host) cancelRequest() {
	h.flags &^= flagRequestDue
	h.request, h.attempt, h.retryAt = requestNone, 0, 0
}

func (s *service) queueRequest(slot int, kind requestKind) {
	h := &s.hosts[slot]
	h.flags |= flagRequestDue
	h.request, h.retryAt = kind, 0
	s.step.requestingSlots = append(s.step.requestingSlots, slot)
	s.markHostChanged(slot)
}

// sendRequests is the last change to hosts in a tick, and the replies are handled first in the next
// tick. So a reply always finds its request unchanged, and needs no identifier.
func (s *service) sendRequests() {
	if len(s.step.requestingSlots) == 0 {
		return
	}
	hasPlatformChange := s.run.platformPlan != &s.run.platform.basePlan
	slices.Sort(s.step.requestingSlots)
	for _, slot := range s.step.requestingSlots {
		if slot >= len(s.hosts) || !s.hosts[slot].has(flagRequestDue) {
			continue
		}
		h := &s.hosts[slot]
		h.flags &^= flagRequestDue
		payload := sim.Payload{int64(slot), int64(h.request)}
		if hasPlatformChange {
			payload[2] = int64(max(h.getVersion(), s.staging.imageVersion))
		}
		s.step.ctx.Send(s.run.getZoneLP(s.chooseZone(slot)), controlDelay, messageRequest, payload)
	}
}

// chooseZone returns the zone to ask: first the slot's own, then others from a random start.
func (s *service) chooseZone(slot int) int {
	h, zone, zoneCount := &s.hosts[slot], int(s.prepared.getSlot(slot).zone), len(s.run.zones)
	if h.request == requestReimage {
		return s.getZone(slot)
	}
	if h.attempt == 0 {
		return zone
	}
	start := int(s.random.drawFraction(slot, purposeZoneChoice, s.step.now-tick(h.attempt)))
	return (zone + 1 + (start+int(h.attempt))%(zoneCount-1)) % zoneCount
}

func (s *service) receiveDenial(slot int, timeout tick, mayTryOtherZone bool) {
	h := &s.hosts[slot]
	if mayTryOtherZone && int(h.attempt)+1 < min(len(s.run.zones), maxZoneAttempts) {
		h.attempt++
		s.queueRequest(slot, h.request)
		return
	}
	h.attempt, h.retryAt = 0, timeout
	s.markHostChanged(slot)
}

func (s *service) receiveGrant(slot, zone int, completion tick) {
	h, now := &s.hosts[slot], s.step.now
	if h.request == requestReimage {
		*h = host{
			phase: phaseReimaging, flags: h.flags & flagUnlisted, request: requestReimage, zoneOffset: h.zoneOffset,
			deadline: completion, reimages: min(h.reimages, math.MaxUint8-1) + 1, lastRepairAt: now,
		}
	} else {
		s.releaseMachine(slot, s.getRefurbishedTick())
		zoneCount := len(s.run.zones)
		zoneOffset := (zone - int(s.prepared.getSlot(slot).zone) + zoneCount) % zoneCount
		*h = host{phase: phaseProvisioning, request: h.request, zoneOffset: uint16(zoneOffset), deadline: completion}
	}
	h.setVersion(s.staging.imageVersion)
	s.markHostChanged(slot)
}

// getRefurbishedTick returns when a machine that is discarded as faulty now is a spare again.
func (s *service) getRefurbishedTick() tick {
	return s.step.now + ceilTicks(s.getImageConfig().Platform.ReimageTime)
}

// releaseMachine returns a slot's machine, if it has one, to its zone's spare pool at the given
// tick, or when a lost machine is reachable again.
func (s *service) releaseMachine(slot int, availableAt tick) {
	h := &s.hosts[slot]
	if h.phase == phaseLost || h.phase == phaseReimaging {
		availableAt = max(availableAt, h.deadline)
	}
	if h.hasMachine() && availableAt < s.run.tickCount {
		s.step.ctx.Send(s.run.getZoneLP(s.getZone(slot)), controlDelay, messageRelease, sim.Payload{int64(availableAt)})
	}
}

// abandonProvisioning gives up the machine that is being installed and asks for another.
func (s *service) abandonProvisioning(slot int, availableAt tick) {
	s.releaseMachine(slot, availableAt)
	s.countActivity(RecordRequestFailed, ReasonNone)
	kind := s.hosts[slot].request
	s.hosts[slot] = host{phase: phaseRequested}
	s.queueRequest(slot, kind)
}

func (s *service) finishProvisioning(slot int) {
	if s.random.drawFraction(slot, purposeProvisionFailure, s.step.now) < provisionFailureProbability {
		s.abandonProvisioning(slot, s.getRefurbishedTick())
		return
	}
	s.hosts[slot].cancelRequest()
	s.countActivity(RecordHostsStarted, ReasonNone)
	s.startProcess(slot)
	s.addMember(slot)
}
