package model

import (
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model/traffic"
	"github.com/kobaltline/twin/internal/model/vec"
)

// Load flows from callers to callees, and health flows back. Whatever is combined over calls is an integer, so it does
// not depend on the order of messages.

const (
	weightUnit      = 1 << 15
	probabilityUnit = 1 << 15
	certain         = weightUnit * probabilityUnit
	// waitUnit is a second. The largest wait, of 18 hours, exceeds every timeout that a run can reach.
	waitUnit, maxWaitSeconds = 1 << 16, 1<<16 - 1
	// cycleDamping limits the weight of a call inside a cycle, so that errors and waits cannot circulate forever.
	cycleDamping = spec.One * 9 / 10
	// routeShareUnit is the share of a route that has all of a service's live hosts.
	routeShareUnit = 64
)

// callState holds what a shard knows of its peers.
type callState struct {
	// routeLoads holds the latest load of each route. firstAttempts sums it by cell, and deviations sums its
	// difference from the recording by position.
	routeLoads, firstAttempts, deviations []int64
	// effects holds each cell's outcome at the health that its peer last published.
	effects []callEffect
	// retries is parallel to effects, and valid only for the cells of owned services.
	retries []vec.Float
	// affectedEdges has a bit for each element of wiring.effectEdges, which is set if its cell has a wait, or a
	// failure that the call passes on.
	affectedEdges []uint64
	// receivedLanes is parallel to wiring.blocks, and empty between steps.
	receivedLanes []receivedLanes
}

// receivedLanes holds the lanes of a block that a tick's messages concern.
type receivedLanes struct{ load, health vec.LaneSet }

// callEffect is the outcome of a call, in units of 1/probabilityUnit and 1/waitUnit.
type callEffect struct {
	attemptFailure, callFailure uint16
	waits                       [2]uint32
	// moments describes the wait in seconds. It is valid only if hasWait.
	moments traffic.Wait
}

// callEffect.waits holds the mean over the calls, and that over their first attempts.
const callWaitIndex, firstWaitIndex = 0, 1

func (e *callEffect) hasFailure() bool { return e.attemptFailure|e.callFailure != 0 }

func (e *callEffect) hasWait() bool { return e.waits != [2]uint32{} }

// newCallState returns the state in which all peers follow their recordings.
func newCallState(w *wiring, firstAttempts []int64) callState {
	c := callState{
		routeLoads: make([]int64, len(w.loadEdges)), firstAttempts: firstAttempts, deviations: make([]int64, len(w.owned)),
		effects: make([]callEffect, len(firstAttempts)),
		retries: make([]vec.Float, len(firstAttempts)), affectedEdges: make([]uint64, len(w.effectEdges)/64+1),
		receivedLanes: make([]receivedLanes, len(w.blocks)),
	}
	workspace := traffic.NewWorkspace()
	for index := range w.peers {
		peer := &w.peers[index]
		c.routeLoads[peer.firstRoute] = traffic.LoadUnit
		outcomes := peer.groups.Evaluate(traffic.Health{}, workspace)
		c.convertOutcomes(w, peer, outcomes)
		for group := range peer.groups.Count() {
			c.retries[int(peer.firstCell)+group] = outcomes.Rows[group/vec.LaneCount].Retries[group%vec.LaneCount]
		}
	}
	return c
}

func (c *callState) clone() callState {
	return callState{
		slices.Clone(c.routeLoads), slices.Clone(c.firstAttempts), slices.Clone(c.deviations), slices.Clone(c.effects),
		slices.Clone(c.retries), slices.Clone(c.affectedEdges), slices.Clone(c.receivedLanes),
	}
}

func (c *callState) getCallTable(callee *peer) traffic.CallTable {
	start, end := int(callee.firstCell), int(callee.firstCell)+callee.groups.Count()
	return traffic.CallTable{CallGroups: callee.groups, FirstAttempts: c.firstAttempts[start:end], Retries: c.retries[start:end]}
}

// convertOutcomes overwrites the effects of a callee's cells, and reports what changed in any of them.
func (c *callState) convertOutcomes(w *wiring, callee *peer, outcomes traffic.Outcomes) (hasNewFailure, hasNewWait bool) {
	for group := range uint(callee.groups.Count()) {
		row, lane, cell := &outcomes.Rows[group/vec.LaneCount], group%vec.LaneCount, callee.firstCell+int32(group)
		effect := &c.effects[cell]
		hadFailure, hadWait := effect.hasFailure(), effect.hasWait()
		attemptFailure := uint16(row.AttemptFailure[lane].Round(probabilityUnit))
		callFailure := uint16(row.CallFailure[lane].Round(probabilityUnit))
		hasNewFailure = hasNewFailure || attemptFailure != effect.attemptFailure || callFailure != effect.callFailure
		effect.attemptFailure, effect.callFailure = attemptFailure, callFailure
		var means [2]uint32
		if outcomes.HasWaits {
			wait := row.GetWait(int(lane))
			means[callWaitIndex] = uint32(wait.Congestion.Add(wait.Delay).Min(maxWaitSeconds).Round(waitUnit))
			means[firstWaitIndex] = uint32(row.FirstWait[lane].Min(maxWaitSeconds).Round(waitUnit))
			hasNewWait = hasNewWait || wait != effect.moments
			effect.moments = wait
		}
		hasNewWait = hasNewWait || means != effect.waits
		effect.waits = means
		if (hadFailure || hadWait) != (effect.hasFailure() || effect.hasWait()) {
			c.toggleEdges(w.cellEdges[w.cellStarts[2*cell]:w.cellStarts[2*cell+1]])
		}
		if hadWait != effect.hasWait() {
			c.toggleEdges(w.cellEdges[w.cellStarts[2*cell+1]:w.cellStarts[2*cell+2]])
		}
	}
	return hasNewFailure, hasNewWait
}

func (c *callState) toggleEdges(edges []int32) {
	for _, edge := range edges {
		c.affectedEdges[uint32(edge)/64] ^= 1 << (uint32(edge) % 64)
	}
}

// listAffectedEdges iterates over the calls of an owned service's route that are in affectedEdges.
func (s *shard) listAffectedEdges(route int32) iter.Seq[*effectEdge] {
	return func(yield func(*effectEdge) bool) {
		start, end := uint(s.edgeStarts[route]), uint(s.edgeStarts[route+1])
		for ; start < end; start = start&^63 + 64 {
			for word := s.affectedEdges[start/64] >> (start % 64) & (1<<(end-start) - 1); word != 0; word &= word - 1 {
				if !yield(&s.effectEdges[start+uint(bits.TrailingZeros64(word))]) {
					return
				}
			}
		}
	}
}

// getRoute returns the index in wiring.edgeStarts of a host's route.
func (s *service) getRoute(slot int) int32 {
	return s.shard.routeStarts[s.block.firstPosition+int(s.lane)] + int32(s.getConfig(slot).route)
}

func appendEffectEdges(edges []effectEdge, edge call, callFactor vec.Float, cell int32) []effectEdge {
	callCount := edge.callerFraction * roundToRatio(callFactor) / spec.One
	fraction := min(callCount, spec.One)
	if extra := callCount - fraction; extra > 0 && edge.kind == snapshot.CallHard && !edge.isInCycle {
		weight := uint32(extra % spec.One * weightUnit / spec.One)
		edges = append(edges, effectEdge{cell: cell, weight: weight, waitWeight: uint16(weight), kind: edgeIndependent},
			effectEdge{cell: cell, weight: uint32(extra / spec.One), kind: edgeRepeated})
	}
	if edge.isInCycle {
		fraction = min(fraction, cycleDamping)
	}
	kind := edgeIndependent
	switch {
	case edge.kind == snapshot.CallAsync:
		return edges
	case edge.kind == snapshot.CallBoot:
		return append(edges, effectEdge{cell: cell, kind: edgeBoot})
	case edge.kind == snapshot.CallSoft && edge.isInCycle:
		kind = edgeSoftInCycle
	case edge.kind == snapshot.CallSoft:
		kind = edgeSoft
	case edge.isInCycle:
		kind = edgeCorrelated
	}
	weight := uint32((fraction*weightUnit + spec.One/2) / spec.One)
	return append(edges, effectEdge{cell, weight, uint16(weight), uint8(encodeBool(edge.isInCycle) * firstWaitIndex), kind})
}

// combineEffects returns the shares of a route's requests that have a failed attempt and a failed call. Calls are parallel,
// so it also returns the one with the longest mean wait, if any. In a cycle, a product of success rates would count
// one failure once per round, so those calls count as the worst one.
func (s *shard) combineEffects(route int32) (attemptFailure, failure uint64, slowest *effectEdge) {
	success, longestWait, effects := uint64(certain), uint64(0), s.effects
	for edge := range s.listAffectedEdges(route) {
		effect := &effects[edge.cell]
		if wait := uint64(effect.waits[edge.waitIndex%2]) * uint64(edge.waitWeight); wait > longestWait {
			longestWait, slowest = wait, edge
		}
		if edge.kind > edgeCorrelated {
			continue
		}
		switch weight := uint64(edge.weight); edge.kind {
		case edgeIndependent:
			success = success * (certain - uint64(effect.callFailure)*weight) / certain
			attemptFailure = max(attemptFailure, uint64(effect.attemptFailure)*weight)
		case edgeRepeated:
			success = multiplyByPower(success, certain-uint64(effect.callFailure)*weightUnit, weight)
		default:
			attemptFailure = max(attemptFailure, uint64(effect.attemptFailure)*weight)
			failure = max(failure, uint64(effect.callFailure)*weight)
		}
	}
	return attemptFailure / weightUnit, max(failure, certain-success) / weightUnit, slowest
}

// addWait adds to total the wait for a call by a route that has routeShare of the service's requests.
func (s *shard) addWait(total *traffic.Wait, edge *effectEdge, routeShare uint64) {
	wait := s.effects[edge.cell].moments
	if edge.kind == edgeCorrelated || edge.kind == edgeSoftInCycle {
		// Retries would outweigh cycleDamping, and the delay of the slow requests would grow with each round.
		wait.SetConstantDelay(vec.Float(s.effects[edge.cell].waits[firstWaitIndex]).Mul(1.0 / waitUnit).Sub(wait.Congestion).Max(0))
	}
	total.AddShare(&wait, vec.Float(int64(routeShare)*int64(edge.weight)).Mul(1.0/(routeShareUnit*weightUnit)))
}

// multiplyByPower returns value times base to the power of exponent. value and base are in units of 1/certain.
func multiplyByPower(value, base, exponent uint64) uint64 {
	for ; exponent > 0; exponent, base = exponent/2, base*base/certain {
		if exponent%2 != 0 {
			value = value * base / certain
		}
	}
	return value
}

// inheritEffects derives errors, waits and the pace of the warm-up from the callees, for the lanes in calleeLanes.
func (b *block) inheritEffects() {
	for lane := range b.calleeLanes.All() {
		var attemptFailure, failure uint64
		var wait traffic.Wait
		firstRoute := b.shard.routeStarts[b.firstPosition+lane]
		routeCount := b.shard.routeStarts[b.firstPosition+lane+1] - firstRoute
		for index := range routeCount {
			share := uint64(routeShareUnit)
			if routeCount > 1 {
				share = uint64(b.services[lane].routeShares[index])
			}
			routeAttemptFailure, routeFailure, slowest := b.shard.combineEffects(firstRoute + index)
			attemptFailure, failure = attemptFailure+share*routeAttemptFailure, failure+share*routeFailure
			if slowest != nil {
				b.shard.addWait(&wait, slowest, share)
			}
		}
		b.SetCalleeEffects(lane, vec.Float(int64(failure)).Mul(1.0/(routeShareUnit*probabilityUnit)), &wait)
		// A cache does not fill from a callee that does not answer.
		b.WarmupProgress[lane] = vec.Float(1).Sub(vec.Float(int64(attemptFailure)).Mul(1.0 / (routeShareUnit * probabilityUnit)))
	}
	b.probeLanes |= b.deepProbeLanes & b.calleeLanes
	b.calleeLanes = 0
}

// getBootFailure returns the largest failure probability of a host's boot calls.
func (s *service) getBootFailure(slot int) vec.Float {
	var failure uint16
	for edge := range s.shard.listAffectedEdges(s.getRoute(slot)) {
		if edge.kind == edgeBoot {
			failure = max(failure, s.shard.effects[edge.cell].callFailure)
		}
	}
	return vec.Float(failure).Mul(1.0 / probabilityUnit)
}

func encodeFloat(value vec.Float) int32 { return int32(math.Float32bits(float32(value))) }

func decodeFloat(bits int32) vec.Float { return vec.Float(math.Float32frombits(uint32(bits))) }

// A health message holds the error rate and the delay gap in the halves of one word. Each has only five significant bits.

func decodeHealth(m *message) traffic.Health {
	return traffic.Health{
		ErrorRate: decodeFloat(m.first &^ math.MaxUint16), DelayGap: decodeFloat(m.first << 16),
		Latency: decodeFloat(m.second), Shape: traffic.LatencyShape(m.index),
	}
}

func (s *service) publishHealth() {
	health := s.block.GetHealth(int(s.lane))
	halves := encodeFloat(health.ErrorRate) | encodeFloat(health.DelayGap)>>16
	s.send(s.wired.callerShards, messageHealth, uint16(health.Shape), halves, encodeFloat(health.Latency))
}

func (s *shard) receiveHealth(peerIndex int32, health traffic.Health) {
	peer := &s.peers[peerIndex]
	hasNewFailure, hasNewWait := s.convertOutcomes(s.wiring, peer, peer.groups.Evaluate(health, s.workspace))
	failureMask, waitMask := vec.AllLanes*vec.LaneSet(encodeBool(hasNewFailure)), vec.AllLanes*vec.LaneSet(encodeBool(hasNewWait))
	for _, readers := range peer.readers {
		s.receivedLanes[readers.block].health |= readers.failureLanes&failureMask | readers.waitLanes&waitMask
	}
}

// publishLoad divides the outgoing load among the routes.
func (s *service) publishLoad() {
	total := int64(s.block.OutgoingLoad[s.lane])
	remaining := total
	for route := len(s.routeShares) - 1; route >= 0; route-- {
		load := remaining
		if route > 0 {
			load = total * int64(s.routeShares[route]) / routeShareUnit
		}
		remaining -= load
		s.send(s.wired.calleeShards, messageLoad, uint16(route), int32(load), int32(load>>32))
	}
}

func decodeLoad(m *message) int64 { return int64(uint32(m.first)) | int64(m.second)<<32 }

// receiveLoad adds the change of a route's load to the sums of its callees.
func (s *shard) receiveLoad(m *message) {
	route := s.peers[s.peerIndexes[m.service]].firstRoute + int32(m.index)
	change := decodeLoad(m) - s.routeLoads[route]
	s.routeLoads[route] += change
	firstAttempts, deviations, received := s.firstAttempts, s.deviations, s.receivedLanes
	for _, edge := range s.loadEdges[route] {
		firstAttempts[edge.cell] += int64(edge.share) * change
		deviations[edge.position] += int64(edge.share) * change
		received[uint32(edge.position)/vec.LaneCount].load |= 1 << (uint32(edge.position) % vec.LaneCount)
	}
}

// updateLoads derives the traffic's inputs from the callers' loads.
func (b *block) updateLoads() {
	var changed vec.LaneSet
	deviations := (*[vec.LaneCount]int64)(b.shard.deviations[b.firstPosition:])
	for lane := range b.loadLanes.All() {
		load := b.externalLoads[lane].Add(vec.Float(deviations[lane]).Mul(1.0 / (traffic.ShareUnit * traffic.LoadUnit))).Max(0)
		changed |= vec.LaneSet(encodeBool(load != b.FirstLoad[lane])) << lane
		b.FirstLoad[lane] = load
	}
	for lane := range (b.expiringLanes & b.loadLanes).All() {
		b.UpdateCallerTimeout(lane, b.services[lane].policies[0].RecordedTimeout)
	}
	b.MarkLoadChanged(changed)
	b.MarkAttemptsChanged(b.loadLanes)
	b.loadLanes = 0
}

// receiveBoots charges a service's boot callees for its starting processes.
func (s *shard) receiveBoots(m *message) {
	for _, edge := range s.peers[s.peerIndexes[m.service]].bootEdges {
		b, lane := s.blocks[edge.position/vec.LaneCount], edge.position%vec.LaneCount
		b.bootDemands[lane] += int64(m.first) * edge.demand
		b.bootLanes |= 1 << lane
	}
}
