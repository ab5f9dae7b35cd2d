package search

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/causes"
)

// loop is the sustained harm of one service that no callee's harm explains.
type loop struct {
	service int
	// participants starts with service. The others are the callers whose hosts fail with it.
	participants []int
	reasons      []model.Reason
	harm         api.Harm
	// hostHours is the capacity whose loss does as much harm to the service and its callers.
	// ownHostHours leaves out the callers.
	hostHours, ownHostHours float64
}

// listReasons returns why the hosts of a service failed or its controllers acted in an episode, the most frequent
// reason first. It is empty for a service that only inherits errors.
func (o *observation) listReasons(service int, period episode) []model.Reason {
	counts, ongoing := map[model.Reason]int{}, map[model.RecordKind]model.Reason{}
	hasFailedHost := false
	for _, activity := range o.getHarm(service).report.Activities {
		if activity.Kind == model.RecordHostsFailed || activity.Kind == model.RecordHostsReady {
			hasFailedHost = activity.Kind == model.RecordHostsFailed
		}
		isResize := activity.Kind == model.RecordScaleUp || activity.Kind == model.RecordScaleDown
		switch {
		case isResize && period.reversalCount < minReversalCount:
		case period.contains(&activity) && activity.Kind == model.RecordReload:
			counts[cmp.Or(activity.Reason, model.ReasonStarting)]++
		case period.contains(&activity):
			counts[activity.Reason]++
		case int(activity.Time/model.SpanLength) >= period.endSpan:
		case activity.Kind == model.RecordOverload || activity.Kind == model.RecordHostsFailed:
			ongoing[activity.Kind] = activity.Reason
		case activity.Kind == model.RecordHostsReady:
			delete(ongoing, model.RecordHostsFailed)
		}
	}
	for _, reason := range ongoing { // These began before the episode, and have no record in it.
		counts[reason]++
	}
	delete(counts, model.ReasonNone)
	const maxRecordedCrashCount = 2
	if counts[model.ReasonCrashed] <= maxRecordedCrashCount && !hasFailedHost { // Any recording has a few crashes.
		delete(counts, model.ReasonCrashed)
	}
	return slices.SortedFunc(maps.Keys(counts), func(a, b model.Reason) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
}

func dependsOnCallee(reason model.Reason) bool {
	return reason == model.ReasonDependency || reason == model.ReasonBootDependency
}

// harmGraph holds the services with a sustained episode, and the calls that pass failures between them.
type harmGraph struct {
	// ownEpisodes has the services whose harm is sustained even without the errors of their callees.
	episodes, ownEpisodes map[int]episode
	reasons               map[int][]model.Reason
	callees, callers      map[int][]int
}

func (o *observation) buildHarmGraph() *harmGraph {
	graph := &harmGraph{map[int]episode{}, map[int]episode{}, map[int][]model.Reason{}, map[int][]int{}, map[int][]int{}}
	services := o.listAllServices()
	if o.baseline != nil {
		services = o.result.ListDifferences(o.baseline)
	}
	for _, service := range services {
		found, isSustained := o.findEpisode(service, slices.Clone(o.getHarm(service).spans))
		if !isSustained {
			delete(o.harmByService, service) // Most reports are not read again.
			continue
		}
		graph.episodes[service] = found
		if own, isOwn := o.findOwnEpisode(service); isOwn {
			graph.ownEpisodes[service], found = own, own
		}
		graph.reasons[service] = o.listReasons(service, found)
	}
	for _, caller := range slices.Sorted(maps.Keys(graph.episodes)) {
		for _, callee := range o.listCallees(caller, snapshot.CallHard, snapshot.CallBoot) {
			if callee != caller && graph.episodes[callee].hasOutage() {
				graph.callees[caller], graph.callers[callee] = append(graph.callees[caller], callee), append(graph.callers[callee], caller)
			}
		}
	}
	return graph
}

func (g *harmGraph) hasOwnHarm(service int) bool {
	return g.ownEpisodes[service] != episode{} && len(g.reasons[service]) > 0
}

// isOrigin reports whether a service's harm has a cause in that service. Services that fail only because of each
// other have their origin in the first of them.
func (g *harmGraph) isOrigin(service int) bool {
	if !g.hasOwnHarm(service) || !slices.ContainsFunc(g.reasons[service], dependsOnCallee) {
		return g.hasOwnHarm(service)
	}
	return !slices.ContainsFunc(listReachable(service, g.callees)[1:], func(callee int) bool {
		reasons := g.reasons[callee]
		return g.hasOwnHarm(callee) &&
			(callee < service || !slices.ContainsFunc(reasons, dependsOnCallee) || !slices.Contains(listReachable(callee, g.callees), service))
	})
}

// listLoops returns the loops of the run, sorted by service.
func (o *observation) listLoops() (loops []loop) {
	graph := o.buildHarmGraph()
	for _, service := range slices.Sorted(maps.Keys(graph.episodes)) {
		if graph.isOrigin(service) {
			loops = append(loops, o.describeLoop(graph, service))
		}
	}
	return loops
}

// describeLoop takes a service with harm of its own.
func (o *observation) describeLoop(graph *harmGraph, service int) loop {
	// A repair or a reversal counts as the loss of one host for actionSeconds.
	const actionSeconds, secondsPerHour = 60, 3600
	own, affected := graph.ownEpisodes[service], listReachable(service, graph.callers)
	found := loop{service: service, reasons: graph.reasons[service], harm: o.describeHarm(own, len(affected))}
	hostSeconds := 0
	for _, other := range affected {
		current := graph.episodes[other]
		hostSeconds += int(max(0, min(current.outageSeconds, own.outageSeconds))) * len(o.Snapshot.Services[other].Slots)
		if other == service || slices.ContainsFunc(graph.reasons[other], dependsOnCallee) && slices.Contains(graph.callers[service], other) {
			found.participants = append(found.participants, other)
			hostSeconds += actionSeconds * max(0, current.repairCount+current.reversalCount)
		}
		if other == service {
			found.ownHostHours = float64(hostSeconds) / secondsPerHour
		}
	}
	found.hostHours = float64(hostSeconds) / secondsPerHour
	return found
}

// computeScore halves the harm for each level of the trigger, because a more severe fault is rarer.
func computeScore(hostHours float64, triggerLevel int) float64 {
	return math.Round(math.Ldexp(hostHours, -triggerLevel)*1000) / 1000
}

// removeOrdinaryScaling removes the chains and the cycles that an autoscaler has whenever it follows demand.
func removeOrdinaryScaling(counts map[causes.Chain]causes.ChainCount) {
	scalingKinds := string([]byte{byte(causes.ScaleUp), byte(causes.ScaleDown), byte(causes.MembershipPush)})
	for chain, count := range counts {
		if strings.Trim(string(chain), scalingKinds) == "" {
			delete(counts, chain)
		} else if slices.Contains([]byte(chain), byte(causes.ScaleDown)) {
			counts[chain] = causes.ChainCount{Total: count.Total}
		}
	}
}

// findChain returns the chain of causes that the run has most in excess of its baseline: a cyclic one if any is
// frequent, and then the longest.
func (o *observation) findChain(found *loop) (names []string, isCyclic bool) {
	const minCycleCount, frequentDivisor = 3, 4
	counts := causes.NewGraph(o.Prepared, o.result, nil).CountChains(found.service)
	if o.baseline != nil {
		for chain, before := range causes.NewGraph(o.Prepared, o.baseline, nil).CountChains(found.service) {
			counts[chain] = causes.ChainCount{Total: counts[chain].Total - before.Total, Cyclic: counts[chain].Cyclic - before.Cyclic}
		}
	}
	var highest causes.ChainCount
	if found.harm.ReversalCount < minReversalCount {
		removeOrdinaryScaling(counts)
	}
	for _, count := range counts {
		highest = causes.ChainCount{Total: max(highest.Total, count.Total), Cyclic: max(highest.Cyclic, count.Cyclic)}
	}
	isCyclic = highest.Cyclic >= minCycleCount
	getCount := func(count causes.ChainCount) int {
		if isCyclic {
			return count.Cyclic
		}
		return count.Total
	}
	var best causes.Chain
	for _, chain := range slices.Sorted(maps.Keys(counts)) {
		count := getCount(counts[chain])
		isFrequent := count > 0 && (count*frequentDivisor >= getCount(highest) || isCyclic && count >= minCycleCount)
		if isFrequent && cmp.Or(len(chain)-len(best), count-getCount(counts[best])) > 0 {
			best = chain
		}
	}
	switch {
	case isCyclic: // A loop has the spelling that it has in a verdict.
		start := slices.Index([]byte(best), slices.Min([]byte(best)))
		return (best[start:] + best[:start]).ListNames(), true
	case best != "":
		return best.ListNames(), false
	case found.reasons[0] > model.ReasonLost:
		return []string{model.RecordOverload.String()}, false
	}
	return []string{model.RecordHostsFailed.String()}, false
}
