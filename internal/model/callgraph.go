package model

import (
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// calls is one service's part of the call graph.
type calls struct {
	outgoing, incoming []call
	// externalShare is the part of the recorded demand that no caller sends.
	externalShare  spec.Ratio
	hasBootCallees bool
	// callerHostCount is the size of a membership push: the callers' initial hosts.
	callerHostCount int32
}

// call is an edge of the call graph, as one of its ends sees it.
type call struct {
	peer                  int32
	kind                  snapshot.CallKind
	isInCycle             bool
	share, callerFraction spec.Ratio
}

// isAwaited reports whether a request waits for the call.
func (c *call) isAwaited() bool { return c.kind == snapshot.CallHard || c.kind == snapshot.CallSoft }

// reserveCalls gives each service's lists of calls their exact capacity.
func (p *Prepared) reserveCalls() {
	counts := make([]struct{ outgoing, incoming int }, len(p.recordings))
	for _, source := range p.Snapshot.Calls {
		counts[source.Caller].outgoing++
		counts[source.Callee].incoming++
	}
	unused := make([]call, 2*len(p.Snapshot.Calls))
	for index, count := range counts {
		p.recordings[index].outgoing, unused = unused[:0:count.outgoing], unused[count.outgoing:]
		p.recordings[index].incoming, unused = unused[:0:count.incoming], unused[count.incoming:]
	}
}

func (p *Prepared) linkServices() {
	p.reserveCalls()
	for index := range p.recordings {
		p.recordings[index].externalShare = spec.One
	}
	lastCallers := make([]*recording, len(p.recordings))
	for _, source := range p.Snapshot.Calls {
		caller, callee := &p.recordings[source.Caller], &p.recordings[source.Callee]
		edge := call{peer: callee.index, kind: source.Kind, share: source.Share, callerFraction: min(source.CallerFraction, spec.One)}
		caller.outgoing = append(caller.outgoing, edge)
		edge.peer = caller.index
		callee.incoming = append(callee.incoming, edge)
		if source.Kind == snapshot.CallBoot {
			caller.hasBootCallees = true
			continue
		}
		callee.externalShare = max(callee.externalShare-source.Share, 0)
		if lastCallers[callee.index] != caller {
			lastCallers[callee.index] = caller
			callee.callerHostCount += caller.initialHostCount
		}
	}
	components := p.findComponents()
	for service := range p.recordings {
		for index := range p.recordings[service].outgoing {
			edge := &p.recordings[service].outgoing[index]
			edge.isInCycle = components[service] == components[edge.peer]
		}
	}
}

// findComponents labels each service with its strongly connected component in the graph of awaited calls, by
// Kosaraju's algorithm.
func (p *Prepared) findComponents() []int32 {
	labels := make([]int32, len(p.recordings))
	var postorder []int32
	var labelReachable func(service, label int32, isReversed bool)
	labelReachable = func(service, label int32, isReversed bool) {
		if labels[service] != 0 {
			return
		}
		labels[service] = label
		edges := p.recordings[service].outgoing
		if isReversed {
			edges = p.recordings[service].incoming
		}
		for _, edge := range edges {
			if edge.isAwaited() {
				labelReachable(edge.peer, label, isReversed)
			}
		}
		postorder = append(postorder, service)
	}
	for service := range int32(len(labels)) {
		labelReachable(service, 1, false)
	}
	clear(labels)
	for _, service := range slices.Backward(postorder[:len(labels)]) {
		labelReachable(service, service+1, true)
	}
	return labels
}
