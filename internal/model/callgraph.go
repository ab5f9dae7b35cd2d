package model

import (
	"slices"

	"github.com/kobaltline/twin/internal/fixed"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/snapshot"
)

// cycleDamping scales deviations on edges inside a call cycle, so that they cannot circulate forever.
const cycleDamping = fixed.One * 9 / 10

// edges is one service's part of the call graph. Each ID list is sorted and parallel to the list
// that follows it.
type edges struct {
	callerIDs []sim.LPID
	callers   []callerEdge
	calleeIDs []sim.LPID
	callees   []calleeEdge
	// bootDemands holds the demand that one boot of each boot caller adds for one tick.
	bootCallerIDs []sim.LPID
	bootDemands   []int64

	// callerGroups partitions the callers by their recorded retry policy.
	callerGroups   []callerGroup
	externalShare  fixed.Value
	hasBootCallees bool
	edgeCount      int
	// callerHostCount is the size of a membership push: the callers' initial hosts.
	callerHostCount int64
}

// callerEdge merges the hard and soft calls from one caller.
type callerEdge struct {
	share, dampedShare fixed.Value
	group              int
}

type callerGroup struct {
	policy retryPolicy
	share  fixed.Value
}

// calleeEdge merges the hard and boot calls to one callee.
type calleeEdge struct {
	// weight is the damped fraction of requests that fail with the callee; 0 without a hard call.
	weight fixed.Value
	isBoot bool
}

// linkServices fills in the edges of every service and the subscribers of every topic.
func (p *Prepared) linkServices() {
	p.subscribers = make([][]sim.LPID, len(p.services)*int(topicsPerService))
	components := findComponents(len(p.services), p.Snapshot.Calls)
	for index := range p.services {
		p.services[index].externalShare = fixed.One
	}
	for _, call := range p.Snapshot.Calls {
		damping := fixed.One
		if components[call.Caller] == components[call.Callee] {
			damping = cycleDamping
		}
		caller, callee := &p.services[call.Caller], &p.services[call.Callee]
		caller.edgeCount++
		callee.edgeCount++
		share := fixed.FromMillionths(call.Share)
		if call.Kind == snapshot.CallBoot {
			callee.bootCallerIDs = append(callee.bootCallerIDs, GetServiceLP(call.Caller))
			callee.bootDemands = append(callee.bootDemands, int64(share.Mul(hostDemand)))
			p.subscribe(call.Callee, call.Caller, topicBoots)
		} else {
			callee.addCaller(call.Caller, caller, share, damping)
			p.subscribe(call.Callee, call.Caller, topicLoad)
			p.subscribe(call.Caller, call.Callee, topicMembership)
		}
		if call.Kind != snapshot.CallSoft {
			caller.addCallee(call, damping)
			p.subscribe(call.Caller, call.Callee, topicHealth)
		}
	}
}

// appendDistinct appends a service's LP to a sorted list, and reports whether the list grew.
func appendDistinct(ids *[]sim.LPID, service int) bool {
	if count := len(*ids); count > 0 && (*ids)[count-1] == GetServiceLP(service) {
		return false
	}
	*ids = append(*ids, GetServiceLP(service))
	return true
}

func (p *Prepared) subscribe(subscriber, publisher int, kind topicKind) {
	appendDistinct(&p.subscribers[getTopic(publisher, kind)], subscriber)
}

func (e *edges) addCaller(index int, caller *preparedService, share, damping fixed.Value) {
	policy := caller.recorded.policy
	group := slices.IndexFunc(e.callerGroups, func(group callerGroup) bool { return group.policy == policy })
	if group < 0 {
		group, e.callerGroups = len(e.callerGroups), append(e.callerGroups, callerGroup{policy: policy})
	}
	if appendDistinct(&e.callerIDs, index) {
		e.callerHostCount += int64(caller.initialHostCount)
		e.callers = append(e.callers, callerEdge{group: group})
	}
	edge := &e.callers[len(e.callers)-1]
	edge.share += share
	edge.dampedShare = edge.share.Mul(damping)
	e.callerGroups[group].share += share
	e.externalShare = max(e.externalShare-share, 0)
}

func (e *edges) addCallee(call snapshot.Call, damping fixed.Value) {
	if appendDistinct(&e.calleeIDs, call.Callee) {
		e.callees = append(e.callees, calleeEdge{})
	}
	edge := &e.callees[len(e.callees)-1]
	if call.Kind == snapshot.CallBoot {
		edge.isBoot, e.hasBootCallees = true, true
	} else {
		edge.weight = min(fixed.FromMillionths(call.CallerFraction), fixed.One).Mul(damping)
	}
}

// findComponents labels each service with its strongly connected component in the graph of hard
// and soft calls, by Kosaraju's algorithm.
func findComponents(serviceCount int, calls []snapshot.Call) []int {
	callees, callers := make([][]int, serviceCount), make([][]int, serviceCount)
	for _, call := range calls {
		if call.Kind != snapshot.CallBoot {
			callees[call.Caller] = append(callees[call.Caller], call.Callee)
			callers[call.Callee] = append(callers[call.Callee], call.Caller)
		}
	}
	labels := make([]int, serviceCount)
	var postorder []int
	var labelReachable func(neighbors [][]int, service, label int)
	labelReachable = func(neighbors [][]int, service, label int) {
		if labels[service] != 0 {
			return
		}
		labels[service] = label
		for _, neighbor := range neighbors[service] {
			labelReachable(neighbors, neighbor, label)
		}
		postorder = append(postorder, service)
	}
	for service := range serviceCount {
		labelReachable(callees, service, 1)
	}
	clear(labels)
	for _, service := range slices.Backward(postorder[:serviceCount]) {
		labelReachable(callers, service, service+1)
	}
	return labels
}
