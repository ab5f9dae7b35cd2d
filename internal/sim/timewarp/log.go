package timewarp

import (
	"slices"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/wire"
)

// logSegmentBytes is the size from which a log starts another segment.
const logSegmentBytes = 256 << 10

// LogSegment holds some steps of a BoundaryLog.
type LogSegment interface {
	Len() int
	CopyTo(buffer []byte, offset int)
	// Cost returns the segment's share of Options.MaxLogBytes.
	Cost() int64
}

type heapSegment []byte

func (s heapSegment) Len() int                         { return len(s) }
func (s heapSegment) CopyTo(buffer []byte, offset int) { copy(buffer, s[offset:]) }
func (s heapSegment) Cost() int64                      { return int64(len(s)) }

// BoundaryLog holds the batches that one shard exchanged with the others in a finished run. It predicts those of a
// similar run, and is immutable.
type BoundaryLog struct {
	// segments holds a batchList with the non-empty batches of each step. A key is twice the other shard's index, plus 1
	// for a sent batch.
	segments  []LogSegment
	sizeBytes int

	// The remaining fields are used only while the log is recorded.
	shardIndex, maxBytes int
	storeSegment         func([]byte) LogSegment
	list                 batchList
	pending              []byte
}

// SizeBytes returns the cost of the log's segments.
func (l *BoundaryLog) SizeBytes() int { return l.sizeBytes }

// appendBoundary adds the next step, and reports whether the log is still within maxBytes.
func (l *BoundaryLog) appendBoundary(final boundary) bool {
	l.list = l.list[:0]
	for other, received := range final.received {
		if other != l.shardIndex && len(received) > 0 {
			l.list = l.list.appendBatch(2*other, received)
		}
		if sent := final.sent[other]; len(sent) > 0 {
			l.list = l.list.appendBatch(2*other+1, sent)
		}
	}
	l.pending = wire.AppendWords(l.pending, l.list)
	if len(l.pending) >= logSegmentBytes {
		l.flushSegment()
	}
	return l.sizeBytes+len(l.pending) <= l.maxBytes
}

func (l *BoundaryLog) flushSegment() {
	data := slices.Clone(l.pending)
	var segment LogSegment = heapSegment(data)
	if l.storeSegment != nil {
		segment = l.storeSegment(data)
	}
	l.segments, l.pending = append(l.segments, segment), l.pending[:0]
	l.sizeBytes += int(segment.Cost())
}

// close ends the recording.
func (l *BoundaryLog) close() {
	l.flushSegment()
	*l = BoundaryLog{segments: l.segments, sizeBytes: l.sizeBytes}
}

// logReader reads the steps of a BoundaryLog in ascending order.
type logReader struct {
	log                   *BoundaryLog
	nextSegment, nextStep int
	// reader reads segment.
	reader  wire.Reader
	segment []byte
	list    batchList
}

// Predict implements sim.Prediction.
func (r *logReader) Predict(step int, received, sent []sim.Batch) {
	for ; r.nextStep <= step; r.nextStep++ {
		if r.reader.Len() == 0 && r.nextSegment < len(r.log.segments) {
			stored := r.log.segments[r.nextSegment]
			r.segment = slices.Grow(r.segment[:0], stored.Len())[:stored.Len()]
			stored.CopyTo(r.segment, 0)
			r.reader = wire.NewReader(r.segment)
			r.nextSegment++
		}
		r.list = r.reader.ReadWords(r.list[:0]) // It is empty beyond the end of the log.
	}
	for key, batch := range r.list.all() {
		batches := received
		if key%2 == 1 {
			batches = sent
		}
		batches[key/2] = append(batches[key/2], batch...)
	}
}
