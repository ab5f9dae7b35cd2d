package engine

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
)

// The names of the engines. Differential appears only in statistics.
const (
	Optimistic   = "optimistic"
	Conservative = "conservative"
	Sequential   = "sequential"
	Differential = "differential"
)

// Settings holds the choices that a user can make about execution. None affects a result.
type Settings struct {
	// Engine defaults to Optimistic.
	Engine string `json:"engine,omitempty"`
	// Partitions is the shard count of each run. With 0, Execute chooses.
	Partitions int `json:"partitions,omitempty"`
	// Speed paces a run, in virtual seconds per wall-clock second; 0 is unpaced.
	Speed float64 `json:"speed,omitempty"`
}

// AllowsLogs reports whether runs may use and keep logs. A request for a particular engine, partition
// count or pace is a request for full runs.
func (s Settings) AllowsLogs() bool {
	return cmp.Or(s.Engine, Optimistic) == Optimistic && s.Partitions == 0 && s.Speed == 0
}

// Validate returns a *spec.InputError for an unknown engine or too many partitions.
func (s Settings) Validate() error {
	if !slices.Contains([]string{"", Optimistic, Conservative, Sequential}, s.Engine) {
		return spec.Errorf("", 0, "engine %q is not one of optimistic, conservative, sequential", s.Engine)
	}
	if s.Partitions < 0 || s.Partitions > sim.MaxShardCount {
		return spec.Errorf("", 0, "partitions is %d, expected 0 to %d", s.Partitions, sim.MaxShardCount)
	}
	return nil
}

// Options holds the resources and the observers of one run. Every field is optional, and none affects the result.
type Options struct {
	Settings
	// Base is the log of any run on the same recording. The run executes only what differs from it, if that is faster.
	Base *Log
	// KeepLog requests Outcome.Log. Base and KeepLog are ignored unless Settings.AllowsLogs.
	KeepLog bool
	// RequireLog gives every run without a Failure an Outcome.Log, whatever its settings and placement. It costs more than KeepLog.
	RequireLog bool
	// NoReuse keeps the run from using the decisions that controller processes made for other runs.
	NoReuse bool
	// HangScope is the argument of process.WithHangScope.
	HangScope string
	// RequireDifferential ends a run with ErrSpread if Base does not save a full run.
	RequireDifferential bool
	// Scope, with Base, executes only these sorted services, whatever the Settings. Unlike every other option it changes the
	// result, to the approximation of model.ExecuteScoped.
	Scope []int

	// ClaimCores sets the count of local cores that the run holds, and returns it: at least 1 and at most
	// maxCount. The run calls it at its start and every few milliseconds, so it gains cores that become idle and
	// returns those that other work needs. The cores are free when Execute returns. Nil means one core.
	ClaimCores func(maxCount int) int
	// Yield is called every few milliseconds of work, never concurrently. It may block to pause the run,
	// and an error ends the run. A run does not call it while other workers host its shards.
	Yield func() error

	// Peers lists other workers, most preferred first, that may host shards and copies of checkpoints.
	Peers []string
	// TakeGroup returns the workers that are to share the full run of a candidate, or nil.
	TakeGroup func() *Group
	// GetPriority ranks the run on the peers that host its shards. A lower value is more urgent.
	GetPriority func() int
	// CheckpointHolders lists the workers that may hold a checkpoint of an earlier execution of the run.
	CheckpointHolders []string
	// OnCheckpointStored is called after a peer has stored a checkpoint. It must not block.
	OnCheckpointStored func(address string)
	// OnProgress receives the committed virtual time, and the workers that host the run. It must not block.
	OnProgress func(committed spec.Duration, addresses []string)
	// OnMessage receives every message of a run on the Sequential engine, in time order.
	OnMessage func(model.Message)

	// Account is charged for the run's further threads, peers and controller processes. The caller charges it for
	// the goroutine that calls Execute. If it is nil, Stats.CPUSeconds has the whole CPU time.
	Account *cpumeter.Account
}

// A change of over maxNarrowPercent of the services, and of more than smallChangeServiceCount, reaches most others.
const (
	maxNarrowPercent        = 15
	smallChangeServiceCount = 64
)

// IsNarrow reports whether a run whose inputs differ from a log's in changedCount of serviceCount services starts
// as a difference from that log.
func IsNarrow(changedCount, serviceCount int) bool {
	return changedCount < serviceCount && changedCount <= computeNarrowLimit(serviceCount)
}

func computeNarrowLimit(serviceCount int) int {
	return max(serviceCount*maxNarrowPercent/100, smallChangeServiceCount)
}
