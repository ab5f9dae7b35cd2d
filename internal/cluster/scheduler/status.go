package scheduler

import "github.com/kobaltline/twin/api"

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
	// SharedTasks were requested while an identical task existed.
	SharedTasks uint64
	Refusals    uint64
	// SkippedHeartbeats counts the heartbeats that standby workers were told to skip.
	SkippedHeartbeats uint64
}

// GetCounters returns the event counts.
func (s *Scheduler) GetCounters() Counters { return s.counters }

// GetStatus returns the queue and worker fields of the cluster's status.
func (s *Scheduler) GetStatus() api.Status {
	status := api.Status{QueueDepth: len(s.rehearsals), CPUSeconds: s.retiredCPUSeconds, Workers: make([]api.Worker, 0, len(s.sessions))}
	for _, f := range s.flows {
		status.QueuedTasks += len(f.queue)
		status.RunningTasks += f.taskCount - len(f.queue)
	}
	for _, w := range s.workers {
		status.CPUSeconds += w.heartbeat.GetCpuSeconds()
		if !w.isConnected() {
			continue
		}
		partitionCount := int(w.heartbeat.GetRunningPartitions())
		status.Workers = append(status.Workers, api.Worker{
			Address: w.address, Cores: w.countCores(), RunningTasks: len(w.attempts),
			RunningPartitions: partitionCount, Load: float64(partitionCount) / float64(w.countCores()),
			CPUSeconds: w.heartbeat.GetCpuSeconds(), MemoryBytes: w.heartbeat.GetMemoryBytes(),
			ModelVersion: int(w.heartbeat.GetModelVersion()), Draining: w.heartbeat.GetDraining(), Standby: w.isStandby,
			Slowdown: max(1, w.speed.slowdown), Snapshots: w.heartbeat.GetSnapshotIds(),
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
	r := s.rehearsals[rehearsalID]
	if r == nil {
		return Progress{}
	}
	progress := Progress{HasStarted: r.hasStarted, CPUSeconds: r.cpuSeconds, PendingCount: len(r.pending), Running: map[string]api.PendingScenario{}}
	for _, t := range r.pending {
		for _, a := range t.attempts {
			progress.Running[t.scenario.Digest] = a.describeProgress()
		}
	}
	return progress
}
