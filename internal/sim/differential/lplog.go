package differential

import (
	"bytes"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/wire"
)

// boundary describes an LP at the start of a segment, or at the end time.
type boundary struct {
	hash                      sim.Hash
	eventCount                int64
	recordOffset, replyOffset uint32
	// The state is lpLog.states[stateStart:stateEnd]. It is empty after a failure.
	stateStart, stateEnd uint32
}

// lpLog is the log of one LP.
type lpLog struct {
	parameters sim.Digest
	result     sim.LPResult
	boundaries []boundary
	states     []byte
	// replies holds the time and the reply of each call, so that coast-forward makes no calls.
	replies []byte
	// outputChannels is a sorted superset of the channels to which the LP sent events, and maxDelay
	// an upper bound of their delays.
	outputChannels []int32
	maxDelay       sim.Time
}

func (l *lpLog) measureSize() int64 {
	const headerBytes, boundaryBytes = 224, 40
	return int64(headerBytes + boundaryBytes*cap(l.boundaries) + cap(l.states) + cap(l.replies) +
		4*cap(l.outputChannels) + cap(l.result.Records))
}

func (l *lpLog) getState(segment int) []byte {
	return l.states[l.boundaries[segment].stateStart:l.boundaries[segment].stateEnd]
}

// getFailureBefore returns the LP's failure if it precedes now, and otherwise nil.
func (l *lpLog) getFailureBefore(now sim.Time) *sim.Failure {
	if failure := l.result.Failure; failure != nil && failure.Time < now {
		return failure
	}
	return nil
}

// appendBoundary adds the next boundary, with the counters of process. An unchanged state is stored once.
func (l *lpLog) appendBoundary(process *sim.Process, state []byte) {
	if len(l.boundaries) == 0 || !bytes.Equal(state, l.getState(len(l.boundaries)-1)) {
		l.states = append(l.states, state...)
	}
	l.boundaries = append(l.boundaries, boundary{
		hash: process.Counters.Hash, eventCount: process.Counters.EventCount,
		recordOffset: uint32(len(process.Records)), replyOffset: uint32(len(l.replies)),
		stateStart: uint32(len(l.states) - len(state)), stateEnd: uint32(len(l.states)),
	})
}

func (l *lpLog) appendReplies(calls []sim.Call) {
	for index := range calls {
		l.replies = wire.AppendBytes(wire.AppendUint(l.replies, calls[index].Time), calls[index].Reply)
	}
}

// appendCalls appends the logged calls of segment before now, with only Time and Reply set.
func (l *lpLog) appendCalls(calls []sim.Call, segment int, now sim.Time) []sim.Call {
	for reader := wire.NewReader(l.replies[l.boundaries[segment].replyOffset:]); reader.Len() > 0; {
		call := sim.Call{Time: sim.ReadTime(&reader), Reply: reader.ReadBytes()}
		if call.Time >= now {
			break
		}
		calls = append(calls, call)
	}
	return calls
}

// noteOutput records that the LP sent an event with delay to a channel.
func (l *lpLog) noteOutput(channelIndex int32, delay sim.Time) {
	l.maxDelay = max(l.maxDelay, delay)
	if position, found := slices.BinarySearch(l.outputChannels, channelIndex); !found {
		l.outputChannels = slices.Insert(l.outputChannels, position, channelIndex)
	}
}

// clonePrefix returns a copy of the log up to and including boundary segment.
func (l *lpLog) clonePrefix(segment int) *lpLog {
	last := l.boundaries[segment]
	return &lpLog{
		parameters: l.parameters, outputChannels: slices.Clone(l.outputChannels), maxDelay: l.maxDelay,
		boundaries: append(make([]boundary, 0, len(l.boundaries)), l.boundaries[:segment+1]...),
		states:     slices.Clip(l.states[:last.stateEnd]), replies: slices.Clip(l.replies[:last.replyOffset]),
	}
}

// finish stores the LP's result and releases spare capacity.
func (l *lpLog) finish(result sim.LPResult) {
	l.result = result
	l.result.Records, l.states, l.replies = slices.Clone(result.Records), slices.Clone(l.states), slices.Clone(l.replies)
}
