package accuracy

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

const (
	incidentHubCount  = 3
	incidentCPUFactor = 2.5
	// One service in incidentServiceStride is overloaded besides the hubs, and one host in
	// incidentSlotStride of these services is down.
	incidentServiceStride = 10
	incidentSlotStride    = 5
)

// addIncident edits a recording so that it shows 40 minutes of overload and host failures,
// from a time that depends on seed.
func addIncident(fleet *snapshot.Fleet, seed uint64) {
	first := fleet.SampleCount * int(10+seed*11%70) / 100
	last := min(first+int(40*spec.Minute/fleet.Interval), fleet.SampleCount) - 1
	hubs := scenario.RankServices(fleet, spec.RankByFanIn)
	hubs = hubs[:min(len(hubs), incidentHubCount)]
	for index := range fleet.Services {
		service := &fleet.Services[index]
		if index%incidentServiceStride != 0 && !slices.Contains(hubs, index) {
			continue
		}
		for sample := first; sample <= last; sample++ {
			scaleUtilization(service.CPURow(sample), incidentCPUFactor)
		}
		for slot := incidentSlotStride - 1; slot < len(service.Slots); slot += incidentSlotStride {
			hasFailure := slices.ContainsFunc(service.Failures, func(failure snapshot.Failure) bool { return failure.Slot == slot })
			if host := &service.Slots[slot]; !hasFailure && host.IsMember(first) && host.IsMember(last) {
				service.Failures = append(service.Failures, snapshot.Failure{Slot: slot, FirstSample: (first + last) / 2, LastSample: last})
			}
		}
		slices.SortFunc(service.Failures, func(a, b snapshot.Failure) int { return cmp.Or(a.FirstSample-b.FirstSample, a.Slot-b.Slot) })
	}
}
