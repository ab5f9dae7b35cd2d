package timewarp

import "time"

// Options configures one node of a run. No option affects the outcome.
type Options struct {
	// Placement holds the node index of each shard, and Index is this node's. Every index up to the largest must
	// occur. Network connects the nodes. If Placement is nil, this node hosts every shard.
	Placement []int
	Index     int
	Network   Network

	Limits Limits
	// ThreadCount is the initial count of goroutines that execute the shards. The default is 1.
	ThreadCount int

	// Resume holds, by shard index, the hosted shards' parts of one checkpoint. Nil starts at step 0.
	Resume map[int][]byte
	// Predictions holds, by shard index, the logs of one earlier run with the same shard count, which must be the
	// same run on every node. They are ignored unless every shard of every node has one. They must be nil on
	// all nodes if the simulation has NewPrediction on any.
	Predictions map[int]*BoundaryLog
	// MaxLogBytes, if positive, records a BoundaryLog of each hosted shard, unless that would be larger.
	MaxLogBytes int
	// StoreLogSegment, unless it is nil, moves a part of a log out of the heap. It may retain data.
	StoreLogSegment func(data []byte) LogSegment

	// BeforeRound is called before each round, and after the last. It may block, and an error ends the run.
	BeforeRound func(*Node) error
	// OnCheckpoint receives the hosted shards' parts of each checkpoint that any node requested, and may retain them.
	OnCheckpoint func(Checkpoint)
}

// Limits bounds speculation. The step at GVT is exempt from every limit, so none can stall a run.
type Limits struct {
	// MaxWindow is the largest count of steps, from GVT on, that a shard executes. With 1 the run is lockstep: it
	// saves no state and never rolls back. The default is DefaultMaxWindow, or between processes the
	// simulation's FreeWindow if that is larger.
	MaxWindow int
	// MaxHistoryBytes stops the speculation of a shard whose saved states and batches are larger. The default is 64 MiB.
	MaxHistoryBytes int
	// MinWindow, if positive, replaces the smallest window above 1 between processes. A large state needs a larger one to pay for its copies.
	MinWindow int
	// MaxRoundWords, if positive, stops the speculation of a shard at the step that would take the inputs of its round above it.
	// Steps with many inputs cost far more than a round, so executing them early gains little and can waste much.
	MaxRoundWords int
	// These switch off the rules of throttle. Together they make every shard repeat a full window until its inputs have
	// converged. That takes a tenth of the rounds and wastes three quarters of the work, so it is off by default. Turn
	// it on to finish one run sooner if a round takes longer than five steps; see journal/shard-kernel.md.
	DisableWindow, DisableCredits bool
}

// DefaultMaxWindow is the default of Limits.MaxWindow.
const DefaultMaxWindow = 32

const defaultMaxHistoryBytes = 64 << 20

// Stats describes the work of some shards.
type Stats struct {
	// EventsExecuted includes the events of the steps that were undone, or repeated to reconstruct a state.
	EventsExecuted int64
	Rollbacks      int64
	// Corrections counts the batches that were sent. AntiMessages counts those that replaced a non-empty one.
	Corrections, AntiMessages int64
	StatesSaved               int64
	Rounds                    int64
	// MaxGVTStall is the longest round, without the time in Options.BeforeRound.
	MaxGVTStall time.Duration
	// PeakHistoryBytes sums, over the shards, the peak memory held for rollback.
	PeakHistoryBytes int64
}

// Add accumulates the statistics of other shards of the same run.
func (s *Stats) Add(other Stats) {
	s.EventsExecuted += other.EventsExecuted
	s.Rollbacks += other.Rollbacks
	s.Corrections += other.Corrections
	s.AntiMessages += other.AntiMessages
	s.StatesSaved += other.StatesSaved
	s.Rounds = max(s.Rounds, other.Rounds)
	s.MaxGVTStall = max(s.MaxGVTStall, other.MaxGVTStall)
	s.PeakHistoryBytes += other.PeakHistoryBytes
}
