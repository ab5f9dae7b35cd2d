package verdict

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/causes"
)

const (
	// A chain is amplified in a service if it occurs more than amplificationFactor times as often as
	// in the control, plus amplificationCount.
	amplificationFactor, amplificationCount = 2, 1
	// maxFocusFindingCount bounds the work after a collapse of the whole fleet.
	maxFocusFindingCount = 500
)

// amplifiedChain sums a chain's counts over the services in which it is amplified.
type amplifiedChain struct {
	chain              causes.Chain
	controllers        []string
	control, candidate causes.ChainCount
	countByService     map[int]int
	isCyclic           bool
}

func isAmplified(control, candidate int) bool {
	return candidate > amplificationFactor*control+amplificationCount
}

// getAmplificationRank is 0 for a loop, and for a chain that the change creates or amplifies. It is 1 for any other.
func (a *amplifiedChain) getAmplificationRank() int {
	if a.isCyclic || a.control.Total == 0 || isAmplified(a.control.Total, a.candidate.Total) {
		return 0
	}
	return 1
}

// isSustainedLoop reports whether the chain closes in a quarter of its occurrences, drives itself, and either goes round
// twice or is frequent. Any other is a side effect: freezing one of its controllers changes little.
func (a *amplifiedChain) isSustainedLoop(graph *causes.Graph) bool {
	const minRoundCount, frequentCount = 2, 25
	if !isAmplified(a.control.Cyclic, a.candidate.Cyclic) || 4*a.candidate.Cyclic < a.candidate.Total {
		return false
	}
	services, length := slices.Sorted(maps.Keys(a.countByService)), minRoundCount*len(a.chain)
	return a.isSelfSustaining(graph, services) &&
		(a.candidate.Total >= frequentCount || len(graph.TraceChain(a.chain, services, length)) == length)
}

// isSelfSustaining reports whether every link of the loop is strong, or it adds one kind with weaker links to such a loop.
func (a *amplifiedChain) isSelfSustaining(graph *causes.Graph, services []int) bool {
	const weakLinkPercent, rareCount = 5, 10
	loop, strongLinkPercent := a.chain, 40
	if a.candidate.Total < rareCount {
		strongLinkPercent = 60 // A share of so few actions is uncertain.
	}
	percent := graph.MeasureWeakestLink(loop, services)
	if percent < weakLinkPercent || percent >= strongLinkPercent || len(loop) < 3 {
		return percent >= strongLinkPercent
	}
	for index := range len(loop) {
		if graph.MeasureWeakestLink(loop[:index]+loop[index+1:], services) >= strongLinkPercent {
			return true
		}
	}
	return false
}

// covers reports whether other adds no loop, and is a part or a rotation of this chain or has the same controllers.
func (a *amplifiedChain) covers(other *amplifiedChain) bool {
	if slices.Equal(a.controllers, other.controllers) {
		return a.isCyclic || !other.isCyclic
	}
	sequence := a.chain
	if a.isCyclic {
		sequence += a.chain
	}
	return !other.isCyclic && strings.Contains(string(sequence), string(other.chain))
}

// compareChains orders first the chains through the most controllers, then loops, then the shortest.
func compareChains(a, b *amplifiedChain) int {
	getLoopRank := func(chain *amplifiedChain) int {
		if chain.isCyclic {
			return 0
		}
		return 1
	}
	return cmp.Or(cmp.Compare(len(b.controllers), len(a.controllers)), cmp.Compare(getLoopRank(a), getLoopRank(b)),
		cmp.Compare(len(a.chain), len(b.chain)), cmp.Compare(getStartRank(a.chain), getStartRank(b.chain)),
		cmp.Compare(b.candidate.Total, a.candidate.Total))
}

// getStartRank orders chains by their first kind. An overload after a scale-down comes first, because the scale-up
// that follows is only its effect.
func getStartRank(chain causes.Chain) int {
	if strings.HasPrefix(string(chain), string([]byte{byte(causes.ScaleDown), byte(causes.Overload)})) {
		return -1
	}
	return int(chain[0])
}

// listFocusServices returns the services whose chains are attributed to the change: the violating ones, and for a change
// of few services also those and their callers. Elsewhere, a difference between one pair of runs is mostly noise.
func (e *Evaluation) listFocusServices(findings []finding) (services []int) {
	for _, current := range truncate(findings, maxFocusFindingCount) {
		if current.Service != NoService {
			services = append(services, current.Service)
		}
	}
	if service := e.getFirstPair().rollout.gateService; service != NoService {
		services = append(services, service)
	}
	if targets := e.effects.Targets; len(targets) <= maxInteractionServiceCount {
		services = append(services, targets...)
		for index := 0; index < len(e.prepared.Snapshot.Calls) && len(findings) > 0; index++ {
			if call := &e.prepared.Snapshot.Calls[index]; slices.Contains(targets, call.Callee) {
				services = append(services, call.Caller)
			}
		}
	}
	slices.Sort(services)
	return slices.Compact(services)
}

func (e *Evaluation) listAmplifiedChains(
	control, candidate *model.Result, candidateGraph *causes.Graph, findings []finding,
) (chains []*amplifiedChain) {
	controlGraph := causes.NewGraph(e.prepared, control, nil)
	byChain := map[causes.Chain]*amplifiedChain{}
	for _, service := range e.listFocusServices(findings) {
		if bytes.Equal(control.GetRecords(service), candidate.GetRecords(service)) {
			continue
		}
		controlCounts, candidateCounts := controlGraph.CountChains(service), candidateGraph.CountChains(service)
		rank := slices.IndexFunc(truncate(findings, maxViolationCount), func(f finding) bool {
			return f.Service == service || f.Service == NoService && service == e.getFirstPair().rollout.gateService
		})
		for _, chain := range slices.Sorted(maps.Keys(candidateCounts)) {
			before, after := controlCounts[chain], candidateCounts[chain]
			// One more occurrence can be the whole violation. So can restarts that both runs have, if they now cost more.
			isSuspect := rank >= 0 && after.Total > before.Total || rank == 0 && causes.Kind(chain[len(chain)-1]) == causes.Reload
			if !isSuspect && !isAmplified(before.Total, after.Total) {
				continue
			}
			sum := byChain[chain]
			if sum == nil {
				sum = &amplifiedChain{chain: chain, controllers: chain.ListControllers(), countByService: map[int]int{}}
				byChain[chain], chains = sum, append(chains, sum)
			}
			sum.control = causes.ChainCount{Total: sum.control.Total + before.Total, Cyclic: sum.control.Cyclic + before.Cyclic}
			sum.candidate = causes.ChainCount{Total: sum.candidate.Total + after.Total, Cyclic: sum.candidate.Cyclic + after.Cyclic}
			sum.countByService[service] = after.Total
		}
	}
	for _, current := range chains {
		current.isCyclic = current.isSustainedLoop(candidateGraph)
	}
	return chains
}

// findInteractions returns the chains that the change created or amplified.
func (e *Evaluation) findInteractions(control, candidate *model.Result, findings []finding) []Interaction {
	graph := causes.NewGraph(e.prepared, candidate, e.run.Change)
	chains := e.listAmplifiedChains(control, candidate, graph, findings)
	slices.SortStableFunc(chains, compareChains)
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
	// Reports take the first interaction for the cause, which one that the control has nearly as often rarely is.
	listed = truncate(listed, maxInteractionCount)
	slices.SortStableFunc(listed, func(a, b *amplifiedChain) int { return cmp.Compare(a.getAmplificationRank(), b.getAmplificationRank()) })
	interactions := []Interaction{}
	for _, current := range listed {
		services := e.listMainServices(current)
		current.isCyclic = current.isCyclic && current.isSelfSustaining(graph, services) // They now include those of its variants.
		interactions = append(interactions, e.describeChain(current, services))
	}
	return interactions
}

func (e *Evaluation) listMainServices(chain *amplifiedChain) []int {
	services := slices.Sorted(maps.Keys(chain.countByService))
	slices.SortStableFunc(services, func(a, b int) int {
		return cmp.Or(cmp.Compare(e.getListRank(a), e.getListRank(b)), cmp.Compare(chain.countByService[b], chain.countByService[a]))
	})
	return truncate(services, maxInteractionServiceCount)
}

func (e *Evaluation) describeChain(source *amplifiedChain, services []int) Interaction {
	chain := source.chain
	if source.isCyclic { // A loop has one spelling, which starts with repair if it has that.
		start := strings.IndexByte(string(chain), slices.Min([]byte(chain)))
		chain = chain[start:] + chain[:start]
	}
	interaction := Interaction{Chain: chain.ListNames(), Cyclic: source.isCyclic, Count: source.candidate.Total, ControlCount: source.control.Total}
	for _, service := range services {
		interaction.Services = append(interaction.Services, e.getServiceName(service))
	}
	return interaction
}
