package model

import (
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/sim"
)

// Latencies are in seconds.
const (
	// Queueing delay grows linearly from 0 at queueingUtilization to saturatedLatency at 100%.
	queueingUtilization = fixed.One * 85 / 100
	saturatedLatency    = fixed.One / 10
	// backlogLatency is the further delay per unit of overload on a host that does not shed load.
	backlogLatency = 4 * fixed.One
	// maxDeviation bounds a published load deviation or latency, so that it fits an int32.
	maxDeviation = 1024 * fixed.One
	// A wait for callees up to toleratedWait costs no throughput. Each further halvingWait blocks
	// as many workers as are running.
	toleratedWait = fixed.One / 4
	halvingWait   = fixed.One
)

// traffic is the outcome of one tick's requests. Rates and latency are beyond the recording's.
type traffic struct {
	// load is the offered load, retries included, as a multiple of the recorded demand.
	load               fixed.Value
	errorRate, latency fixed.Value
	// outgoingLoad is the first attempts at callees, as a multiple of the recorded ones.
	outgoingLoad fixed.Value
	// cpu is the measured mean utilization of the ready hosts; it includes activeShare, the share
	// of workers that are not blocked on callees.
	cpu, activeShare fixed.Value
	// ready, unready and pending are the host counts to which cpu belongs.
	ready, unready, pending int32
	// isLinear is true if warm hosts served the demand without saturation or queueing. Only cpu
	// then depends on the demand.
	isLinear bool
}

// hostOutcome aggregates what the backends did with their load.
type hostOutcome struct {
	errorRate, latency, cpu fixed.Value
	// extraCalls is the relative increase of outgoing calls due to cold hosts.
	extraCalls fixed.Value
	isLinear   bool
}

// serveTraffic computes this tick's traffic from the demand, the hosts and the callees.
func (s *service) serveTraffic() {
	s.refreshCensus()
	c, step := &s.census, s.step
	step.needsNextTick = false
	load := s.computeOfferedLoad()
	outcome := s.loadBackends(load)
	inheritedErrors, wait := s.blendCalleeEffects()
	localErrors := fixed.CombineProbabilities(outcome.errorRate, s.epoch.injectedErrorRate)
	localErrors = fixed.CombineProbabilities(localErrors, s.computeStaleViewErrors())
	step.traffic = traffic{
		load:         load,
		errorRate:    fixed.CombineProbabilities(localErrors, inheritedErrors),
		latency:      outcome.latency + s.epoch.addedLatency + wait,
		outgoingLoad: load.Mul(fixed.One - localErrors).MulClamped(fixed.One + outcome.extraCalls),
		cpu:          outcome.cpu, activeShare: fixed.One,
		ready: c.counts[classReady], unready: c.countUnready(), pending: c.counts[classPending],
		isLinear: outcome.isLinear,
	}
	if wait > toleratedWait {
		step.traffic.activeShare = halvingWait.Div(halvingWait + wait - toleratedWait)
		step.traffic.cpu = outcome.cpu.Mul(step.traffic.activeShare)
	}
	if step.sample.isOutage {
		// The recordings of callers and callees already show the effects of this outage.
		step.traffic.errorRate, step.traffic.latency, step.traffic.outgoingLoad, step.traffic.isLinear = 0, 0, fixed.One, false
	}
}

// loadBackends gives the backends load times the recorded demand. It visits them one by one only
// if they differ or the span's envelope cannot rule out saturation.
func (s *service) loadBackends(load fixed.Value) hostOutcome {
	c, step := &s.census, s.step
	if c.counts[classLive] == 0 {
		return hostOutcome{errorRate: fixed.One}
	}
	if !c.isUniform || step.bootDemand != 0 {
		outcome := s.loadEachBackend(load)
		outcome.isLinear = outcome.isLinear && (c.isUniform || s.canBoundMixedCosts(load))
		return outcome
	}
	actualCost, measuredCost := c.maxCosts.getCosts(step.isReloading)
	if s.run.isExhaustive || !s.hasSpanHeadroom(load.MulClamped(actualCost)) {
		if outcome := s.loadEachBackend(load); !outcome.isLinear {
			return outcome
		}
	}
	return hostOutcome{cpu: computeUtilization(step.sample.demand, load.MulClamped(measuredCost), c.readyCapacity), isLinear: true}
}

// loadEachBackend splits the load over the backends in proportion to their recorded shares. A slot
// without a recorded share has the mean share.
func (s *service) loadEachBackend(load fixed.Value) hostOutcome {
	c, step := &s.census, s.step
	weights, meanCPU := s.getWeights(), fixed.Value(s.getMeanCPU())
	if c.counts[classBackend] < c.counts[classEligible] {
		weights = nil // the recorded shares belong to another set of listed hosts
	}
	getWeight := func(slot int) fixed.Value {
		if slot < len(weights) && weights[slot] != 0 {
			return fixed.Value(weights[slot])
		}
		return meanCPU
	}
	var totalWeight int64
	summaries := c.summaries
	for slot := range summaries {
		if summaries[slot].isIn(classBackend) {
			totalWeight += int64(getWeight(slot)) * int64(summaries[slot].capacity)
		}
	}
	const maxScale = fixed.Max * snapshot.CPUScale
	scale := min(load.MulDiv(step.sample.demand, totalWeight), maxScale) + min(fixed.FromFraction(step.bootDemand, totalWeight), maxScale)

	// failed is weighted by load, extraCalls by host, and the other sums by capacity.
	var failed, offered, measured, backlog, extraCalls fixed.Value
	for slot := range summaries {
		backend := &summaries[slot]
		if !backend.isIn(classBackend) {
			continue
		}
		weight, capacity := getWeight(slot), fixed.Value(backend.capacity)
		if !backend.isIn(classLive) {
			failed += weight * capacity * fixed.One
			continue
		}
		config := s.epoch.configs[backend.config]
		requests := min(weight*scale/snapshot.CPUScale, fixed.Max)
		if backend.warmAt != 0 {
			coldness := min(fixed.FromFraction(backend.warmAt-step.now, max(config.warmupTicks, 1)), fixed.One)
			requests = requests.MulClamped(fixed.One + config.warmupExtraCPU.Mul(coldness))
			extraCalls += config.warmupExtraCalls.Mul(coldness)
		}
		actualCost, measuredCost := config.getCosts(step.isReloading || backend.isIn(classReloading))
		utilization := requests.MulClamped(actualCost)
		offered += utilization * capacity
		measured += min(requests.Mul(measuredCost), fixed.One) * capacity
		if utilization <= fixed.One {
			continue
		}
		success := fixed.One.Div(utilization)
		if !config.LoadShedding {
			success = success.Mul(success)
			backlog += (utilization - fixed.One) * capacity
		}
		failed += weight * capacity * (fixed.One - success)
		if utilization > config.probeFailureUtilization {
			step.overloadedSlots = append(step.overloadedSlots, slot)
		}
	}
	queueing := computeQueueingDelay(offered/fixed.Value(c.liveCapacity)) - computeQueueingDelay((meanCPU+1)*fixed.One/snapshot.CPUScale)
	return hostOutcome{
		errorRate:  failed / fixed.Value(totalWeight),
		latency:    max(queueing, 0) + backlogLatency.Mul(backlog/fixed.Value(c.liveCapacity)),
		cpu:        measured / fixed.Value(c.readyCapacity),
		extraCalls: extraCalls / fixed.Value(c.counts[classLive]),
		isLinear:   failed == 0 && queueing <= 0,
	}
}

func computeQueueingDelay(utilization fixed.Value) fixed.Value {
	const width = fixed.One - queueingUtilization
	return saturatedLatency * clamp(utilization-queueingUtilization, 0, width) / width
}

func (s *service) publishLoad(outgoingLoad fixed.Value) {
	deviation := loadGrid.Truncate(min(outgoingLoad-fixed.One, maxDeviation))
	if deviation != s.publishedLoad && s.hasSubscribers(topicLoad) {
		s.publishedLoad = deviation
		s.publish(topicLoad, messageLoad, sim.Payload{int64(deviation)})
	}
}

// publishDeviations sends the quantized deviations that differ from the last ones sent.
func (s *service) publishDeviations() {
	current := &s.step.traffic
	s.publishLoad(current.outgoingLoad)
	status := health{
		errorRate: int32(errorGrid.Truncate(current.errorRate)),
		latency:   int32(latencyGrid.Truncate(min(current.latency, maxDeviation))),
	}
	if status != s.publishedHealth && len(s.prepared.callers)+len(s.prepared.bootCallerIDs) > 0 {
		if !s.isRetried() {
			s.sumCallerLoads()
		}
		s.publishedHealth, s.step.needsNextTick = status, true // callers retry from the next tick on
		s.publish(topicHealth, messageHealth, sim.Payload{int64(status.errorRate), int64(status.latency)})
	}
	if s.step.bootCount > 0 {
		s.publish(topicBoots, messageBoots, sim.Payload{s.step.bootCount})
	}
	s.publishRetryPolicy()
}
