package model

import (
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model/traffic"
	"github.com/kobaltline/twin/internal/model/vec"
)

const (
	// An overload starts at a loss of overloadStartLoss, and ends below overloadEndLoss.
	overloadStartLoss, overloadEndLoss = 1.0 / 128, 1.0 / 512
	// Hosts above saturatedUtilization are never idle, and those below safeUtilization lose no requests.
	saturatedUtilization, safeUtilization = 0.995, 0.95
	// minCallerLoad is the smallest deviation of the callers' load that counts as a reason.
	minCallerLoad = 1.0 / 32
)

// recordOverload records that the service starts or stops failing requests for lack of capacity, or does so for
// another reason.
func (s *service) recordOverload() {
	reason := s.findOverloadReason()
	s.block.UpdateLateShare(int(s.lane), reason != ReasonNone)
	if reason != s.overloadReason {
		s.overloadReason = reason
		s.block.overloadedLanes.Assign(s.bit, reason != ReasonNone)
		activity := s.recordActivity(noSlot, RecordOverload, reason)
		activity.hostCount, activity.ready, activity.total = s.counts[classLive], s.counts[classReady], s.countProvisioned()
	}
}

func (s *service) findOverloadReason() Reason {
	b, lane := s.block, int(s.lane)
	isDroppingRequests := b.Loss[lane] > overloadStartLoss || b.Loss[lane] > overloadEndLoss && s.overloadReason != ReasonNone
	isQueueing := b.CPU[lane] > saturatedUtilization && b.Latency[lane] > b.InheritedWait[lane].Add(b.InjectedLatency[lane])
	switch {
	case !isDroppingRequests && !isQueueing:
		return ReasonNone
	case b.RetryLoad[lane] > minCallerLoad && b.GetOfferedCPU(lane).Mul(b.FirstLoad[lane]) < b.GetLoad(lane).Mul(safeUtilization):
		return ReasonRetries
	default:
		return s.findLoadReason(1, s.countProvisioned())
	}
}

// findLoadReason returns why the service's utilization exceeds limit. Unready or cold hosts are the reason only if it
// would not do so with all of hostCount hosts ready and warm.
func (s *service) findLoadReason(limit vec.Float, hostCount int32) Reason {
	b, cost := s.block, s.getImageConfig().cost.Mul(s.costFactor)
	hasEnoughHosts := b.GetRequests(int(s.lane)).Mul(cost).Mul(vec.Divide(s.counts[classReady], max(hostCount, 1))) <= limit
	switch {
	case hasEnoughHosts && s.counts[classReady] < s.countProvisioned():
		return ReasonUnreadyHosts
	case hasEnoughHosts && b.WarmingLanes&s.bit != 0:
		return ReasonWarmup
	case b.GetLoad(int(s.lane)).Sub(b.externalLoads[s.lane]) > minCallerLoad || b.BootDemand[s.lane] > 0:
		return ReasonCallerLoad
	default:
		return ReasonDemand
	}
}

func (s *service) findScalingReason(delta int) Reason {
	b := s.block
	callerLoad := b.FirstLoad[s.lane].Sub(b.externalLoads[s.lane])
	settings := &s.getImageConfig().Autoscaler
	limit := convertRatio(settings.TargetCPU).Mul(convertRatio(spec.One + settings.Tolerance))
	switch reason := s.findLoadReason(limit, s.counts[classPresent]); {
	case s.telemetryDelay == neverTick:
		return ReasonMissingMetrics
	case delta < 0 && s.profile.BlocksOnCalls && b.InheritedWait[s.lane] > traffic.ToleratedWait:
		return ReasonWaiting
	case delta < 0 && callerLoad < -minCallerLoad:
		return ReasonCallerLoad
	case delta < 0:
		return ReasonDemand
	case reason == ReasonCallerLoad && b.RetryLoad[s.lane] > callerLoad:
		return ReasonRetries
	default:
		return reason
	}
}
