package scheduler

import (
	"math"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rpc/workerlink"
)

const (
	// A worker is silent once its next message is overdue by silenceMargin.
	silenceMargin = 250 * time.Millisecond
	// maxStepGap is the gap between two steps that indicates a pause of the leader itself.
	maxStepGap = 4 * TickInterval
	// A worker is slow if it needs slowWorkerFactor times the cluster's mean wall-clock time per CPU second.
	slowWorkerFactor = 2.5
	// The speed is a mean over about speedWindowSeconds of work per core, and counts from minSpeedSampleSeconds.
	speedWindowSeconds    = 1
	minSpeedSampleSeconds = 0.3
	// speedRetention is how long a worker that gets no task stays classified as slow.
	speedRetention = 30 * time.Second
	// With overloadTasksPerCore unfinished tasks, a task ends sooner on a slow core than after its wait for another.
	overloadTasksPerCore = 64
)

// workerSpeed holds decaying sums of the time for which runs occupied a worker's cores, and of the CPU time that they got.
type workerSpeed struct {
	busySeconds, cpuSeconds float64
	measuredAt              time.Time
	// slowdown is the ratio of the sums, relative to the cluster's mean.
	slowdown float64
}

func (speed *workerSpeed) addInterval(now time.Time, previous, current *twinv1.Heartbeat) {
	busySeconds := current.GetBusyCoreSeconds() - previous.GetBusyCoreSeconds()
	if busySeconds <= 0 {
		return
	}
	decay := math.Exp(-busySeconds / speedWindowSeconds / float64(max(1, current.GetCores())))
	speed.busySeconds = speed.busySeconds*decay + busySeconds
	speed.cpuSeconds = speed.cpuSeconds*decay + current.GetCpuSeconds() - previous.GetCpuSeconds()
	speed.measuredAt = now
}

// computeRatio returns the wall-clock time per CPU second, or 0 if it is unknown.
func (speed *workerSpeed) computeRatio() float64 {
	if speed.busySeconds < minSpeedSampleSeconds {
		return 0
	}
	return max(1, speed.busySeconds/max(speed.cpuSeconds, minPredictedSeconds))
}

// measureSlowdowns returns the cluster's mean wall-clock time per CPU second.
func (s *Scheduler) measureSlowdowns(now time.Time) (meanRatio float64) {
	var meanLogarithm movingAverage
	for _, w := range s.workers {
		if now.Sub(w.speed.measuredAt) > speedRetention {
			w.speed = workerSpeed{}
		}
		if ratio := w.speed.computeRatio(); ratio > 0 && w.isEligible {
			meanLogarithm.addSample(math.Log(ratio), 0)
		}
	}
	meanRatio = math.Exp(meanLogarithm.value)
	for _, w := range s.workers {
		w.speed.slowdown = w.speed.computeRatio() / meanRatio
	}
	return meanRatio
}

// duplicateStragglers queues the tasks of silent, stalled and slow workers again, and late tasks for an idle core. All
// attempts of a task compute the same result, so the first one wins.
func (s *Scheduler) duplicateStragglers(now time.Time) {
	meanRatio := s.measureSlowdowns(now)
	for _, w := range s.workers {
		// After a pause of the leader, the missing messages wait in its socket buffers.
		if now.Sub(s.lastStep) > maxStepGap && w.isConnected() {
			w.lastMessageTime = now
		}
		isOverloaded := len(s.tasks) > overloadTasksPerCore*len(s.sessions)*w.countCores()
		wasStraggler := w.isStraggler
		w.isStraggler = w.isSilent(now) || w.heartbeat.GetDiskStalled() || w.speed.slowdown >= slowWorkerFactor && !isOverloaded
		for _, a := range w.attempts {
			wasLate := a.isLate
			a.isLate = a.hasLostMoreThanItsCost(meanRatio)
			if a.isLate != wasLate || w.isStraggler != wasStraggler {
				s.updateTask(a.task)
			}
		}
	}
}

// redirectFetches names another holder, or none, to the attempts that may wait for one that has failed.
func (s *Scheduler) redirectFetches() {
	for _, w := range s.workers {
		for _, a := range w.attempts {
			if a.hasLostControlSource() {
				s.sendAssignment(a)
			}
		}
	}
}

func (w *worker) isSilent(now time.Time) bool {
	silence := now.Sub(w.lastMessageTime)
	if len(w.attempts) > 0 && min(silence, now.Sub(w.attempts[0].startedAt)) > workerlink.KeepAliveInterval+silenceMargin {
		return true
	}
	return w.isConnected() && silence > workerlink.HeartbeatInterval+silenceMargin
}

// hasLostMoreThanItsCost reports whether a has been paused or blocked for longer than a new attempt needs to get as far.
func (a *attempt) hasLostMoreThanItsCost(meanRatio float64) bool {
	t := a.task
	// An attempt on a divided fleet may be waiting for its group, and its second attempt needs an idle group.
	waitsForPeers := (t.input.Options.Partitions > 0 || a.progress.GetWaitsForPeers()) && !a.worker.dividesFleet(t)
	if a.usage == noUsage || t.isPaced() || waitsForPeers || a.awaitsFirstLog() {
		return false
	}
	cpuSeconds := a.progress.GetCpuSeconds()
	lostSeconds := a.progress.GetElapsedSeconds()/meanRatio - cpuSeconds
	return lostSeconds > cpuSeconds+t.predictControlSeconds()+t.predictCandidateSeconds()+silenceMargin.Seconds()
}

// awaitsFirstLog reports whether a waits for a control that no worker has finished. Its second attempt would compute that
// again, and attract further tasks that wait. The attempt that computes the control can itself be late.
func (a *attempt) awaitsFirstLog() bool {
	return a.usage == shortUsage && a.holdsControl && !a.task.control.isFinished()
}
