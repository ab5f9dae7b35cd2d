package model

import "slices"

// census summarizes a service's hosts. It is recomputed only after a host changed, so a step of a
// stable service does not depend on the service's size.
type census struct {
	isStale bool
	// isUniform is true if every backend is a warm process with uniformCosts.
	isUniform bool
	// isTruncated is true if max_backends excludes a host.
	isTruncated  bool
	uniformCosts cpuCosts
	nextTimer    tick

	// ready, unready and pending are the autoscaler's counts.
	ready, unready, pending int32
	machines, updated       int32
	requested, repairing    int32
	// failing counts the hosts that repair observes, and failingRunning live processes that fail probes.
	failing, failingRunning int32
	reloading               int32
	// live counts the backends with a running process, and warming those that are not yet warm.
	live, warming               int32
	readyCapacity, liveCapacity int64

	// backends lists the hosts that receive traffic, by slot.
	backends []backend
	// liveByConfig splits live by the index of the config.
	liveByConfig []int32
	// overloadedSlots lists the backends whose probes time out in this tick. serveTraffic sets it.
	overloadedSlots []int32
}

// backend is the part of a host that the load formula reads.
type backend struct {
	slot, capacity      int32
	warmAt              tick
	config              uint8
	isLive, isReloading bool
}

func (s *service) refreshCensus() {
	if s.census.isStale {
		s.countHosts()
	}
}

func (s *service) countHosts() {
	c := &s.census
	*c = census{
		nextTimer: neverTick, backends: c.backends[:0], overloadedSlots: c.overloadedSlots,
		liveByConfig: append(c.liveByConfig[:0], make([]int32, len(s.epoch.configs))...),
	}
	var total, probed, admitted int32
	for slot := range s.hosts {
		h := &s.hosts[slot]
		if h.phase == phaseAbsent {
			continue
		}
		total++
		probed += int32(encodeBool(h.isProbed()))
		admitted += int32(encodeBool(h.has(flagAdmitted)))
		c.updated += int32(encodeBool(h.has(flagUpdated)))
		c.reloading += int32(encodeBool(h.has(flagReloading)))
		if h.mayHaveTimer() || h.request != requestNone {
			c.countUnstableHost(h, s.getConfig(slot))
		}
	}
	c.machines = total - c.requested
	s.listBackends(2*admitted < probed)
	c.unready = total - c.ready - c.pending
	s.checkUniformity()
}

func (c *census) countUnstableHost(h *host, config *hostConfig) {
	c.nextTimer = min(c.nextTimer, h.getNextTimer(config))
	switch {
	case h.request == requestScaleUp:
		c.pending++
	case h.request != requestNone:
		c.repairing++
	case h.has(flagProbeFailed):
		c.failing++
	}
	switch {
	case h.phase == phaseRequested:
		c.requested++
	case h.phase == phaseRunning && h.failure != ReasonNone:
		c.failingRunning++
	}
}

// listBackends selects the hosts that receive traffic. A load balancer that fails open also uses
// the ejected hosts that accept connections.
func (s *service) listBackends(failsOpen bool) {
	c := &s.census
	limit := s.getMajorityConfig().MaxBackends
	if limit == 0 {
		limit = len(s.hosts)
	}
	backends, count := slices.Grow(c.backends, len(s.hosts))[:len(s.hosts)], 0
	for slot := range s.hosts {
		h := &s.hosts[slot]
		isLive := h.phase == phaseRunning
		if !h.has(flagAdmitted) && (!failsOpen || !isLive) {
			continue
		}
		capacity := s.prepared.getSlot(slot).capacity
		if isLive {
			c.ready++
			c.readyCapacity += int64(capacity)
		}
		if h.has(flagUnlisted) {
			continue
		}
		if c.isTruncated = count == limit; c.isTruncated {
			continue
		}
		// Copying a composite literal instead stalls on store forwarding.
		listed, config := &backends[count], s.getConfigIndex(slot, s.epoch)
		listed.slot, listed.capacity, listed.warmAt = int32(slot), capacity, h.warmAt
		listed.config, listed.isLive, listed.isReloading = uint8(config), isLive, h.has(flagReloading)
		if count++; isLive {
			c.live++
			c.liveByConfig[config]++
			c.liveCapacity += int64(capacity)
			c.warming += int32(encodeBool(h.warmAt != 0))
		}
	}
	c.backends = backends[:count]
}

func (s *service) checkUniformity() {
	c := &s.census
	c.isUniform = c.live > 0 && int(c.live) == len(c.backends) && c.warming == 0 && c.reloading == 0
	isFirst := true
	for index, count := range c.liveByConfig {
		if count > 0 {
			costs := s.epoch.configs[index].cpuCosts
			c.isUniform = c.isUniform && (isFirst || costs == c.uniformCosts)
			c.uniformCosts, isFirst = costs, false
		}
	}
}

// getMajorityConfig returns the service-wide config of the version that most hosts have.
func (s *service) getMajorityConfig() *hostConfig {
	return s.epoch.getServiceConfig(configVersion(encodeBool(2*s.census.updated > s.census.machines)))
}
