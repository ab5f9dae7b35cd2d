package model

import (
	"math"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/model/traffic"
	"github.com/kobaltline/twin/internal/model/vec"
)

// scalingState is the runtime's state around the autoscaler.
type scalingState struct {
	// counts belongs to this tick's traffic, and observedCounts to the latest call.
	counts, observedCounts hostCounts
	// stagedOffset is the net count of hosts that only the staged settings asked to add or remove.
	stagedOffset int32
	// signal is the metric of the latest call, in millionths.
	signal int32
	// isStagedDeciding is true between the call of the staged autoscaler and the use of its decision.
	isStagedDeciding bool
}

type hostCounts struct{ ready, unready, pending int32 }

// getFirstSampleTick returns when the autoscaler begins to use the metric of a process that is ready now, or 0 for at
// once. Kubernetes ignores the CPU of a fresh pod until it has a whole window of it. An autoscaler that reads the
// hosts' ages has its own rule.
func (s *service) getFirstSampleTick() tick {
	settings, judgesAges := &s.getImageConfig().Autoscaler, s.shard.decider.controllers.Autoscaler.ReadsInput(spec.InputReadyAges)
	if settings.Enabled && settings.Algorithm == spec.AlgorithmHPA && settings.Metric == spec.MetricCPU && !judgesAges {
		return s.shard.now + traffic.WindowTicks
	}
	return 0
}

// selectMetric makes the traffic formulas compute autoscaler.metric.
func (s *service) selectMetric(config *hostConfig) {
	metric := config.Autoscaler.Metric
	formula := traffic.MetricFormula{
		CPUWeight:         vec.Float(encodeBool(metric == spec.MetricCPU)),
		RequestsWeight:    vec.Float(encodeBool(metric == spec.MetricRequests)),
		ConcurrencyWeight: vec.Float(encodeBool(metric == spec.MetricConcurrency)),
	}
	if metric == spec.MetricMemory {
		formula.Offset = s.getMeanMemoryUse(config)
	}
	s.block.SetMetric(int(s.lane), formula)
}

// observeHostCounts takes the counts to which this tick's metric belongs.
func (s *service) observeHostCounts() {
	counts := hostCounts{s.counts[classSampled], s.countProvisioned() - s.counts[classSampled], s.counts[classPending]}
	if counts != s.scaling.counts {
		s.scaling.counts = counts
		s.storeWakeConditions()
	}
}

// storeWakeConditions lets the traffic formulas test whether an autoscaler instance is due.
func (s *service) storeWakeConditions() {
	below, above, dueTick := int64(0), int64(math.MaxInt32), neverTick
	for index := instanceAutoscaler; index <= instanceStagedAutoscaler && s.canDecide(controller.RoleAutoscaler); index++ {
		instance := &s.controllers[index]
		instance.hasChange = s.scaling.counts != s.scaling.observedCounts
		below, dueTick = max(below, instance.wake.Below), min(dueTick, instance.getDueTick())
		if instance.wake.AtLeast != 0 {
			above = min(above, instance.wake.AtLeast-1)
		}
	}
	b, lane := s.block, s.lane%vec.LaneCount
	b.WakeBelow[lane], b.WakeAbove[lane], b.WakeAfter[lane] = vec.Float(below), vec.Float(above), vec.Float(int32(dueTick)-1)
}

// hasStagedScaling reports whether an unfinished rollout has put other autoscaler settings on some hosts.
func (s *service) hasStagedScaling() bool {
	return s.counts[classChanged] > 0 && s.getImageConfig().Autoscaler != s.getChangedConfig().Autoscaler
}

// findPollTime returns the start of the period that contains now, and whether now is the first tick in that period.
func findPollTime(now tick, period spec.Duration) (controller.Millis, bool) {
	age := now.toMillis() % max(int64(period), controller.MinPeriod)
	return now.toMillis() - age, age < int64(TickLength)
}

func (s *service) startScalingDecisions() {
	if s.block.changes.Due&s.bit == 0 {
		return
	}
	signal, config := int64(s.block.Signal[s.lane]), s.getImageConfig()
	primary, staged := &s.controllers[instanceAutoscaler], &s.controllers[instanceStagedAutoscaler]
	now, beginsPeriod := findPollTime(s.shard.now, config.Autoscaler.Period)
	if !beginsPeriod || !primary.isDue(now, signal) && !staged.isDue(now, signal) {
		return
	}
	d, counts := &s.shard.decider, s.scaling.counts
	s.scaling.observedCounts, s.scaling.signal, s.scaling.isStagedDeciding = counts, int32(signal), s.hasStagedScaling()
	input := &d.autoscalerInput
	input.Now, input.Settings = now, config.getAutoscalerSettings()
	input.Observation = controller.AutoscalerObservation{
		Ready: int(counts.ready), Unready: int(counts.unready), Pending: int(counts.pending), CPU: signal, Metrics: s.observeMetrics(),
	}
	if s.telemetryDelay == neverTick {
		input.Observation.Ready, input.Observation.Missing = 0, int(counts.ready)
	}
	invokeController(s, instanceAutoscaler, &d.controllers.Autoscaler, input)
	if s.scaling.isStagedDeciding {
		input.Settings = s.getChangedConfig().getAutoscalerSettings()
		invokeController(s, instanceStagedAutoscaler, &d.controllers.Autoscaler, input)
	} else {
		*staged, s.controllerStates[instanceStagedAutoscaler] = controllerInstance{}, nil
	}
}

func sumScalingActions(actions []controller.Action) (delta int) {
	for _, action := range actions {
		if action.Kind == controller.ScaleUp {
			delta += action.Count
		} else {
			delta -= action.Count
		}
	}
	return delta
}

func (s *service) applyScalingDecisions(actions *instanceActions) {
	s.storeWakeConditions()
	delta := sumScalingActions(actions[instanceAutoscaler])
	if s.scaling.isStagedDeciding {
		newDelta := sumScalingActions(actions[instanceStagedAutoscaler])
		if s.isLoweringCPULimit() {
			delta = clamp(newDelta, min(delta, 0), max(delta, 0))
		} else {
			delta = s.scaling.limitStagedDelta(delta, newDelta, int(s.counts[classChanged]))
		}
	} else {
		s.scaling.stagedOffset = 0
	}
	if delta != 0 {
		s.resizeService(delta, s.findScalingReason(delta), s.scaling.signal)
	}
}

// isLoweringCPULimit reports whether the rollout's only autoscaler edit raises the target, by at most its factor of cpu_cost.
// The target of a mix of hosts is then between the old and the new one, so only a decision of both applies.
func (s *service) isLoweringCPULimit() bool {
	const roundingMargin = spec.One / 1000
	before, after := s.getImageConfig(), s.getChangedConfig()
	retargeted := before.Autoscaler
	retargeted.TargetCPU = after.Autoscaler.TargetCPU
	targetFactor := after.Autoscaler.TargetCPU * spec.One / max(before.Autoscaler.TargetCPU, 1)
	return retargeted == after.Autoscaler && targetFactor > spec.One && targetFactor <= after.CPUCost*spec.One/max(before.CPUCost, 1)+roundingMargin
}

// limitStagedDelta returns the change in host count that is nearest to newDelta while the new settings add, remove or
// withhold at most budget hosts relative to the old ones.
func (s *scalingState) limitStagedDelta(oldDelta, newDelta, budget int) int {
	agreed, offset := clamp(newDelta, min(oldDelta, 0), max(oldDelta, 0)), int(s.stagedOffset)
	deferredDelta := oldDelta - agreed
	if excess := deferredDelta - clamp(deferredDelta, -budget, budget); excess != 0 {
		return agreed + excess
	}
	extra := clamp(newDelta-agreed, min(-budget-offset, 0), max(budget-offset, 0))
	s.stagedOffset += int32(extra)
	return agreed + extra
}
