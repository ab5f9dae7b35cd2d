package model

import (
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/model/vec"
)

// faultKind is what one kind of fault does. Each of its functions may be nil.
type faultKind struct {
	// onHost applies to each selected host at the onset.
	onHost func(s *service, slot int, fault *serviceFault)
	// onEpoch adds an active fault to the service's conditions, whenever one of its faults starts or ends.
	onEpoch func(conditions *conditions, fault *serviceFault)
	// onPlatform adds the fault to the parameters of the zones and the distributor.
	onPlatform func(p *plan, fault *compiledFault)
	// hasLayer is true if the fault pushes config values.
	hasLayer bool
}

var faultKinds = map[spec.FaultKind]*faultKind{
	spec.FaultHostLoss: {
		onHost:     func(s *service, slot int, fault *serviceFault) { s.loseHost(slot, fault.end) },
		onPlatform: (*plan).addSpareLoss,
	},
	spec.FaultMassRestart: {onHost: func(s *service, slot int, _ *serviceFault) {
		if s.hosts[slot].isReachable() {
			s.startProcess(slot)
		}
	}},
	spec.FaultHang:      {onHost: func(s *service, slot int, _ *serviceFault) { s.hangProcess(slot) }},
	spec.FaultAgedHosts: {onHost: (*service).ageProcess},
	spec.FaultBadValue:  {hasLayer: true},
	spec.FaultBadPush:   {hasLayer: true, onPlatform: (*plan).addBadPush},
	spec.FaultTrafficSurge: {onEpoch: func(c *conditions, fault *serviceFault) {
		c.surge = fault.applyFactor(c.surge)
	}},
	spec.FaultLoadRamp: {onEpoch: func(c *conditions, fault *serviceFault) {
		c.costFactor = fault.applyFactor(c.costFactor)
	}},
	spec.FaultSlowdown: {onEpoch: func(c *conditions, fault *serviceFault) {
		c.injectedLatency = c.injectedLatency.Add(fault.scaleByShare(convertToSeconds(fault.Latency)))
	}},
	spec.FaultErrors: {onEpoch: func(c *conditions, fault *serviceFault) {
		rate := fault.scaleByShare(convertRatio(min(fault.Rate, spec.One)))
		c.injectedErrors = c.injectedErrors.Add(rate.Mul(vec.Float(1).Sub(c.injectedErrors)))
	}},
	spec.FaultFalseHealth: {onEpoch: func(c *conditions, _ *serviceFault) { c.hasFalseHealth = true }},
	spec.FaultSlowStart:   {onEpoch: func(c *conditions, _ *serviceFault) { c.hasSlowStart = true }},
	spec.FaultRestartLoop: {onEpoch: func(c *conditions, fault *serviceFault) { c.hasRestartLoop = c.hasRestartLoop || fault.share > 0 }},
	spec.FaultTelemetryDelay: {onEpoch: func(c *conditions, fault *serviceFault) {
		c.telemetryDelay = max(c.telemetryDelay, fault.getTelemetryDelay())
	}},
	spec.FaultControllerStall: {onEpoch: func(c *conditions, fault *serviceFault) {
		c.isStalled[fault.stalledRole] = c.isStalled[fault.stalledRole] || fault.share > 0
	}},
	spec.FaultMaintenance:          {}, // It is among poolParameters.machineFaults.
	spec.FaultProvisioningSlowdown: {onPlatform: (*plan).addProvisioningSlowdown},
}

// conditions is the effect of the active faults on a service as a whole.
type conditions struct {
	surge, injectedLatency, injectedErrors vec.Float
	// costFactor multiplies the CPU per request. It includes the load jitter.
	costFactor vec.Float
	// telemetryDelay is the age of the metrics that controllers see; neverTick if they see none.
	telemetryDelay                               tick
	isStalled                                    [controller.RoleCount]bool
	hasFalseHealth, hasSlowStart, hasRestartLoop bool
	// recordsSignals is true if a current or later telemetryDelay needs this tick's metric.
	recordsSignals bool
}

// faultState is a service's progress through its faults. An epoch is an interval in which none starts or ends.
type faultState struct {
	conditions
	// faultTimer is the next tick in which injectFaults has work.
	epochStart, epochEnd, faultTimer tick
	// nextFailure is an index into recording.failures.
	nextFailure int32
}

// scaleByShare returns the magnitude for a whole service of a fault that selects only some of its hosts.
func (f *serviceFault) scaleByShare(magnitude vec.Float) vec.Float {
	return magnitude.Mul(vec.Divide(f.share, fixed.One)).Masked(f.share > 0)
}

func (f *serviceFault) applyFactor(value vec.Float) vec.Float {
	const maxProduct = 1 << 20 // keeps the product of many faults a normal number
	return value.Mul(f.scaleByShare(convertRatio(f.Factor - spec.One)).Add(1)).Min(maxProduct).Max(1.0 / maxProduct)
}

// injectFaults applies this tick's scenario faults and recorded host failures.
func (s *service) injectFaults() {
	now := s.shard.now
	if now < s.faultTimer {
		return
	}
	if now >= s.epochEnd {
		s.enterEpoch()
	}
	s.faultTimer = s.epochEnd
	for _, failure := range s.failures[s.nextFailure:] {
		if failure.at > now {
			s.faultTimer = min(s.faultTimer, failure.at)
			break
		}
		s.nextFailure++
		if h := &s.hosts[failure.slot]; h.phase >= phaseStarting {
			h.flags &^= flagAdmitted // The errors until the ejection are already part of the recording.
			s.exitProcess(failure.slot, ReasonCrashed)
			s.updateHost(failure.slot)
		}
	}
	for index := 0; s.hasRestartLoop && index < len(s.faults); index++ {
		if fault := s.faults[index]; fault.Kind == spec.FaultRestartLoop && fault.isActive(now) {
			s.runRestartLoop(fault)
			s.faultTimer = now + 1
		}
	}
}

func (s *service) enterEpoch() {
	b, now, previous := s.block, s.shard.now, s.conditions
	s.conditions, s.epochStart, s.epochEnd = conditions{surge: 1, costFactor: s.drawLoadJitter()}, now, neverTick
	for _, fault := range s.faults {
		for _, boundary := range [...]tick{fault.getHistoryStart(), fault.start, fault.end} {
			if boundary > now {
				s.epochEnd = min(s.epochEnd, boundary)
			}
		}
		s.recordsSignals = s.recordsSignals || fault.getTelemetryDelay() > 0 && fault.getHistoryStart() <= now && now < fault.end
		if fault.isActive(now) && fault.kind.onEpoch != nil {
			fault.kind.onEpoch(&s.conditions, fault)
		}
	}
	for slot := 0; s.costFactor != previous.costFactor && slot < len(s.hosts); slot++ {
		s.updateColumns(slot, &s.summaries[slot], s.getConfig(slot))
	}
	s.pushFaultLayers()
	for _, fault := range s.faults {
		if fault.start == now {
			s.startFault(fault)
		}
	}
	b.externalLoads[s.lane] = convertRatio(spec.One-s.externalShare).Add(convertRatio(s.externalShare).Mul(s.surge)).Merge(1, s.surge != 1)
	b.InjectedLatency[s.lane] = s.injectedLatency
	b.loadLanes |= s.bit
	b.signalDelays[s.lane] = s.telemetryDelay
	b.delayedLanes.Assign(s.bit, s.recordsSignals)
	if s.hasFalseHealth || previous.hasFalseHealth {
		b.probeLanes |= s.bit
	}
	if (s.telemetryDelay == neverTick) != (previous.telemetryDelay == neverTick) {
		s.controllers[instanceAutoscaler].isForced = true
	}
	s.storeWakeConditions()
	s.markTotalsChanged()
}

func (s *service) startFault(fault *serviceFault) {
	for slot := range s.hosts {
		if !s.hosts[slot].hasMachine() || !s.isSelected(slot, fault) {
			continue
		}
		s.recordActivity(slot, RecordFault, ReasonNone)
		if fault.kind.onHost != nil {
			fault.kind.onHost(s, slot, fault)
			s.updateHost(slot)
		}
	}
}

// isAffected reports whether an active fault of a kind selects the host in a slot.
func (s *service) isAffected(slot int, kind spec.FaultKind) bool {
	return slices.ContainsFunc(s.faults, func(fault *serviceFault) bool {
		return fault.Kind == kind && fault.isActive(s.shard.now) && s.isSelected(slot, fault)
	})
}

// selectFaultLayers returns layers with exactly the bad values that select a host, and without ended bad pushes.
func (s *service) selectFaultLayers(slot int, layers layerSet) layerSet {
	for _, fault := range s.faults {
		switch {
		case fault.layer == changeLayer:
		case !fault.isActive(s.epochStart):
			layers = layers.assign(fault.layer, false)
		case fault.Kind == spec.FaultBadValue && slot != noSlot:
			layers = layers.assign(fault.layer, s.isSelected(slot, fault))
		}
	}
	return layers
}

// pushFaultLayers reloads, all at once, the hosts on which a fault sets or removes values in this tick.
func (s *service) pushFaultLayers() {
	now := s.shard.now
	var pushed []*serviceFault
	for _, fault := range s.faults {
		if fault.layer != changeLayer && (fault.start == now || fault.end == now) {
			pushed = append(pushed, fault)
			s.stopWatching(fault.layer)
		}
	}
	if len(pushed) > 0 || now == 0 {
		s.setImageLayers(s.selectFaultLayers(noSlot, s.staging.imageLayers))
	}
	for slot := 0; len(pushed) > 0 && slot < len(s.hosts); slot++ {
		previous, mode := s.getConfig(slot).key.layers, pushSilent
		layers := s.selectFaultLayers(slot, previous)
		for _, fault := range pushed {
			if layers.contains(fault.layer) != previous.contains(fault.layer) && fault.reloads {
				mode = pushImmediate
			}
		}
		if s.hosts[slot].hasMachine() && layers != previous {
			s.pushConfig(slot, layers, mode)
		}
	}
}

func (s *service) applySlowStarts(slot int, startupTime spec.Duration) spec.Duration {
	for index := 0; s.hasSlowStart && index < len(s.faults); index++ {
		if fault := s.faults[index]; fault.Kind == spec.FaultSlowStart && fault.isActive(s.shard.now) && s.isSelected(slot, fault) {
			startupTime = min(startupTime*spec.Duration(fault.Factor)/spec.Duration(spec.One), spec.Duration(2*neverTick.toMillis()))
		}
	}
	return startupTime
}

// ageProcess lets a process with a crash_after reach it within the fault's duration, or else in this tick.
func (s *service) ageProcess(slot int, fault *serviceFault) {
	if h := &s.hosts[slot]; h.phase == phaseRunning && s.getConfig(slot).CrashAfter > 0 {
		remaining := scaleDuration(fault.Duration, s.random.drawFraction(slot, purposeLeak, s.shard.now))
		h.deadline = min(h.deadline, max(s.shard.now+remaining-1, 1))
	}
}

// runRestartLoop crashes and restarts this tick's share of the selected hosts, in rotation. It bypasses the repair
// controller, so no backoff, escalation or limit applies. The callers reconnect, which costs them a hot reload.
func (s *service) runRestartLoop(fault *serviceFault) {
	eligible := slices.DeleteFunc(s.listSlots(classProbed), func(slot int) bool {
		return !s.hosts[slot].isReachable() || !s.isSelected(slot, fault)
	})
	restartCount := max(int(fault.Factor/spec.One), 1)
	for rank, slot := range eligible {
		if (int(s.shard.now-fault.start)*restartCount+rank)%len(eligible) >= restartCount {
			continue
		}
		s.exitProcess(slot, ReasonCrashed)
		if !s.shard.isFrozen[controller.RoleRepair] {
			s.recordActivity(slot, RecordRestart, ReasonCrashed)
			s.startProcess(slot)
		}
		s.updateHost(slot)
	}
	if restartCount > 1 {
		s.send(s.wired.callerShards, messageBackendReset, 0, 0, 0)
	}
}
