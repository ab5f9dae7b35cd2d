package timewarp

import (
	"slices"

	"github.com/kobaltline/twin/internal/sim"
)

const (
	stepRecordBytes = 56
	eventBytes      = 64
	// A segment closes when its steps, each weighted by the inverse of its LP's longest save
	// interval, add up to segmentCapacity. Small states thus get short segments, which stay in the
	// CPU cache, and large states get long ones, which amortize their first snapshot.
	segmentCapacity = 512 * maxSaveInterval
	maxSegmentBytes = 1 << 20
	// unloggedSegment is the segment of a step that is not in the history.
	unloggedSegment = -1
)

// stepLink addresses a step in the history.
type stepLink struct {
	time           sim.Time
	segment, index int32
}

// indexRange is a half-open range of one of a segment's arrays.
type indexRange struct{ start, end int32 }

func selectRange[T any](elements []T, r indexRange) []T { return elements[r.start:r.end] }

func appendRange[T any](elements *[]T, added []T) indexRange {
	*elements = append(*elements, added...)
	return indexRange{int32(len(*elements) - len(added)), int32(len(*elements))}
}

// stepRecord holds what is needed to undo or replay one step.
type stepRecord struct {
	// previous is the same LP's previous step.
	previous stepLink
	// traceCheck is one lane of the LP's trace hash before the step. It verifies coast-forward.
	traceCheck uint64
	// snapshot, if not empty, is the LP's state before the step.
	snapshot, inputs, outputs, calls indexRange
}

// segment logs steps of any LPs in execution order. An LP's first step in a segment has a
// snapshot, so coast-forward never leaves a segment, and a segment is freed as a whole.
type segment struct {
	steps      []stepRecord
	events     []sim.Event
	snapshots  []byte
	calls      []sim.Call
	callBytes  int
	maxTime    sim.Time
	load       int
	generation uint32
}

// newSegment returns an empty segment with slightly more capacity than previous has used.
func newSegment(previous *segment) *segment {
	return &segment{
		steps:     make([]stepRecord, 0, len(previous.steps)*9/8),
		events:    make([]sim.Event, 0, len(previous.events)*9/8),
		snapshots: make([]byte, 0, len(previous.snapshots)*9/8),
	}
}

func (s *segment) measureSize() int64 {
	return int64(len(s.steps)*stepRecordBytes + len(s.events)*eventBytes + len(s.snapshots) + s.callBytes)
}

// history is a partition's log of uncommitted steps. It is written sequentially and read only by
// rollbacks, so that logging and fossil collection cause no random memory access.
type history struct {
	segments []*segment
	// closed and free list indexes of segments.
	closed, free []int32
	closedBytes  int64

	current      *segment
	currentIndex int32
	// generation counts the segments opened so far.
	generation uint32
}

func newHistory() history {
	first := &segment{generation: 1}
	return history{segments: []*segment{first}, current: first, generation: 1}
}

func (h *history) measureSize() int64 { return h.closedBytes + h.current.measureSize() }

func (h *history) getStep(link stepLink) (*segment, *stepRecord) {
	segment := h.segments[link.segment]
	return segment, &segment.steps[link.index]
}

func (h *history) isSegmentFull() bool {
	return h.current.load >= segmentCapacity || h.current.measureSize() >= maxSegmentBytes
}

// closeSegment starts a new segment. No step may be suspended.
func (h *history) closeSegment() {
	h.closed, h.closedBytes = append(h.closed, h.currentIndex), h.measureSize()
	if last := len(h.free) - 1; last >= 0 {
		h.currentIndex, h.free = h.free[last], h.free[:last]
	} else {
		h.currentIndex, h.segments = int32(len(h.segments)), append(h.segments, newSegment(h.current))
	}
	h.current = h.segments[h.currentIndex]
	h.generation++
	h.current.generation = h.generation
}

// collectFossils commits and frees the closed segments whose steps all precede GVT.
func (p *Partition) collectFossils() {
	h, commitTime := &p.history, min(p.gvt.bounds.minimum, p.cutTime)
	h.closed = slices.DeleteFunc(h.closed, func(index int32) bool {
		s := h.segments[index]
		if s.maxTime >= commitTime {
			return false
		}
		for step := 0; len(s.calls) > 0 && step < len(s.steps); step++ {
			p.executor.CommitCalls(selectRange(s.calls, s.steps[step].calls))
		}
		clear(s.calls)
		h.closedBytes -= s.measureSize()
		h.free = append(h.free, index)
		*s = segment{steps: s.steps[:0], events: s.events[:0], snapshots: s.snapshots[:0], calls: s.calls[:0]}
		return true
	})
}

// collectAllFossils is collectFossils including the current segment.
func (p *Partition) collectAllFossils() {
	if current := p.history.current; len(current.steps) > 0 {
		p.history.closeSegment()
	}
	p.collectFossils()
}
