package model

import (
	"slices"

	"github.com/kobaltline/twin/api/spec"
)

// maxConeDivisor limits a cone to a part of the fleet's cost. Both runs of a larger one would cost about as much as an exact pair.
const maxConeDivisor = 4

// Cone makes a pair of runs an approximation, in which only some services execute. All others send the messages of a
// finished run of the whole fleet, the boundary.
type Cone struct {
	// Services is sorted. The pair executes them, and those that materially affect them or are affected.
	Services []int `json:"services"`
	// IsFixed adds no service to Services.
	IsFixed bool `json:"fixed,omitempty"`
	// IsWide gives the candidate a boundary with the change. Otherwise both runs have the boundary without it.
	IsWide bool `json:"wide,omitempty"`

	// These replace the fields of the pair's RunSpec in that of its boundary. If Faults is empty, the pair's faults act only in the cone.
	Replicate int           `json:"replicate,omitempty"`
	Faults    []Fault       `json:"faults,omitempty"`
	PushDelay spec.Duration `json:"push_delay,omitempty"`
}

// GetBoundary takes a run with a Cone. It returns the exact candidate run whose control, and with Cone.IsWide itself, is a boundary.
func (r RunSpec) GetBoundary() RunSpec {
	cone := r.Cone
	r.Cone, r.Replicate, r.LoadJitter, r.Faults, r.PushDelay = nil, cone.Replicate, cone.Replicate > 0, cone.Faults, cone.PushDelay
	return r
}

// GetScopedRun takes a run with a Cone, and returns the run that the cone's services execute. A fault that the boundary
// has too must have the same time and strength on both sides. It still selects its own random hosts.
func (r RunSpec) GetScopedRun() RunSpec {
	cone := r.Cone
	r.Cone = nil
	if cone.Replicate == r.Replicate || len(cone.Faults) == 0 && !cone.IsWide {
		return r
	}
	faults := slices.Clone(cone.Faults)
	for index := range faults {
		faults[index].SelectedAt = r.Faults[index].At
	}
	r.Faults, r.PushDelay = faults, cone.PushDelay
	return r
}

// IsSmallCone reports whether a pair that executes only services costs clearly less than an exact one.
func (p *Prepared) IsSmallCone(services []int) bool {
	cost := 0
	for _, service := range services {
		cost += serviceCost + len(p.recordings[service].slots)
	}
	return cost*maxConeDivisor <= serviceCost*len(p.recordings)+p.Snapshot.HostCount()
}

// MergeServices returns the sorted union of lists.
func MergeServices(lists ...[]int) []int {
	merged := slices.Concat(lists...)
	slices.Sort(merged)
	return slices.Compact(merged)
}
