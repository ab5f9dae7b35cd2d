package model

import (
	"slices"
	"unsafe"

	"github.com/kobaltline/twin/internal/sim"
)

// Until its first fault, a run equals the run without faults. So runs that differ only in their faults share a prefix: one
// saves checkpoints in it, and another forks from the last one before its own first fault.

// Checkpoints are checkpointTicks apart, which puts one before the usual times of faults in most replicates. Each
// costs about as much as 50 ticks without a fault.
const checkpointTicks, maxCheckpointCount = 300, 3

// Checkpoint is the state of a run on one shard before a tick. It is immutable.
type Checkpoint struct {
	now        tick
	state      []byte
	batch      sim.Batch
	records    []byte
	eventCount int64
	// These are nil unless the run had a Recorder.
	sent, replies transcript
}

// SizeBytes estimates the memory of the checkpoint, without the messages that it shares with the previous one.
func (c *Checkpoint) SizeBytes() int64 {
	size := cap(c.state) + cap(c.records) + len(c.batch)*int(unsafe.Sizeof(c.batch[0]))
	for _, messages := range c.sent[max(len(c.sent)-checkpointTicks, 0):] {
		size += cap(messages) * int(unsafe.Sizeof(message{}))
	}
	return int64(size)
}

// Prefix holds the first checkpoints, in order, of runs that differ only in their faults and all have a Recorder or all lack one.
type Prefix []*Checkpoint

// CountSharedCheckpoints returns the count of checkpoints that the run has in common with that without its faults.
// It is 0 if a fault pushes values or delays metrics, which changes the layout of the state.
func (p *Prepared) CountSharedCheckpoints(run RunSpec) int {
	end := p.tickCount - 1
	for _, fault := range run.Faults {
		if kind := faultKinds[fault.Kind]; kind == nil || kind.hasLayer || fault.Delay > 0 {
			return 0
		}
		end = min(end, ceilTicks(fault.At))
	}
	return min(int(end/checkpointTicks), maxCheckpointCount)
}

// forkingShard starts from the end of prefix, and appends to it up to sharedCount checkpoints.
type forkingShard struct {
	*shard
	prefix      *Prefix
	sharedCount int
	// isExtending is false unless Fork has started the shard.
	isExtending bool
}

// Fork implements sim.Forker.
func (s *forkingShard) Fork(output *sim.Output) (step int, err error) {
	s.isExtending = true
	count := min(len(*s.prefix), s.sharedCount)
	if count == 0 {
		return 0, nil
	}
	saved := (*s.prefix)[count-1]
	if err := s.Restore(saved.state); err != nil {
		return 0, err
	}
	s.scheduleFaults()
	output.Records = append(make([]byte, 0, s.estimateRecordBytes()), saved.records...)
	output.Batches[0], output.EventCount = slices.Clone(saved.batch), saved.eventCount
	if s.transcript != nil {
		*s.transcript, *s.platform.transcript = append(*s.transcript, saved.sent...), slices.Clone(saved.replies)
	}
	return int(saved.now), nil
}

// Step implements sim.Shard. The steps of an only shard are never undone.
func (s *forkingShard) Step(step int, inputs []sim.Batch, output *sim.Output) error {
	err := s.shard.Step(step, inputs, output)
	if count := len(*s.prefix) + 1; err == nil && s.isExtending && count <= s.sharedCount && step+1 == count*checkpointTicks {
		saved := &Checkpoint{
			now: tick(step + 1), state: s.Save(nil), batch: slices.Clone(output.Batches[0]), records: slices.Clone(output.Records), eventCount: output.EventCount,
		}
		if s.transcript != nil {
			saved.sent, saved.replies = slices.Clone(*s.transcript), slices.Clone(*s.platform.transcript)
		}
		*s.prefix = append(slices.Clip(*s.prefix), saved)
	}
	return err
}

// scheduleFaults replaces the timers of the run that saved the state. One that stays too early has no effect.
func (s *shard) scheduleFaults() {
	for _, position := range s.positions {
		owner := s.getService(position)
		owner.epochEnd = neverTick
		for _, fault := range owner.faults {
			owner.epochEnd = min(owner.epochEnd, fault.start)
		}
		b := owner.block
		owner.faultTimer = min(owner.faultTimer, owner.epochEnd)
		b.nextTimers[owner.lane], b.earliestTimer = min(b.nextTimers[owner.lane], owner.faultTimer), min(b.earliestTimer, owner.faultTimer)
	}
}
