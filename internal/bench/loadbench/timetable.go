package loadbench

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
)

const (
	// samplingInterval is below the interval of the heartbeats, which is the resolution of a TimeTable.
	samplingInterval = 200 * time.Millisecond
	// A worker is active between two samples if it has used minActiveCPUSeconds.
	minActiveCPUSeconds = 0.03
	lastWorkerCount     = 2
)

// Activity is what a worker's core does.
type Activity string

// The activities exclude each other.
const (
	activityComputing  Activity = "computing"
	activityCollecting Activity = "garbage_collection"
	activityKernel     Activity = "kernel"
	activitySending    Activity = "sending"
	activityDisk       Activity = "disk"
	// waitSnapshot is that of a worker without the snapshot, and waitSubmission that of a cluster without a rehearsal.
	waitSnapshot   Activity = "wait_snapshot"
	waitSubmission Activity = "wait_submission"
	// During waitPlacement tasks are queued: for the holders of their controls, or as too improbable. During waitOthers none is.
	waitPlacement Activity = "wait_placement"
	waitOthers    Activity = "wait_other_workers"
	// waitInRun is that of a run which has a core and does not use it: it waits for its peers or for the processor.
	waitInRun Activity = "wait_in_run"
)

// WaitNeeded is the key of Phase.Shares for the part of waitPlacement in which a needed task is queued.
const WaitNeeded Activity = "of_placement_needed"

// Activities lists the other keys of Phase.Shares.
var Activities = []Activity{
	activityComputing, activityCollecting, activityKernel, activitySending, activityDisk, waitSnapshot, waitSubmission, waitPlacement, waitOthers, waitInRun,
}

// TimeTable says where the workers' time went in one burst.
type TimeTable struct {
	// Seconds lasts from the start of the burst to its last answer. CPULimitSeconds is the CPU time in it, divided by the cores.
	Seconds         float64 `json:"seconds"`
	CPULimitSeconds float64 `json:"cpu_limit_seconds"`
	// Phases holds "loading" and "warming", which count from the snapshot's upload and end with the start of "burst" at the latest.
	Phases []Phase `json:"phases"`
	// LastWorkers describes the workers that finished the burst last.
	LastWorkers []WorkerSummary `json:"last_workers"`
}

// Phase has the times at which half, 90% and all of the workers that took part had finished.
type Phase struct {
	Name        string  `json:"name"`
	HalfSeconds float64 `json:"p50_seconds"`
	MostSeconds float64 `json:"p90_seconds"`
	LastSeconds float64 `json:"last_seconds"`
	// Shares divides the time of all cores up to MostSeconds.
	Shares map[Activity]float64 `json:"shares"`
}

// WorkerSummary describes one worker during a burst.
type WorkerSummary struct {
	Address string  `json:"address"`
	Seconds float64 `json:"seconds"`
	// RelativeWork is its CPU time for each core, divided by the median of the workers.
	RelativeWork float64 `json:"relative_work"`
	// Slowdown is its highest api.Worker.Slowdown.
	Slowdown      float64 `json:"slowdown"`
	IdleShare     float64 `json:"idle_share"`
	AbsentSeconds float64 `json:"absent_seconds"`
}

type sample struct {
	time   time.Time
	status api.Status
}

// startSampling polls the cluster's status until stop is first called.
func startSampling(ctx context.Context, operator *client.Client) (stop func() []sample) {
	ctx, cancel := context.WithCancel(ctx)
	var samples []sample
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for ; ctx.Err() == nil; sleepUntil(ctx, time.Now().Add(samplingInterval)) {
			if status, err := operator.GetStatus(ctx); err == nil && status.Leader != "" {
				samples = append(samples, sample{time.Now(), status})
			}
		}
	})
	return func() []sample {
		cancel()
		sampler.Wait()
		return samples
	}
}

// interval is the time of one worker between two successive samples that list it.
type interval struct {
	start, end    time.Time
	before, after *api.Worker
	// absentSeconds is the time since the first sample that lacked the worker.
	absentSeconds float64
	// wait is what its idle cores wait for.
	wait Activity
	// hasNeededTasks reports that a needed task was queued.
	hasNeededTasks bool
}

func (i interval) getCPUSeconds() float64 { return max(0, i.after.CPUSeconds-i.before.CPUSeconds) }

// listIntervals returns the intervals that end after start, up to end.
func listIntervals(samples []sample, snapshotID string, start, end time.Time) (intervals []interval) {
	type observation struct {
		worker      *api.Worker
		sampleIndex int
	}
	sightings := map[string]observation{}
	for sampleIndex, current := range samples {
		for index := range current.status.Workers {
			worker := &current.status.Workers[index]
			if last, isKnown := sightings[worker.Address]; isKnown && current.time.After(start) && !current.time.After(end) {
				intervals = append(intervals, interval{
					start: samples[last.sampleIndex].time, end: current.time, before: last.worker, after: worker,
					absentSeconds: current.time.Sub(samples[last.sampleIndex+1].time).Seconds(), wait: classifyWait(&current.status, worker, snapshotID),
					hasNeededTasks: current.status.NeededTasks > 0,
				})
			}
			sightings[worker.Address] = observation{worker, sampleIndex}
		}
	}
	return intervals
}

func classifyWait(status *api.Status, worker *api.Worker, snapshotID string) Activity {
	switch {
	case !slices.Contains(worker.Snapshots, snapshotID):
		return waitSnapshot
	case status.QueuedTasks > 0:
		return waitPlacement
	case status.QueueDepth+status.RunningTasks == 0:
		return waitSubmission
	default:
		return waitOthers
	}
}

func newTimeTable(samples []sample, snapshotID string, loadStart, burstStart, burstEnd time.Time) TimeTable {
	isActive := func(i interval) bool { return i.getCPUSeconds() >= minActiveCPUSeconds }
	isLoading := func(i interval) bool { return !slices.Contains(i.before.Snapshots, snapshotID) }
	before, burst := listIntervals(samples, snapshotID, loadStart, burstStart), listIntervals(samples, snapshotID, burstStart, burstEnd)
	table := TimeTable{Seconds: burstEnd.Sub(burstStart).Seconds(), Phases: []Phase{
		newPhase("loading", before, loadStart, isLoading), newPhase("warming", before, loadStart, isActive), newPhase("burst", burst, burstStart, isActive),
	}}
	workers, finishSeconds := map[string]*WorkerSummary{}, computeFinishSeconds(burst, burstStart, isActive)
	cpuSeconds, coreCount := 0.0, 0
	for _, i := range burst {
		address := i.after.Address
		if workers[address] == nil {
			workers[address] = &WorkerSummary{Address: address, Seconds: finishSeconds[address]}
			coreCount += i.after.Cores
		}
		cpuSeconds += i.getCPUSeconds()
		worker := workers[address]
		worker.RelativeWork += i.getCPUSeconds() / float64(i.after.Cores)
		worker.Slowdown, worker.AbsentSeconds = max(worker.Slowdown, i.after.Slowdown), worker.AbsentSeconds+i.absentSeconds
	}
	table.CPULimitSeconds, table.LastWorkers = cpuSeconds/float64(max(1, coreCount)), selectLastWorkers(slices.Collect(maps.Values(workers)))
	return table
}

// selectLastWorkers takes summaries whose RelativeWork is still the CPU time for each core.
func selectLastWorkers(workers []*WorkerSummary) (last []WorkerSummary) {
	workers = slices.DeleteFunc(workers, func(worker *WorkerSummary) bool { return worker.Seconds == 0 })
	if len(workers) == 0 {
		return nil
	}
	slices.SortFunc(workers, func(a, b *WorkerSummary) int { return cmp.Compare(a.RelativeWork, b.RelativeWork) })
	medianWork := workers[(len(workers)-1)/2].RelativeWork
	slices.SortStableFunc(workers, func(a, b *WorkerSummary) int { return cmp.Compare(b.Seconds, a.Seconds) })
	for _, worker := range workers[:min(len(workers), lastWorkerCount)] {
		worker.IdleShare = max(0, 1-worker.RelativeWork/worker.Seconds)
		worker.RelativeWork /= medianWork
		last = append(last, *worker)
	}
	return last
}

// computeFinishSeconds returns, by address, the time from start to the end of each worker's last interval in a phase.
func computeFinishSeconds(intervals []interval, start time.Time, isInPhase func(interval) bool) map[string]float64 {
	finishSeconds := map[string]float64{}
	for _, i := range intervals {
		if isInPhase(i) {
			finishSeconds[i.after.Address] = i.end.Sub(start).Seconds()
		}
	}
	return finishSeconds
}

func newPhase(name string, intervals []interval, start time.Time, isInPhase func(interval) bool) Phase {
	finishSeconds := slices.Sorted(maps.Values(computeFinishSeconds(intervals, start, isInPhase)))
	if len(finishSeconds) == 0 {
		return Phase{Name: name}
	}
	getQuantile := func(percent int) float64 { return finishSeconds[computeRank(len(finishSeconds), percent)-1] }
	phase := Phase{Name: name, HalfSeconds: getQuantile(50), MostSeconds: getQuantile(90), LastSeconds: getQuantile(100)}
	phase.Shares = computeShares(slices.DeleteFunc(slices.Clone(intervals), func(i interval) bool { return i.end.Sub(start).Seconds() > phase.MostSeconds }))
	return phase
}

// computeShares takes the CPU times from the workers' counters, and divides the rest in proportion to the sampled waits.
func computeShares(intervals []interval) map[Activity]float64 {
	seconds, waits := map[Activity]float64{}, map[Activity]float64{}
	var totalSeconds, cpuSeconds, busySeconds float64
	for _, i := range intervals {
		before, after := i.before.TimeUsage, i.after.TimeUsage
		coreSeconds, load := float64(i.after.Cores)*i.end.Sub(i.start).Seconds(), min(1, i.after.Load)
		totalSeconds, cpuSeconds, busySeconds = totalSeconds+coreSeconds, cpuSeconds+i.getCPUSeconds(), busySeconds+load*coreSeconds
		seconds[activityKernel] += max(0, after.KernelSeconds-before.KernelSeconds)
		seconds[activityCollecting] += max(0, after.CollectorSeconds-before.CollectorSeconds)
		seconds[activitySending] += max(0, after.SendingSeconds-before.SendingSeconds)
		// Only an idle core loses time while its machine waits for a disk.
		diskSeconds := min(coreSeconds, float64(i.after.Cores)*max(0, after.DiskWaitSeconds-before.DiskWaitSeconds))
		waits[activityDisk] += (1 - load) * diskSeconds
		waits[i.wait] += (1 - load) * (coreSeconds - diskSeconds)
		if i.wait == waitPlacement && i.hasNeededTasks {
			waits[WaitNeeded] += (1 - load) * (coreSeconds - diskSeconds)
		}
	}
	// Most of a write's CPU time is in the kernel. Its wall-clock time also has that of the goroutines that preempt it.
	seconds[activitySending] = min(seconds[activitySending], seconds[activityKernel])
	seconds[activityKernel] -= seconds[activitySending]
	seconds[activityComputing] = max(0, cpuSeconds-seconds[activityKernel]-seconds[activityCollecting]-seconds[activitySending])
	waits[waitInRun] = max(0, busySeconds-cpuSeconds)
	usedSeconds, waitSeconds := sumActivities(seconds), sumActivities(waits)
	totalSeconds = max(totalSeconds, usedSeconds)
	for activity, sampled := range waits {
		if sampled > 0 {
			seconds[activity] = sampled / waitSeconds * (totalSeconds - usedSeconds)
		}
	}
	for activity := range seconds {
		seconds[activity] /= totalSeconds
	}
	return seconds
}

func sumActivities(seconds map[Activity]float64) (sum float64) {
	for _, activity := range Activities {
		sum += seconds[activity]
	}
	return sum
}
