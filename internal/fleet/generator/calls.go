package generator

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

const (
	// hubCallerFraction of all services call the largest service.
	hubCallerFraction = 0.4
	// callsPerCycle is the number of calls for each one that is reversed or turned into a self-call.
	callsPerCycle = 200
	// maxCycleDepthDifference keeps a cycle among services of about the same tier.
	maxCycleDepthDifference = 0.5
	maxDrawsPerCall         = 50
	backEdgesPerService     = 0.3

	hardCallProbability = 0.35
	bootCallProbability = 0.015
	// maxHardCallsPerRequest limits the direct and indirect hard calls of one request in a busy fleet.
	maxHardCallsPerRequest = 200
	// Callers depend hard only on services that survive a zone loss, and boot only from large ones.
	minHardCalleeHostCount = 3
	minBootCalleeHostCount = 30
	maxBootShare           = 0.05
	maxBootShareSum        = 0.2
)

// edge is a call between two services, identified by rank.
type edge struct{ caller, callee int }

// callGraph draws distinct edges. Edges lead to a greater depth, except those that close a cycle.
type callGraph struct {
	random    *rand.Rand
	profile   Profile
	services  []*serviceTraits
	depths    []float64 // the logarithm of a service's popularity as a callee
	callCount int
	edges     []edge
	isPresent map[edge]bool
}

func createCalls(random *rand.Rand, services []*serviceTraits, options Options) []snapshot.Call {
	graph := &callGraph{
		random: random, profile: options.Profile, services: services,
		callCount: options.CallCount, isPresent: make(map[edge]bool, options.CallCount),
	}
	for _, service := range services {
		graph.depths = append(graph.depths, 0.7*math.Log(float64(service.hostCount))+1.5*drawBoundedNormal(random))
	}
	graph.depths[0] = slices.Max(graph.depths) + 2*maxCycleDepthDifference
	graph.addFeaturedEdges()
	graph.addHubEdges()
	if options.Profile == ProfileIncident {
		graph.addBackEdges()
	}
	graph.addWeightedEdges()
	graph.addRemainingEdges()
	return graph.convertToCalls()
}

func drawBoundedNormal(random *rand.Rand) float64 { return min(random.NormFloat64(), 2.5) }

func (g *callGraph) addEdge(caller, callee int) bool {
	added := edge{caller, callee}
	if len(g.edges) == g.callCount || g.isPresent[added] {
		return false
	}
	g.isPresent[added], g.edges = true, append(g.edges, added)
	g.services[caller].calleeCount++
	return true
}

// isInSlowStartLoop reports whether a service's calls are fixed instead of drawn.
func (s *serviceTraits) isInSlowStartLoop() bool {
	return s.role == roleSlowStart || s.role == roleReloading
}

func (g *callGraph) addFeaturedEdges() {
	target := slices.IndexFunc(g.services, func(service *serviceTraits) bool { return service.role == roleSlowStart })
	for rank, service := range g.services {
		if service.role == roleReloading {
			g.addEdge(rank, target)
		}
	}
	// The call back makes the first caller's membership pushes restart the target in turn.
	if target+1 < len(g.services) {
		g.addEdge(target, target+1)
	}
	if target != 0 {
		g.addEdge(target, 0)
	}
}

func (g *callGraph) addHubEdges() {
	if g.services[0].isInSlowStartLoop() {
		return
	}
	callerCount := min(int(hubCallerFraction*float64(len(g.services))), g.callCount/2)
	for _, caller := range g.random.Perm(len(g.services))[:callerCount] {
		if caller != 0 && !g.services[caller].isInSlowStartLoop() {
			g.addEdge(caller, 0)
		}
	}
}

// addBackEdges adds calls to a smaller depth, which join much of the graph into one cycle.
func (g *callGraph) addBackEdges() {
	for range min(int(backEdgesPerService*float64(len(g.services))), g.callCount/10) {
		caller, callee := g.random.IntN(len(g.services)), g.random.IntN(len(g.services))
		if g.depths[caller] < g.depths[callee] {
			caller, callee = callee, caller
		}
		if !g.services[caller].isInSlowStartLoop() && !g.services[callee].isInSlowStartLoop() {
			g.addEdge(caller, callee)
		}
	}
}

// addWeightedEdges draws callers and callees with log-normal weights, which gives both fan-out and
// fan-in a heavy tail.
func (g *callGraph) addWeightedEdges() {
	callerWeights, calleeWeights := make([]float64, len(g.services)), make([]float64, len(g.services))
	// The cap keeps other callees below the hub's fan-in.
	depthCap := slices.Sorted(slices.Values(g.depths))[len(g.depths)*99/100]
	for rank, service := range g.services {
		if rank != 0 && !service.isInSlowStartLoop() {
			callerWeights[rank] = math.Exp(1.5 * drawBoundedNormal(g.random))
			calleeWeights[rank] = math.Exp(min(g.depths[rank], depthCap))
		}
	}
	callerWeights, calleeWeights = accumulateWeights(callerWeights), accumulateWeights(calleeWeights)
	if callerWeights[len(callerWeights)-1] == 0 {
		return
	}
	cycleCount := 0
	for draw := 0; draw < maxDrawsPerCall*g.callCount && len(g.edges) < g.callCount; draw++ {
		caller, callee := g.drawRank(callerWeights), g.drawRank(calleeWeights)
		depthDifference := g.depths[callee] - g.depths[caller]
		if depthDifference <= 0 || !g.addEdge(caller, callee) {
			continue
		}
		if depthDifference < maxCycleDepthDifference && cycleCount*callsPerCycle < len(g.edges) {
			if cycleCount++; cycleCount%4 == 0 {
				g.addEdge(callee, callee)
			} else {
				g.addEdge(callee, caller)
			}
		}
	}
}

func (g *callGraph) drawRank(cumulativeWeights []float64) int {
	rank, _ := slices.BinarySearch(cumulativeWeights, (1-g.random.Float64())*cumulativeWeights[len(cumulativeWeights)-1])
	return rank
}

// addRemainingEdges completes a graph that is too dense for drawing. It adds edges that close
// cycles only when no others are left, and edges of the slow-start loop's services last.
func (g *callGraph) addRemainingEdges() {
	for pass := range 3 {
		for caller := 0; caller < len(g.services) && len(g.edges) < g.callCount; caller++ {
			for callee := range g.services {
				isFixed := g.services[caller].isInSlowStartLoop() || g.services[callee].isInSlowStartLoop()
				if pass == 2 || !isFixed && (pass == 1 || g.depths[caller] < g.depths[callee]) {
					g.addEdge(caller, callee)
				}
			}
		}
	}
}

// drawCall chooses an edge's kind and caller fraction. Most calls serve few of the caller's requests.
func (g *callGraph) drawCall(drawn edge) snapshot.Call {
	caller, callee := g.services[drawn.caller], g.services[drawn.callee]
	call := snapshot.Call{Caller: caller.index, Callee: callee.index, Kind: snapshot.CallSoft, CallerFraction: spec.One}
	isAcrossTiers := g.depths[drawn.callee]-g.depths[drawn.caller] > maxCycleDepthDifference
	isBusyBackEdge := g.profile != ProfileCalm && !caller.isInSlowStartLoop() && g.depths[drawn.callee] <= g.depths[drawn.caller]
	switch draw := g.random.Float64(); {
	case caller.role == roleSlowStart && callee.role == roleReloading, isBusyBackEdge:
		// A request would never end if every request made each call of a cycle.
		call.CallerFraction = spec.One / 40
		return call
	case caller.isInSlowStartLoop():
		call.Kind = snapshot.CallHard
		return call
	case draw < bootCallProbability && isAcrossTiers && callee.hostCount >= minBootCalleeHostCount:
		call.Kind = snapshot.CallBoot
		return call
	case draw < hardCallProbability && callee.hostCount >= minHardCalleeHostCount:
		call.Kind = snapshot.CallHard
	}
	percent := math.Ceil(100 * math.Exp(g.random.NormFloat64()) / math.Sqrt(float64(4*caller.calleeCount)))
	call.CallerFraction = snapshot.RoundToRatio(min(1, percent/100))
	return call
}

// makeHardCallsUnconditional lets every request make its service's hard calls. The calls that one
// request causes would then grow exponentially with the depth, so those beyond maxHardCallsPerRequest become soft.
func (g *callGraph) makeHardCallsUnconditional(calls []snapshot.Call) {
	var hardIndexes []int
	for index, call := range calls {
		if call.Kind == snapshot.CallHard && !g.services[g.edges[index].caller].isInSlowStartLoop() {
			hardIndexes = append(hardIndexes, index)
		}
	}
	slices.SortStableFunc(hardIndexes, func(a, b int) int {
		return cmp.Compare(g.depths[g.edges[b].caller], g.depths[g.edges[a].caller])
	})
	callsPerRequest := make([]int, len(g.services))
	for _, index := range hardIndexes {
		caller, callee := g.edges[index].caller, g.edges[index].callee
		total := callsPerRequest[caller] + 1 + callsPerRequest[callee]
		if total > maxHardCallsPerRequest {
			calls[index].Kind = snapshot.CallSoft
			continue
		}
		callsPerRequest[caller], calls[index].CallerFraction = total, spec.One
		g.services[callee].hardCallerCount++
	}
}

// convertToCalls divides 40% to 80% of each callee's demand among its callers, by their request volume.
func (g *callGraph) convertToCalls() []snapshot.Call {
	var calls []snapshot.Call
	volumes := make([]float64, len(g.edges))
	volumeSums, bootCounts := make([]float64, len(g.services)), make([]float64, len(g.services))
	for _, drawn := range g.edges {
		calls = append(calls, g.drawCall(drawn))
	}
	if g.profile != ProfileCalm {
		g.makeHardCallsUnconditional(calls)
	}
	for i, drawn := range g.edges {
		if calls[i].Kind == snapshot.CallBoot {
			bootCounts[drawn.callee]++
			continue
		}
		volumes[i] = float64(g.services[drawn.caller].hostCount) * calls[i].CallerFraction.Float64()
		volumeSums[drawn.callee] += volumes[i]
	}
	internalShares := make([]float64, len(g.services))
	for rank, service := range g.services {
		internalShares[rank] = drawUniform(g.random, 0.4, 1-maxBootShareSum)
		if service.role == roleSlowStart {
			internalShares[rank] = 1 - maxBootShareSum
		}
	}
	for i, drawn := range g.edges {
		share := internalShares[drawn.callee] * volumes[i] / volumeSums[drawn.callee]
		if calls[i].Kind == snapshot.CallBoot {
			share = min(maxBootShare, maxBootShareSum/bootCounts[drawn.callee])
		} else { // a small caller cannot account for most of a large callee's demand
			share = min(share, 4*volumes[i]/float64(g.services[drawn.callee].hostCount))
		}
		calls[i].Share = max(1, snapshot.RoundToRatio(share))
	}
	slices.SortFunc(calls, snapshot.CompareCalls)
	return calls
}
