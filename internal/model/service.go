package model

import (
	"slices"

	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/sim"
)

// service is the LP of one service. Its methods are spread over one file per mechanism.
type service struct {
	serviceHeader
	serviceState

	run    *run
	plan   *plan
	random randomSource

	// The following fields are caches, which RestoreState rebuilds from serviceState.
	dependencies dependencies
	// groupDeviations splits totalDeviation by prepared.callerGroups. It is valid while isRetried.
	groupDeviations []fixed.Value
	census          census

	// inline backs the short slices of the caches in the common case, which saves their allocations
	// and a cache miss for each in every step.
	inline struct {
		liveByConfig [versionCount]int32
		effects      [versionCount]calleeEffect
	}

	// weights is the time block that getWeights unpacked last. It does not depend on the state.
	weights snapshot.CPUBlock
}

// serviceHeader holds the references and caches that stepIdle and Prefetch read. With the loadState
// that follows it, it fills two cache lines.
type serviceHeader struct {
	idle     idleRange
	prepared *preparedService
	index    int
	step     *stepData
	epoch    *epoch
	// totalDeviation sums the weighted load deviations of all callers.
	totalDeviation fixed.Value
}

// loadState is the part of serviceState that stepIdle uses.
type loadState struct {
	wakeTime sim.Time
	// callerLoads holds the latest deviation received on each edge.
	callerLoads   []int32
	publishedLoad fixed.Value
}

// serviceState is everything that affects a service's future. Fields that have no further effect
// are zeroed, so that two runs that behave alike have equal states.
type serviceState struct {
	loadState
	hosts []host

	// calleeHealth holds the latest health received on each edge.
	calleeHealth    []health
	callerPolicies  []callerPolicy
	publishedHealth health
	publishedPolicy policyOverride

	metrics     spanAccumulator
	utilization utilizationAccumulator
	membership  membershipState
	staging     stagingState
	scaling     scalingState
	controllers [instanceCount]controllerInstance
	// repairSawFailures is true if repair's latest observation listed a failing host.
	repairSawFailures bool
}

func newService(r *run, index int) *service {
	prepared := &r.services[index]
	s := &service{serviceHeader: serviceHeader{prepared: prepared, index: index}, run: r, plan: r.plans[index], random: r.getRandomSource(index)}
	s.dependencies.effects, s.census.liveByConfig = s.inline.effects[:], s.inline.liveByConfig[:]
	s.hosts = make([]host, len(prepared.slots))
	s.callerLoads = make([]int32, len(prepared.callers))
	s.calleeHealth = make([]health, len(prepared.callees))
	s.metrics.hostCount = prepared.initialHostCount
	for slot := range s.hosts {
		if prepared.slots[slot].isInitial {
			s.hosts[slot] = host{phase: phaseRunning, flags: flagAdmitted}
		}
	}
	s.forceDecisions()
	s.rebuildCaches()
	return s
}

func (s *service) rebuildCaches() {
	// A service wakes at the end of its epoch at the latest.
	s.epoch = s.plan.findEpoch(tick((s.wakeTime - 1) / TickLength))
	s.idle = idleRange{}
	s.sumCallerLoads()
	s.aggregateCallees()
	s.countAllHosts()
}

// WakeTime implements sim.LP.
func (s *service) WakeTime() sim.Time { return s.wakeTime }

// Step implements sim.LP. It executes one tick up to the controllers' decisions, and the rest of
// the tick too unless it has to wait for a process controller.
func (s *service) Step(ctx *sim.Context, inbox []sim.Event) {
	s.step = beginStep(ctx)
	if ctx.Now()%TickLength != 0 {
		s.stepRestartLoop()
		return
	}
	if ctx.Now() < s.idle.until && s.stepIdle(inbox) {
		return
	}
	s.idle, s.step.loadUpdates = idleRange{}, s.step.loadUpdates[:0]
	s.step.sample = s.getSample(s.run.sampleOfTick[s.step.now])
	for index := range inbox {
		s.receiveMessage(&inbox[index])
	}
	s.injectFaults()
	if s.dependencies.isStale {
		s.aggregateCallees()
	}
	s.advanceHosts()
	s.applyCallerLoads(s.isRetried())
	s.serveTraffic()
	s.traceHotReload()
	s.probeHosts()
	if s.startDecisions() {
		s.finishStep()
	}
}

// Resume implements sim.Resumer.
func (s *service) Resume(ctx *sim.Context, replies [][]byte) {
	if s.receiveDecisions(replies) {
		s.finishStep()
	}
}

func (s *service) finishStep() {
	s.applyDecisions()
	s.sendRequests()
	s.refreshCensus()
	s.publishDeviations()
	s.reportErrorIncrease()
	for index := range s.step.activities {
		s.step.activities[index].trace(s.step.ctx)
	}
	s.accumulateMetrics()
	s.scheduleWake()
}

func (s *service) receiveMessage(event *sim.Event) {
	payload := &event.Payload
	switch event.Kind {
	case messageLoad:
		s.receiveCallerLoad(findEdge(s.prepared.callerIDs, event.Sender), int32(payload[0]))
	case messageRetryPolicy:
		s.setCallerPolicy(findEdge(s.prepared.callerIDs, event.Sender), decodePolicyOverride(payload))
	case messageHealth:
		s.calleeHealth[findEdge(s.prepared.calleeIDs, event.Sender)] = health{errorRate: int32(payload[0]), latency: int32(payload[1])}
		s.dependencies.isStale = true
	case messageBoots:
		s.step.bootDemand += payload[0] * s.prepared.bootDemands[findEdge(s.prepared.bootCallerIDs, event.Sender)]
	case messageBackendReset:
		s.step.isReloading = true
	case messageGrant:
		s.receiveGrant(int(payload[0]), int(event.Sender-s.run.getZoneLP(0)), tick(payload[1]))
	case messageDenial:
		s.receiveDenial(int(payload[0]), tick(payload[1]), payload[2] != 0)
	case messagePushDelivered:
		s.listHosts()
	case messagePushTimeout:
		s.countActivity(RecordRequestFailed, ReasonNone)
		s.markMembershipChanged()
	case messageMembership:
		s.reloadHosts(int(payload[0]), sim.Time(payload[1]))
	case messageStage:
		s.applyStage(int32(payload[0]), int(payload[1]), configVersion(payload[2]))
	case messageRolloutEnd:
		s.endRollout(configVersion(payload[0]))
	}
}

func findEdge(ids []sim.LPID, sender sim.LPID) int {
	index, _ := slices.BinarySearch(ids, sender)
	return index
}

func (s *service) hasSubscribers(kind topicKind) bool {
	return s.prepared.isTopicUsed[kind]
}

// publish sends a message to the subscribers of one of the service's topics, for the next tick.
func (s *service) publish(topic topicKind, kind sim.Kind, payload sim.Payload) {
	if s.hasSubscribers(topic) {
		s.step.ctx.Publish(getTopic(s.index, topic), getDelayUntil(s.step.ctx, s.step.now+1), kind, payload)
	}
}

// countActivity adds one host to this tick's activity of a kind and reason, and returns it.
func (s *service) countActivity(kind RecordKind, reason Reason) *Activity {
	for index := range s.step.activities {
		if activity := &s.step.activities[index]; activity.Kind == kind && activity.Reason == reason {
			activity.HostCount++
			return activity
		}
	}
	s.step.activities = append(s.step.activities, Activity{Kind: kind, Reason: reason, HostCount: 1})
	return &s.step.activities[len(s.step.activities)-1]
}
