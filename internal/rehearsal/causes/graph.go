// Package causes finds what caused each controller action of a run. A run's records name the hosts and the reason of
// every action and transition. Following them host by host shows which earlier action wrote the state that a decision read.
package causes

import (
	"slices"
	"sort"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
)

// Kind is the type of a Node. The controller actions are in the order of model.RecordKind.
type Kind uint8

// The kinds of node.
const (
	Restart Kind = iota
	Reimage
	Replace
	ScaleUp
	ScaleDown
	MembershipPush
	ConfigPush
	ConfigRevert
	Overload // the service lacks capacity
	Retry    // its callers retry the requests that an overload failed
	Reload   // a callee's membership push restarts its hosts; this only ends a chain
	// The remaining kinds occur only with shared machines, and are in the order of model.RecordKind too.
	Consolidation
	Eviction
	BlockedDrain
	Pending
	kindCount
)

// String returns the kind's name, such as "repair.restart".
func (k Kind) String() string {
	switch k {
	case Overload:
		return model.RecordOverload.String()
	case Reload:
		return model.RecordReload.String()
	case Retry:
		return "traffic.retry"
	}
	if k >= Consolidation {
		return (model.RecordConsolidation + model.RecordKind(k-Consolidation)).String()
	}
	return (model.RecordRestart + model.RecordKind(k)).String()
}

// Node is a controller action or a traffic condition.
type Node struct {
	Kind     Kind
	Service  int
	Activity model.Activity

	// causes holds, for each kind, the latest node that contributed to this one.
	causes [kindCount]*Node
	// causeCounts counts the contributions of each kind, and contributionCount also those of faults and of the processes themselves.
	causeCounts       [kindCount]int32
	contributionCount int32
	// isLinked is true once causes has the nodes of other services.
	isLinked bool
}

// addCause records one contribution. cause is nil for that of a fault, or of a process itself.
func (n *Node) addCause(cause *Node) {
	n.contributionCount++
	if cause == nil {
		return
	}
	n.causeCounts[cause.Kind]++
	if latest := n.causes[cause.Kind]; latest == nil || latest.Activity.Time < cause.Activity.Time {
		n.causes[cause.Kind] = cause
	}
}

// addActiveCause adds the node of the interval in which n occurs, if there is one.
func (n *Node) addActiveCause(list intervals) {
	if cause := list.findAt(n.Activity.Time); cause != nil {
		n.addCause(cause)
	}
}

// Graph holds the causes of one run. It reads a service's records when it first needs them.
type Graph struct {
	prepared  *model.Prepared
	result    *model.Result
	change    *spec.Change
	histories map[int]*history
	// startingCallers caches listStartingCallers.
	startingCallers map[int][]int
}

// NewGraph returns the graph of a run. change is nil for a control run.
func NewGraph(prepared *model.Prepared, result *model.Result, change *spec.Change) *Graph {
	return &Graph{prepared: prepared, result: result, change: change, histories: map[int]*history{}, startingCallers: map[int][]int{}}
}

func (g *Graph) getHistory(service int) *history {
	if g.histories[service] == nil {
		activities := g.prepared.DecodeService(service, g.result.GetRecords(service)).Activities
		g.histories[service] = newHistory(service, activities, g.resolveConfig(service).WarmupTime, sim.Time(g.prepared.Snapshot.Duration()))
	}
	return g.histories[service]
}

// resolveConfig returns the config of a service's hosts once they have the change.
func (g *Graph) resolveConfig(service int) *spec.Config {
	var edit spec.Edit
	if name := g.prepared.Snapshot.Services[service].Name; g.change != nil && g.change.TargetsService(name) {
		edit = g.change.GetEdit(name, "")
	}
	_, config, err := g.prepared.ResolveEdit(service, edit)
	if err != nil { // The run has resolved the same edit.
		return &spec.Config{}
	}
	return config
}

// findCause returns the latest node of a kind that contributed to effect, or nil.
func (g *Graph) findCause(effect *Node, kind Kind) *Node {
	if !effect.isLinked {
		effect.isLinked = true
		g.linkOtherServices(effect)
	}
	return effect.causes[kind]
}

func (g *Graph) linkOtherServices(effect *Node) {
	if reload := effect.causes[MembershipPush]; reload != nil && reload.Activity.Kind == model.RecordReload {
		effect.causes[MembershipPush] = g.getHistory(reload.Activity.Source).pushes.findAt(reload.Activity.SourceTime)
	}
	switch reason := effect.Activity.Reason; {
	case reason == model.ReasonDependency:
		g.linkFailingCallees(effect, snapshot.CallHard)
	case reason == model.ReasonBootDependency:
		g.linkFailingCallees(effect, snapshot.CallBoot)
	case reason == model.ReasonCallerLoad && effect.Kind != ScaleDown:
		for _, caller := range g.listStartingCallers(effect.Service) {
			effect.addActiveCause(g.getHistory(caller).starts)
		}
	}
}

// linkFailingCallees adds the nearest overloads whose errors reach effect's service, first through a call of the given kind.
func (g *Graph) linkFailingCallees(effect *Node, kind snapshot.CallKind) {
	const maxVisitCount = 64
	calls, visited := g.prepared.Snapshot.Calls, []int{effect.Service}
	for next := 0; next < min(len(visited), maxVisitCount) && effect.causes[Overload] == nil; next++ {
		index := sort.Search(len(calls), func(index int) bool { return calls[index].Caller >= visited[next] })
		for ; index < len(calls) && calls[index].Caller == visited[next]; index++ {
			if call := &calls[index]; call.Kind == kind && !slices.Contains(visited, call.Callee) {
				visited = append(visited, call.Callee)
				effect.addActiveCause(g.getHistory(call.Callee).overloads)
			}
		}
		kind = snapshot.CallHard
	}
}

// listStartingCallers returns the callers whose starts load a service, through boot calls or cold caches.
func (g *Graph) listStartingCallers(service int) []int {
	callers, isCached := g.startingCallers[service]
	if isCached {
		return callers
	}
	for _, call := range g.prepared.Snapshot.Calls {
		if call.Callee == service && (call.Kind == snapshot.CallBoot || g.resolveConfig(call.Caller).ColdCallFactor > spec.One) {
			callers = append(callers, call.Caller)
		}
	}
	g.startingCallers[service] = callers
	return callers
}
