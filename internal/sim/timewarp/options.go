// Package timewarp is the optimistic engine. A run's LPs are split into partitions that execute
// speculatively, roll back per LP, cancel lazily, and commit below an asynchronous global virtual
// time (GVT). Partition is a step function without I/O; RunPartition drives one over a Link, and
// RunLocal drives all partitions of a run in one process.
package timewarp

import (
	"time"

	"github.com/kobaltline/twin/internal/sim"
)

// Options configures a run. The zero value gives the production defaults. No option affects the
// result, except its statistics.
type Options struct {
	Throttle ThrottleOptions
	// StateSaveInterval fixes the count of an LP's speculative steps per saved state. Zero adapts it.
	StateSaveInterval int
	// Resume continues a run from a checkpoint, on any assignment.
	Resume *Checkpoint
	// CheckpointInterval is the wall-clock time after which partition 0 starts the next checkpoint.
	// Zero disables periodic checkpoints.
	CheckpointInterval time.Duration
	// IsCheckpointRequested is polled by partition 0 when GVT advances. True starts a checkpoint.
	IsCheckpointRequested func() bool
	// OnCheckpoint receives, and may retain, this partition's part of the checkpoint at cutTime.
	// DecodeCheckpoint combines the parts of all partitions.
	OnCheckpoint func(cutTime sim.Time, part []byte)
	// OnGVT reports this partition's progress. RunPartition calls it at most every 10 ms.
	OnGVT func(gvt sim.Time, stats sim.Stats)
	// UnitsPerSecond paces RunPartition to that much virtual time per second. Zero is unpaced.
	UnitsPerSecond int64
	// SpinDuration is how long RunPartition polls an empty link before it blocks. It pays only if
	// the partition has a core of its own.
	SpinDuration time.Duration
}

// ThrottleOptions bounds speculation. Provably safe steps, the steps at GVT and anti-messages are
// exempt from every limit.
//
// The Disable switches gain nothing in production and are off. Turn them on only to reproduce a
// rollback cascade or to measure one control by itself; see journal/optimism-control.md.
type ThrottleOptions struct {
	// Conservative selects the conservative engine, which executes only provably safe steps: one
	// lookahead window per GVT round, as in YAWNS. It saves the CPU time of speculation but waits for a
	// round trip per window, so it is off. Turn it on if round trips are short and cores are scarce;
	// see journal/time-warp-and-conservative.md.
	Conservative bool
	// FixedWindow replaces the adaptive optimism window by a constant distance from GVT.
	FixedWindow sim.Time
	// MemoryLimitBytes caps the rollback history of a run, in equal shares per partition.
	// Zero means 64 MiB per partition.
	MemoryLimitBytes int64
	// CreditBytes caps the bytes that a partition has sent and GVT has not yet acknowledged.
	// Zero means 1 MiB.
	CreditBytes int64

	DisableWindow      bool
	DisableMemoryLimit bool
	DisableCredits     bool
	DisableHeldOutput  bool
}
