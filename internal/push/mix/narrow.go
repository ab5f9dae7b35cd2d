package mix

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/plan"
)

// factorLimit is a narrowed factor of an envelope.
type factorLimit struct {
	name    string
	allowed spec.Ratio
}

// CheckNarrowing returns an error unless the hosts that passed their stages with the envelopes of wider are within those of narrower too.
// It takes the mean over the services with the same factor, as the stages do.
func CheckNarrowing(wider, narrower *spec.Change, measurements map[string]plan.Measurement) error {
	var limits []factorLimit
	sums, hostCounts := map[factorLimit]spec.Ratio{}, map[factorLimit]spec.Ratio{}
	addReadings := func(limit factorLimit, mean spec.Ratio, hostCount int64) {
		if hostCounts[limit] == 0 {
			limits = append(limits, limit)
		}
		sums[limit], hostCounts[limit] = sums[limit]+mean*spec.Ratio(hostCount), hostCounts[limit]+spec.Ratio(hostCount)
	}
	for _, service := range slices.Sorted(maps.Keys(measurements)) {
		measured, before, after := measurements[service], wider.GetEnvelope(service), narrower.GetEnvelope(service)
		if after.CPUCost < before.CPUCost && measured.CPUHostCount > 0 {
			addReadings(factorLimit{spec.FittedCPUCost, after.CPUCost}, measured.CPUCost, measured.CPUHostCount)
		}
		if after.StartupTime < before.StartupTime && measured.StartupHostCount > 0 {
			// Without a stated time, the stages have only shown the wider bound.
			factor := before.StartupTime
			if measured.StatedStartupTime > 0 {
				factor = spec.Ratio(measured.StartupTime) * spec.One / spec.Ratio(measured.StatedStartupTime)
			}
			addReadings(factorLimit{spec.FittedStartupTime, after.StartupTime}, factor, measured.StartupHostCount)
		}
	}
	for _, limit := range limits {
		if mean := sums[limit] / hostCounts[limit]; mean > limit.allowed {
			return fmt.Errorf("it passes with %s %v, but the earlier stages have shown a factor of %.2f", limit.name, limit.allowed, float64(mean)/float64(spec.One))
		}
	}
	return nil
}
