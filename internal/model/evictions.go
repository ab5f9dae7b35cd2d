package model

import "github.com/kobaltline/twin/api/spec"

// The functions of this file are a service's side of the shared machines.

// evictionState is a service's part in the drains of its machines.
type evictionState struct {
	// hasDrainingHosts is true if some host may have one of drainFlags.
	hasDrainingHosts bool
	// isProtected is the value of the latest messageProtection.
	isProtected bool
}

const drainFlags = flagMachineRemoving | flagMachineDraining

// acceptsReply reports whether a pool's reply has an instance to act on. An earlier notice of the tick may have ended it.
func (s *service) acceptsReply(m *message) bool {
	if m.kind > messageNotice {
		return true
	}
	if int(m.first) >= len(s.hosts) {
		return false
	}
	h := &s.hosts[m.first]
	return m.kind == messageNotice && h.hasMachine() || m.kind != messageNotice && h.phase == phaseRequested
}

func (s *service) receiveNotice(slot int, received notice, lostUntil tick) {
	h := &s.hosts[slot]
	switch received {
	case noticeLoss:
		s.recordActivity(slot, RecordFault, ReasonNone)
		s.loseHost(slot, lostUntil)
	case noticeRemoval:
		h.flags, s.hasDrainingHosts = h.flags|flagMachineRemoving, true
	case noticeReimage:
		h.flags, s.hasDrainingHosts = h.flags|flagMachineDraining, true
	case noticeCancel:
		h.flags &^= drainFlags
	case noticeBlocked:
		s.recordActivity(slot, RecordDrainBlocked, ReasonNone)
	case noticeForced:
		s.evictHost(slot, RecordEviction, ReasonDrainTimeout)
	}
	s.updateHost(slot)
}

// followDrains precedes sendRequests in a fleet with machines.
func (s *service) followDrains() {
	config, presentCount := s.getImageConfig(), s.counts[classPresent]
	limit := int32((config.DisruptionBudget*spec.Ratio(presentCount) + spec.One - 1) / spec.One)
	isProtected := config.DisruptionBudget == 0
	if config.MinAvailable > 0 {
		limit = min(limit, int32(max(int(presentCount)-config.MinAvailable, 0)))
		isProtected = limit == 0
	}
	if isProtected != s.isProtected {
		s.isProtected = isProtected
		s.sendToPlatform(messageProtection, 0, encodeBool(isProtected), 0)
	}
	if s.hasDrainingHosts {
		s.evictDrainingHosts(limit)
	}
}

// isAvailable reports whether a host passes its probes and its callers list it.
func (h *host) isAvailable() bool { return h.has(flagAdmitted) && !h.has(flagUnlisted) }

// evictDrainingHosts evicts hosts while at most limit are unavailable afterwards, as Kubernetes' eviction API does. So
// hosts that keep crashing block their own drains. One that has not started needs no budget.
func (s *service) evictDrainingHosts(limit int32) {
	unavailableCount := s.counts[classPresent]
	for slot := range s.hosts {
		unavailableCount -= encodeBool(s.hosts[slot].isAvailable())
	}
	s.hasDrainingHosts = false
	for slot := range s.hosts {
		h := &s.hosts[slot]
		if !h.has(drainFlags) {
			continue
		}
		nextCount := unavailableCount + encodeBool(h.isAvailable())
		if nextCount > limit && h.phase != phaseProvisioning {
			s.hasDrainingHosts = true
			continue
		}
		unavailableCount = nextCount
		if h.has(flagMachineRemoving) {
			s.evictHost(slot, RecordConsolidation, ReasonConsolidation)
		} else {
			s.evictHost(slot, RecordEviction, ReasonMachineReimage)
		}
		s.updateHost(slot)
	}
}

// evictHost ends an instance as a scale-down does, and requests another for its slot.
func (s *service) evictHost(slot int, kind RecordKind, reason Reason) {
	activity := s.recordActivity(slot, kind, reason)
	activity.ready, activity.total = s.counts[classReady], s.counts[classPresent]
	s.removeMember(slot)
	s.rescheduleHost(slot, requestScaleUp)
}

// repairInstance replaces an instance at once. For a reimage, its machine also awaits a drain.
func (s *service) repairInstance(slot int, isReimage bool) {
	if isReimage {
		s.sendToPlatform(messageInstanceRelease, 0, int32(slot), releaseFaulty)
	}
	s.rescheduleHost(slot, requestReplace)
}

func (s *service) rescheduleHost(slot int, kind requestKind) {
	s.endProcess(slot, phaseAbsent, 0)
	s.hosts[slot] = host{phase: phaseRequested, flags: flagRequestDue, request: kind, homeZone: s.hosts[slot].homeZone}
	s.controllers[instanceRepair].hasChange = true
}
