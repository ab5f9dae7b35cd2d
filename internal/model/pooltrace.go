package model

import (
	"errors"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/kobaltline/twin/api/spec"
)

// The pools of a scoped run serve the logged requests of all other services, which costs far more than a small scope does, and
// mostly has the same outcome in every run. A trace holds that outcome, with what each decision has read of the pools: which
// machines are ready, and whether there is a queue or capacity. A scoped run applies the outcome for as long as its own pools give
// the same answers. Otherwise it executes its platform again without the trace, so no result depends on a trace.

const (
	// minTracedRunCount is the scoped run of a boundary that records its trace. Most boundaries have only one or two.
	minTracedRunCount = 3
	// traceBytesPerRequest estimates the memory of a trace, for each logged message to the platform.
	traceBytesPerRequest = 2 * int64(unsafe.Sizeof(poolOperation{}))
)

// errTraceDiverged ends a platform's step, and leaves its state invalid.
var errTraceDiverged = errors.New("the pools differ from their trace")

type operationKind uint8

// The kinds of one tick have this order, except for operationReadiness.
const (
	// A release empties the placement poolOperation.at.
	operationRelease operationKind = iota
	operationFaultyRelease
	// These are the outcomes for the first instance of a queue. poolOperation.at is its next placement, or else its last.
	operationObsolete
	operationServed
	operationTimeout
	operationBlocked
	// These are the steps of a request. A refusal is for the pool of poolOperation.at.
	operationRefusal
	operationDegradedRefusal
	operationGrant
	operationEnqueue
	// The machine at poolOperation.at has changed as a readinessChange.flags says, which replaces the priority.
	operationReadiness
)

// poolOperation is one decision for an instance, with its effect on a pool.
type poolOperation struct {
	service int32
	at      placement
	// placedCharge is that which the instance frees or needs. totalCharge is added to the pool's.
	placedCharge, totalCharge int32
	// header holds the kind in its low byte, and above that the priority of a request.
	header uint32
}

func (o *poolOperation) getKind() operationKind { return operationKind(o.header) }

// isBefore has the order of sortRequests. service must be another one than that of the operation.
func (o *poolOperation) isBefore(priority uint32, service int32) bool {
	return o.header>>8 < priority || o.header>>8 == priority && o.service < service
}

// poolTrace holds the operations of a boundary's services. It is immutable once it is recorded.
type poolTrace struct {
	operations []poolOperation
	// ends has the count of operations after each tick.
	ends []int32
	// isTraced is false for a service that is protected at some time, because markProtectedMachines reads its placements.
	isTraced []bool
	// messages holds the part of requestIndex.others that operations does not replace.
	messages timeline
}

// traceSource records the trace of a log once enough runs have needed it. It is safe for concurrent use.
type traceSource struct {
	runCount  atomic.Int32
	recording sync.Mutex
	trace     atomic.Pointer[poolTrace]
}

// getPoolTrace returns nil if the log has no trace yet. decisions provides the controllers.
func (l *Log) getPoolTrace(decisions *decider) (*poolTrace, error) {
	source := &l.traceSource
	if !l.common.hasMachines || l.stored != nil || source.runCount.Add(1) < minTracedRunCount {
		return nil, nil
	}
	if source.trace.Load() == nil && source.recording.TryLock() {
		defer source.recording.Unlock()
		if source.trace.Load() == nil {
			trace, err := l.recordPoolTrace(decisions)
			if err != nil {
				return nil, err
			}
			source.trace.Store(trace)
		}
	}
	return source.trace.Load(), nil
}

// recordPoolTrace executes the log's platform with an empty scope.
func (l *Log) recordPoolTrace(decisions *decider) (*poolTrace, error) {
	index, trace := l.getRequestIndex(), &poolTrace{isTraced: make([]bool, len(l.services)), messages: timeline{starts: []int32{0}}}
	for service := range trace.isTraced {
		trace.isTraced[service] = true
	}
	for _, m := range index.others.messages {
		trace.isTraced[m.service] = trace.isTraced[m.service] && m.kind != messageProtection
	}
	owner := &shard{commonParameters: l.common, decider: decider{controllers: decisions.controllers, caller: decisions.caller}}
	p := newPlatform(owner, &l.platform, false)
	p.boundary, p.recordedTrace = &boundaryRequests{index, l.common.seed, make([]bool, len(l.services)), true}, trace
	trace.operations = make([]poolOperation, 0, 2*len(index.others.messages))
	for now := range l.common.tickCount {
		for _, m := range index.others.getMessages(now) {
			if !trace.isTraced[m.service] || m.kind != messageRequest && m.kind != messageInstanceRelease {
				trace.messages.messages = append(trace.messages.messages, m)
			}
		}
		if _, err := p.step(now, append(p.inbox[:0], index.others.getMessages(now)...)); err != nil {
			return nil, err
		}
		trace.messages.starts, trace.ends = append(trace.messages.starts, int32(len(trace.messages.messages))), append(trace.ends, int32(len(trace.operations)))
	}
	return trace, nil
}

// recordOperation takes a service's decision, and adds it to the trace that the platform records, if any.
func (p *platform) recordOperation(kind operationKind, service int32, priority uint32, at placement, placedCharge, totalCharge spec.Ratio) {
	if trace := p.recordedTrace; trace != nil && (kind == operationReadiness || trace.isTraced[service]) {
		trace.operations = append(trace.operations, poolOperation{service, at, int32(placedCharge), int32(totalCharge), priority<<8 | uint32(kind)})
	}
}

// traceReplay is a platform's position in a trace. Its poolTrace is nil if the platform serves all requests itself.
type traceReplay struct {
	*poolTrace
	nextIndex   int32
	hasDiverged bool
}

// isReplayed reports whether the trace replaces the requests of a service. The platform then lacks its placements and counts.
func (p *platform) isReplayed(service int32) bool {
	return p.replay.poolTrace != nil && p.replay.isTraced[service] && !p.boundary.isInScope[service]
}

// peekOperation returns the next operation of this tick that is not one of the scope, or nil.
func (p *platform) peekOperation() *poolOperation {
	r := &p.replay
	if r.poolTrace == nil || r.hasDiverged {
		return nil
	}
	for ; r.nextIndex < r.ends[p.now]; r.nextIndex++ {
		if next := &r.operations[r.nextIndex]; !p.boundary.isInScope[next.service] || next.getKind() == operationReadiness {
			return next
		}
	}
	return nil
}

// takeOperation consumes the result of peekOperation if isEqual is true, and otherwise ends the replay. It returns isEqual.
func (p *platform) takeOperation(isEqual bool) bool {
	p.replay.nextIndex++
	p.replay.hasDiverged = p.replay.hasDiverged || !isEqual
	return isEqual
}

// traceReadiness records or verifies the changes to a pool's machines since the previous call.
func (p *platform) traceReadiness(zone int) {
	state := &p.poolStates[zone]
	for _, change := range state.readinessChanges {
		at := placeOnMachine(zone, int(change.position))
		p.recordOperation(operationReadiness, 0, change.flags, at, 0, 0)
		if p.replay.poolTrace != nil {
			next := p.peekOperation()
			p.takeOperation(next != nil && *next == poolOperation{at: at, header: change.flags<<8 | uint32(operationReadiness)})
		}
	}
	state.readinessChanges = state.readinessChanges[:0]
}

// replayReleases is receiveReleases for the replayed services.
func (p *platform) replayReleases(config *spec.PlatformConfig) {
	for next := p.peekOperation(); next != nil && next.getKind() <= operationFaultyRelease; next = p.peekOperation() {
		p.takeOperation(true)
		zone, position := next.at.split()
		state := &p.poolStates[zone]
		state.placedCharge, state.totalCharge = state.placedCharge-spec.Ratio(next.placedCharge), state.totalCharge+spec.Ratio(next.totalCharge)
		if next.at > 0 {
			state.machines[position].instanceCount--
			p.leaveMachine(zone, position, next.getKind() == operationFaultyRelease, config)
		}
	}
}

// replayPendingInstance is servePendingInstance for a replayed service.
func (p *platform) replayPendingInstance(service int32, zone int, hasExpired bool) (hasLeftQueue bool) {
	next := p.peekOperation()
	if next == nil {
		return p.takeOperation(false)
	}
	kind := operationObsolete
	if next.getKind() != operationObsolete {
		kind = p.poolStates[zone].decidePendingInstance(spec.Ratio(next.placedCharge), hasExpired)
	}
	ownZone, _ := next.at.split()
	if !p.takeOperation(next.getKind() == kind && next.service == service && ownZone == zone) {
		return false
	}
	p.applyOperation(next)
	return kind != operationBlocked
}

// replayRequests is placeInstance for the replayed requests that precede one with the given priority and service.
func (p *platform) replayRequests(priority uint32, service int32) {
	for next := p.peekOperation(); next != nil && next.isBefore(priority, service); next = p.peekOperation() {
		zone, _ := next.at.split()
		state, kind := &p.poolStates[zone], operationEnqueue
		if next.getKind() != operationEnqueue {
			kind = state.decideRequest(spec.Ratio(next.placedCharge))
		}
		if p.takeOperation(next.getKind() == kind) {
			p.applyOperation(next)
		}
	}
}

// applyOperation takes one that is no release.
func (p *platform) applyOperation(operation *poolOperation) {
	zone, position := operation.at.split()
	state := &p.poolStates[zone]
	state.totalCharge += spec.Ratio(operation.totalCharge)
	switch kind := operation.getKind(); kind {
	case operationEnqueue:
		state.queue = append(state.queue, pendingInstance{message{service: operation.service}, p.now})
	case operationServed, operationGrant:
		state.placedCharge += spec.Ratio(operation.placedCharge)
		state.machines[position].instanceCount++
	default:
	}
}

// finishReplayedTick follows the requests of a tick.
func (p *platform) finishReplayedTick() error {
	if p.peekOperation() != nil || p.replay.hasDiverged {
		return errTraceDiverged
	}
	return nil
}
