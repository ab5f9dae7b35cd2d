package model

import (
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model/traffic"
	"github.com/kobaltline/twin/internal/model/vec"
)

// serviceCost is the estimated cost of executing a service apart from its hosts, in hosts.
const serviceCost = 20

type shardID struct{ index, count int }

// wiring is the part of the call graph that one shard needs, with shard-local indexes. It is immutable.
//
// A peer is a service that the shard owns, calls or is called by. A route is a peer's hosts with one retry policy. A
// cell is the calls to one peer under one policy. A position is 16 times the index of a block in the shard, plus a lane.
type wiring struct {
	layouts []*blockLayout
	blocks  []blockLanes // indexes into layouts
	// peerIndexes maps a service to its index in peers, or to -1.
	peerIndexes []int32
	peers       []peer         // starts with the owned services
	positions   []int32        // parallel to the owned ones
	owned       []ownedService // by position
	// loadEdges holds each route's calls to owned services.
	loadEdges    [][]loadEdge
	initialCalls callState
	// effectEdges holds the calls of the owned services. edgeStarts has an index into it for each of their routes, and
	// routeStarts an index into edgeStarts for each position. Both end with the count.
	effectEdges             []effectEdge
	edgeStarts, routeStarts []int32
	// cellEdges holds the indexes of effectEdges by cell. cellStarts has two indexes into it for each cell, and then
	// the count: where its edges start, and where the soft ones among them start.
	cellEdges, cellStarts []int32
}

// blockLanes names some services of one block.
type blockLanes struct {
	block int32
	lanes vec.LaneSet
}

// readerLanes names the services of one block that read a callee's wait, and those that read its failures.
type readerLanes struct {
	block                   int32
	waitLanes, failureLanes vec.LaneSet
}

type peer struct {
	firstRoute, firstCell int32
	// readers are the owned services that its health affects, and callers those that list its hosts.
	readers   []readerLanes
	callers   []blockLanes
	bootEdges []bootEdge
	groups    traffic.CallGroups
}

type ownedService struct {
	// These list the shards that own a callee, or a caller.
	calleeShards, callerShards []uint16
}

// edgeKind says how the outcome of a call affects the caller. A route's edges are sorted by it.
type edgeKind uint8

const (
	edgeIndependent edgeKind = iota // a hard call outside a cycle
	edgeRepeated                    // further hard calls to a callee that a request calls more than once
	edgeCorrelated                  // a hard call inside a cycle
	edgeSoft
	edgeSoftInCycle
	edgeBoot
)

type (
	// loadEdge has a share in units of 1/traffic.ShareUnit.
	loadEdge struct{ cell, position, share int32 }
	// effectEdge has the share of the caller's requests that depend on a call, in units of 1/weightUnit. For
	// edgeRepeated, weight is the count of calls.
	effectEdge struct {
		cell   int32
		weight uint32
		// waitWeight is weight if requests wait for the call, and otherwise 0. waitIndex selects one of callEffect.waits.
		waitWeight uint16
		waitIndex  uint8
		kind       edgeKind
	}
	// bootEdge has the demand that one boot adds for one tick.
	bootEdge struct {
		position int32
		demand   int64
	}
)

func (w *wiring) ownsService(service int32) bool {
	return uint(w.peerIndexes[service]) < uint(len(w.positions))
}

// getWiring returns the wiring of one shard. All runs that keep the retry policies share it, and so do the runs of one
// change whose faults push no values.
func (p *plan) getWiring(id shardID) *wiring {
	build := func() *wiring { return p.buildWiring(p.blocks, p.assignOwners(id.count), uint16(id.index)) }
	if p.hasBasePolicies() {
		cached, isCached := p.wirings.Get(id)
		if !isCached {
			cached = build()
			p.wirings.Add(id, cached)
		}
		return cached
	}
	if slices.ContainsFunc(p.runSpec.Faults, func(fault Fault) bool { return faultKinds[fault.Kind].hasLayer }) {
		return build()
	}
	cached, isCached := p.change.wirings.Load(id)
	if !isCached {
		cached, _ = p.change.wirings.LoadOrStore(id, build())
	}
	return cached.(*wiring)
}

// assignOwners returns each service's shard. Each block, largest first, goes to the shard with the least work. The
// services of a block that is large for one shard are assigned one by one.
func (p *Prepared) assignOwners(shardCount int) []uint16 {
	estimateCost := func(services []*reference) (cost int) {
		for _, service := range services {
			cost += serviceCost + len(service.slots)
		}
		return cost
	}
	maxBlockCost := (serviceCost*len(p.recordings) + p.Snapshot.HostCount()) / shardCount / 3
	owners, shardCosts := make([]uint16, len(p.recordings)), make([]int, shardCount)
	for _, layout := range p.blocks {
		unitLength := vec.LaneCount
		if estimateCost(layout.services) > maxBlockCost {
			unitLength = 1
		}
		for unit := range slices.Chunk(layout.services, unitLength) {
			owner := slices.Index(shardCosts, slices.Min(shardCosts))
			shardCosts[owner] += estimateCost(unit)
			for _, service := range unit {
				owners[service.index] = uint16(owner)
			}
		}
	}
	return owners
}

type wiringBuilder struct {
	wiring
	services []*parameters
	owners   []uint16
	// peerServices and peerPolicies are parallel to peers. The latter lists the policies of a peer's cells, and
	// routePolicies that of each route, as indexes into policies.
	peerServices  []*parameters
	peerPolicies  [][]int32
	routePolicies []int32
	policies      []traffic.RetryPolicy
	policyIndexes map[traffic.RetryPolicy]int32
	// firstRoutes holds peer.firstRoute for each peer, and then the count of routes.
	firstRoutes []int32
	// initialAttempts holds the recorded load of each cell.
	initialAttempts []int64
}

// buildWiring connects the services whose element of owners is shardIndex. It visits only their calls.
func (p *plan) buildWiring(layouts []*blockLayout, owners []uint16, shardIndex uint16) *wiring {
	b := wiringBuilder{services: p.services, owners: owners, policyIndexes: map[traffic.RetryPolicy]int32{}}
	b.layouts, b.peerIndexes = layouts, slices.Repeat([]int32{-1}, len(p.services))
	b.firstRoutes = []int32{0}
	for index, layout := range layouts {
		for lane, service := range layout.services {
			if owners[service.index] == shardIndex {
				b.blocks = appendPosition(b.blocks, int32(index*vec.LaneCount+lane))
				b.addPeer(service.index)
				b.positions = append(b.positions, int32((len(b.blocks)-1)*vec.LaneCount+lane))
			}
		}
	}
	owned := b.peerServices
	// Incoming calls come first, so that a service sums its cells in the same order for every shard count.
	for _, service := range owned {
		for _, edge := range service.incoming {
			b.addCells(edge.peer, service.index)
		}
	}
	for _, service := range owned {
		for _, edge := range service.outgoing {
			b.addCells(service.index, edge.peer)
		}
	}
	b.buildPeers()
	b.owned = make([]ownedService, len(b.blocks)*vec.LaneCount)
	for index, service := range owned {
		b.connectCallees(service, b.positions[index])
		b.connectCallers(service, b.positions[index])
	}
	b.startRoutes(int32(len(b.owned)))
	b.edgeStarts = append(b.edgeStarts, int32(len(b.effectEdges)))
	b.indexEdgesByCell()
	b.shareShardLists()
	compactRows(b.loadEdges)
	b.initialCalls = newCallState(&b.wiring, b.initialAttempts)
	return new(b.wiring)
}

func (b *wiringBuilder) addPeer(service int32) int32 {
	if b.peerIndexes[service] >= 0 {
		return b.peerIndexes[service]
	}
	b.peerIndexes[service] = int32(len(b.peerServices))
	b.peerServices, b.peerPolicies = append(b.peerServices, b.services[service]), append(b.peerPolicies, nil)
	for _, policy := range b.services[service].policies {
		index, isKnown := b.policyIndexes[policy]
		if !isKnown {
			index = int32(len(b.policies))
			b.policyIndexes[policy], b.policies = index, append(b.policies, policy)
		}
		b.routePolicies = append(b.routePolicies, index)
	}
	b.firstRoutes = append(b.firstRoutes, int32(len(b.routePolicies)))
	return b.peerIndexes[service]
}

func (b *wiringBuilder) listRoutePolicies(peer int32) []int32 {
	return b.routePolicies[b.firstRoutes[peer]:b.firstRoutes[peer+1]]
}

func (b *wiringBuilder) addCells(caller, callee int32) {
	policies, peer := b.listRoutePolicies(b.addPeer(caller)), b.addPeer(callee)
	for _, policy := range policies {
		b.peerPolicies[peer] = appendDistinct(b.peerPolicies[peer], policy)
	}
}

// buildPeers follows the last addCells.
func (b *wiringBuilder) buildPeers() {
	b.peers, b.loadEdges = make([]peer, len(b.peerServices)), make([][]loadEdge, len(b.routePolicies))
	var policies []traffic.RetryPolicy
	cellCount := 0
	for index := range b.peers {
		peer := &b.peers[index]
		peer.firstRoute, peer.firstCell = b.firstRoutes[index], int32(cellCount)
		policies = policies[:0]
		for _, policy := range b.peerPolicies[index] {
			policies = append(policies, b.policies[policy])
		}
		if len(policies) > 0 {
			peer.groups = traffic.NewCallGroups(b.peerServices[index].profile, policies)
		}
		cellCount += len(policies)
	}
	b.initialAttempts = make([]int64, cellCount)
}

func (b *wiringBuilder) findCell(callee, policy int32) int32 {
	peer := b.peerIndexes[callee]
	return b.peers[peer].firstCell + int32(slices.Index(b.peerPolicies[peer], policy))
}

// shareShardLists gives equal lists of shards the same memory, which then stays in the processor's cache.
func (b *wiringBuilder) shareShardLists() {
	shared := map[string][]uint16{}
	for index := range b.owned {
		for _, list := range [...]*[]uint16{&b.owned[index].calleeShards, &b.owned[index].callerShards} {
			slices.Sort(*list)
			if equal, isKnown := shared[string(viewBytes(*list))]; isKnown {
				*list = equal
			} else {
				shared[string(viewBytes(*list))] = *list
			}
		}
	}
}

// startRoutes ends the routes of all earlier positions.
func (b *wiringBuilder) startRoutes(position int32) {
	for len(b.routeStarts) <= int(position) {
		b.routeStarts = append(b.routeStarts, int32(len(b.edgeStarts)))
	}
}

func (b *wiringBuilder) connectCallees(service *parameters, position int32) {
	owned := &b.owned[position]
	for _, edge := range service.outgoing {
		owned.calleeShards = appendDistinct(owned.calleeShards, b.owners[edge.peer])
		if callee := &b.peers[b.peerIndexes[edge.peer]]; edge.kind != snapshot.CallAsync {
			callee.addReader(position, edge.kind)
		}
	}
	b.startRoutes(position)
	for _, policy := range b.listRoutePolicies(b.peerIndexes[service.index]) {
		start := len(b.effectEdges)
		b.edgeStarts = append(b.edgeStarts, int32(start))
		for _, edge := range service.outgoing {
			b.effectEdges = appendEffectEdges(b.effectEdges, edge, b.policies[policy].CallFactor, b.findCell(edge.peer, policy))
		}
		slices.SortStableFunc(b.effectEdges[start:], func(a, b effectEdge) int { return int(a.kind) - int(b.kind) })
	}
}

func (b *wiringBuilder) indexEdgesByCell() {
	getKey := func(edge effectEdge) int32 {
		return 2*edge.cell + encodeBool(edge.kind == edgeSoft || edge.kind == edgeSoftInCycle)
	}
	// In this counting sort, element key+1 moves from the start of a key's edges to their end.
	starts := make([]int32, 2*len(b.initialAttempts)+2)
	for _, edge := range b.effectEdges {
		starts[getKey(edge)+2]++
	}
	for index := range starts[1:] {
		starts[index+1] += starts[index]
	}
	b.cellEdges, b.cellStarts = make([]int32, len(b.effectEdges)), starts
	for index, edge := range b.effectEdges {
		b.cellEdges[starts[getKey(edge)+1]] = int32(index)
		starts[getKey(edge)+1]++
	}
}

func (b *wiringBuilder) connectCallers(service *parameters, position int32) {
	owned := &b.owned[position]
	for _, edge := range service.incoming {
		owned.callerShards = appendDistinct(owned.callerShards, b.owners[edge.peer])
		caller := &b.peers[b.peerIndexes[edge.peer]]
		if edge.kind == snapshot.CallBoot {
			demand := int64(edge.share) * service.hostCapacity * snapshot.CPUScale / int64(spec.One)
			caller.bootEdges = append(caller.bootEdges, bootEdge{position, demand})
			continue
		}
		share := int32((edge.share*traffic.ShareUnit + spec.One/2) / spec.One)
		for route, policy := range b.listRoutePolicies(b.peerIndexes[edge.peer]) {
			cell, edges := b.findCell(service.index, policy), &b.loadEdges[int(caller.firstRoute)+route]
			*edges = append(*edges, loadEdge{cell, position, share})
			if route == 0 {
				b.initialAttempts[cell] += int64(share) * traffic.LoadUnit
			}
		}
	}
	for _, edge := range service.outgoing {
		if callee := &b.peers[b.peerIndexes[edge.peer]]; edge.kind != snapshot.CallBoot {
			callee.callers = appendPosition(callee.callers, position)
		}
	}
}

// addReader adds a position that is not below that of any reader.
func (p *peer) addReader(position int32, kind snapshot.CallKind) {
	if len(p.readers) == 0 || p.readers[len(p.readers)-1].block != position/vec.LaneCount {
		p.readers = append(p.readers, readerLanes{block: position / vec.LaneCount})
	}
	readers, lane := &p.readers[len(p.readers)-1], position%vec.LaneCount
	readers.waitLanes |= vec.LaneSet(encodeBool(kind != snapshot.CallBoot)) << lane
	readers.failureLanes |= vec.LaneSet(encodeBool(kind != snapshot.CallSoft)) << lane
}

// appendPosition adds a position that is not below any in the list.
func appendPosition(list []blockLanes, position int32) []blockLanes {
	if len(list) == 0 || list[len(list)-1].block != position/vec.LaneCount {
		list = append(list, blockLanes{block: position / vec.LaneCount})
	}
	list[len(list)-1].lanes |= 1 << (position % vec.LaneCount)
	return list
}

func appendDistinct[T comparable](values []T, value T) []T {
	if slices.Contains(values, value) {
		return values
	}
	return append(values, value)
}

// compactRows moves all rows into one array, in order.
func compactRows[T any](rows [][]T) {
	array := slices.Concat(rows...)
	for index, row := range rows {
		rows[index], array = array[:len(row):len(row)], array[len(row):]
	}
}

// ListShardServices returns the services that one of shardCount shards executes.
func (p *Prepared) ListShardServices(shardCount, shardIndex int) (services []int) {
	for service, owner := range p.assignOwners(shardCount) {
		if int(owner) == shardIndex {
			services = append(services, service)
		}
	}
	return services
}
