package model

import (
	"math/bits"
	"slices"

	"github.com/kobaltline/twin/internal/model/traffic"
	"github.com/kobaltline/twin/internal/model/vec"
)

// hostClass is a property of a host that hostTotals counts.
type hostClass uint8

const (
	classPresent hostClass = iota
	classRequested
	classRequestDue
	classProbed
	classAdmitted
	classUnlisted
	classChanged // its config has the change
	classRestartDue
	classRolling   // it has flagRolling
	classPending   // the autoscaler requested it, and it has not started
	classRepairing // it awaits or undergoes a reimage or a replacement
	classFailing   // repair observes it
	classReady     // it runs, and the load balancer would use it
	classSampled   // it runs and passes probes, and the autoscaler uses its CPU
	classEligible  // it is a backend unless max_backends excludes it
	classBackend   // it receives traffic
	classLive      // it is a backend with a running process
	classReloading
	classCount
)

// classSet has one bit for each hostClass.
type classSet uint32

const (
	allClasses     classSet = 1<<classCount - 1 // does not compile if the classes outgrow the type
	trafficClasses          = allClasses & (1<<classSampled | 1<<classBackend | 1<<classLive | 1<<classReloading)
)

func encodeClass(class hostClass, isMember bool) classSet {
	return classSet(encodeBool(isMember)) << class
}

// count returns 1 if class is in the set, and otherwise 0.
func (s classSet) count(class hostClass) int32 { return int32(s >> class & 1) }

// hostSummary is what one slot contributes to hostTotals. Scans over all slots read only this.
type hostSummary struct {
	classes                      classSet
	nextTimer                    tick
	config, capacity, probePhase uint16
}

// hostTotals summarizes a service's hosts. It changes with each host, so the cost of a tick depends little on their count.
type hostTotals struct {
	counts                         [classCount]int32
	readyCapacity, sampledCapacity int64
	// hostTimer is not later than any host's next timer.
	hostTimer tick
	// failsOpen is true if the load balancer also uses the ejected hosts that accept connections.
	failsOpen bool
}

func (c *hostTotals) countMachines() int32 { return c.counts[classPresent] - c.counts[classRequested] }

// countProvisioned leaves out the hosts that the autoscaler still awaits.
func (c *hostTotals) countProvisioned() int32 { return c.counts[classPresent] - c.counts[classPending] }

// slotMemory holds the unused part of the arrays from which the services of a shard take their slots.
type slotMemory struct {
	hosts     []host
	summaries []hostSummary
}

// estimateSlotCount returns a count that a service exceeds in few runs.
func estimateSlotCount(service *reference) int { return addSlotReserve(len(service.slots), 1) }

// addSlotReserve adds the slots that serviceCount services with slotCount recorded ones are likely to need.
func addSlotReserve(slotCount, serviceCount int) int { return slotCount + slotCount/4 + 2*serviceCount }

// cutCapacity removes count elements from unused, and returns them as an empty slice.
func cutCapacity[T any](unused *[]T, count int) (empty []T) {
	empty, *unused = (*unused)[:0:count], (*unused)[count:]
	return empty
}

// resizeSlots adds or removes empty slots at the end.
func (s *service) resizeSlots(count int) {
	if count == len(s.hosts) {
		return
	}
	added := max(count-len(s.hosts), 0)
	s.hosts, s.summaries = slices.Grow(s.hosts, added), slices.Grow(s.summaries, added)
	s.block.ResizeSlots(int(s.lane), count)
	for slot := len(s.hosts); slot < count; slot++ {
		s.hosts = append(s.hosts, host{})
		s.summaries = append(s.summaries, hostSummary{
			nextTimer: neverTick, capacity: s.slots[slot%len(s.slots)].capacity,
			probePhase: uint16(s.random.drawFraction(slot, purposeProbePhase, 0)),
		})
		s.block.SetProbePhase(int(s.lane), slot, s.summaries[slot].probePhase)
	}
	s.hosts, s.summaries = s.hosts[:count], s.summaries[:count]
}

// listSlots returns the slots of a class in ascending order. The result is valid until the next call.
func (s *service) listSlots(class hostClass) []int {
	slots := s.shard.slotBuffer[:0]
	for slot := 0; len(slots) < int(s.counts[class]); slot++ {
		if s.summaries[slot].classes&(1<<class) != 0 {
			slots = append(slots, slot)
		}
	}
	s.shard.slotBuffer = slots
	return slots
}

func (s *service) markTotalsChanged() {
	s.block.totalsLanes |= s.bit
	s.touch()
}

func (s *service) classifyHost(h *host, config *hostConfig) classSet {
	isRunning := h.phase == phaseRunning
	isUsable := h.has(flagAdmitted) || s.failsOpen && isRunning
	isBackend := isUsable && !h.has(flagUnlisted|flagExcluded)
	return encodeClass(classPresent, h.phase != phaseAbsent) |
		encodeClass(classRequested, h.phase == phaseRequested) |
		encodeClass(classRequestDue, h.has(flagRequestDue)) |
		encodeClass(classProbed, h.phase >= phaseLost) |
		encodeClass(classAdmitted, h.has(flagAdmitted)) |
		encodeClass(classUnlisted, h.has(flagUnlisted)) |
		encodeClass(classChanged, h.hasMachine() && config.key.layers.contains(changeLayer)) |
		encodeClass(classRestartDue, h.has(flagRestartDue)) |
		encodeClass(classRolling, h.has(flagRolling)) |
		encodeClass(classPending, h.request == requestScaleUp) |
		encodeClass(classRepairing, h.request > requestScaleUp) |
		encodeClass(classFailing, h.request == requestNone && h.has(flagProbeFailed)) |
		encodeClass(classReady, isUsable && isRunning) |
		encodeClass(classSampled, h.has(flagAdmitted) && isRunning && h.sampledAt == 0) |
		encodeClass(classEligible, isUsable && !h.has(flagUnlisted)) |
		encodeClass(classBackend, isBackend) |
		encodeClass(classLive, isBackend && isRunning) |
		encodeClass(classReloading, h.reloadEnd != 0)
}

// updateHost must follow every change to a host. It updates hostTotals, and the host's columns.
func (s *service) updateHost(slot int) {
	h, summary, config := &s.hosts[slot], &s.summaries[slot], s.getConfig(slot)
	summary.nextTimer = h.getNextTimer(config)
	s.hostTimer = min(s.hostTimer, summary.nextTimer)
	s.touch()
	for index := range s.watches {
		s.watches[index].markPending(slot)
	}
	previous, classes := summary.classes, s.classifyHost(h, config)
	for changed := previous ^ classes; changed != 0; changed &= changed - 1 {
		class := hostClass(bits.TrailingZeros32(uint32(changed)))
		s.counts[class] += 2*classes.count(class) - 1
	}
	summary.classes = classes
	if (previous^classes)&(1<<classPresent|1<<classPending|1<<classRepairing) != 0 && s.shard.decider.controllers.Repair.IsProcess() {
		s.controllers[instanceRepair].hasChange = true
	}
	if (previous^classes)&^(1<<classRequestDue|1<<classRestartDue) == 0 && summary.config == h.config {
		return
	}
	s.block.totalsLanes |= s.bit
	s.readyCapacity += int64(summary.capacity) * int64(classes.count(classReady)-previous.count(classReady))
	s.sampledCapacity += int64(summary.capacity) * int64(classes.count(classSampled)-previous.count(classSampled))
	if (previous^classes)&trafficClasses == 0 && summary.config == h.config {
		return
	}
	if s.liveByConfig != nil {
		s.liveByConfig[summary.config] -= previous.count(classLive)
		s.liveByConfig[h.config] += classes.count(classLive)
	}
	summary.config = h.config
	s.updateColumns(slot, summary, config)
}

func (s *service) updateColumns(slot int, summary *hostSummary, config *hostConfig) {
	classes, cost := summary.classes, config.cost.Mul(s.costFactor)
	if classes.count(classReloading) != 0 {
		cost = cost.Mul(config.reloadFactor)
	}
	liveCapacity := summary.capacity * uint16(classes.count(classLive))
	s.block.SetHost(int(s.lane), slot, traffic.Host{
		BackendCapacity: summary.capacity * uint16(classes.count(classBackend)),
		LiveCapacity:    liveCapacity,
		SampledCapacity: liveCapacity * uint16(classes.count(classSampled)),
		Cost:            cost,
	})
	if s.block.mixedLanes&s.bit != 0 {
		s.block.SetHostSettings(int(s.lane), slot, &config.settings)
	}
}

// advanceHosts fires the host timers that are due, and finds the next one.
func (s *service) advanceHosts() {
	next, now := neverTick, s.shard.now
	for slot := range s.summaries {
		if s.summaries[slot].nextTimer <= now {
			s.advanceHost(slot)
			s.updateHost(slot)
		}
		next = min(next, s.summaries[slot].nextTimer)
	}
	s.hostTimer = next
}

// finishTotals stores what depends on all hosts together in the block's columns.
func (s *service) finishTotals() {
	s.updateFailOpen()
	s.limitBackends()
	b, lane := s.block, s.lane%vec.LaneCount
	b.LiveCount[lane] = vec.Float(s.counts[classLive])
	b.ReadyCapacity[lane], b.SampledCapacity[lane] = vec.Float(s.readyCapacity), vec.Float(s.sampledCapacity)
	staleErrors := s.updateStaleViews()
	b.InjectedErrors[lane] = s.injectedErrors.Add(staleErrors.Mul(vec.Float(1).Sub(s.injectedErrors)))
	s.blendConfigs()
	b.MarkChanged(s.bit)
	b.SetCommonCost(int(lane), len(s.hosts), s.getMajorityConfig().cost.Mul(s.costFactor))
	s.updateHostTicks()
	s.observeHostCounts()
}

// updateFailOpen lets the load balancer ignore probes while they fail on most hosts.
func (s *service) updateFailOpen() {
	failsOpen := 2*s.counts[classAdmitted] < s.counts[classProbed]
	if failsOpen == s.failsOpen {
		return
	}
	s.failsOpen = failsOpen
	for slot := range s.hosts {
		if h := &s.hosts[slot]; h.phase == phaseRunning && !h.has(flagAdmitted) {
			s.updateHost(slot)
		}
	}
}

// limitBackends applies max_backends. The recorded shares do not apply to a truncated list.
func (s *service) limitBackends() {
	limit := s.getMajorityConfig().MaxBackends
	if limit == 0 && s.block.UsesRecordedShares[s.lane] == 1 && s.counts[classBackend] == s.counts[classEligible] {
		return
	}
	for rank, slot := range s.listSlots(classEligible) {
		if h := &s.hosts[slot]; h.has(flagExcluded) != (limit > 0 && rank >= limit) {
			h.flags ^= flagExcluded
			s.updateHost(slot)
		}
	}
	s.block.UsesRecordedShares[s.lane] = vec.Float(encodeBool(s.counts[classBackend] == s.counts[classEligible]))
	s.block.MarkHostsChanged(s.bit)
}

// blendConfigs averages over the live hosts what the traffic formulas take for a whole service.
func (s *service) blendConfigs() {
	b, liveCount := s.block, s.counts[classLive]
	if s.liveByConfig == nil || liveCount == 0 {
		return
	}
	b.CallFactor[s.lane], b.ReloadFactors[s.lane] = 0, 0
	for index, count := range s.liveByConfig {
		share, config := vec.Divide(count, liveCount), s.configs[index]
		b.CallFactor[s.lane] = b.CallFactor[s.lane].Add(share.Mul(config.policy.CallFactor))
		b.ReloadFactors[s.lane] = b.ReloadFactors[s.lane].Add(share.Mul(config.reloadFactor))
	}
	// Rounding the cumulative shares makes their sum exact.
	var hostCount, assignedShare int32
	for route := range s.routeShares {
		for index, count := range s.liveByConfig {
			hostCount += count * encodeBool(int(s.configs[index].route) == route)
		}
		share := (routeShareUnit*hostCount+liveCount/2)/liveCount - assignedShare
		assignedShare += share
		if share != s.routeShares[route] {
			b.inheritEffects() // This tick's effects have the previous shares.
			s.routeShares[route] = share
			b.routeLanes |= s.bit
		}
	}
}
