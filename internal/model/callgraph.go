package model

import (
	"slices"

	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/sim"
)

// cycleDamping scales deviations on edges inside a call cycle, so that they cannot circulate forever.
const cycleDamping = fixed.One * 9 / 10

// edges is one service's part of the call graph. Each ID list is sorted and parallel to the list
// that follows it.
type edges struct {
	callerList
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

// callerList is the part of edges that stepIdle reads.
type callerList struct {
	callerIDs []sim.LPID
	callers   []callerEdge
	// isTopicUsed is true for the topics that have a subscriber.
	isTopicUsed [topicsPerService]bool
}

// callerEdge merges the hard and soft calls from one caller. The shares are fixed.Value.
type callerEdge struct {
	share, dampedShare, group int32
}

type callerGroup struct {
	policy retryPolicy
	share  fixed.Value
}

// calleeEdge merges the hard and boot calls to one callee.
type calleeEdge struct {
	// weight is the damped fraction of requests that fail with the callee, as a fixed.Value; 0
	// without a hard call.
	weight int32
	isBoot bool
}

// linkServices fills in the edges of every service and the subscribers of every topic.
func (p *Prepared) linkServices() (err error) {
	p.allocateEdges()
	for _, call := range p.Snapshot.Calls {
		visitSubscriptions(&call, func(topic sim.TopicID, subscriber int) { appendDistinct(&p.subscribers[topic], subscriber) })
	}
	components := p.findComponents()
	for index := range p.services {
		p.services[index].externalShare = fixed.One
		for kind := range topicsPerService {
			p.services[index].isTopicUsed[kind] = len(p.subscribers[getTopic(index, kind)]) > 0
		}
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
		} else {
			callee.addCaller(call.Caller, caller, share, damping)
		}
		if call.Kind != snapshot.CallSoft {
			caller.addCallee(call, damping)
		}
	}
	p.subscriptions, err = sim.ListSubscriptions(int(p.GetDistributorLP())+1, p.subscribers)
	return err
}

// visitSubscriptions calls visit for each subscription that a call causes.
func visitSubscriptions(call *snapshot.Call, visit func(topic sim.TopicID, subscriber int)) {
	if call.Kind == snapshot.CallBoot {
		visit(getTopic(call.Caller, topicBoots), call.Callee)
	} else {
		visit(getTopic(call.Caller, topicLoad), call.Callee)
		visit(getTopic(call.Callee, topicMembership), call.Caller)
	}
	if call.Kind != snapshot.CallSoft {
		visit(getTopic(call.Callee, topicHealth), call.Caller)
	}
}

// allocateEdges gives each long list its final capacity in an array that all services share. A run
// visits the services in order, so it then reads few pages of memory.
func (p *Prepared) allocateEdges() {
	p.subscribers = make([][]sim.LPID, len(p.services)*int(topicsPerService))
	subscriberCounts, calleeCounts := make([]int, len(p.subscribers)), make([]int, len(p.services))
	subscriptionCount, callCount := 0, len(p.Snapshot.Calls)
	for _, call := range p.Snapshot.Calls {
		calleeCounts[call.Caller] += int(encodeBool(call.Kind != snapshot.CallSoft))
		visitSubscriptions(&call, func(topic sim.TopicID, _ int) {
			subscriberCounts[topic]++
			subscriptionCount++
		})
	}
	subscribers := make([]sim.LPID, subscriptionCount)
	for topic, count := range subscriberCounts {
		p.subscribers[topic] = reserveCapacity(&subscribers, count)
	}
	callerIDs, callers := make([]sim.LPID, callCount), make([]callerEdge, callCount)
	calleeIDs, callees := make([]sim.LPID, callCount), make([]calleeEdge, callCount)
	for index, calleeCount := range calleeCounts {
		e, callerCount := &p.services[index].edges, subscriberCounts[getTopic(index, topicMembership)]
		e.callerIDs, e.callers = reserveCapacity(&callerIDs, callerCount), reserveCapacity(&callers, callerCount)
		e.calleeIDs, e.callees = reserveCapacity(&calleeIDs, calleeCount), reserveCapacity(&callees, calleeCount)
	}
}

// reserveCapacity removes the first capacity elements from array and returns them as an empty slice.
func reserveCapacity[T any](array *[]T, capacity int) (reserved []T) {
	reserved, *array = (*array)[:0:capacity], (*array)[capacity:]
	return reserved
}

// appendDistinct appends a service's LP to a sorted list, and reports whether the list grew.
func appendDistinct(ids *[]sim.LPID, service int) bool {
	if count := len(*ids); count > 0 && (*ids)[count-1] == GetServiceLP(service) {
		return false
	}
	*ids = append(*ids, GetServiceLP(service))
	return true
}

func (e *edges) addCaller(index int, caller *preparedService, share, damping fixed.Value) {
	policy := caller.recorded.policy
	group := slices.IndexFunc(e.callerGroups, func(group callerGroup) bool { return group.policy == policy })
	if group < 0 {
		group, e.callerGroups = len(e.callerGroups), append(e.callerGroups, callerGroup{policy: policy})
	}
	if appendDistinct(&e.callerIDs, index) {
		e.callerHostCount += int64(caller.initialHostCount)
		e.callers = append(e.callers, callerEdge{group: int32(group)})
	}
	edge := &e.callers[len(e.callers)-1]
	edge.share += int32(share)
	edge.dampedShare = int32(fixed.Value(edge.share).Mul(damping))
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
		edge.weight = int32(min(fixed.FromMillionths(call.CallerFraction), fixed.One).Mul(damping))
	}
}

// findComponents labels each service with its strongly connected component in the graph of hard
// and soft calls, by Kosaraju's algorithm.
func (p *Prepared) findComponents() []int {
	serviceCount := len(p.services)
	labels := make([]int, serviceCount)
	var postorder []int
	var labelReachable func(direction topicKind, service, label int)
	labelReachable = func(direction topicKind, service, label int) {
		if labels[service] != 0 {
			return
		}
		labels[service] = label
		for _, neighbor := range p.subscribers[getTopic(service, direction)] {
			labelReachable(direction, int(neighbor), label)
		}
		postorder = append(postorder, service)
	}
	for service := range serviceCount {
		labelReachable(topicLoad, service, 1)
	}
	clear(labels)
	for _, service := range slices.Backward(postorder[:serviceCount]) {
		labelReachable(topicMembership, service, service+1)
	}
	return labels
}
