package model

import (
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/sim"
)

// gateDelayTicks is how long an error increase must last before the health gate sees it. The
// restart of a one-host service would otherwise roll back every push that reaches one.
const gateDelayTicks = tick(90 * spec.Second / spec.Duration(TickLength))

// stagingState is a service's part in the staged rollout.
type stagingState struct {
	// imageVersion is the version of new and reimaged hosts: versionOld until the rollout completes.
	imageVersion configVersion
	// isWatched is true while the health gate covers the service.
	isWatched         bool
	preStageErrorRate fixed.Value
	// reportAt is when the gate sees the current error increase; 0 if there is none.
	reportAt         tick
	reportedIncrease fixed.Value
}

// getImageConfig returns the service-wide config that applies outside any stage's budget.
func (s *service) getImageConfig() *hostConfig {
	return s.epoch.getServiceConfig(s.staging.imageVersion)
}

// applyStage gives version to at most count hosts whose slots are in zone.
func (s *service) applyStage(zone int32, count int, version configVersion) {
	if version == versionOld {
		s.staging = stagingState{}
	} else if s.staging.reportAt == 0 {
		s.staging.isWatched, s.staging.preStageErrorRate = true, s.metrics.errorRate
	}
	for slot := 0; slot < len(s.hosts) && count > 0; slot++ {
		if s.prepared.getSlot(slot).zone == zone && s.pushVersion(slot, version, 0) {
			count--
		}
	}
	s.forceDecisions()
}

// endRollout gives the final version to the hosts that no stage covered, because they joined or
// were reimaged during the rollout.
func (s *service) endRollout(version configVersion) {
	s.staging = stagingState{imageVersion: version}
	for slot := range s.hosts {
		s.pushVersion(slot, version, s.getRollingDelay(slot))
	}
	s.forceDecisions()
}

// pushVersion gives version to one host, and reports whether the host had another.
func (s *service) pushVersion(slot int, version configVersion, restartDelay tick) bool {
	h := &s.hosts[slot]
	if !h.hasMachine() || h.getVersion() == version {
		return false
	}
	kind := RecordConfigPush
	if version == versionOld {
		kind = RecordConfigRevert
	}
	s.countActivity(kind, ReasonNone)
	previous := s.getConfig(slot)
	h.setVersion(version)
	s.applyConfig(slot, previous, restartDelay)
	return true
}

// reportErrorIncrease tells the distributor how far the error rate is above the pre-stage rate.
func (s *service) reportErrorIncrease() {
	staging, now := &s.staging, s.step.now
	if !staging.isWatched || s.epoch.telemetryDelay == neverTick {
		return
	}
	increase := gateGrid.Truncate(max(s.step.traffic.errorRate-staging.preStageErrorRate, 0))
	if increase == 0 {
		staging.reportAt = 0
	} else if staging.reportAt == 0 {
		staging.reportAt = now + gateDelayTicks + s.epoch.telemetryDelay
	}
	if now >= staging.reportAt && increase != staging.reportedIncrease {
		staging.reportedIncrease = increase
		s.step.ctx.Send(s.run.GetDistributorLP(), controlDelay, messageErrorIncrease, sim.Payload{increase.ToMillionths()})
	}
}
