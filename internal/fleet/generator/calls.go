package generator

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

const (
	// hubCallerFraction of all services call the largest service.
	hubCallerFraction = 0.4
	// callsPerCycle is the number of calls for each one that is reversed or turned into a self-call.
	callsPerCycle = 200
	// maxCycleDepthDifference keeps a cycle among services of about the same tier.
	maxCycleDepthDifference = 0.5
	maxDrawsPerCall         = 50

	hardCallProbability = 0.35
	bootCallProbability = 0.015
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
	profiles  []*profile
	depths    []float64 // the logarithm of a service's popularity as a callee
	callCount int
	edges     []edge
	isPresent map[edge]bool
}

func createCalls(random *rand.Rand, profiles []*profile, callCount int) []snapshot.Call {
	graph := &callGraph{random: random, profiles: profiles, callCount: callCount, isPresent: make(map[edge]bool, callCount)}
	for _, service := range profiles {
		graph.depths = append(graph.depths, 0.7*math.Log(float64(service.hostCount))+1.5*drawBoundedNormal(random))
	}
	graph.depths[0] = slices.Max(graph.depths) + 2*maxCycleDepthDifference
	graph.addFeaturedEdges()
	graph.addHubEdges()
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
	g.profiles[caller].calleeCount++
	return true
}

// isInSlowStartLoop reports whether a service's calls are fixed instead of drawn.
func (p *profile) isInSlowStartLoop() bool { return p.role == roleSlowStart || p.role == roleReloading }

func (g *callGraph) addFeaturedEdges() {
	target := slices.IndexFunc(g.profiles, func(service *profile) bool { return service.role == roleSlowStart })
	for rank, service := range g.profiles {
		if service.role == roleReloading {
			g.addEdge(rank, target)
		}
	}
	// The call back makes the first caller's membership pushes restart the target in turn.
	if target+1 < len(g.profiles) {
		g.addEdge(target, target+1)
	}
	if target != 0 {
		g.addEdge(target, 0)
	}
}

func (g *callGraph) addHubEdges() {
	if g.profiles[0].isInSlowStartLoop() {
		return
	}
	callerCount := min(int(hubCallerFraction*float64(len(g.profiles))), g.callCount/2)
	for _, caller := range g.random.Perm(len(g.profiles))[:callerCount] {
		if caller != 0 && !g.profiles[caller].isInSlowStartLoop() {
			g.addEdge(caller, 0)
		}
	}
}

// addWeightedEdges draws callers and callees with log-normal weights, which gives both fan-out and
// fan-in a heavy tail.
func (g *callGraph) addWeightedEdges() {
	callerWeights, calleeWeights := make([]float64, len(g.profiles)), make([]float64, len(g.profiles))
	// The cap keeps other callees below the hub's fan-in.
	depthCap := slices.Sorted(slices.Values(g.depths))[len(g.depths)*99/100]
	for rank, service := range g.profiles {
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
		for caller := 0; caller < len(g.profiles) && len(g.edges) < g.callCount; caller++ {
			for callee := range g.profiles {
				isFixed := g.profiles[caller].isInSlowStartLoop() || g.profiles[callee].isInSlowStartLoop()
				if pass == 2 || !isFixed && (pass == 1 || g.depths[caller] < g.depths[callee]) {
					g.addEdge(caller, callee)
				}
			}
		}
	}
}

// drawCall chooses an edge's kind and caller fraction. Most calls serve few of the caller's requests.
func (g *callGraph) drawCall(drawn edge) snapshot.Call {
	caller, callee := g.profiles[drawn.caller], g.profiles[drawn.callee]
	call := snapshot.Call{Caller: caller.index, Callee: callee.index, Kind: snapshot.CallSoft, CallerFraction: spec.One}
	isAcrossTiers := g.depths[drawn.callee]-g.depths[drawn.caller] > maxCycleDepthDifference
	switch draw := g.random.Float64(); {
	case caller.role == roleSlowStart && callee.role == roleReloading:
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

// convertToCalls divides 40% to 80% of each callee's demand among its callers, by their request volume.
func (g *callGraph) convertToCalls() []snapshot.Call {
	var calls []snapshot.Call
	volumes := make([]float64, len(g.edges))
	volumeSums, bootCounts := make([]float64, len(g.profiles)), make([]float64, len(g.profiles))
	for i, drawn := range g.edges {
		calls = append(calls, g.drawCall(drawn))
		if calls[i].Kind == snapshot.CallBoot {
			bootCounts[drawn.callee]++
			continue
		}
		volumes[i] = float64(g.profiles[drawn.caller].hostCount) * calls[i].CallerFraction.Float64()
		volumeSums[drawn.callee] += volumes[i]
	}
	internalShares := make([]float64, len(g.profiles))
	for rank, service := range g.profiles {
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
			share = min(share, 4*volumes[i]/float64(g.profiles[drawn.callee].hostCount))
		}
		calls[i].Share = max(1, snapshot.RoundToRatio(share))
	}
	slices.SortFunc(calls, snapshot.CompareCalls)
	return calls
}
