package distributed

import (
	"math"
	"slices"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

const (
	// checkpointBytesPerSecond bounds the uncompressed checkpoint data of a worker, so that it costs about 3% of a core. A
	// paced run has time to spare.
	checkpointBytesPerSecond      = 1 << 20
	pacedCheckpointBytesPerSecond = 8 << 20
	// Below exemptCheckpointBytes, the messages of a checkpoint cost more than its data.
	exemptCheckpointBytes = 512 << 10
	// A run on more than fewWorkerCount workers takes checkpoints more often, and detects failures sooner.
	fewWorkerCount = 2
	// reviewInterval is the time between two reviews of the load. It doubles with each rebalance of the run.
	reviewInterval = time.Second
	// Shards move if that would have saved minGainPercent of the last review interval.
	minGainPercent = 25
	// A run that records or uses boundary logs loses them by a move, and a predicted run is about three times as fast.
	minGainPercentWithLogs = 66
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
	a.waitStart.Store(nil)
	defer a.startWaiting()
	startTime := time.Now()
	if kernel.GVT() > a.highestGVT && !a.advanceTime.IsZero() {
		a.outcome.Stats.MaxGVTStall = max(a.outcome.Stats.MaxGVTStall, startTime.Sub(a.advanceTime))
	}
	if kernel.GVT() > a.highestGVT || a.advanceTime.IsZero() {
		a.highestGVT, a.advanceTime = kernel.GVT(), startTime
	}
	if a.schedule.reviewedCosts == nil {
		a.schedule = schedule{startTime, startTime.Add(a.scaleToWorkerCount(a.config.CheckpointInterval)), startTime, make([]time.Duration, len(a.placement))}
	}
	if a.config.CheckpointInterval > 0 && startTime.After(a.schedule.nextCheckpointTime) {
		a.scheduleCheckpoint(kernel, startTime)
	}
	isReviewDue := startTime.Sub(a.schedule.lastReviewTime) > reviewInterval<<a.outcome.RebalanceCount
	if isReviewDue && !a.config.DisableRebalancing && a.reviewLoad(startTime) {
		a.requestCheckpoint(kernel)
	}
	if a.config.BeforeRound == nil {
		return nil
	}
	err := a.config.BeforeRound(kernel, a.addresses)
	pause := time.Since(startTime)
	a.advanceTime = a.advanceTime.Add(pause) // A pause or pacing is no stall.
	if !a.config.Settings.IsPaced {
		a.schedule.lastCheckpointTime = a.schedule.lastCheckpointTime.Add(pause)
		a.schedule.nextCheckpointTime = a.schedule.nextCheckpointTime.Add(pause)
	}
	return err
}

// scaleToWorkerCount shortens a checkpoint interval or a timeout. The failure rate of a run is proportional to its worker
// count, and by Young's formula the best interval falls with the square root of that rate.
func (a *attempt) scaleToWorkerCount(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * math.Sqrt(fewWorkerCount/float64(max(len(a.addresses), fewWorkerCount))))
}

// scheduleCheckpoint requests a checkpoint now, or postpones it until the run has earned its size.
func (a *attempt) scheduleCheckpoint(kernel *timewarp.Node, now time.Time) {
	timers, interval := &a.schedule, a.scaleToWorkerCount(a.config.CheckpointInterval)
	timePerByte := time.Second / checkpointBytesPerSecond
	if a.config.Settings.IsPaced {
		timePerByte = time.Second / pacedCheckpointBytesPerSecond
	}
	minInterval := time.Duration(kernel.EstimateCheckpointBytes()-exemptCheckpointBytes) * timePerByte
	switch {
	case now.Sub(timers.lastCheckpointTime) < minInterval:
		timers.nextCheckpointTime = timers.lastCheckpointTime.Add(minInterval * 5 / 4) // The records will have grown.
	case a.requestCheckpoint(kernel):
		timers.lastCheckpointTime, timers.nextCheckpointTime = now, now.Add(interval)
	default:
		timers.nextCheckpointTime = now.Add(interval / 8)
	}
}

// requestCheckpoint returns false, and does nothing, while the previous checkpoint is incomplete.
func (a *attempt) requestCheckpoint(kernel *timewarp.Node) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.reports.pendingCheckpoint != nil {
		return false
	}
	a.reports.pendingCheckpoint = &twinv1.RunCheckpoint{RunId: a.local.id, Parts: make([]*twinv1.CheckpointPart, len(a.placement))}
	kernel.RequestCheckpoint()
	return true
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
	minGain := interval * minGainPercent / 100
	if settings := &a.config.Settings; settings.LogKey != "" || a.node.boundaryLogs.getLogs(settings.PredictionKey) != nil {
		minGain = interval * minGainPercentWithLogs / 100
	}
	if gain < minGain {
		return false
	}
	a.reports.nextPlacement = balanced
	return true
}
