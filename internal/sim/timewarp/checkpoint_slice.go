package timewarp

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/wire"
)

const checkpointSliceVersion = 2

// EncodeSlices encodes, for each of sliceCount processes, what it needs to resume the LPs that
// sliceByLP gives it: their states and the events that they receive.
func (c *Checkpoint) EncodeSlices(model *sim.Model, sliceByLP []int, sliceCount int) [][]byte {
	encoded, lpCounts := make([][]byte, sliceCount), make([]int, sliceCount)
	for _, slice := range sliceByLP {
		lpCounts[slice]++
	}
	for slice, lpCount := range lpCounts {
		expectedBytes := c.sizeBytes * lpCount / max(len(c.lps), 1)
		buffer := wire.AppendUint(make([]byte, 0, expectedBytes+expectedBytes/8), c.Time)
		encoded[slice] = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, c.window), len(c.lps)-lpCount), lpCount)
	}
	for id, slice := range sliceByLP {
		encoded[slice] = c.lps[id].appendTo(encoded[slice])
	}
	eventNumber, lastEventNumbers := 0, make([]int, sliceCount)
	for event := range c.iterateEvents {
		eventNumber++
		receivers := []sim.LPID{event.Target.LP()}
		if !model.HasTarget(event.Target) {
			receivers[0] = 0 // Restoring that slice reports the event.
		} else if event.Target.IsTopic() {
			receivers = model.Subscribers[event.Target.Topic()]
		}
		for _, id := range receivers {
			if slice := sliceByLP[id]; lastEventNumbers[slice] != eventNumber {
				encoded[slice], lastEventNumbers[slice] = sim.AppendEvent(encoded[slice], event), eventNumber
			}
		}
	}
	for slice := range encoded {
		encoded[slice] = wire.Seal(encoded[slice], checkpointSliceVersion)
	}
	return encoded
}

// DecodeCheckpointSlice decodes one result of EncodeSlices. It retains data. Resuming an LP that the
// slice omits is an error.
func DecodeCheckpointSlice(data []byte) (*Checkpoint, error) {
	reader, err := wire.Open(data, checkpointSliceVersion)
	if err != nil {
		return nil, fmt.Errorf("checkpoint slice: %w", err)
	}
	checkpoint := &Checkpoint{Time: sim.ReadTime(&reader), window: sim.ReadTime(&reader), omittedLPCount: int(reader.ReadBounded(math.MaxInt32))}
	checkpoint.lps = make([]lpCheckpoint, reader.ReadCount(sim.SnapshotHeaderSize))
	for index := range checkpoint.lps {
		checkpoint.lps[index] = readLPCheckpoint(&reader)
	}
	checkpoint.encodedEvents = []wire.Reader{reader}
	if err := validateEvents(reader); err != nil {
		return nil, fmt.Errorf("checkpoint slice: %w", err)
	}
	return checkpoint, nil
}

// findLP returns the state of an LP, which is empty, and so invalid, if a slice omits it.
func (c *Checkpoint) findLP(id sim.LPID) *lpCheckpoint {
	index, exists := slices.BinarySearchFunc(c.lps, id, func(lp lpCheckpoint, id sim.LPID) int { return cmp.Compare(lp.id, id) })
	if !exists {
		return &lpCheckpoint{}
	}
	return &c.lps[index]
}

// ListEventCounts returns each LP's number of events before Time. A resumed run includes them in
// Stats.EventsExecuted.
func (c *Checkpoint) ListEventCounts() []int64 {
	eventCounts := make([]int64, len(c.lps))
	var process sim.Process
	failure := &sim.Failure{}
	for id, lp := range c.lps {
		// Restoring a failed process reads its counters and needs no LP.
		process = sim.Process{Records: lp.records, Failure: failure}
		if process.RestoreSnapshot(lp.snapshot, sim.Never) == nil {
			eventCounts[id] = process.Counters.EventCount
		}
	}
	return eventCounts
}
