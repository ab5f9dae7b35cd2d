package model

import (
	"slices"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// configVersion is a host's position in a staged rollout. In other runs every host has versionOld,
// which then includes a deployed change.
type configVersion int

const (
	versionOld configVersion = iota
	versionNew
	versionCount
)

// plan is the timeline of the configs and faults of one service in one run.
type plan struct {
	epochs []epoch
	// parameters identifies the pending changes, the change and the faults that the plan reflects.
	parameters []byte
}

// epoch is an interval in which no fault of a service starts or ends.
type epoch struct {
	start, end tick
	// configs is indexed by subset*versionCount+version, where bit i of subset is set for a host
	// that badValues[i] selects.
	configs []*hostConfig

	surge, addedLatency, injectedErrorRate fixed.Value
	// telemetryDelay is the age of the metrics that controllers see; neverTick if they see none.
	telemetryDelay tick
	// historyTicks is how long CPU measurements must be kept for a current or later telemetryDelay.
	historyTicks tick
	isStalled    [controller.RoleCount]bool
	// These summarize configs, so that most steps read none of them.
	hasPolicyOverride, hasRestartReload, hasMeasuredReload bool

	onsets, badValues, falseHealth, restartLoops, provisioningSlowdowns []*serviceFault
}

func newEpoch(start, end tick, configs []*hostConfig) epoch {
	return epoch{start: start, end: end, configs: configs, surge: fixed.One}
}

func (e *epoch) summarizeConfigs(recordedPolicy retryPolicy) {
	for _, config := range e.configs {
		e.hasPolicyOverride = e.hasPolicyOverride || config.policy != recordedPolicy
		e.hasRestartReload = e.hasRestartReload || config.Reload == spec.ReloadRestart
		e.hasMeasuredReload = e.hasMeasuredReload || config.measuredReloadingCost != config.cost
	}
}

// getServiceConfig returns the config for keys that apply to a service as a whole: the given
// version under every active bad value.
func (e *epoch) getServiceConfig(version configVersion) *hostConfig {
	return e.configs[len(e.configs)-int(versionCount)+int(version)]
}

func (p *plan) findEpoch(now tick) *epoch {
	index := 0
	for now >= p.epochs[index].end {
		index++
	}
	return &p.epochs[index]
}

func (r *run) buildPlan(source *configSource, faults []*serviceFault) (*plan, error) {
	isTarget := r.change != nil && r.change.TargetsService(source.name)
	if !isTarget && len(faults) == 0 && r.extraCPU == 0 {
		return &source.basePlan, nil
	}
	built := &plan{parameters: slices.Clone(source.basePlan.parameters)}
	configs := source.basePlan.epochs[0].configs
	if r.extraCPU != 0 {
		var base *hostConfig
		source, base = source.addExtraCPU(r.extraCPU)
		configs = []*hostConfig{base, base}
	}
	var edits [versionCount]spec.Edit
	if isTarget {
		if r.change.HasZones() {
			return nil, spec.Errorf("", 0, "this model version cannot rehearse an edit with zones")
		}
		edit := r.change.GetEdit(source.name, "")
		changed, err := source.resolveConfig(edit)
		if err != nil {
			return nil, err
		}
		configs, edits[versionNew] = []*hostConfig{configs[versionOld], changed}, edit
		if !r.isStaged {
			configs[versionOld], edits[versionOld] = changed, edit
		}
		built.parameters = append(built.parameters, r.changeParameters...)
	}
	for _, fault := range faults {
		built.parameters = append(built.parameters, fault.parameters...)
	}
	boundaries := listEpochBoundaries(faults)
	built.epochs = make([]epoch, len(boundaries)-1)
	resolver := badValueResolver{source: source, versionEdits: edits}
	for index := range built.epochs {
		current := &built.epochs[index]
		*current = newEpoch(boundaries[index], boundaries[index+1], slices.Clip(configs))
		for _, fault := range faults {
			current.addFault(fault)
		}
		if err := resolver.extendConfigs(current); err != nil {
			return nil, err
		}
		current.summarizeConfigs(source.recorded.policy)
	}
	return built, nil
}

func listEpochBoundaries(faults []*serviceFault) []tick {
	boundaries := append(make([]tick, 0, 2+3*len(faults)), 0, neverTick)
	for _, fault := range faults {
		boundaries = append(boundaries, fault.getHistoryStart(), fault.start, fault.end)
	}
	slices.Sort(boundaries)
	return slices.Compact(boundaries)
}

// getHistoryStart returns the tick of the oldest metric that the fault shows to a controller.
func (f *compiledFault) getHistoryStart() tick { return max(f.start-ceilTicks(f.Delay), 0) }

func (e *epoch) addFault(fault *serviceFault) {
	if fault.Kind == spec.FaultTelemetryDelay && fault.share > 0 && fault.getHistoryStart() <= e.start && e.start < fault.end {
		e.historyTicks = max(e.historyTicks, ceilTicks(fault.Delay))
	}
	if !fault.isActive(e.start) {
		return
	}
	if fault.start == e.start {
		e.onsets = append(e.onsets, fault)
	}
	switch fault.Kind {
	case spec.FaultBadValue:
		e.badValues = append(e.badValues, fault)
	case spec.FaultFalseHealth:
		e.falseHealth = append(e.falseHealth, fault)
	case spec.FaultProvisioningSlowdown:
		e.provisioningSlowdowns = append(e.provisioningSlowdowns, fault)
	default:
		if fault.share > 0 {
			e.addServiceFault(fault)
		}
	}
}

// addServiceFault applies a fault that acts on the service as a whole, in proportion to the share
// of hosts that it selects where it has a magnitude.
func (e *epoch) addServiceFault(fault *serviceFault) {
	switch fault.Kind {
	case spec.FaultTrafficSurge:
		e.surge = e.surge.MulClamped(fixed.One + (fixed.FromMillionths(fault.Factor) - fixed.One).Mul(fault.share))
	case spec.FaultSlowdown:
		e.addedLatency = min(e.addedLatency+convertToSeconds(fault.Latency).Mul(fault.share), fixed.Max)
	case spec.FaultErrors:
		rate := min(fixed.FromMillionths(fault.Rate), fixed.One).Mul(fault.share)
		e.injectedErrorRate = fixed.CombineProbabilities(e.injectedErrorRate, rate)
	case spec.FaultTelemetryDelay:
		e.telemetryDelay = max(e.telemetryDelay, ceilTicks(fault.Delay))
		if fault.Delay == 0 {
			e.telemetryDelay = neverTick
		}
	case spec.FaultControllerStall:
		e.isStalled[fault.stalledRole] = true
	case spec.FaultRestartLoop:
		e.restartLoops = append(e.restartLoops, fault)
	}
}
