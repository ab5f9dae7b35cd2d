package verdict

import (
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

// maxUnsimulatedLoad is the smallest deviation of a service's load that the model resolves.
const maxUnsimulatedLoad = spec.One / 32

// missingCalls is the missing_call_share of a service.
type missingCalls struct {
	service int
	share   spec.Ratio
}

// listKeysWithMissingCalls returns the keys whose effect depends on calls that the recording omits or understates.
func (e *Evaluation) listKeysWithMissingCalls() (unverified unverifiedList) {
	var downstream map[int]missingCalls
	for index := range e.effects.Groups {
		group := &e.effects.Groups[index]
		if group.Before.MissingCallShare == spec.One {
			unverified.addKeys(e.getServiceName(group.Service), e.listEffectiveKeys(group), formatReason("calls.csv omits calls from or to the service",
				"at each fault of the service or of those callers and callees, more requests may fail than the runs show", remedyTelemetry))
		} else if addsCalls(group) {
			if downstream == nil {
				downstream = e.mapDownstreamMissingCalls()
			}
			if missing := downstream[group.Service]; multiply(missing.share, computeCallIncrease(group)) > maxUnsimulatedLoad {
				unverified.addKeys(e.getServiceName(group.Service), e.listEffectiveKeys(group),
					formatReason(fmt.Sprintf("it adds calls, and calls.csv understates those of %s, whose %s is %s", e.getServiceName(missing.service), spec.MissingCallShareKey, missing.share),
						riskCalleeLoad, "rehearse on a recording that has all calls of that service"))
			}
		}
	}
	return unverified
}

// mapDownstreamMissingCalls returns, by service, the largest missing share of itself and of its direct and indirect callees.
func (e *Evaluation) mapDownstreamMissingCalls() map[int]missingCalls {
	var sources []missingCalls
	for service := range e.prepared.Snapshot.Services {
		if config, _, err := e.prepared.ResolveEdit(service, spec.Edit{}); err == nil && config.MissingCallShare > 0 {
			sources = append(sources, missingCalls{service, config.MissingCallShare})
		}
	}
	slices.SortStableFunc(sources, func(a, b missingCalls) int { return int(b.share - a.share) })
	callers := map[int][]int{}
	for _, call := range e.prepared.Snapshot.Calls {
		callers[call.Callee] = append(callers[call.Callee], call.Caller)
	}
	downstream := map[int]missingCalls{}
	for _, source := range sources {
		for queue := []int{source.service}; len(queue) > 0; queue = queue[1:] {
			if _, isVisited := downstream[queue[0]]; !isVisited {
				downstream[queue[0]], queue = source, append(queue, callers[queue[0]]...)
			}
		}
	}
	return downstream
}

// computeCallIncrease returns the largest fraction by which an effect raises its service's calls.
func computeCallIncrease(effect *scenario.Effect) spec.Ratio {
	const maxFactor = 1000 * spec.One // This prevents an overflow.
	before, after, factor := effect.Before, effect.After, spec.One
	for _, values := range [][2]spec.Ratio{
		{before.CallFactor, after.CallFactor}, {before.ColdCallFactor, after.ColdCallFactor},
		{spec.Ratio(1 + before.MaxRetries), spec.Ratio(1 + after.MaxRetries)}, {spec.One + before.RetryBudget, spec.One + after.RetryBudget},
	} {
		if values[1] > values[0] {
			factor = min(multiply(factor, min(values[1]*spec.One/max(values[0], 1), maxFactor)), maxFactor)
		}
	}
	return factor - spec.One
}
