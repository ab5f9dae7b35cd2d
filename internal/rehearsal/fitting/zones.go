package fitting

import (
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// maxZoneCount bounds the zones in which a candidate is probed alone.
const maxZoneCount = 3

// maxZoneScore leaves room for the stages whose hosts are worse than one zone's.
const maxZoneScore = spec.One * 7 / 10

// IsZoneProbe reports whether a scenario only loses a zone or adds traffic, with the change deployed.
func IsZoneProbe(source *spec.Scenario) bool {
	if isStaged(source.Mode) || len(source.Faults) != 1 {
		return false
	}
	return source.Faults[0].Kind == spec.FaultHostLoss && len(source.Faults[0].ZoneRanks) > 0 || source.Faults[0].Kind == spec.FaultTrafficSurge
}

// narrowForZones returns current with the CPU allowances that have no objection in scenarioIndexes if only one zone has the change.
// That stands in for a stage: an autoscaler follows the mean of all hosts, so it adds too few for those that have the cost.
func (f *fitter) narrowForZones(current candidate, scenarioIndexes []int) candidate {
	for _, zone := range f.listProbedZones() {
		for probes := scenarioIndexes; len(probes) > 0; {
			objections := f.listZoneObjections(current, zone, probes)
			steps := slices.Clone(current.cpuSteps)
			for index, isImplicated := range f.findImplicated(steps, objections) {
				if isImplicated {
					steps[index] = min(steps[index]+1, lastEnvelopeStep)
				}
			}
			if probes = nil; !slices.Equal(steps, current.cpuSteps) {
				for _, result := range objections {
					probes = append(probes, result.scenarioIndex)
				}
			}
			current.cpuSteps = steps
		}
	}
	return current
}

// listZoneObjections returns the verdicts in which a service of the change exceeds maxZoneScore.
func (f *fitter) listZoneObjections(current candidate, zone string, probes []int) (objections []objection) {
	var verdicts []*verdict.Verdict
	if f.err == nil {
		verdicts, f.err = f.Evaluate(Request{Change: limitToZone(f.buildChange(current), zone), ScenarioIndexes: probes})
	}
	for index := 0; f.err == nil && index < len(verdicts); index++ {
		if result := verdicts[index]; getMeanScore(result) > maxZoneScore && slices.Contains(f.services, result.Estimate.Service) {
			objections = append(objections, objection{probes[index], result})
		}
	}
	return objections
}

// listProbedZones returns the first zones of the autoscaled services whose cpu_cost is fitted.
func (f *fitter) listProbedZones() (zones []string) {
	if !f.change.IsFitted(spec.FittedCPUCost) || f.change.HasZones() || len(f.services) > maxSeparateCount {
		return nil
	}
	for index := range f.Fleet.Services {
		service := &f.Fleet.Services[index]
		if !slices.Contains(f.services, service.Name) {
			continue
		}
		if config, err := f.Fleet.Config.Resolve(service.Name, spec.Inferred{}, f.Fleet.ListServiceEdits(service.Name)...); err == nil && config.Autoscaler.Enabled {
			for _, slot := range service.Slots {
				zones = append(zones, f.Fleet.Zones[slot.Zone].Name)
			}
		}
	}
	slices.Sort(zones)
	zones = slices.Compact(zones)
	return zones[:min(len(zones), maxZoneCount)]
}

func limitToZone(change *spec.Change, zone string) *spec.Change {
	limited := *change
	limited.Edits = slices.Clone(change.Edits)
	for index := range limited.Edits {
		limited.Edits[index].Zones = []string{zone}
	}
	return &limited
}
