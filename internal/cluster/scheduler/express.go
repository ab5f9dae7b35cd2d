package scheduler

import (
	"slices"
	"time"
)

// Each priority has two levels. The tasks of its express jobs, which are expected to end soon, pause those of its regular
// ones. journal/express-level.md has the measurements.

const (
	levelCount = 2 * priorityCount
	lastLevel  = levelCount - 1
	// A job becomes regular once it has cost expressRunCount times its costliest control, or blockedExpressRunCount times with a failing verdict.
	expressRunCount, blockedExpressRunCount = 30, 8
	// While a regular job waits, express ones may exceed expressCoreShare of the cores by maxExpressDebt of all cores.
	expressCoreShare = 0.5
	maxExpressDebt   = 4 * time.Second
)

// getLevel returns a rank that is lower for more urgent work.
func getLevel(priority int, isExpress bool) int {
	if isExpress {
		return 2 * priority
	}
	return 2*priority + 1
}

// getLevelIn returns the level of t if j owns it. A wide change is express only in the scenarios that it fails soonest.
func (t *task) getLevelIn(j *job) int {
	return getLevel(j.flow.priority, j.isExpress && !t.isSpeculative && (!t.input.IsWide || t.scenario.IsFaultFree))
}

// countJobsUpTo counts the jobs whose runs those of level do not pause.
func (f *flow) countJobsUpTo(level int) int {
	if getLevel(f.priority, false) <= level {
		return len(f.jobs)
	}
	return countNarrowExpressJobs(f.jobs)
}

func countNarrowExpressJobs(jobs []*job) (count int) {
	for _, j := range jobs {
		if j.isExpress && !j.isWide {
			count++
		}
	}
	return count
}

// chargeJob adds the CPU time of an attempt of t to the job that waits for it.
func (s *Scheduler) chargeJob(t *task, cpuSeconds float64) {
	j, runCount := t.getChargedJob(), float64(expressRunCount)
	j.cpuSeconds, j.maxControlSeconds = j.cpuSeconds+cpuSeconds, max(j.maxControlSeconds, t.predictControlSeconds())
	if !j.blockedAt.IsZero() {
		runCount = blockedExpressRunCount
	}
	if j.isExpress && j.countSpentRuns() > runCount {
		s.demoteJob(j)
	}
}

// demoteJob makes j regular, with the attempts that no other express job needs.
func (s *Scheduler) demoteJob(j *job) {
	j.isExpress = false
	for _, t := range j.pending {
		s.demoteTask(t, j)
		for _, a := range t.attempts {
			for _, requested := range a.requestedRuns {
				s.demoteTask(requested, j)
			}
		}
	}
}

func (s *Scheduler) demoteTask(t *task, j *job) {
	s.updateTask(t)
	for _, a := range t.attempts {
		if level := t.getLevelIn(j); t.owner == j && a.flow == j.flow && a.level != level {
			a.reclassify(a.flow, level, a.usage)
			s.sendAssignment(a)
		}
	}
}

// expressLimit keeps a stream of express jobs from starving the regular ones of a priority.
type expressLimit struct {
	debt time.Duration
	// isSuspended is true from when debt exceeds maxExpressDebt until it is 0. All rehearsals are regular in that time.
	isSuspended bool
}

// limitExpressShare takes the time since its last call.
func (s *Scheduler) limitExpressShare(elapsed time.Duration) {
	for priority := range priorityCount {
		limit, share := &s.expressLimits[priority], 0.0
		if s.hasRegularJob(priority) {
			share = s.measureLevelShare(getLevel(priority, true))
		}
		limit.debt = max(0, limit.debt+time.Duration((share-expressCoreShare)*float64(elapsed)))
		limit.isSuspended = limit.isSuspended && limit.debt > 0
		if limit.isSuspended || limit.debt <= maxExpressDebt {
			continue
		}
		limit.isSuspended = true
		for _, f := range s.flows {
			for _, j := range f.jobs {
				if f.priority == priority && f.kind == rehearsalJob && j.isExpress {
					s.demoteJob(j)
				}
			}
		}
	}
}

// hasRegularJob ignores the blocked rehearsals, which must not delay others.
func (s *Scheduler) hasRegularJob(priority int) bool {
	isRegular := func(j *job) bool { return (!j.isExpress || j.isWide) && !j.isBlocked(s.lastStep) }
	return slices.ContainsFunc(s.flows, func(f *flow) bool {
		return f.priority == priority && f.hasClients() && slices.ContainsFunc(f.jobs, isRegular)
	})
}

// measureLevelShare returns the share of the cores that execute attempts of level.
func (s *Scheduler) measureLevelShare(level int) float64 {
	busyCoreCount := 0.0
	for _, w := range s.workers {
		load := min(1, w.computeLoad(level))
		if level > 0 {
			load -= min(1, w.computeLoad(level-1))
		}
		busyCoreCount += load * float64(w.countCores())
	}
	return busyCoreCount / float64(max(1, s.CountCores()))
}
