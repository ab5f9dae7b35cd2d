package scheduler

import (
	"math"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

const (
	// A worker is slow if its tasks take slowWorkerFactor times the cluster's
	// mean wall-clock time per CPU second.
	slowWorkerFactor = 2.5
	// Tasks count by their duration, over about speedWindowSeconds. A short one often fits in one time slice.
	speedWindowSeconds = 0.3
	minSpeedSamples    = 2
	// speedRetention is how long a worker that gets no task stays classified as slow.
	speedRetention = 30 * time.Second
	// suspicionTimeout is the silence after which a worker is treated as slow.
	suspicionTimeout = HeartbeatTimeout * 5 / 8
	// An attempt lags once it has taken lagFactor times the predicted duration of
	// its progress, plus lagMarginSeconds.
	lagFactor        = 4
	lagMarginSeconds = 1
	// With overloadTasksPerCore unfinished tasks, a task ends sooner on a slow core than after its wait for another.
	overloadTasksPerCore = 64
)

// workerSpeed measures how much of a core a worker's tasks get.
type workerSpeed struct {
	// logDilation averages the logarithm of wall-clock time per CPU second.
	logDilation movingAverage
	measuredAt  time.Time
	// baseSnapshotID is a snapshot whose fault-free control run the worker has.
	baseSnapshotID string
	// slowdown is the dilation relative to the cluster's mean.
	slowdown float64
	isSlow   bool
}

func (a *attempt) recordSpeed(now time.Time, result *twinv1.TaskResult) {
	// An attempt that waited for a snapshot, another run or its pace says nothing about its worker.
	t, speed := a.task, &a.worker.speed
	if t.scenario.IsRelative && t.isDifferential() {
		speed.baseSnapshotID = t.input.SnapshotID
	}
	if didNotWait := a.isWarm || a.hadBase || t.input.Options.NoReuse; !didNotWait || t.isPaced() || a.hasDelegated {
		return
	}
	dilation := max(1, result.GetElapsedSeconds()/max(result.GetCpuSeconds(), minPredictedSeconds))
	speed.logDilation.addSample(math.Log(dilation), 1-math.Exp(-result.GetElapsedSeconds()/speedWindowSeconds))
	speed.measuredAt = now
}

func (s *Scheduler) classifyWorkers(now time.Time) {
	var mean movingAverage
	for _, w := range s.workers {
		if now.Sub(w.speed.measuredAt) > speedRetention {
			w.speed.logDilation = movingAverage{}
		}
		if w.isEligible && w.speed.logDilation.sampleCount > 0 {
			mean.addSample(w.speed.logDilation.value, 0)
		}
	}
	s.meanDilation = math.Exp(mean.value)
	for _, w := range s.workers {
		w.speed.slowdown = 1
		if w.speed.logDilation.sampleCount >= minSpeedSamples {
			w.speed.slowdown = math.Exp(w.speed.logDilation.value - mean.value)
		}
		w.speed.isSlow = w.speed.slowdown >= slowWorkerFactor || w.probe.isOverdue || now.Sub(w.lastHeard) > suspicionTimeout
	}
}

// isWorthAssigning reports whether w has a free core, and is of normal speed or in an overloaded cluster.
func (s *Scheduler) isWorthAssigning(w *worker) bool {
	return w.hasFreeSlot() && (!w.speed.isSlow || len(s.tasks) > overloadTasksPerCore*len(s.sessions)*w.countCores())
}

// duplicateStragglers starts a second attempt of the selected workers' late tasks
// on free cores. Both attempts compute the same verdict, so the first wins.
func (p *placement) duplicateStragglers(isSelected func(*worker) bool) {
	for _, w := range p.scheduler.workers {
		if !isSelected(w) {
			continue
		}
		for _, a := range w.attempts {
			t := a.task
			if len(p.free) == 0 {
				return
			}
			if len(t.attempts) > 1 || len(t.rehearsals) == 0 || t.isPaced() || !p.isWorthDuplicating(a, true) {
				continue
			}
			target := p.selectWorker(t)
			if target != nil && !target.speed.isSlow && p.isWorthDuplicating(a, target.holdings[t.group] != nil) {
				p.startTask(t, target)
				p.scheduler.counters.DuplicateAttempts++
			}
		}
	}
}

// isWorthDuplicating reports whether a new attempt is predicted to end before a does.
func (p *placement) isWorthDuplicating(a *attempt, isTargetWarm bool) bool {
	elapsedSeconds := p.now.Sub(a.startedAt).Seconds() / p.scheduler.meanDilation
	predictedSeconds, duplicateSeconds := a.task.predictSeconds(a.isWarm), a.task.predictSeconds(isTargetWarm)
	if a.worker.speed.isSlow {
		return max(elapsedSeconds, predictedSeconds*a.worker.speed.slowdown-elapsedSeconds) > duplicateSeconds
	}
	if len(a.demands) > 0 || a.slot == waitingSlot {
		return false // A second attempt would wait for the same workers.
	}
	// Replicates make a task long without making it late: each run that GVT has
	// covered is credited with the cost of a full run.
	progressSeconds := (float64(a.progress.GetRunsCompleted()) + a.computeGVTFraction()) * a.task.predictRunSeconds()
	return elapsedSeconds > lagFactor*max(predictedSeconds, progressSeconds)+duplicateSeconds+lagMarginSeconds
}

func (a *attempt) computeGVTFraction() float64 {
	return min(1, float64(max(0, a.progress.GetGvt()))/float64(max(1, a.progress.GetEndTime())))
}
