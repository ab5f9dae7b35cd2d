package scheduler

import (
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
)

// Counters are cumulative event counts of one Scheduler.
type Counters struct {
	Assignments uint64
	// ColdAssignments went to a worker that had to compute the control run.
	ColdAssignments uint64
	// DuplicateAttempts were started for stragglers.
	DuplicateAttempts uint64
	// AdoptedAttempts were found running on a worker that connected.
	AdoptedAttempts uint64
	// LostAttempts ended with their worker or its session.
	LostAttempts   uint64
	FailedAttempts uint64
	// SharedTasks were requested by a job while an identical task existed.
	SharedTasks uint64
	Refusals    uint64
}

// Counters returns the event counts.
func (s *Scheduler) Counters() Counters { return s.counters }

// GetStatus returns the queue and worker fields of the cluster's status.
func (s *Scheduler) GetStatus() api.Status {
	status := api.Status{CPUSeconds: s.retiredCPUSeconds, Workers: make([]api.Worker, 0, len(s.sessions))}
	for _, f := range s.flows {
		if f.kind == rehearsalJob {
			status.QueueDepth += len(f.jobs)
		}
		for _, j := range f.jobs {
			status.QueuedTasks += len(j.queues[neededQueue]) + len(j.queues[speculativeQueue])
			status.NeededTasks += len(j.queues[neededQueue])
		}
	}
	status.RunningTasks = len(s.tasks) - status.QueuedTasks
	for _, w := range s.workers {
		heartbeat := w.heartbeat
		status.CPUSeconds += heartbeat.GetCpuSeconds()
		if !w.isConnected() {
			continue
		}
		busyCoreCount, usage := max(heartbeat.GetBusyCores(), heartbeat.GetRunningPartitions()), heartbeat.GetTimeUsage()
		status.Workers = append(status.Workers, api.Worker{
			Address: w.address, Cores: w.countCores(), RunningTasks: len(w.attempts),
			RunningPartitions: int(heartbeat.GetRunningPartitions()), Load: float64(busyCoreCount) / float64(w.countCores()),
			CPUSeconds: heartbeat.GetCpuSeconds(), MemoryBytes: heartbeat.GetMemoryBytes(),
			ModelVersion: int(heartbeat.GetModelVersion()), Draining: heartbeat.GetDraining(), DiskStalled: heartbeat.GetDiskStalled(),
			Incompatible: heartbeat.GetModelVersion() != s.config.ModelVersion,
			Slowdown:     max(1, w.speed.slowdown), Snapshots: heartbeat.GetSnapshotIds(),
			TimeUsage: api.TimeUsage{
				KernelSeconds: usage.GetKernelSeconds(), CollectorSeconds: usage.GetCollectorSeconds(),
				SendingSeconds: usage.GetSendingSeconds(), DiskWaitSeconds: usage.GetDiskWaitSeconds(),
			},
		})
	}
	return status
}

// Progress is the soft state of an unfinished rehearsal.
type Progress struct {
	HasStarted bool
	CPUSeconds float64
	// PendingCount is the number of scenarios that wait for a saved verdict.
	PendingCount int
	// Running describes the scenarios that are being evaluated, by scenario digest.
	Running map[string]api.PendingScenario
}

// GetProgress returns the progress of a rehearsal, which is zero if it is unknown.
func (s *Scheduler) GetProgress(rehearsalID string) Progress {
	j := s.jobs[rehearsalID]
	if j == nil {
		return Progress{}
	}
	progress := Progress{HasStarted: j.hasStarted, CPUSeconds: j.cpuSeconds, PendingCount: len(j.pending)}
	progress.Running = map[string]api.PendingScenario{}
	for _, t := range j.pending {
		for _, a := range t.attempts {
			progress.Running[t.scenario.Digest] = a.describeProgress()
		}
	}
	return progress
}

// ListRunningTasks describes the limit attempts that started first.
func (s *Scheduler) ListRunningTasks(now time.Time, limit int) []api.RunningTask {
	var attempts []*attempt
	for _, w := range s.workers {
		attempts = append(attempts, w.attempts...)
	}
	slices.SortFunc(attempts, func(a, b *attempt) int { return a.startedAt.Compare(b.startedAt) })
	tasks := make([]api.RunningTask, min(limit, len(attempts)))
	for index, a := range attempts[:len(tasks)] {
		tasks[index] = api.RunningTask{
			PendingScenario: a.describeProgress(), ElapsedSeconds: now.Sub(a.startedAt).Seconds(),
			PeerCount: len(a.progress.GetPeerAddresses()), Rollbacks: a.progress.GetRollbacks(),
		}
		if owner := a.task.getChargedJob(); owner.flow.kind == rehearsalJob {
			tasks[index].Rehearsal = owner.id
		}
	}
	return tasks
}

func (a *attempt) describeProgress() api.PendingScenario {
	return api.PendingScenario{
		Scenario: a.task.scenario.Name, Worker: a.worker.address, RunsCompleted: int(a.progress.GetRunsCompleted()),
		GVTFraction: min(1, float64(max(0, a.progress.GetGvt()))/float64(max(1, a.progress.GetEndTime()))),
	}
}
