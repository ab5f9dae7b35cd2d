package timewarp

import (
	"fmt"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/wire"
)

const checkpointSliceVersion = 1

// EncodeSlice encodes what a process needs to resume the LPs that isHosted selects: their states
// and the events that they receive. The slices of all processes are about as large as one checkpoint.
func (c *Checkpoint) EncodeSlice(model *sim.Model, isHosted func(sim.LPID) bool) []byte {
	slice := wire.AppendUint(nil, c.Time)
	hosted := slices.DeleteFunc(slices.Clone(c.lps), func(lp lpCheckpoint) bool { return !isHosted(lp.id) })
	slice = wire.AppendUint(slice, len(hosted))
	for _, lp := range hosted {
		slice = lp.appendTo(slice)
	}
	for index := range c.events {
		target := c.events[index].Target
		if !model.HasTarget(target) || // Kept so that restoring reports it.
			target.IsTopic() && slices.ContainsFunc(model.Subscribers[target.Topic()], isHosted) ||
			!target.IsTopic() && isHosted(target.LP()) {
			slice = sim.AppendEvent(slice, &c.events[index])
		}
	}
	return wire.Seal(slice, checkpointSliceVersion)
}

// DecodeCheckpointSlice decodes the output of EncodeSlice for a model of lpCount LPs. It retains
// data. Resuming an LP that the slice omits is an error.
func DecodeCheckpointSlice(data []byte, lpCount int) (*Checkpoint, error) {
	reader, err := wire.Open(data, checkpointSliceVersion)
	if err != nil {
		return nil, fmt.Errorf("checkpoint slice: %w", err)
	}
	checkpoint := &Checkpoint{Time: sim.ReadTime(&reader)}
	if err := checkpoint.readPart(&reader); err != nil {
		return nil, fmt.Errorf("checkpoint slice: %w", err)
	}
	lpsByID := make([]lpCheckpoint, lpCount)
	for _, lp := range checkpoint.lps {
		if int(lp.id) >= lpCount {
			return nil, fmt.Errorf("checkpoint slice has LP %d, but the model has %d LPs", lp.id, lpCount)
		}
		lpsByID[lp.id] = lp
	}
	checkpoint.lps = lpsByID
	return checkpoint, nil
}

// ListEventCounts returns each LP's number of events before Time. A resumed run includes them in
// Stats.EventsExecuted.
func (c *Checkpoint) ListEventCounts() []int64 {
	eventCounts := make([]int64, len(c.lps))
	for id, lp := range c.lps {
		// Restoring a failed process reads its counters and needs no LP.
		process := sim.Process{Records: lp.records, Failure: &sim.Failure{}}
		if process.RestoreSnapshot(lp.snapshot, sim.Never) == nil {
			eventCounts[id] = process.Counters.EventCount
		}
	}
	return eventCounts
}
