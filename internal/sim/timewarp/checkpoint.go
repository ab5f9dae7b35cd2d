package timewarp

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/kobaltline/twin/internal/sim/wire"
)

const checkpointVersion = 3

// ErrInvalidCheckpoint reports that a shard cannot resume from its part of Options.Resume.
var ErrInvalidCheckpoint = errors.New("invalid checkpoint")

// Checkpoint is one node's share of the state of a run before a step.
type Checkpoint struct {
	Step int
	// Parts holds an opaque, checksummed part for each hosted shard, by shard index.
	Parts map[int][]byte
	// EventCount is the count of events that those shards have committed.
	EventCount int64
	Stats      Stats
}

// captureCheckpoint encodes the part of a shard that is at GVT: its state, its output and its final inputs.
func (p *process) captureCheckpoint() {
	var part []byte
	for _, value := range []int{p.history.shardCount, p.index, p.now} {
		part = wire.AppendUint(part, value)
	}
	part = wire.AppendUint(part, p.output.EventCount)
	for _, batch := range p.history.getBoundary(p.now).received {
		part = wire.AppendWords(part, batch)
	}
	const maxFramingBytes = 32
	state := p.viewState()
	part = slices.Grow(part, len(p.output.Records)+len(state)+maxFramingBytes)
	part = wire.AppendBytes(wire.AppendBytes(part, p.output.Records), state)
	p.checkpointPart, p.checkpointEventCount = wire.Seal(part, checkpointVersion), p.output.EventCount
}

// restoreCheckpoint applies a checkpointPart to a new process.
func (p *process) restoreCheckpoint(part []byte) error {
	reader, err := wire.Open(part, checkpointVersion)
	if err != nil {
		return err
	}
	shardCount, index := reader.ReadUint(), reader.ReadUint()
	if shardCount != uint64(p.history.shardCount) || index != uint64(p.index) {
		return fmt.Errorf("the part is for shard %d of %d: expected shard %d of %d", index, shardCount, p.index, p.history.shardCount)
	}
	step := int(reader.ReadBounded(int64(p.stepCount - 1)))
	p.now, p.gvt, p.history.firstStep = step, step, step
	p.output.EventCount = reader.ReadBounded(math.MaxInt64)
	received := p.history.getBoundary(step).received
	for sender := range received {
		received[sender] = reader.ReadWords(received[sender][:0])
	}
	p.output.Records = slices.Clone(reader.ReadBytes())
	state := reader.ReadBytes()
	if err := reader.Finish(); err != nil {
		return err
	}
	return p.shard.Restore(state)
}
