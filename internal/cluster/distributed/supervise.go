package distributed

import (
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/sim/timewarp"
)

const (
	// checkpointBytesPerSecond bounds the uncompressed checkpoint data of a run, so that a large one takes fewer.
	checkpointBytesPerSecond = 8 << 20
	// reviewInterval is the time between two reviews of the load. It doubles with each rebalance of the run.
	reviewInterval = time.Second
	// Shards move if that would have saved minGainPercent of the last review interval.
	minGainPercent = 25
)

// schedule holds the timers of one attempt. They start at its first round, after all workers have loaded the model.
type schedule struct {
	lastCheckpointTime, nextCheckpointTime time.Time
	lastReviewTime                         time.Time
	// reviewedCosts holds the shards' costs at lastReviewTime.
	reviewedCosts []time.Duration
}

// superviseRound is the coordinator's timewarp.Options.BeforeRound.
func (a *attempt) superviseRound(kernel *timewarp.Node) error {
	startTime := time.Now()
	if kernel.GVT() > a.highestGVT {
		a.outcome.Stats.MaxGVTStall = max(a.outcome.Stats.MaxGVTStall, startTime.Sub(a.advanceTime))
	}
	if kernel.GVT() > a.highestGVT || a.advanceTime.IsZero() {
		a.highestGVT, a.advanceTime = kernel.GVT(), startTime
	}
	if a.schedule.reviewedCosts == nil {
		a.schedule = schedule{startTime, startTime.Add(a.config.CheckpointInterval), startTime, make([]time.Duration, len(a.placement))}
	}
	if a.config.CheckpointInterval > 0 && startTime.After(a.schedule.nextCheckpointTime) {
		a.scheduleCheckpoint(kernel, startTime)
	}
	isReviewDue := startTime.Sub(a.schedule.lastReviewTime) > reviewInterval<<a.outcome.RebalanceCount
	if isReviewDue && !a.config.DisableRebalancing && a.reviewLoad(startTime) {
		kernel.RequestCheckpoint()
	}
	if a.config.BeforeRound == nil {
		return nil
	}
	err := a.config.BeforeRound(kernel, a.addresses)
	a.advanceTime = a.advanceTime.Add(time.Since(startTime)) // A pause or pacing is no stall.
	return err
}

// scheduleCheckpoint requests a checkpoint now, or postpones it until the run has earned its size.
func (a *attempt) scheduleCheckpoint(kernel *timewarp.Node, now time.Time) {
	timers := &a.schedule
	minInterval := time.Duration(kernel.EstimateCheckpointBytes()) * (time.Second / checkpointBytesPerSecond)
	if now.Sub(timers.lastCheckpointTime) < minInterval {
		timers.nextCheckpointTime = timers.lastCheckpointTime.Add(minInterval * 5 / 4) // The records will have grown.
		return
	}
	kernel.RequestCheckpoint()
	timers.lastCheckpointTime, timers.nextCheckpointTime = now, now.Add(a.config.CheckpointInterval)
}

// reviewLoad reports whether the attempt should end at a checkpoint, because another placement would be much faster.
func (a *attempt) reviewLoad(now time.Time) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	recent := loadModel{slices.Clone(a.reports.load.shardCosts), a.reports.load.coreCounts}
	for shard, reviewedCost := range a.schedule.reviewedCosts {
		recent.shardCosts[shard] -= reviewedCost
	}
	copy(a.schedule.reviewedCosts, a.reports.load.shardCosts)
	interval := now.Sub(a.schedule.lastReviewTime)
	a.schedule.lastReviewTime = now
	balanced, gain := recent.rebalance(a.placement, a.listUsableWorkers())
	if 100*gain < minGainPercent*interval {
		return false
	}
	a.reports.nextPlacement = balanced
	return true
}
