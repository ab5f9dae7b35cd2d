package verdict

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
)

// One run has time for the surges of only a few entry points. The omitted ones get theirs as a part of each change that they load.

// minOmittedShare is the share of a service's load above which doubling it adds more than the built-in surge of the whole fleet does.
const minOmittedShare = spec.One / 2

// hasBatchedSurge reports whether the scenario is a surge of the fleet's entry points, in batches.
func (e *Evaluation) hasBatchedSurge() bool {
	if len(e.source.Faults) != 1 || len(e.run.Faults) == 0 {
		return false
	}
	fault := &e.source.Faults[0]
	return fault.Kind == spec.FaultTrafficSurge && fault.Services.IsAll() && fault.ServiceRank.By == spec.RankByFanOut && fault.ServiceRank.MaxFraction > 0
}

// buildOmittedSurge returns the scenario's surge on those omitted entry points that send most to the services that change loads.
// found is false unless they send one of those more than minOmittedShare. A changed service has its surge in a relative scenario.
func (e *Evaluation) buildOmittedSurge(change *spec.Change) (surge model.Fault, found bool) {
	fleet, selected := &e.prepared.Snapshot.Fleet, *e
	selected.effects = e.resolver.GetEffects(e.prepared, change)
	isLoaded, externalShares, covered := selected.findLoadedServices(), computeExternalShares(fleet), listFaultTargets(e.run.Faults)
	shares := computeCallerShares(fleet, isLoaded)
	var omitted []int
	for service := range shares {
		shares[service] = multiply(shares[service], externalShares[service])
		if shares[service] > 0 && selected.effects.Find(service) == nil && len(listOutgoingCalls(fleet.Calls, service)) > 0 && !slices.Contains(covered, service) {
			omitted = append(omitted, service)
		}
	}
	slices.SortStableFunc(omitted, func(a, b int) int { return cmp.Compare(shares[b], shares[a]) })
	surge = e.run.Faults[0]
	surge.Services = slices.Sorted(slices.Values(truncate(omitted, e.source.Faults[0].ServiceRank.Count)))
	surging := make([]spec.Ratio, len(shares))
	for _, service := range surge.Services {
		surging[service] = externalShares[service]
	}
	for service, share := range propagateShares(fleet.Calls, surging, getCallEnds) {
		found = found || isLoaded[service] && share+surging[service] > minOmittedShare
	}
	return surge, found
}

// computeExternalShares returns, by service, the share of its load that no caller sends.
func computeExternalShares(fleet *snapshot.Fleet) []spec.Ratio {
	shares := slices.Repeat([]spec.Ratio{spec.One}, len(fleet.Services))
	for _, call := range fleet.Calls {
		shares[call.Callee] = max(shares[call.Callee]-call.Share, 0)
	}
	return shares
}

// computeCallerShares returns, by service, the sum of the shares of the selected services' load that pass through it.
func computeCallerShares(fleet *snapshot.Fleet, isSelected []bool) []spec.Ratio {
	own := make([]spec.Ratio, len(isSelected))
	for service := range own {
		if isSelected[service] {
			own[service] = spec.One
		}
	}
	shares := propagateShares(fleet.Calls, own, func(call *snapshot.Call) (int, int) { return call.Callee, call.Caller })
	for service := range shares {
		shares[service] += own[service]
	}
	return shares
}

func getCallEnds(call *snapshot.Call) (caller, callee int) { return call.Caller, call.Callee }

// propagateShares returns, by service, what reaches it from the sources through one or more calls, each of which passes on its share.
func propagateShares(calls []snapshot.Call, sources []spec.Ratio, getEnds func(*snapshot.Call) (from, to int)) []spec.Ratio {
	reached := make([]spec.Ratio, len(sources))
	for range maxCallDepth {
		next := make([]spec.Ratio, len(sources))
		for index := range calls {
			if from, to := getEnds(&calls[index]); sources[from]+reached[from] > 0 {
				next[to] += multiply(sources[from]+reached[from], calls[index].Share)
			}
		}
		if slices.Equal(next, reached) {
			break
		}
		reached = next
	}
	return reached
}
