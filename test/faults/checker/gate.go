package checker

import (
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/faults/history"
)

// checkApprovals requires that each start of a change with `accept` follows an approval that no other start consumed.
func (c *checker) checkApprovals() {
	changesByRehearsal := map[string]string{}
	for _, read := range c.rehearsals {
		changesByRehearsal[read.document.ID] = read.document.Change
	}
	approvals := c.listRequests("POST /v1/rehearsals/*/approve")
	for _, pushed := range c.rollouts {
		if change := c.changes[pushed.Change]; change == nil || len(change.Accept) == 0 {
			continue
		}
		c.report.Counts["rollouts that needed an approval"]++
		approvalCount, startCount := 0, 0
		for _, approval := range approvals {
			mayHaveCommitted := approval.IsSuccess() || !approval.IsDefinite()
			isEarlier := approval.CallTime.Before(pushed.StartedAt.Add(clockTolerance))
			if mayHaveCommitted && isEarlier && changesByRehearsal[approval.GetResourceID()] == pushed.Change {
				approvalCount++
			}
		}
		for _, other := range c.rollouts {
			if other.Change == pushed.Change && !other.StartedAt.After(pushed.StartedAt) {
				startCount++
			}
		}
		if startCount > approvalCount {
			c.addViolation(history.CheckGate, "rollout %s is start %d of a change with %d approvals", pushed.ID, startCount, approvalCount)
		}
	}
}

// checkInterventions requires a request of its own for each revert by an operator in a rollout's history.
func (c *checker) checkInterventions() {
	requestCounts := map[string]int{}
	for _, revert := range c.listRequests("POST /v1/rollouts/*/revert") {
		requestCounts[revert.GetResourceID()]++
		c.countIf(c.hasCompleted(c.rollouts[revert.GetResourceID()]), "reverts of completed rollouts")
	}
	isAcknowledged := map[string]bool{}
	for attempt := range c.listExchanges("POST /v1/rollouts/*/*") {
		c.countIf(isAcknowledged[attempt.RequestID], "interventions repeated after their reply")
		isAcknowledged[attempt.RequestID] = isAcknowledged[attempt.RequestID] || attempt.IsSuccess()
	}
	for _, read := range listReplies[api.History](c, "GET /v1/history") {
		eventCounts := map[string]int{}
		for _, event := range read.document.Events {
			if event.Action != "reverted" || event.Actor == "twin" {
				continue
			}
			if eventCounts[event.Rollout]++; eventCounts[event.Rollout] > requestCounts[event.Rollout] {
				c.addViolation(history.CheckAdmission, "rollout %s has more reverts than its %d requests", event.Rollout, requestCounts[event.Rollout])
			}
		}
	}
}

// stageChecker checks the snapshots on which forward stages passed.
type stageChecker struct {
	*checker
	uploads []reply[api.Snapshot]
	// hostApplies holds, by host, the applies of the rollouts that were never reversed.
	hostApplies map[string][]agentEvent
}

func (c *checker) newStageChecker() stageChecker {
	stages := stageChecker{c, listReplies[api.Snapshot](c, "POST /v1/snapshots"), map[string][]agentEvent{}}
	for _, pushed := range c.rollouts {
		if pushed.Direction == api.DirectionReverse {
			continue
		}
		for _, event := range c.applies[pushed.ID] {
			stages.hostApplies[event.Host] = append(stages.hostApplies[event.Host], event)
		}
	}
	return stages
}

// checkRehearsedMix requires that a stage was rehearsed on the newest recording, with its change on its
// hosts, and with the values of other rollouts on every host that had applied them, in one of its live mixes.
func (c stageChecker) checkRehearsedMix(pushed api.Rollout, stage api.RolloutStage) {
	fleet := c.fleets[stage.Snapshot].Snapshot
	isEarlier := func(instant time.Time) bool { return instant.Add(clockTolerance).Before(stage.StartedAt) }
	isNewer := func(upload reply[api.Snapshot]) bool {
		return isEarlier(upload.ReturnTime) && upload.document.RecordingEnd.After(fleet.EndTime())
	}
	if slices.ContainsFunc(c.uploads, isNewer) {
		c.addViolation(history.CheckGate, "stage %d of rollout %s was not rehearsed on the newest recording", stage.Index, pushed.ID)
	}
	for _, service := range fleet.Services {
		for _, slot := range service.Slots {
			_, isRehearsed := fleet.GetChangeEdit(c.changes[pushed.Change], service.Name, &slot.Host)
			if !isRehearsed && slices.Contains(stage.Hosts, slot.Name) {
				c.addViolation(history.CheckGate, "stage %d of rollout %s was rehearsed without its host %s", stage.Index, pushed.ID, slot.Name)
			}
			for _, apply := range c.hostApplies[slot.Name] {
				isHeld := isEarlier(apply.Time) && !c.hasLostState(slot.Name, apply.Time, stage.StartedAt)
				hasValues := func(snapshotID string) bool {
					return c.hasValuesSince(c.fleets[snapshotID].Snapshot.ListCurrentEdits(service.Name, &slot.Host), c.rollouts[apply.Rollout], service.Name)
				}
				if isHeld && apply.Rollout != pushed.ID && !hasValues(stage.Snapshot) && !slices.ContainsFunc(c.listLiveSnapshots(pushed, stage), hasValues) {
					c.addViolation(history.CheckGate, "stage %d of rollout %s was rehearsed without the value of rollout %s on host %s",
						stage.Index, pushed.ID, apply.Rollout, slot.Name)
				}
			}
		}
	}
}

// hasValuesSince reports whether edits have the value that pushed gave history.ModelledKey, or that of a later rollout.
func (c stageChecker) hasValuesSince(edits []spec.Edit, pushed api.Rollout, service string) bool {
	for _, later := range c.rollouts {
		change := c.changes[later.Change]
		if change == nil || later.StartedAt.Before(pushed.StartedAt) || !change.TargetsService(service) {
			continue
		}
		if later.ID != pushed.ID && later.Direction == api.DirectionReverse && c.hasCompleted(later) && !c.hasCompleted(pushed) {
			return true // The completion ended the aborted rollout's values, and the revert restores the committed ones.
		}
		expected := getPushedValue(later, service, history.ModelledKey)
		if slices.ContainsFunc(edits, func(edit spec.Edit) bool { return edit.Set[history.ModelledKey] == expected }) {
			return true
		}
	}
	return false
}

func (c *checker) hasCompleted(pushed api.Rollout) bool {
	return !c.completionTimes[pushed.ID].IsZero()
}
