package verdict

import (
	"reflect"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
)

// A fault on a fraction of the hosts tests a service in only some replicates, so the screening has further pairs. For a wide
// change those are cones. They have every service of the fault if that is a small cone, and otherwise the exposed services:
// those of which their replicate's fault selects a larger share than that of any exact pair did.

// minAddedShare is the part of a service's hosts by which an exposed service exceeds the tested share.
const minAddedShare = spec.One / 20

// exposure caches the results of listExposedServices.
type exposure struct {
	// testedShares has, by fault and service, the largest share that an exact pair selected.
	testedShares [][]spec.Ratio
	// services is indexed by replicate.
	services map[int][]int
}

// listSampledServices returns the services that are in all screening cones of a wide change. isComplete is true if those
// are all that a fault on a fraction selects.
func (e *Evaluation) listSampledServices() (services []int, isComplete bool) {
	isComplete = true
	for _, fault := range e.run.Faults {
		if fault.Fraction > 0 {
			services, isComplete = model.MergeServices(services, fault.Services), isComplete && fault.Services != nil
		}
	}
	if isComplete && e.prepared.IsSmallCone(services) {
		return services, true
	}
	// An edit of a few services gets the pairs that it would get as a change of its own.
	services = nil
	for _, edit := range e.run.Change.Edits {
		if targets, isNarrow := e.listConeTargets(&spec.Change{Services: edit.Services}); isNarrow {
			services = model.MergeServices(services, targets)
		}
	}
	return services, false
}

// listExposedServices takes the faults that the cone of a replicate executes.
func (e *Evaluation) listExposedServices(replicate int, faults []model.Fault) []int {
	if e.exposure == nil {
		e.exposure = &exposure{testedShares: e.computeTestedShares(), services: map[int][]int{}}
	}
	services, isCached := e.exposure.services[replicate]
	if isCached {
		return services
	}
	for index, tested := range e.exposure.testedShares {
		for service, share := range e.prepared.ComputeSampledShares(faults[index]) {
			if share >= tested[service]+minAddedShare {
				services = append(services, service)
			}
		}
	}
	if len(services) == 0 { // A cone cannot be empty.
		services = []int{replicate % len(e.prepared.Snapshot.Services)}
	}
	e.exposure.services[replicate] = services
	return services
}

// computeTestedShares returns exposure.testedShares. If the scenario only repeats one fault, each repetition tests the others too.
func (e *Evaluation) computeTestedShares() [][]spec.Ratio {
	isRepetition := !slices.ContainsFunc(e.run.Faults, func(fault model.Fault) bool {
		fault.At = e.run.Faults[0].At
		return !reflect.DeepEqual(fault, e.run.Faults[0])
	})
	tested := make([][]spec.Ratio, len(e.run.Faults))
	for index := range tested {
		if tested[index] = tested[0]; index == 0 || !isRepetition {
			tested[index] = make([]spec.Ratio, len(e.prepared.Snapshot.Services))
		}
	}
	for replicate := range firstDecisionCount {
		for index, fault := range e.NewRequest(PairKey{Replicate: replicate}).Run.Faults {
			for service, share := range e.prepared.ComputeSampledShares(fault) {
				tested[index][service] = max(tested[index][service], share)
			}
		}
	}
	return tested
}
