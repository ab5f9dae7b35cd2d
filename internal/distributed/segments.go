package distributed

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/spill"
)

const (
	// Records and checkpoints travel in compressed segments of segmentBytes, which bounds the buffers of their transport.
	segmentBytes = 1 << 20
	// minSpilledBytes is the size from which data is worth a file.
	minSpilledBytes = 128 << 10
	// checkpointRetention is how long a holder keeps the segments of a run that stores no further one.
	checkpointRetention = 2 * time.Minute
)

func compressSegments(data []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var buffer []byte
		for segment := range slices.Chunk(data, segmentBytes) {
			buffer = s2.EncodeSnappy(buffer[:cap(buffer)], segment)
			if !yield(slices.Clone(buffer)) {
				return
			}
		}
	}
}

// joinSegments reverses compressSegments.
func joinSegments(count int, getSegment func(index int) ([]byte, error)) (data []byte, _ error) {
	for index := range count {
		segment, err := getSegment(index)
		if err != nil {
			return nil, err
		}
		size, err := s2.DecodedLen(segment)
		if err != nil || size > segmentBytes {
			return nil, fmt.Errorf("segment %d has no valid length of at most %d bytes", index, segmentBytes)
		}
		data = slices.Grow(data, size*min(count-index, 256))
		if _, err := s2.Decode(data[len(data):][:size], segment); err != nil {
			return nil, fmt.Errorf("decompress segment %d: %w", index, err)
		}
		data = data[:len(data)+size]
	}
	return data, nil
}

func loadSegments(segments []spill.Section) ([]byte, error) {
	return joinSegments(len(segments), func(index int) ([]byte, error) { return segments[index].Load(), nil })
}

func storeIfLarge(file *spill.File, data []byte) spill.Section {
	if len(data) < minSpilledBytes {
		file = nil
	}
	return file.Store(data)
}

// segmentStore holds the segments of checkpoints, for this worker and for others.
type segmentStore struct {
	newFile func() *spill.File

	mutex          sync.Mutex
	availableBytes int64
	runs           map[uint64]*storedRun
}

type storedRun struct {
	steps  map[int64]*storedStep
	expiry *time.Timer
}

// storedStep holds the segments of one checkpoint.
type storedStep struct {
	file      *spill.File
	segments  map[segmentKey]spill.Section
	sizeBytes int64
}

type segmentKey struct{ shard, index uint32 }

func newSegmentStore(limitBytes int64, newFile func() *spill.File) *segmentStore {
	return &segmentStore{newFile: newFile, availableBytes: limitBytes, runs: map[uint64]*storedRun{}}
}

// storeSegment also deletes the checkpoints that precede the segment's previous step.
func (s *segmentStore) storeSegment(segment *twinv1.CheckpointSegment) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	runID := segment.GetRunId()
	if s.runs[runID] == nil {
		s.runs[runID] = &storedRun{map[int64]*storedStep{}, time.AfterFunc(checkpointRetention, func() { s.deleteRun(runID) })}
	}
	run := s.runs[runID]
	run.expiry.Reset(checkpointRetention)
	s.deleteStepsBefore(run, segment.GetPreviousStep())
	if run.steps[segment.GetStep()] == nil {
		run.steps[segment.GetStep()] = &storedStep{file: s.newFile(), segments: map[segmentKey]spill.Section{}}
	}
	if size := int64(len(segment.GetData())); size > s.availableBytes {
		return fmt.Errorf("a segment of a checkpoint has %d bytes, but the store has %d available", size, s.availableBytes)
	}
	step := run.steps[segment.GetStep()]
	section := storeIfLarge(step.file, segment.GetData())
	step.segments[segmentKey{segment.GetShard(), segment.GetIndex()}] = section
	step.sizeBytes += section.Cost()
	s.availableBytes -= section.Cost()
	return nil
}

func (s *segmentStore) deleteStepsBefore(run *storedRun, endStep int64) {
	for step, stored := range run.steps {
		if step < endStep {
			s.availableBytes += stored.sizeBytes
			delete(run.steps, step)
		}
	}
}

// loadSegment returns the data of the stored segment that has the run, step, shard and index of segment.
func (s *segmentStore) loadSegment(segment *twinv1.CheckpointSegment) (_ []byte, err error) {
	defer recoverPanic(&err)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if run := s.runs[segment.GetRunId()]; run != nil && run.steps[segment.GetStep()] != nil {
		if section, exists := run.steps[segment.GetStep()].segments[segmentKey{segment.GetShard(), segment.GetIndex()}]; exists {
			return section.Load(), nil
		}
	}
	return nil, fmt.Errorf("segment %d of shard %d at step %d is not stored", segment.GetIndex(), segment.GetShard(), segment.GetStep())
}

func (s *segmentStore) deleteRun(runID uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if run := s.runs[runID]; run != nil {
		run.expiry.Stop()
		s.deleteStepsBefore(run, math.MaxInt64)
		delete(s.runs, runID)
	}
}
