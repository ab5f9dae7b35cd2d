package checker

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/faults/history"
)

const (
	// catchUpDeadline is the time without a fault or a halt in which a host must catch up with an ended rollout.
	catchUpDeadline = 15 * time.Second
	// recoveryAllowance is how long after the end of a fault a host may still be unable to catch up.
	recoveryAllowance = 2 * time.Second
)

type interval struct{ start, end time.Time }

func hasFinalValues(pushed api.Rollout) bool {
	return pushed.Status == api.RolloutComplete || pushed.Status == api.RolloutReverted
}

// checkFinalConfig compares the outcome of a rollout with each host's config. A rollout ends without a host that
// it cannot reach. It must then name the host, and the host must catch up once nothing prevents that.
func (c *checker) checkFinalConfig(pushed api.Rollout, targets map[string]string) {
	if !pushed.Status.IsFinal() {
		c.addViolation(history.CheckProgress, "rollout %s never ended; it is %s and waits for %q", pushed.ID, pushed.Status, pushed.WaitingFor)
	}
	if !hasFinalValues(pushed) {
		return
	}
	for _, host := range slices.Sorted(maps.Keys(targets)) {
		contradictions := c.listFileContradictions(pushed, host, targets[host])
		// A stand-in that loses its disk changes its config without an event.
		if c.fileVersions[host] == nil && !c.hasLostState(host, pushed.StartedAt, endOfTime) {
			contradictions = c.listEventContradictions(pushed, host)
		}
		for _, contradiction := range contradictions {
			c.report.Counts["hosts that were behind an ended rollout"]++
			if defect := c.findCatchUpDefect(pushed, host, targets[host], contradiction); defect != "" {
				c.addViolation(history.CheckFinalConfig, "rollout %s is %s, which host %s contradicts from %s, and %s",
					pushed.ID, pushed.Status, host, history.FormatTime(contradiction.start), defect)
			}
		}
	}
}

// listEventContradictions returns the time from a rollout's end in which the host's applies contradict its outcome.
// A permit carries the desired config and no history, so an apply for another rollout of the same keys ends that too.
func (c *checker) listEventContradictions(pushed api.Rollout, host string) []interval {
	isUpdated, resolvedAt := false, endOfTime
	for _, event := range c.applies[pushed.ID] {
		if event.Host == host {
			isUpdated, resolvedAt = event.Direction == api.DirectionForward, event.Time
		}
	}
	if isUpdated != (pushed.Status == api.RolloutComplete) {
		resolvedAt = endOfTime
	} else if resolvedAt.Equal(endOfTime) || resolvedAt.Before(pushed.EndedAt.Add(clockTolerance)) {
		return nil
	}
	for id, events := range c.applies {
		for _, event := range events {
			isLater := event.Host == host && id != pushed.ID && event.Time.After(pushed.EndedAt) && event.Time.Before(resolvedAt)
			if isLater && (event.CatchUp || c.coversKeys(c.rollouts[id], pushed)) {
				resolvedAt = event.Time
			}
		}
	}
	return []interval{{pushed.EndedAt, resolvedAt}}
}

// coversKeys reports whether later edits every key of earlier.
func (c *checker) coversKeys(later, earlier api.Rollout) bool {
	change := c.changes[later.Change]
	return change != nil && !slices.ContainsFunc(c.changes[earlier.Change].ListKeys(), func(key string) bool {
		return !slices.Contains(change.ListKeys(), key)
	})
}

// listFileContradictions returns the times after a rollout's end in which the host's file has its reverted value,
// or a value from before the complete one.
func (c *checker) listFileContradictions(pushed api.Rollout, host, service string) (contradictions []interval) {
	for _, held := range c.listHeldValues(host, history.UniqueKey) {
		source := c.findRolloutOfValue(service, held.value)
		isContradiction := source.ID == pushed.ID
		if pushed.Status == api.RolloutComplete {
			isContradiction = source.StartedAt.Before(pushed.StartedAt)
		}
		if !isContradiction || held.certain.end.Before(pushed.EndedAt) {
			continue
		}
		if held.certain.start.Before(pushed.EndedAt) {
			held.certain.start = pushed.EndedAt
		}
		contradictions = append(contradictions, held.certain)
	}
	return contradictions
}

// findRolloutOfValue returns the rollout that gave history.UniqueKey a value, or the zero rollout.
func (c *checker) findRolloutOfValue(service string, value spec.Value) api.Rollout {
	for _, pushed := range c.rollouts {
		if value != "" && getPushedValue(pushed, service, history.UniqueKey) == value {
			return pushed
		}
	}
	return api.Rollout{}
}

// findCatchUpDefect says why a host may not contradict a rollout for that long, or returns "".
func (c *checker) findCatchUpDefect(pushed api.Rollout, host, service string, contradiction interval) string {
	faults, lifetime := c.listPathFaults(host), interval{pushed.StartedAt, contradiction.start}
	obstacles, driftTime := append(faults, c.listHaltIntervals(service)...), c.findDriftTime(host, contradiction)
	delay, driftPeriod := measureUncovered(contradiction, obstacles), interval{driftTime.Add(catchUpDeadline), contradiction.end}
	switch {
	case !driftTime.IsZero() && measureUncovered(interval{contradiction.start, driftTime}, obstacles) <= catchUpDeadline && !c.isLastNamedAsBehind(pushed, host, driftPeriod):
		c.report.Counts["emptied files that are drift"]++
		return c.findOmission(pushed, host, driftPeriod)
	case contradiction.end.Equal(endOfTime):
		return "it never caught up"
	case measureUncovered(lifetime, c.listDisconnections(host)) == measureUncovered(lifetime, nil):
		return "no fault explains that"
	case delay > catchUpDeadline:
		return fmt.Sprintf("it caught up only after %v without a fault or a halt", delay)
	}
	const name = "catch-up latency in ms, maximum"
	c.report.Counts[name] = max(c.report.Counts[name], int(delay.Milliseconds()))
	// The ledger learns of a lost disk only once the host is back.
	if c.hasLostState(host, pushed.StartedAt, contradiction.end) || c.isAbsent(pushed, host, contradiction.end) {
		return ""
	}
	return c.findOmission(pushed, host, interval{end: contradiction.end})
}

// findDriftTime returns when the agent got an earlier data directory back, after a reimage had emptied its file and before it caught up.
// It is zero if that did not happen. Nothing tells such a file from an edited one, and twin undoes no edit.
func (c *checker) findDriftTime(host string, contradiction interval) time.Time {
	values := c.listHeldValues(host, history.UniqueKey)
	for _, fault := range c.Faults {
		isEmptied := func(held heldValue) bool {
			return held.value == "" && c.isReimage(host, held) && held.certain.start.Before(fault.StartTime) && held.certain.end.After(fault.EndTime) &&
				held.possible.end.After(contradiction.start) && held.possible.start.Before(contradiction.end)
		}
		if fault.Kind == history.OldDiskFault && fault.Target == c.agentsByHost[host] && slices.ContainsFunc(values, isEmptied) {
			return fault.EndTime
		}
	}
	return time.Time{}
}

// listEndedReads returns the replies within period that show the end of a rollout.
func (c *checker) listEndedReads(pushed api.Rollout, period interval) (reads []reply[api.Rollout]) {
	for _, read := range c.rolloutReads {
		if read.document.ID == pushed.ID && read.document.Status == pushed.Status && read.CallTime.After(period.start) && read.ReturnTime.Before(period.end) {
			reads = append(reads, read)
		}
	}
	return reads
}

// isLastNamedAsBehind reports whether the last reply within period says that host is to catch up, and so has no drift.
func (c *checker) isLastNamedAsBehind(pushed api.Rollout, host string, period interval) bool {
	reads := c.listEndedReads(pushed, period)
	if len(reads) == 0 {
		return false
	}
	last := slices.MaxFunc(reads, func(a, b reply[api.Rollout]) int { return a.CallTime.Compare(b.CallTime) })
	return slices.ContainsFunc(last.document.HostProblems, func(problem api.HostProblem) bool { return problem.Host == host && problem.Problem == api.HostBehind })
}

// findOmission describes a reply within period that shows the end of a rollout without naming host, or returns "".
func (c *checker) findOmission(pushed api.Rollout, host string, period interval) string {
	for _, read := range c.listEndedReads(pushed, period) {
		if !slices.ContainsFunc(read.document.HostProblems, func(problem api.HostProblem) bool { return problem.Host == host }) {
			return fmt.Sprintf("a reply does not name it: %v", read.Exchange)
		}
	}
	return ""
}

// isAbsent reports whether a host was no target of a rollout: no stage listed it before the end, and a recording
// from before until shows that it was scaled away.
func (c *checker) isAbsent(pushed api.Rollout, host string, until time.Time) bool {
	if slices.ContainsFunc(pushed.Stages, func(stage api.RolloutStage) bool { return !stage.CatchUp && slices.Contains(stage.Hosts, host) }) {
		return false
	}
	for _, fleet := range c.fleets {
		recording := fleet.Snapshot
		if recording.EndTime().Before(c.fleets[pushed.Snapshot].Snapshot.EndTime()) || recording.EndTime().After(until) {
			continue
		}
		isMember := func(slot snapshot.Slot) bool { return slot.Name == host && slot.IsMember(recording.SampleCount-1) }
		if !slices.ContainsFunc(recording.Services, func(service snapshot.Service) bool { return slices.ContainsFunc(service.Slots, isMember) }) {
			return true
		}
	}
	return false
}

// listPathFaults returns the times in which the host's agent, a relay or a server had a fault or was recovering.
func (c *checker) listPathFaults(host string) (faults []interval) {
	for _, process := range c.Processes {
		if process.Name == c.agentsByHost[host] || process.Role == "relay" || process.Role == "server" {
			faults = append(faults, c.listProcessFaults(process.Name)...)
		}
	}
	return faults
}

// listDisconnections returns the times in which a fault may have kept a host from every relay: one of its agent,
// or simultaneous ones of all relays.
func (c *checker) listDisconnections(host string) []interval {
	outages := []interval{{end: endOfTime}}
	for _, process := range c.Processes {
		if process.Role == "relay" {
			outages = intersectIntervals(outages, c.listProcessFaults(process.Name))
		}
	}
	return append(outages, c.listProcessFaults(c.agentsByHost[host])...)
}

// listProcessFaults returns the times in which a process had a fault or was recovering.
func (c *checker) listProcessFaults(name string) (faults []interval) {
	for _, fault := range c.Faults {
		if fault.Target == name {
			faults = append(faults, interval{fault.StartTime, fault.EndTime.Add(recoveryAllowance)})
		}
	}
	return faults
}

func intersectIntervals(first, second []interval) (common []interval) {
	for _, a := range first {
		for _, b := range second {
			if a.start.After(b.start) {
				b.start = a.start
			}
			if a.end.Before(b.end) {
				b.end = a.end
			}
			if b.start.Before(b.end) {
				common = append(common, b)
			}
		}
	}
	return common
}

// listHaltIntervals returns the times in which a halt may have stopped a rollout of service.
func (c *checker) listHaltIntervals(service string) (intervals []interval) {
	for _, halt := range c.halts {
		if change := c.changes[c.rollouts[halt.Rollout].Change]; halt.All || change != nil && change.TargetsService(service) {
			releaseTime := halt.findReleaseTime("POST /v1/rollouts/resume", "POST /v1/rollouts/*/*")
			intervals = append(intervals, interval{halt.attempts[0].CallTime, releaseTime})
		}
	}
	return intervals
}

// measureUncovered returns the length of the parts of whole that lie in none of covers.
func measureUncovered(whole interval, covers []interval) (length time.Duration) {
	position := whole.start
	for _, cover := range slices.SortedFunc(slices.Values(covers), func(a, b interval) int { return a.start.Compare(b.start) }) {
		if cover.start.Before(whole.end) && cover.end.After(position) {
			length += max(0, cover.start.Sub(position))
			position = cover.end
		}
	}
	return length + max(0, whole.end.Sub(position))
}
