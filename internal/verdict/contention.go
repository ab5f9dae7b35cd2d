package verdict

import (
	"slices"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/snapshot"
	"github.com/kobaltline/twin/internal/spec"
)

// starvedGroup collects the services whose requests for hosts already time out in the control.
// They compete for an exhausted resource, so any change can reorder them. That makes one service
// worse and another better, in every replicate, and is harm only if the group as a whole is worse.
type starvedGroup struct {
	services []int
	// controlErrors and candidateErrors sum the services' error rates.
	controlErrors, candidateErrors spec.Ratio
}

func isStarved(report *model.ServiceReport) bool {
	return countHosts(report.Activities, model.RecordRequestFailed, model.RecordRequestFailed) > 0
}

func (g *starvedGroup) addService(service int, pair *servicePair) {
	g.services = append(g.services, service)
	g.controlErrors += computeErrorRate(pair.control.Spans)
	g.candidateErrors += computeErrorRate(pair.candidate.Spans)
}

func isErrorViolation(m Measurement) bool {
	return m.IsViolated() && (m.Check == CheckFailedRequests || m.Check == CheckErrorSpike)
}

// allowDisplacedErrors raises the limits of the error violations of the group's services, and of
// the callers that inherit them, unless the group's errors exceed factor times the control's. It keeps the
// violations of a service for which isNamed is true.
func (g *starvedGroup) allowDisplacedErrors(measurements []Measurement, factor spec.Ratio, calls []snapshot.Call, isNamed func(int) bool) {
	if len(g.services) == 0 || g.candidateErrors > multiply(g.controlErrors, factor) {
		return
	}
	isRemovable, isDisplaced := map[int]bool{}, map[int]bool{}
	for _, measurement := range measurements {
		if service := measurement.Service; isErrorViolation(measurement) && !isNamed(service) {
			isRemovable[service] = true
			if _, isMember := slices.BinarySearch(g.services, service); isMember {
				isDisplaced[service] = true
			}
		}
	}
	for previousCount := 0; len(isDisplaced) > previousCount; {
		previousCount = len(isDisplaced)
		for _, call := range calls {
			if call.Kind == snapshot.CallHard && isDisplaced[call.Callee] && isRemovable[call.Caller] {
				isDisplaced[call.Caller] = true
			}
		}
	}
	for index, measurement := range measurements {
		if isErrorViolation(measurement) && isDisplaced[measurement.Service] {
			measurements[index].Limit = measurement.Candidate
		}
	}
}
