package search

import (
	"slices"
	"sort"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

func (s *simulator) listOutgoingCalls(service int) []snapshot.Call {
	calls := s.Snapshot.Calls
	findFirst := func(caller int) int {
		return sort.Search(len(calls), func(index int) bool { return calls[index].Caller >= caller })
	}
	return calls[findFirst(service):findFirst(service+1)]
}

// listCallees returns the sorted callees of service through calls of the given kinds, or of any kind without one.
func (s *simulator) listCallees(service int, kinds ...snapshot.CallKind) (callees []int) {
	for _, call := range s.listOutgoingCalls(service) {
		if slices.Contains(kinds, call.Kind) || len(kinds) == 0 {
			callees = append(callees, call.Callee)
		}
	}
	return slices.Compact(callees)
}

// listCallers returns the sorted callers of service.
func (s *simulator) listCallers(service int) (callers []int) {
	for index := range s.Snapshot.Calls {
		if call := &s.Snapshot.Calls[index]; call.Callee == service {
			callers = append(callers, call.Caller)
		}
	}
	return slices.Compact(callers)
}

func (s *simulator) indexHardCallers() map[int][]int {
	callers := map[int][]int{}
	for _, call := range s.Snapshot.Calls {
		if call.Kind == snapshot.CallHard {
			callers[call.Callee] = append(callers[call.Callee], call.Caller)
		}
	}
	return callers
}

// listNeighborhood returns services with their callers, the result of listIndirectCallers, and the callees that they can overload.
func (s *simulator) listNeighborhood(services ...int) []int {
	const minShare = 5 * percent
	var neighbors []int
	for index := range s.Snapshot.Calls {
		switch call := &s.Snapshot.Calls[index]; {
		case slices.Contains(services, call.Callee):
			neighbors = append(neighbors, call.Caller)
		case slices.Contains(services, call.Caller) && (call.Share >= minShare || call.Kind == snapshot.CallBoot):
			neighbors = append(neighbors, call.Callee)
		}
	}
	return sortUnique(services, neighbors, s.listIndirectCallers(services))
}

// listIndirectCallers returns hard callers of the hard callers of services. A fault reaches them, and may start their own loops.
// It omits those on which services depend, whose harm would take the blame for a loop. The limit bounds the cost of a hub's probes.
func (s *simulator) listIndirectCallers(services []int) (callers []int) {
	const maxCallerCount = 32
	hardCallers, isOmitted := s.getHardCallers(), map[int]bool{}
	for pending := slices.Clone(services); len(pending) > 0; pending = pending[1:] {
		if !isOmitted[pending[0]] {
			isOmitted[pending[0]], pending = true, append(pending, s.listCallees(pending[0], snapshot.CallHard, snapshot.CallBoot)...)
		}
	}
	for _, service := range services {
		for _, direct := range hardCallers[service] {
			for _, indirect := range hardCallers[direct] {
				if len(callers) < maxCallerCount && !isOmitted[indirect] && !slices.Contains(hardCallers[service], indirect) {
					isOmitted[indirect], callers = true, append(callers, indirect)
				}
			}
		}
	}
	return callers
}

// listReachable returns start, followed by the services that edges lead to from it, the nearest first.
func listReachable(start int, edges map[int][]int) []int {
	reached, isReached := []int{start}, map[int]bool{start: true}
	for next := 0; next < len(reached); next++ {
		for _, service := range edges[reached[next]] {
			if !isReached[service] {
				reached, isReached[service] = append(reached, service), true
			}
		}
	}
	return reached
}

func sortUnique[T int | string](lists ...[]T) []T {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

func truncate[T any](values []T, limit int) []T { return values[:min(len(values), limit)] }
