package verdict

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/model"
)

// A chain is amplified in a service if it occurs more than amplificationFactor times as often as
// in the control, plus amplificationCount.
const (
	amplificationFactor = 2
	amplificationCount  = 1
)

// chain is a sequence of one to three distinct action kinds, one byte each, from cause to effect.
type chain string

// chainCount counts the actions that end a chain, and those among them whose chain was itself
// caused by an action of the same kind.
type chainCount struct{ total, cyclic int }

// countChains counts the chains that end in an action on service.
func (g *causeGraph) countChains(service int) map[chain]*chainCount {
	counts := map[chain]*chainCount{}
	addOccurrence := func(first *action, kinds ...byte) {
		count := counts[chain(kinds)]
		if count == nil {
			count = &chainCount{}
			counts[chain(kinds)] = count
		}
		count.total++
		if first.causes[kinds[len(kinds)-1]].isSet {
			count.cyclic++
		}
	}
	actions := g.listActions(service)
	for index := range actions {
		last := &actions[index]
		if last.causes[last.kind].isSet {
			addOccurrence(last, byte(last.kind))
		}
		for middleKind := range actionKindCount {
			middle := g.findCause(last, middleKind)
			if middle == nil || middleKind == last.kind {
				continue
			}
			addOccurrence(middle, byte(middleKind), byte(last.kind))
			for firstKind := range actionKindCount {
				if firstKind == middleKind || firstKind == last.kind {
					continue
				}
				if first := g.findCause(middle, firstKind); first != nil {
					addOccurrence(first, byte(firstKind), byte(middleKind), byte(last.kind))
				}
			}
		}
	}
	return counts
}

// amplifiedChain sums a chain's counts over the services in which it is amplified.
type amplifiedChain struct {
	chain              chain
	control, candidate chainCount
	countByService     map[int]int
}

func isAmplified(control, candidate int) bool {
	return candidate > amplificationFactor*control+amplificationCount
}

func (a *amplifiedChain) isCyclic() bool { return isAmplified(a.control.cyclic, a.candidate.cyclic) }

// listControllers returns the controllers that act in the chain, in order and without direct repeats.
func (a *amplifiedChain) listControllers() (controllers []string) {
	for _, kind := range []byte(a.chain) {
		controller, _, _ := strings.Cut(actionKind(kind).String(), ".")
		controllers = append(controllers, controller)
	}
	return slices.Compact(controllers)
}

func (a *amplifiedChain) countControllers() int {
	return len(slices.Compact(slices.Sorted(slices.Values(a.listControllers()))))
}

// covers reports whether other adds no cycle and is a part or a rotation of this chain, or passes
// through the same controllers in the same order.
func (a *amplifiedChain) covers(other *amplifiedChain) bool {
	sequence := a.chain
	if a.isCyclic() {
		sequence += a.chain
	}
	if slices.Equal(a.listControllers(), other.listControllers()) {
		return a.isCyclic() || !other.isCyclic()
	}
	addsCycle := other.isCyclic() && (len(other.chain) < len(a.chain) || !a.isCyclic())
	return !addsCycle && strings.Contains(string(sequence), string(other.chain))
}

// listFocusServices returns the services whose chains are attributed to the change: the changed
// and the violating services, and the callers of the changed ones. Elsewhere, a difference between
// one pair of runs is mostly noise.
func (e *Evaluation) listFocusServices(confirmed []finding) (services []int) {
	isChanged := make([]bool, len(e.prepared.Snapshot.Services))
	for service := range isChanged {
		isChanged[service] = len(e.effects.Targets) <= maxInteractionServiceCount && e.isChanged(service)
	}
	isFocus := slices.Clone(isChanged)
	for _, measurement := range confirmed {
		if measurement.Service != NoService {
			isFocus[measurement.Service] = true
		}
	}
	for index := 0; index < len(e.prepared.Snapshot.Calls) && len(confirmed) > 0; index++ {
		if call := &e.prepared.Snapshot.Calls[index]; isChanged[call.Callee] {
			isFocus[call.Caller] = true
		}
	}
	for service := range isFocus {
		if isFocus[service] {
			services = append(services, service)
		}
	}
	return services
}

func (e *Evaluation) listAmplifiedChains(control, candidate *model.Result, services []int) (chains []*amplifiedChain) {
	controlGraph, candidateGraph := newCauseGraph(e.prepared, control), newCauseGraph(e.prepared, candidate)
	byChain := map[chain]*amplifiedChain{}
	for _, service := range services {
		if bytes.Equal(control.GetRecords(service), candidate.GetRecords(service)) {
			continue
		}
		controlCounts, candidateCounts := controlGraph.countChains(service), candidateGraph.countChains(service)
		for _, key := range slices.Sorted(maps.Keys(candidateCounts)) {
			before, after := cmp.Or(controlCounts[key], &chainCount{}), candidateCounts[key]
			if !isAmplified(before.total, after.total) {
				continue
			}
			sum := byChain[key]
			if sum == nil {
				sum = &amplifiedChain{chain: key, countByService: map[int]int{}}
				byChain[key], chains = sum, append(chains, sum)
			}
			sum.control = chainCount{sum.control.total + before.total, sum.control.cyclic + before.cyclic}
			sum.candidate = chainCount{sum.candidate.total + after.total, sum.candidate.cyclic + after.cyclic}
			sum.countByService[service] = after.total
		}
	}
	return chains
}

// findInteractions returns the chains that the change created or amplified: first those that
// span the most controllers. Of the rotations of a cycle, the one that starts with repair sorts first.
func (e *Evaluation) findInteractions(control, candidate *model.Result, confirmed []finding) []Interaction {
	chains := e.listAmplifiedChains(control, candidate, e.listFocusServices(confirmed))
	slices.SortStableFunc(chains, func(a, b *amplifiedChain) int {
		return cmp.Or(cmp.Compare(b.countControllers(), a.countControllers()), cmp.Compare(len(b.chain), len(a.chain)),
			cmp.Compare(a.chain[0], b.chain[0]), cmp.Compare(b.candidate.total, a.candidate.total))
	})
	var listed []*amplifiedChain
	for _, current := range chains {
		index := slices.IndexFunc(listed, func(other *amplifiedChain) bool { return other.covers(current) })
		if index < 0 {
			listed = append(listed, current)
		} else if len(current.chain) == len(listed[index].chain) {
			// A rotation or a variant ends in further services of the same interaction.
			maps.Copy(current.countByService, listed[index].countByService)
			listed[index].countByService = current.countByService
		}
	}
	interactions := []Interaction{}
	for _, current := range truncate(listed, maxInteractionCount) {
		interactions = append(interactions, e.describeChain(current))
	}
	return interactions
}

func (e *Evaluation) describeChain(source *amplifiedChain) Interaction {
	interaction := Interaction{Cyclic: source.isCyclic(), Count: source.candidate.total, ControlCount: source.control.total}
	for _, kind := range []byte(source.chain) {
		interaction.Chain = append(interaction.Chain, actionKind(kind).String())
	}
	services := slices.Sorted(maps.Keys(source.countByService))
	slices.SortStableFunc(services, func(a, b int) int {
		return cmp.Or(cmp.Compare(e.getListRank(a), e.getListRank(b)),
			cmp.Compare(source.countByService[b], source.countByService[a]))
	})
	for _, service := range truncate(services, maxInteractionServiceCount) {
		interaction.Services = append(interaction.Services, e.getServiceName(service))
	}
	return interaction
}
