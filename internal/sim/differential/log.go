// Package differential executes a run as a difference from the log of a finished one. LPs are
// dormant until their parameters or an input differ from the log's. An awake LP takes its other
// inputs from the log, and becomes dormant again when its state rejoins the logged one. The result,
// digest included, equals that of a full run.
package differential

import (
	"crypto/sha256"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
)

// maxSegmentCount is the maximum count of segments into which a log divides virtual time. More
// segments cost memory and state comparisons; fewer lengthen coast-forward and delay rejoining.
// The boundaries must fit lpLog.boundaryMask.
const maxSegmentCount = 24

// Log is what a later run needs of a finished one: the events per target, and each LP's state at
// the boundaries of segments. It is immutable, safe for concurrent use, and shares its unchanged
// parts with the log from which it was derived.
type Log struct {
	shape    runShape
	lps      []*lpLog
	channels []*channelLog
	// totalBytes is the memory that the log references, and ownBytes the part that it added to its base.
	totalBytes, ownBytes int64
}

// SizeBytes estimates the memory that the log references, its run's records included.
func (l *Log) SizeBytes() int64 { return l.totalBytes }

// OwnSizeBytes is SizeBytes without the parts shared with the base log.
func (l *Log) OwnSizeBytes() int64 { return l.ownBytes }

// runShape holds the properties of a model that a run and its base log must share.
type runShape struct {
	lpCount                        int
	subscribers                    [][]sim.LPID
	endTime, spanLength, lookahead sim.Time
	eventBudget                    int64
	// segmentLength is a multiple of spanLength, so that no event budget crosses a boundary.
	segmentLength sim.Time
	segmentCount  int
}

func divideRoundingUp(dividend, divisor sim.Time) sim.Time {
	return dividend/divisor + min(dividend%divisor, 1)
}

func newRunShape(model *sim.Model) runShape {
	shape := runShape{
		lpCount: model.LPCount, subscribers: model.Subscribers, endTime: model.EndTime, spanLength: model.SpanLength,
		lookahead: model.MinimumDelay(), eventBudget: model.EventBudget, segmentLength: max(model.EndTime, 1),
	}
	if model.SpanLength > 0 && model.SpanLength < model.EndTime {
		spanCount := divideRoundingUp(model.EndTime, model.SpanLength)
		shape.segmentLength = divideRoundingUp(spanCount, maxSegmentCount) * model.SpanLength
	}
	shape.segmentCount = int(divideRoundingUp(model.EndTime, shape.segmentLength))
	return shape
}

func (s *runShape) isEqual(other *runShape) bool {
	return s.lpCount == other.lpCount && s.endTime == other.endTime && s.spanLength == other.spanLength &&
		s.lookahead == other.lookahead && s.eventBudget == other.eventBudget &&
		(isSameSlice(s.subscribers, other.subscribers) || slices.EqualFunc(s.subscribers, other.subscribers, slices.Equal))
}

func isSameSlice[T any](a, b []T) bool { return len(a) == len(b) && len(a) > 0 && &a[0] == &b[0] }

// getSegmentStart returns the time of boundary segment. The last boundary is the end time.
func (s *runShape) getSegmentStart(segment int) sim.Time {
	if segment >= s.segmentCount {
		return s.endTime
	}
	return sim.Time(segment) * s.segmentLength
}

// A channel is the sequence of events for one target. Topics have negative targets, so they come first.
func (s *runShape) getChannelIndex(target sim.Target) int32 {
	return int32(target) + int32(len(s.subscribers))
}
func (s *runShape) getTarget(channelIndex int32) sim.Target {
	return sim.Target(channelIndex - int32(len(s.subscribers)))
}

// hashParameters returns a digest of each LP's parameters.
func hashParameters(model *sim.Model) []sim.Digest {
	digests := make([]sim.Digest, model.LPCount)
	var buffer []byte
	for id := range digests {
		buffer = model.AppendParameters(buffer[:0], sim.LPID(id))
		digests[id] = sha256.Sum256(buffer)
	}
	return digests
}

// A log costs more than it saves if the LPs whose parameters differ hold over maxChangedEventPercent
// of its events. The same holds if they are over maxChangedLPPercent of the LPs, and more than
// smallChangeLPCount, because they then wake most of the others.
const (
	maxChangedEventPercent = 50
	maxChangedLPPercent    = 15
	smallChangeLPCount     = 64
)

// isUsefulFor reports whether a run with shape and parameters should start from the log.
func (l *Log) isUsefulFor(shape *runShape, parameters []sim.Digest) bool {
	if l == nil || !l.shape.isEqual(shape) {
		return false
	}
	var changedEvents, allEvents int64
	changedCount := 0
	for id, lp := range l.lps {
		allEvents += lp.result.EventCount
		if lp.parameters != parameters[id] {
			changedCount++
			changedEvents += lp.result.EventCount
		}
	}
	return 100*changedEvents <= maxChangedEventPercent*allEvents &&
		changedCount <= max(len(l.lps)*maxChangedLPPercent/100, smallChangeLPCount)
}

// CanAccelerate reports whether Run would reuse the log, which may be nil, for model. If not, the
// run is a full one, which a parallel engine finishes sooner.
func (l *Log) CanAccelerate(model sim.Model) bool {
	shape := newRunShape(&model)
	return model.AppendParameters != nil && l.isUsefulFor(&shape, hashParameters(&model))
}

// measureSize sets the log's sizes. base may be nil.
func (l *Log) measureSize(base *Log) {
	const pointerBytes = 8
	l.ownBytes = int64(len(l.lps)+len(l.channels)) * pointerBytes
	l.totalBytes = l.ownBytes
	addSize := func(size int64, shared bool) {
		if l.totalBytes += size; !shared {
			l.ownBytes += size
		}
	}
	for id, lp := range l.lps {
		addSize(lp.measureSize(), base != nil && base.lps[id] == lp)
	}
	for index, channel := range l.channels {
		addSize(channel.measureSize(), base != nil && base.channels[index] == channel)
	}
}
