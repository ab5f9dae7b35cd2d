package model

import (
	"iter"
	"math"
	"math/bits"

	"github.com/kobaltline/twin/internal/base/fixed"
)

// hostClass is a property of a host that the census counts.
type hostClass uint8

const (
	classPresent hostClass = iota
	classRequested
	classProbed
	classAdmitted
	classUnlisted
	classUpdated
	classReloading
	classPending        // the autoscaler requested it, and it has not started
	classRepairing      // it awaits or undergoes a reimage or a replacement
	classFailing        // repair observes it
	classFailingRunning // its process runs and fails probes
	classReady
	classEligible // it is a backend unless max_backends excludes it
	classBackend  // it receives traffic
	classLive     // it is a backend with a running process
	classWarming  // it is live and not yet warm
	classCount
)

// hostSummary is what one slot contributes to the census, and what the load formula reads of it.
type hostSummary struct {
	nextTimer, warmAt tick
	capacity          int32
	// classes has one bit per hostClass.
	classes uint16
	config  uint8
}

func (h *hostSummary) isIn(class hostClass) bool { return h.classes&(1<<class) != 0 }

func encodeClass(class hostClass, isMember bool) uint16 { return uint16(encodeBool(isMember)) << class }

// census summarizes a service's hosts. Only the slots that changed are counted again, so the cost
// of a step depends little on the service's size.
type census struct {
	// isSteady is true if every backend is a warm process that does not reload, and isUniform if
	// all of them also have the same costs.
	isSteady, isUniform bool
	// failsOpen is true if the load balancer also uses the ejected hosts that accept connections.
	failsOpen bool
	nextTimer tick
	// backendEnd is the first slot that max_backends excludes, or math.MaxInt.
	backendEnd int
	// minCost and maxCosts belong to the cheapest and the most expensive config of a live host.
	minCost  fixed.Value
	maxCosts cpuCosts

	counts                      [classCount]int32
	readyCapacity, liveCapacity int64
	// liveByConfig splits the count of classLive by the index of the config.
	liveByConfig []int32
	// summaries is indexed by slot.
	summaries []hostSummary
}

func (c *census) countMachines() int32 { return c.counts[classPresent] - c.counts[classRequested] }

func (c *census) countUnready() int32 {
	return c.counts[classPresent] - c.counts[classReady] - c.counts[classPending]
}

// listSlots iterates in ascending order over the slots that were in class at the latest refresh.
func (c *census) listSlots(class hostClass) iter.Seq[int] {
	return func(yield func(int) bool) {
		summaries := c.summaries
		for slot, remaining := 0, c.counts[class]; remaining > 0; slot++ {
			if summaries[slot].isIn(class) {
				if remaining--; !yield(slot) {
					return
				}
			}
		}
	}
}

// markHostChanged must accompany every change to the host in a slot.
func (s *service) markHostChanged(slot int) {
	step := s.step
	if last := len(step.changedSlots) - 1; last < 0 || step.changedSlots[last] != slot {
		step.changedSlots = append(step.changedSlots, slot)
	}
	step.needsNextTick = true
}

// markHealthChanged must accompany every change to a host that repair can observe.
func (s *service) markHealthChanged(slot int) {
	s.markHostChanged(slot)
	s.controllers[instanceRepair].hasChange = true
}

func (s *service) markAllHostsChanged() { s.step.needsFullCensus, s.step.needsNextTick = true, true }

func (s *service) refreshCensus() {
	if s.step.needsFullCensus || len(s.step.changedSlots) > 0 {
		s.countChangedHosts()
	}
}

func (s *service) countChangedHosts() {
	c, step := &s.census, s.step
	if step.needsFullCensus || s.run.isExhaustive {
		s.countAllHosts()
	} else {
		c.summaries = append(c.summaries, make([]hostSummary, max(len(s.hosts)-len(c.summaries), 0))...)
		for _, slot := range step.changedSlots {
			s.countSlots(slot, slot+1)
		}
		c.summaries = c.summaries[:len(s.hosts)]
		s.finishCensus()
	}
	step.needsFullCensus, step.changedSlots = false, step.changedSlots[:0]
}

func (s *service) countAllHosts() {
	c := &s.census
	*c = census{
		nextTimer: unknownTimer, backendEnd: math.MaxInt,
		liveByConfig: append(c.liveByConfig[:0], make([]int32, len(s.epoch.configs))...),
		summaries:    append(c.summaries[:0], make([]hostSummary, len(s.hosts))...),
	}
	s.countSlots(0, len(s.hosts))
	s.finishCensus()
}

// unknownTimer is census.nextTimer until finishCensus has searched for the earliest timer.
const unknownTimer tick = math.MinInt32

// countSlots replaces the summaries of the slots from first to before end, and their part of the sums.
func (s *service) countSlots(first, end int) {
	c := &s.census
	for slot := first; slot < min(end, len(c.summaries)); slot++ {
		summary := &c.summaries[slot]
		oldClasses, oldTimer := summary.classes, summary.nextTimer
		c.addCapacity(summary, -1)
		s.summarizeHost(slot, summary)
		c.addCapacity(summary, 1)
		for changed := oldClasses ^ summary.classes; changed != 0; changed &= changed - 1 {
			class := bits.TrailingZeros16(changed)
			c.counts[class] += int32(summary.classes>>class&1)*2 - 1
		}
		if summary.nextTimer <= c.nextTimer {
			c.nextTimer = summary.nextTimer
		} else if oldTimer == c.nextTimer {
			c.nextTimer = unknownTimer
		}
	}
}

func (c *census) addCapacity(summary *hostSummary, sign int32) {
	if summary.isIn(classReady) {
		c.readyCapacity += int64(sign * summary.capacity)
	}
	if summary.isIn(classLive) {
		c.liveCapacity += int64(sign * summary.capacity)
		c.liveByConfig[summary.config] += sign
	}
}

func (s *service) summarizeHost(slot int, summary *hostSummary) {
	*summary = hostSummary{nextTimer: neverTick}
	if slot >= len(s.hosts) || s.hosts[slot].phase == phaseAbsent {
		return
	}
	h := &s.hosts[slot]
	summary.warmAt, summary.capacity, summary.config = h.warmAt, s.prepared.getSlot(slot).capacity, uint8(s.getConfigIndex(slot, s.epoch))
	if h.mayHaveTimer() {
		summary.nextTimer = h.getNextTimer(s.epoch.configs[summary.config])
	}
	isRunning := h.phase == phaseRunning
	isUsable := h.has(flagAdmitted) || s.census.failsOpen && isRunning
	isEligible := isUsable && !h.has(flagUnlisted)
	isBackend := isEligible && slot < s.census.backendEnd
	summary.classes = encodeClass(classPresent, true) |
		encodeClass(classRequested, h.phase == phaseRequested) |
		encodeClass(classProbed, h.isProbed()) |
		encodeClass(classAdmitted, h.has(flagAdmitted)) |
		encodeClass(classUnlisted, h.has(flagUnlisted)) |
		encodeClass(classUpdated, h.has(flagUpdated)) |
		encodeClass(classReloading, h.has(flagReloading)) |
		encodeClass(classPending, h.request == requestScaleUp) |
		encodeClass(classRepairing, h.request > requestScaleUp) |
		encodeClass(classFailing, h.request == requestNone && h.has(flagProbeFailed)) |
		encodeClass(classFailingRunning, isRunning && h.failure != ReasonNone) |
		encodeClass(classReady, isUsable && isRunning) |
		encodeClass(classEligible, isEligible) |
		encodeClass(classBackend, isBackend) |
		encodeClass(classLive, isBackend && isRunning) |
		encodeClass(classWarming, isBackend && isRunning && h.warmAt != 0)
}

// finishCensus updates what depends on all hosts together.
func (s *service) finishCensus() {
	c := &s.census
	if failsOpen := 2*c.counts[classAdmitted] < c.counts[classProbed]; failsOpen != c.failsOpen {
		c.failsOpen = failsOpen
		s.countSlots(0, len(s.hosts))
	}
	previousEnd := c.backendEnd
	c.backendEnd = s.findBackendEnd()
	s.countSlots(min(previousEnd, c.backendEnd), max(previousEnd, c.backendEnd))
	if c.nextTimer == unknownTimer {
		next, summaries := neverTick, c.summaries
		for slot := range summaries {
			next = min(next, summaries[slot].nextTimer)
		}
		c.nextTimer = next
	}
	s.compareCosts()
}

func (s *service) findBackendEnd() int {
	if limit := s.getMajorityConfig().MaxBackends; limit > 0 && limit < int(s.census.counts[classEligible]) {
		for slot := range s.census.listSlots(classEligible) {
			if limit--; limit < 0 {
				return slot
			}
		}
	}
	return math.MaxInt
}

func (s *service) compareCosts() {
	c := &s.census
	c.isSteady = c.counts[classLive] > 0 && c.counts[classLive] == c.counts[classBackend] && c.counts[classWarming]+c.counts[classReloading] == 0
	c.isUniform = c.isSteady
	isFirst := true
	for index, count := range c.liveByConfig {
		switch costs := &s.epoch.configs[index].cpuCosts; {
		case count == 0:
		case isFirst:
			c.minCost, c.maxCosts, isFirst = costs.cost, *costs, false
		case *costs != c.maxCosts:
			if c.isUniform, c.minCost = false, min(c.minCost, costs.cost); costs.cost > c.maxCosts.cost {
				c.maxCosts = *costs
			}
		}
	}
}

// getMajorityConfig returns the service-wide config of the version that most hosts have.
func (s *service) getMajorityConfig() *hostConfig {
	return s.epoch.getServiceConfig(configVersion(encodeBool(2*s.census.counts[classUpdated] > s.census.countMachines())))
}
