package model

import "github.com/kobaltline/twin/internal/base/fixed"

// maxSlotCount bounds the hosts of a decoded state. It exceeds the largest autoscaler.max_hosts.
const maxSlotCount = 1 << 24

// AppendState implements sim.LP.
func (s *service) AppendState(buffer []byte) []byte {
	c := codec{buffer: buffer}
	s.codeState(&c)
	return c.buffer
}

// RestoreState implements sim.LP.
func (s *service) RestoreState(state []byte) error {
	c := codec{buffer: state, isDecoding: true}
	s.codeState(&c)
	if err := c.finishDecoding(); err != nil {
		return err
	}
	s.rebuildCaches()
	return nil
}

func (s *service) codeState(c *codec) {
	codeIndex(c, &s.wakeTime, s.run.tickCount.toTime()+1)
	s.codeHosts(c)
	s.codeDeviations(c)

	metrics, membership, staging := &s.metrics, &s.membership, &s.staging
	u, hasUtilization := &s.utilization, s.utilization.nextTick != 0
	c.codeBools(&s.repairSawFailures, &membership.hasChange, &staging.isWatched, &hasUtilization, &u.isServing)
	if hasUtilization {
		codeIntegers(c, &u.sum, &u.cpu, (*fixed.Value)(&u.demand))
		codeIntegers(c, &u.tickCount, &u.nextTick)
	} else {
		*u = utilizationAccumulator{}
	}
	codeIntegers(c, &metrics.hostCount, &membership.staleCount)
	codeIntegers(c, &metrics.errorRate, &metrics.failedRequests, &staging.preStageErrorRate, &staging.reportedIncrease)
	codeIntegers(c, &membership.changedAt, &membership.staleAt, &staging.reportAt)
	codeIndex(c, &staging.imageVersion, versionCount)

	counts := &s.scaling.observedCounts
	codeIntegers(c, &counts[0], &counts[1], &counts[2], &counts[3], &s.scaling.stagedOffset)
	codeLength(c, &s.scaling.history)
	for index := range s.scaling.history {
		codeInteger(c, &s.scaling.history[index].at)
		codeInteger(c, &s.scaling.history[index].cpu)
	}
	for index := range s.controllers {
		c.codeController(&s.controllers[index])
	}
}

func (s *service) codeDeviations(c *codec) {
	codeHealth := func(value *health) { codeIntegers(c, &value.errorRate, &value.latency) }
	codeOverride := func(value *policyOverride) {
		codeIntegers(c, &value.share, &value.policy.timeout, &value.policy.budget)
		codeInteger(c, &value.policy.maxRetries)
	}
	codeSparse(c, s.callerLoads, func(value *int32) { codeInteger(c, value) })
	codeSparse(c, s.calleeHealth, codeHealth)
	codeLength(c, &s.callerPolicies)
	for index := range s.callerPolicies {
		codeIndex(c, &s.callerPolicies[index].edge, len(s.callerLoads))
		codeOverride(&s.callerPolicies[index].policyOverride)
	}
	codeInteger(c, &s.publishedLoad)
	codeHealth(&s.publishedHealth)
	codeOverride(&s.publishedPolicy)
}

// codeHosts codes the hosts as runs of equal ones, so a healthy service takes a few bytes. A run
// length of 0 ends the list.
func (s *service) codeHosts(c *codec) {
	var runLength int
	if !c.isDecoding {
		for first := 0; first < len(s.hosts); first += runLength {
			for runLength = 1; first+runLength < len(s.hosts) && s.hosts[first+runLength] == s.hosts[first]; {
				runLength++
			}
			codeInteger(c, &runLength)
			c.codeHost(&s.hosts[first])
		}
		c.buffer = append(c.buffer, 0)
		return
	}
	s.hosts = s.hosts[:0]
	for codeIndex(c, &runLength, maxSlotCount); runLength != 0; codeIndex(c, &runLength, maxSlotCount-len(s.hosts)) {
		var decoded host
		c.codeHost(&decoded)
		for range runLength {
			s.hosts = append(s.hosts, decoded)
		}
	}
	c.require(len(s.hosts) >= len(s.prepared.slots))
}

func (c *codec) codeHost(h *host) {
	packed := uint64(h.phase) | uint64(h.failure)<<3 | uint64(h.flags)<<6 | uint64(h.request)<<14 |
		uint64(h.attempt)<<16 | uint64(h.reimages)<<18 | uint64(h.zoneOffset)<<26
	timers := [...]*tick{
		&h.deadline, &h.startedAt, &h.warmAt, &h.failingSince, &h.lastRepairAt, &h.historyResetAt, &h.reloadAt, &h.retryAt,
		(*tick)(&h.restarts),
	}
	var presentMask int
	for bit, timer := range timers {
		presentMask |= int(encodeBool(*timer != 0)) << bit
	}
	codeInteger(c, &packed)
	codeInteger(c, &presentMask)
	for bit := 0; bit < len(timers) && presentMask>>bit != 0; bit++ {
		if presentMask>>bit&1 != 0 {
			codeInteger(c, timers[bit])
		}
	}
	if c.isDecoding {
		h.phase, h.failure, h.flags, h.request = phase(packed&7), Reason(packed>>3&7), hostFlags(packed>>6), requestKind(packed>>14&3)
		h.attempt, h.reimages, h.zoneOffset = uint8(packed>>16&3), uint8(packed>>18), uint16(packed>>26)
	}
}
