package scenario

import (
	"cmp"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
)

const (
	// rampStepCount steps lead to the full load, which then lasts as long as two of them.
	rampStepCount = 8
	// maxRampGrowth bounds the size that a ramp assumes, because a max_hosts far above it is no plan to use that many.
	maxRampGrowth = 2
)

// expandLoadRamp returns the steps of a load_ramp fault for each selected service. They raise its CPU per request until
// its recorded peak would have a utilization of ramp.Rate at the largest size that its current settings allow.
// effects is nil unless the ramp is relative to the change.
func expandLoadRamp(prepared *model.Prepared, ramp model.Fault, effects *Effects) (steps []model.Fault) {
	duration := cmp.Or(ramp.Duration, max(prepared.Snapshot.Duration()-ramp.At, 0))
	stepDuration := max(duration/(rampStepCount+1), 1)
	// The ramp leaves half of the spares, or it would test which service asks first. The services that can grow share the rest.
	spareCount, growingCount := len(prepared.Snapshot.Spares)/2, 0
	for service := range prepared.Snapshot.Services {
		if isSelected(ramp.Services, service) && computeUtilizationAtLimit(prepared, service, spareCount, false) < computeUtilizationAtLimit(prepared, service, 0, false) {
			growingCount++
		}
	}
	spareCount /= max(growingCount, 1)
	for service := range prepared.Snapshot.Services {
		if !isSelected(ramp.Services, service) {
			continue
		}
		isCut := effects != nil && effects.Find(service) != nil && effects.Find(service).NeedsFault(spec.FaultLoadRamp)
		factor := max(spec.One, ramp.Rate*spec.One/computeUtilizationAtLimit(prepared, service, spareCount, isCut))
		for index := range spec.Ratio(rampStepCount) {
			step := ramp
			step.Services, step.Rate, step.Factor = []int{service}, 0, spec.One+(factor-spec.One)*(index+1)/rampStepCount
			step.At, step.Duration = ramp.At+spec.Duration(index)*stepDuration, stepDuration
			steps = append(steps, step)
		}
		steps[len(steps)-1].Duration *= 2
	}
	return steps
}

// computeUtilizationAtLimit returns a service's recorded peak utilization if it had its largest size. With isCut, that
// is at least the size in fleet.yaml: if each cut also lowered the load of the next, small steps could lower both without end.
func computeUtilizationAtLimit(prepared *model.Prepared, service, spareCount int, isCut bool) spec.Ratio {
	const minUtilization, ticksPerSpan = spec.One / 100, int64(model.SpanLength / model.TickLength)
	var peakDemand spec.Ratio
	hostCount := 1
	for _, span := range prepared.GetRecordedSpans(service) {
		peakDemand = max(peakDemand, span.Utilization*spec.Ratio(span.HostTicks)/spec.Ratio(ticksPerSpan))
		hostCount = max(hostCount, int(span.HostTicks/ticksPerSpan))
	}
	config, _, err := prepared.ResolveEdit(service, spec.Edit{})
	computeLimit := func(config *spec.Config) int {
		if config.Autoscaler.Enabled {
			return min(config.Autoscaler.MaxHosts, maxRampGrowth*hostCount, hostCount+spareCount)
		}
		return config.Replicas
	}
	name := prepared.Snapshot.Services[service].Name
	baseline, baselineError := prepared.Snapshot.Config.Resolve(name, prepared.GetBaselineInferred(service), prepared.Snapshot.ListBaselineEdits(name)...)
	if err == nil && baselineError == nil { // A run reports an error.
		if !isCut {
			baseline = *config
		}
		hostCount = max(computeLimit(config), computeLimit(&baseline))
	}
	return max(peakDemand/spec.Ratio(max(hostCount, 1)), minUtilization)
}
