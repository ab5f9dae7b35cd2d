package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/faults/history"
)

// eventFlushTime is how long after a write a crash may still lose the agent's record of it.
const eventFlushTime = 2 * time.Second

// mixBuildTime is how long the gate may take from planning a stage to submitting its rehearsal, while no server has a fault.
const mixBuildTime = 5 * time.Second

// heldValue is one value that a key had in a host's file. An empty value means that the file lacked the key.
type heldValue struct {
	value spec.Value
	// The file had the value throughout certain, and at most during possible.
	certain, possible interval
}

// listHeldValues returns the successive values of a key in a host's file.
func (c *checker) listHeldValues(host, key string) (values []heldValue) {
	for _, version := range c.fileVersions[host] {
		if last := len(values) - 1; last >= 0 {
			if values[last].value == version.Values[key] {
				continue
			}
			values[last].certain.end, values[last].possible.end = version.WrittenAfter, version.WrittenBefore
		}
		values = append(values, heldValue{
			value:   version.Values[key],
			certain: interval{version.WrittenBefore, endOfTime}, possible: interval{version.WrittenAfter, endOfTime},
		})
	}
	return values
}

// listFileKeys returns the sorted keys that a host's file has ever had, and those of further.
func (c *checker) listFileKeys(host string, further spec.Settings) []string {
	keys := spec.Settings{}
	maps.Copy(keys, further)
	for _, version := range c.fileVersions[host] {
		maps.Copy(keys, version.Values)
	}
	return slices.Sorted(maps.Keys(keys))
}

// getPushedValue returns "" unless the rollout sets the key on service.
func getPushedValue(pushed api.Rollout, service, key string) spec.Value {
	for _, edit := range pushed.Edits {
		if edit.Key == key && edit.New != nil && edit.Service == service {
			return *edit.New
		}
	}
	return ""
}

// rehearsedHost holds the pushed values of one host in the candidate run of a stage.
type rehearsedHost struct {
	name, service string
	values        spec.Settings
}

// listRehearsedHosts returns, by name, the hosts with a config file in the candidate run of a forward stage.
func (c *checker) listRehearsedHosts(pushed api.Rollout, stage api.RolloutStage) map[string]rehearsedHost {
	hosts := map[string]rehearsedHost{}
	if c.fleets[stage.Snapshot] == nil || c.changes[pushed.Change] == nil {
		return hosts
	}
	fleet := c.fleets[stage.Snapshot].Snapshot
	for _, service := range fleet.Services {
		for _, slot := range service.Slots {
			if c.fileVersions[slot.Name] == nil {
				continue
			}
			host := rehearsedHost{slot.Name, service.Name, spec.Settings{}}
			changeEdit, _ := fleet.GetChangeEdit(c.changes[pushed.Change], service.Name, &slot.Host)
			for _, edit := range append(slices.Clip(fleet.ListCurrentEdits(service.Name, &slot.Host)), changeEdit) {
				maps.Copy(host.values, edit.Set)
				maps.DeleteFunc(host.values, func(key string, _ spec.Value) bool { return slices.Contains(edit.Unset, key) })
			}
			hosts[slot.Name] = host
		}
	}
	return hosts
}

// checkFilesAtStage requires that the result of a forward stage is what passed: the stage's values on its hosts,
// and the content of the files at its start everywhere else.
func (c *checker) checkFilesAtStage(pushed api.Rollout, stage api.RolloutStage) {
	for _, host := range c.listRehearsedHosts(pushed, stage) {
		for _, key := range c.listFileKeys(host.name, host.values) {
			held := slices.DeleteFunc(c.listHeldValues(host.name, key), func(held heldValue) bool {
				return held.possible.start.After(stage.StartedAt) || held.possible.end.Before(stage.StartedAt)
			})
			staged := getPushedValue(pushed, host.service, key)
			isStaged := staged != "" && slices.Contains(stage.Hosts, host.name)
			if isStaged {
				held = []heldValue{{value: staged}}
			}
			switch {
			case slices.ContainsFunc(held, func(held heldValue) bool { return held.value == host.values[key] }):
				c.report.Counts["values in files that equal the rehearsed ones"]++
			case !isStaged && history.HasUniqueValues(key) && (host.values[key] == "" || c.wasCommittedBefore(host.service, host.values[key], stage.StartedAt)):
				c.report.Counts["inert values in files that the mix omits"]++
			case !isStaged && c.wasRolledBackDuringRehearsal(pushed, stage, host, key):
				c.report.Counts["values that a rollback withdrew during a stage's rehearsal"]++
			case !isStaged && c.isBehind(host, key, held[0], stage.StartedAt):
				c.report.Counts["values in files that awaited a permit"]++
			case !isStaged && c.isUnreportedReimage(host.name, held[0], c.findDueTime(pushed, stage)):
				c.report.Counts["emptied files that awaited their report"]++
			case !isStaged && c.hasPassedWithValue(pushed, stage, host.name, key, held[0].value):
				c.report.Counts["values in files that passed in a further live mix"]++
			default:
				c.addViolation(history.CheckConfigFiles, "stage %d of rollout %s, at %s, was rehearsed with %s = %q on host %s, which has %q",
					stage.Index, pushed.ID, history.FormatTime(stage.StartedAt), key, host.values[key], host.name, held[0].value)
			}
		}
	}
}

// wasCommittedBefore reports whether the rollout that gave history.UniqueKey a value had completed before deadline.
func (c *checker) wasCommittedBefore(service string, value spec.Value, deadline time.Time) bool {
	pushed := c.findRolloutOfValue(service, value)
	return c.hasCompleted(pushed) && c.completionTimes[pushed.ID].Before(deadline)
}

// findDueTime returns the earliest time at which the gate can have planned stage: after the previous stage, and after each earlier halt.
func (c *checker) findDueTime(pushed api.Rollout, stage api.RolloutStage) time.Time {
	dueAt := pushed.StartedAt
	if stage.Index > 0 {
		dueAt = cmp.Or(pushed.Stages[stage.Index-1].ReleasedAt, pushed.Stages[stage.Index-1].StartedAt)
	}
	for _, halt := range c.halts {
		resumedAt := halt.findReleaseTime("POST /v1/rollouts/resume", "POST /v1/rollouts/*/resume")
		if (halt.All || halt.Rollout == pushed.ID) && resumedAt.After(dueAt) && resumedAt.Before(stage.StartedAt) {
			dueAt = resumedAt
		}
	}
	return dueAt
}

// findFirstRehearsalTime returns when the change of pushed was first submitted on the snapshot of stage.
func (c *checker) findFirstRehearsalTime(pushed api.Rollout, stage api.RolloutStage) time.Time {
	firstTime := endOfTime
	for _, read := range c.rehearsals {
		if own := read.document; own.Change == pushed.Change && own.Snapshot == stage.Snapshot && own.SubmittedAt.Before(firstTime) {
			firstTime = own.SubmittedAt
		}
	}
	return firstTime
}

// wasRolledBackDuringRehearsal reports whether the rollout of the rehearsed value listed host in a reverse stage between the planning of stage
// and its start. A rollback waits for no rehearsal, and could as well have followed that start.
func (c *checker) wasRolledBackDuringRehearsal(pushed api.Rollout, stage api.RolloutStage, host rehearsedHost, key string) bool {
	var serverFaults []interval
	for _, process := range c.Processes {
		if process.Role == "server" {
			serverFaults = append(serverFaults, c.listProcessFaults(process.Name)...)
		}
	}
	dueAt, submittedAt := c.findDueTime(pushed, stage), c.findFirstRehearsalTime(pushed, stage)
	isConcurrent := func(other api.RolloutStage) bool {
		followsPlanning := other.StartedAt.After(dueAt) && measureUncovered(interval{other.StartedAt, submittedAt}, serverFaults) <= mixBuildTime
		return other.Direction == api.DirectionReverse && followsPlanning && other.StartedAt.Before(stage.StartedAt) && slices.Contains(other.Hosts, host.name)
	}
	for _, other := range c.rollouts {
		if value := getPushedValue(other, host.service, key); value != "" && value == host.values[key] && slices.ContainsFunc(other.Stages, isConcurrent) {
			return true
		}
	}
	return false
}

// isBehind reports whether a stage since the permit of the held value explains why that is not the rehearsed one.
func (c *checker) isBehind(host rehearsedHost, key string, held heldValue, now time.Time) bool {
	isSince := func(instant time.Time) bool {
		return !instant.IsZero() && instant.After(held.possible.start.Add(-permitLifetime-clockTolerance)) && instant.Before(now)
	}
	for _, other := range c.rollouts {
		value := getPushedValue(other, host.service, key)
		isPending := func(stage api.RolloutStage) bool {
			isExplanation := value == host.values[key]
			if stage.Direction == api.DirectionReverse {
				isExplanation = value == held.value
			}
			return isExplanation && isSince(stage.StartedAt) && slices.Contains(stage.Hosts, host.name)
		}
		if value != "" && slices.ContainsFunc(other.Stages, isPending) {
			return true
		}
	}
	return false
}

// isUnreportedReimage reports whether a reimage has emptied a file, and the host may not have reported that by plannedAt.
func (c *checker) isUnreportedReimage(host string, held heldValue, plannedAt time.Time) bool {
	return c.isReimage(host, held) && measureUncovered(interval{held.certain.start, plannedAt}, c.listPathFaults(host)) <= catchUpDeadline
}

// hasPassedWithValue reports whether host has value in one of listLiveSnapshots.
func (c *checker) hasPassedWithValue(pushed api.Rollout, stage api.RolloutStage, host, key string, value spec.Value) bool {
	return slices.ContainsFunc(c.listLiveSnapshots(pushed, stage), func(snapshotID string) bool {
		rehearsed, isRehearsed := c.listRehearsedHosts(pushed, api.RolloutStage{Snapshot: snapshotID})[host]
		return isRehearsed && rehearsed.values[key] == value
	})
}

// listLiveSnapshots returns those on which the change of pushed had passed every required scenario before stage, with the same recording and on the same hosts.
// The gate rehearses further ones for hosts that have yet to confirm a write.
func (c *checker) listLiveSnapshots(pushed api.Rollout, stage api.RolloutStage) (snapshotIDs []string) {
	own, hasEqualHosts := c.fleets[stage.Snapshot].Snapshot, func(a, b snapshot.Push) bool { return slices.Equal(a.Hosts, b.Hosts) }
	for _, read := range c.rehearsals {
		other, fleet := read.document, c.fleets[read.document.Snapshot]
		if other.Change == pushed.Change && other.Status == api.StatusPass && !other.SubmittedAt.After(stage.StartedAt) && fleet != nil &&
			fleet.Snapshot.EndTime().Equal(own.EndTime()) && slices.EqualFunc(fleet.Snapshot.Mix.Stage, own.Mix.Stage, hasEqualHosts) &&
			c.hasRequiredPasses(pushed, stage, other.Snapshot) {
			snapshotIDs = append(snapshotIDs, other.Snapshot)
		}
	}
	return snapshotIDs
}

func (c *checker) isReimage(host string, held heldValue) bool {
	return held.value == "" && c.hasLostState(host, held.possible.start, held.certain.start)
}

// checkFileWrites requires a stage for each value that a file has ever had. It also requires the agent's record
// of each write, so that the checks of budgets and halts, which read those records, hold for the files.
func (c *checker) checkFileWrites() {
	for host := range c.fileVersions {
		for _, key := range c.listFileKeys(host, nil) {
			for _, held := range c.listHeldValues(host, key)[1:] {
				description := fmt.Sprintf("by %s, host %s wrote %s = %q", history.FormatTime(held.certain.start), host, key, held.value)
				switch {
				case c.isReimage(host, held):
				case !c.hasStageForWrite(host, key, held):
					c.addViolation(history.CheckConfigFiles, "%s, which no stage of that time gives it", description)
				case !c.isWriteRecorded(host, held):
					c.addViolation(history.CheckConfigFiles, "%s without a record of an apply", description)
				default:
					c.report.Counts["values written to files"]++
				}
			}
		}
	}
}

// hasStageForWrite accepts the rehearsed value of a forward stage. A reverse or a catch-up stage may restore
// the absence of a key that wasAbsent accepts, a committed value, or one that an earlier stage gave to this host.
func (c *checker) hasStageForWrite(host, key string, held heldValue) bool {
	isRestorable, isRestoring := held.value == "" && c.wasAbsent(host, key, held.possible.start), false
	for _, pushed := range c.rollouts {
		hasValue := slices.ContainsFunc(pushed.Edits, func(edit api.KeyEdit) bool {
			return edit.Key == key && edit.New != nil && *edit.New == held.value
		})
		isRestorable = isRestorable || hasValue && c.hasCompleted(pushed) && c.completionTimes[pushed.ID].Before(held.certain.start)
		for index, stage := range pushed.Stages {
			if stage.StartedAt.After(held.certain.start) || !slices.Contains(stage.Hosts, host) {
				continue
			}
			isRestorable = isRestorable || hasValue && pushed.Status == api.RolloutAborted
			switch {
			case held.possible.start.After(getStageEnd(pushed, index).Add(permitLifetime + eventFlushTime)):
			case stage.CatchUp || stage.Direction == api.DirectionReverse:
				isRestoring = true
			case hasValue && c.lacksFleets && c.fleets[stage.Snapshot] == nil: // The check has failed anyway.
				return true
			case hasValue && c.listRehearsedHosts(pushed, stage)[host].values[key] == held.value:
				return true
			}
		}
	}
	return isRestoring && isRestorable
}

// wasAbsent reports whether a host's file has lacked key at some time before deadline, and after every completion that had given it a value for good.
func (c *checker) wasAbsent(host, key string, deadline time.Time) bool {
	var committedAt time.Time
	for _, pushed := range c.rollouts {
		completedAt := c.completionTimes[pushed.ID]
		isListed := slices.ContainsFunc(pushed.Stages, func(stage api.RolloutStage) bool { return slices.Contains(stage.Hosts, host) })
		hasKey := slices.ContainsFunc(pushed.Edits, func(edit api.KeyEdit) bool { return edit.Key == key && edit.New != nil })
		if pushed.Status == api.RolloutComplete && isListed && hasKey && completedAt.After(committedAt) && completedAt.Before(deadline) {
			committedAt = completedAt
		}
	}
	return slices.ContainsFunc(c.listHeldValues(host, key), func(held heldValue) bool {
		return held.value == "" && held.possible.start.Before(deadline) && held.possible.end.After(committedAt)
	})
}

// getStageEnd returns a time after which a stage granted no permit.
func getStageEnd(pushed api.Rollout, index int) time.Time {
	switch stage := pushed.Stages[index]; {
	case !stage.ReleasedAt.IsZero():
		return stage.ReleasedAt
	case index+1 < len(pushed.Stages):
		return pushed.Stages[index+1].StartedAt
	case stage.CatchUp || pushed.EndedAt.IsZero():
		return endOfTime
	}
	return pushed.EndedAt
}

func (c *checker) isWriteRecorded(host string, held heldValue) bool {
	earliest, latest := held.possible.start.Add(-permitLifetime-eventFlushTime), held.certain.start.Add(clockTolerance)
	for _, events := range c.applies {
		if slices.ContainsFunc(events, func(event agentEvent) bool {
			return event.Host == host && event.Time.After(earliest) && event.Time.Before(latest)
		}) {
			return true
		}
	}
	// A crash loses the record, and a pause separates it from the write.
	return slices.ContainsFunc(c.Faults, func(fault history.Fault) bool {
		isProcessFault := fault.Target == c.agentsByHost[host] && !strings.HasPrefix(fault.Kind, "cut") && !fault.IsReachable
		return isProcessFault && fault.StartTime.Before(latest.Add(eventFlushTime)) && fault.EndTime.After(earliest)
	})
}
