package engine

import (
	"cmp"
	"math"
	"time"

	"github.com/kobaltline/twin/internal/sim"
)

// journal/shard-kernel.md has the measurements behind these constants.
const (
	// spreadWorkerCount is the most workers that exchange their frames in one hop.
	spreadWorkerCount = 8
	// A run on those takes a round for each step, plus its time on one core divided by spreadSpeedup.
	spreadSpeedup = 2.5
	// contentionDelay is added to each round, because the leader may give the peers tasks at any time.
	contentionDelay = 7 * time.Millisecond
	// spreadReviewInterval is the execution time between two estimates of a run's remaining time.
	spreadReviewInterval = 2 * time.Second
)

// progressSample is the committed step of an execution after some time, without its pauses.
type progressSample struct {
	step    int
	elapsed time.Duration
}

// isSpreadFaster reports whether a run should start again on several workers. Faults make some periods far more costly
// than others, so a remaining step is expected to cost the mean of an earlier step and one since previous.
func isSpreadFaster(simulation sim.Simulation, previous, current progressSample, roundTime time.Duration) bool {
	meanStepSeconds := current.elapsed.Seconds() / float64(max(current.step, 1))
	recentStepSeconds := (current.elapsed - previous.elapsed).Seconds() / float64(max(current.step-previous.step, 1))
	remainingSeconds := float64(simulation.StepCount-current.step) * (meanStepSeconds + recentStepSeconds) / 2
	oneCoreSeconds := (current.elapsed.Seconds() + remainingSeconds) * math.Pow(float64(simulation.ShardCount), speedupExponent)
	roundSeconds := float64(simulation.StepCount) * (roundTime + contentionDelay).Seconds()
	// Most costly periods end soon, so a run must first have taken as long as the rounds would.
	return current.elapsed.Seconds() >= roundSeconds && roundSeconds+oneCoreSeconds/spreadSpeedup < maxRestartRatio*remainingSeconds
}

// reviewSpread returns errRestart, and sets hostingPeers, if the run would end sooner with idle peers. A run that records
// its log stays, because the log must be whole on this worker.
func (r *run) reviewSpread(step int, simulation sim.Simulation) error {
	if r.engine.Node == nil || !r.options.AllowsLogs() || r.recorder != nil || r.hostingPeers != nil {
		return nil
	}
	if r.executionOrigin.IsZero() {
		r.executionOrigin, r.reviewed = time.Now(), progressSample{step: step}
	}
	previous, current := r.reviewed, progressSample{step, time.Since(r.executionOrigin)}
	if current.elapsed-previous.elapsed < spreadReviewInterval {
		return nil
	}
	r.reviewed = current
	if !isSpreadFaster(simulation, previous, current, 0) {
		return nil
	}
	recordingID := cmp.Or(r.fleet.Snapshot.Manifest.BaseID, r.fleet.Snapshot.ID)
	idlePeers := r.engine.Node.ReserveIdlePeers(r.ctx, r.options.Peers, recordingID)
	if len(idlePeers) < spreadWorkerCount-1 {
		return nil
	}
	if !isSpreadFaster(simulation, previous, current, r.engine.Node.EstimateRoundTime(r.ctx, idlePeers[:spreadWorkerCount-1])) {
		return nil
	}
	r.hostingPeers = idlePeers
	return errRestart
}
