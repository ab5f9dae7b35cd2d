package engine

import (
	"errors"
	"math"
	"math/bits"

	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

// journal/shard-kernel.md has the measurements behind these constants.
const (
	// Beyond these limits, a further shard costs about as much as it gains.
	minServicesPerShard    = 300
	maxAutomaticShardCount = 16
	// A run's time is proportional to its shard count to the power of -speedupExponent, if each shard has a core.
	speedupExponent = 0.6
	// A run starts again if that takes under maxRestartRatio of its remaining time.
	maxRestartRatio = 0.8
)

// errRestart ends an execution whose run holds enough cores to finish sooner from the start, on more shards.
var errRestart = errors.New("the run starts again on more shards")

// coreClaim holds the local cores of a run, and charges its account for all but the first.
type coreClaim struct {
	claim        func(maxCount int) int
	account      *cpumeter.Account
	count        int
	stopCharging func()
}

// resize claims up to maxCount cores, and returns their count.
func (c *coreClaim) resize(maxCount int) int {
	count := 1
	if c.claim != nil {
		count = c.claim(maxCount)
	}
	if count != c.count {
		c.release()
		c.count, c.stopCharging = count, c.account.StartActivities(count-1)
	}
	return count
}

func (c *coreClaim) release() {
	if c.stopCharging != nil {
		c.stopCharging()
	}
}

// roundShardCount rounds down to a power of two, because a fleet keeps derived data for each shard count that it has seen.
func roundShardCount(count int) int { return 1 << (bits.Len(uint(max(count, 1))) - 1) }

func computeMaxShardCount(fleet *model.Prepared) int {
	return roundShardCount(min(len(fleet.Snapshot.Services)/minServicesPerShard, maxAutomaticShardCount))
}

// isRestartFaster reports whether a run with remainingShare of its steps to go should move from shardCount to newCount shards.
func isRestartFaster(shardCount, newCount int, remainingShare float64) bool {
	return math.Pow(float64(shardCount)/float64(newCount), speedupExponent) < maxRestartRatio*remainingShare
}

// adjustCores gives the kernel a thread for each core that the run may hold now, or returns errRestart.
func (r *run) adjustCores(kernel *timewarp.Node, simulation sim.Simulation) error {
	remainingShare := 1 - float64(kernel.GVT())/float64(simulation.StepCount)
	if r.options.Partitions == 0 && r.hostingPeers == nil && r.options.ClaimCores != nil {
		newCount := roundShardCount(r.options.ClaimCores(computeMaxShardCount(r.fleet)))
		if isRestartFaster(simulation.ShardCount, newCount, remainingShare) {
			r.cores.resize(newCount)
			return errRestart
		}
	}
	kernel.SetThreadCount(r.cores.resize(kernel.ShardCount()))
	return nil
}
