package differential

import (
	"math/bits"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/wire"
)

// boundary describes an LP at the start of a segment, or at the end time.
type boundary struct {
	hash                      sim.Hash
	eventCount                int64
	recordOffset, replyOffset uint32
	// state is empty after a failure.
	state []byte
}

// lpLog is the log of one LP.
type lpLog struct {
	parameters sim.Digest
	result     sim.LPResult
	// boundaries has an element for each set bit of boundaryMask. The LP was idle in the segment
	// before any other boundary.
	boundaries   []boundary
	boundaryMask uint32
	stateBytes   int
	// replies holds the time and the reply of each call, so that coast-forward makes no calls.
	replies []byte
	// outputChannels is a sorted superset of the channels to which the LP sent events, and maxDelay
	// an upper bound of their delays.
	outputChannels []int32
	maxDelay       sim.Time
}

func (l *lpLog) measureSize() int64 {
	const headerBytes, boundaryBytes = 224, 56
	return int64(headerBytes + boundaryBytes*cap(l.boundaries) + l.stateBytes + cap(l.replies) +
		4*cap(l.outputChannels) + cap(l.result.Records))
}

// getMaskThrough returns the part of boundaryMask up to and including boundary segment.
func (l *lpLog) getMaskThrough(segment int) uint32 { return l.boundaryMask & (2<<segment - 1) }

func (l *lpLog) getBoundary(segment int) *boundary {
	return &l.boundaries[bits.OnesCount32(l.getMaskThrough(segment))-1]
}

func (l *lpLog) getState(segment int) []byte { return l.getBoundary(segment).state }

// getFailureBefore returns the LP's failure if it precedes now, and otherwise nil.
func (l *lpLog) getFailureBefore(now sim.Time) *sim.Failure {
	if failure := l.result.Failure; failure != nil && failure.Time < now {
		return failure
	}
	return nil
}

// appendBoundary adds boundary segment, with the counters of process. It retains state.
func (l *lpLog) appendBoundary(segment int, process *sim.Process, state []byte) {
	l.boundaryMask |= 1 << segment
	l.boundaries = append(l.boundaries, boundary{
		hash: process.Counters.Hash, eventCount: process.Counters.EventCount,
		recordOffset: uint32(len(process.Records)), replyOffset: uint32(len(l.replies)), state: state,
	})
}

func (l *lpLog) appendReplies(calls []sim.Call) {
	for index := range calls {
		l.replies = wire.AppendBytes(wire.AppendUint(l.replies, calls[index].Time), calls[index].Reply)
	}
}

// appendCalls appends the logged calls of segment before now, with only Time and Reply set.
func (l *lpLog) appendCalls(calls []sim.Call, segment int, now sim.Time) []sim.Call {
	for reader := wire.NewReader(l.replies[l.getBoundary(segment).replyOffset:]); reader.Len() > 0; {
		call := sim.Call{Time: sim.ReadTime(&reader), Reply: reader.ReadBytes()}
		if call.Time >= now {
			break
		}
		calls = append(calls, call)
	}
	return calls
}

// clonePrefix returns a copy of the log up to and including boundary segment, without its outputs.
func (l *lpLog) clonePrefix(segment int) *lpLog {
	mask := l.getMaskThrough(segment)
	return &lpLog{
		parameters: l.parameters, boundaryMask: mask, boundaries: slices.Clone(l.boundaries[:bits.OnesCount32(mask)]),
		replies: slices.Clip(l.replies[:l.getBoundary(segment).replyOffset]),
	}
}

// finish stores the LP's result and releases spare capacity.
func (l *lpLog) finish(result sim.LPResult) {
	l.result = result
	l.result.Records, l.replies = slices.Clone(result.Records), slices.Clone(l.replies)
	var previous []byte
	for index := range l.boundaries {
		if state := l.boundaries[index].state; !isSameSlice(state, previous) {
			l.stateBytes, previous = l.stateBytes+len(state), state
		}
	}
}

// stateArena stores the states of one run in a few large arrays, so that recording writes sequentially.
type stateArena struct{ current []byte }

func (a *stateArena) storeState(state []byte) []byte {
	const maxArrayBytes = 256 << 10
	if len(state) > cap(a.current)-len(a.current) {
		a.current = make([]byte, 0, max(min(2*cap(a.current), maxArrayBytes), len(state)))
	}
	a.current = append(a.current, state...)
	return slices.Clip(a.current[len(a.current)-len(state):])
}
