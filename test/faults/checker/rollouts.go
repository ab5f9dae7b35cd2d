package checker

import (
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/faults/history"
)

// clockTolerance allows for the difference between the clocks of two machines.
const clockTolerance = 100 * time.Millisecond

// agentEvent is an event with the name of the process that recorded it.
type agentEvent struct {
	api.AgentEvent
	agent string
}

// rolloutIndex holds the decoded records about live push.
type rolloutIndex struct {
	rolloutReads []reply[api.Rollout]
	// rollouts holds the last document of each rollout by ID.
	rollouts map[string]api.Rollout
	// applies is keyed by rollout ID, and haltEvents by halt ID.
	applies, haltEvents map[string][]agentEvent
	agentsByHost        map[string]string
	// completionTimes is keyed by rollout ID, and keeps an entry after a revert.
	completionTimes map[string]time.Time
	// fileVersions is keyed by host.
	fileVersions map[string][]history.ConfigFile
	halts        []*haltRecord
	// hasPassed is true for each saved, passing verdict.
	hasPassed map[verdictKey]bool
}

// listRolloutReads returns the replies with a rollout. The retry of a command may get the answer to its first attempt,
// so its read begins with that attempt, and precedes the others in the result.
func (c *checker) listRolloutReads() []reply[api.Rollout] {
	firstCallTimes := map[[2]string]time.Time{}
	for exchange := range c.listExchanges("POST /v1/rollouts", "POST /v1/rollouts/*/*") {
		key := [2]string{exchange.Path, exchange.RequestID}
		if first, isRetry := firstCallTimes[key]; exchange.RequestID != "" && (!isRetry || exchange.CallTime.Before(first)) {
			firstCallTimes[key] = exchange.CallTime
		}
	}
	var retries, others []reply[api.Rollout]
	for _, read := range listReplies[api.Rollout](c, "POST /v1/rollouts", "GET /v1/rollouts/*", "POST /v1/rollouts/*/*") {
		if first, isCommand := firstCallTimes[[2]string{read.Path, read.RequestID}]; isCommand && first.Before(read.CallTime) {
			read.Exchange = new(*read.Exchange)
			read.CallTime = first
			retries = append(retries, read)
		} else {
			others = append(others, read)
		}
	}
	return slices.Concat(retries, others)
}

func (c *checker) indexRollouts() {
	c.rolloutIndex = rolloutIndex{
		rolloutReads: c.listRolloutReads(),
		rollouts:     map[string]api.Rollout{}, agentsByHost: map[string]string{},
		applies: map[string][]agentEvent{}, haltEvents: map[string][]agentEvent{},
		completionTimes: map[string]time.Time{}, fileVersions: map[string][]history.ConfigFile{}, halts: c.listHalts(),
	}
	for _, read := range listReplies[api.History](c, "GET /v1/history") {
		for _, event := range read.document.Events {
			if event.Action == "completed" {
				c.completionTimes[event.Rollout] = event.Time
			}
		}
	}
	for _, version := range c.ConfigFiles {
		c.fileVersions[version.Host] = append(c.fileVersions[version.Host], version)
	}
	for _, read := range c.rolloutReads {
		c.rollouts[read.document.ID] = read.document
	}
	for _, process := range c.Processes {
		for _, event := range process.Events {
			c.report.Counts["agent events of kind "+string(event.Event)]++
			c.agentsByHost[event.Host] = process.Name
			switch event.Event {
			case api.EventApplied:
				c.applies[event.Rollout] = append(c.applies[event.Rollout], agentEvent{event, process.Name})
			case api.EventHalted:
				c.haltEvents[event.Halt] = append(c.haltEvents[event.Halt], agentEvent{event, process.Name})
			}
		}
	}
}

func (c *checker) checkRollouts() {
	for id, events := range c.applies {
		if _, isKnown := c.rollouts[id]; !isKnown {
			c.addViolation(history.CheckGate, "the ledger does not know the rollout of %+v", events[0])
		}
	}
	c.checkStarts()
	c.checkApprovals()
	c.checkInterventions()
	stages := c.newStageChecker()
	c.indexPasses()
	for _, pushed := range c.rollouts {
		c.report.Counts["rollouts"]++
		c.report.Counts["rollouts with status "+string(pushed.Status)]++
		c.report.Counts["rollout stages"] += len(pushed.Stages)
		if c.changes[pushed.Change] == nil || c.fleets[pushed.Snapshot] == nil {
			c.addViolation(history.CheckGate, "rollout %s has a change or a snapshot that was never rehearsed", pushed.ID)
			continue
		}
		for _, stage := range pushed.Stages {
			if stage.CatchUp {
				continue // It changes no host's desired config.
			}
			if stage.Direction == api.DirectionForward && !c.hasRequiredPasses(pushed, stage, stage.Snapshot) {
				c.addViolation(history.CheckGate, "stage %d of rollout %s started without a passing verdict for every required scenario", stage.Index, pushed.ID)
			} else if stage.Direction == api.DirectionForward {
				stages.checkRehearsedMix(pushed, stage)
				c.checkFilesAtStage(pushed, stage)
			}
		}
		targets := c.listTargets(pushed)
		c.checkStageBudgets(pushed, targets)
		c.checkFinalConfig(pushed, targets)
	}
	c.checkActiveHosts()
	c.checkFileWrites()
}

func (c *checker) indexPasses() {
	c.hasPassed = map[verdictKey]bool{}
	for _, read := range c.rehearsals {
		for _, saved := range read.document.Verdicts {
			c.hasPassed[verdictKey{read.document.Change, read.document.Snapshot, saved.Scenario}] = saved.Saved && saved.Result == verdict.Pass
		}
	}
}

// hasRequiredPasses reports whether the change of pushed has passed on snapshotID in every scenario of a policy that may have applied to stage.
func (c *checker) hasRequiredPasses(pushed api.Rollout, stage api.RolloutStage, snapshotID string) bool {
	return slices.ContainsFunc(c.listPossiblePolicies(pushed.ID, stage), func(policy spec.Policy) bool {
		return !slices.ContainsFunc(policy.Scenarios, func(required spec.Scenario) bool {
			return !c.hasPassed[verdictKey{pushed.Change, snapshotID, required.Name}]
		})
	})
}

// checkStarts requires that a start names a finished, complete and passing rehearsal, and that it
// passed the gate on a recent recording.
func (c *checker) checkStarts() {
	finalDocuments, requiredCount := map[string]api.Rehearsal{}, len(c.listAlwaysRequiredScenarios())
	for _, read := range c.rehearsals {
		if read.document.Status.IsFinal() {
			finalDocuments[read.document.ID] = read.document
		}
	}
	for _, start := range listReplies[api.Rollout](c, "POST /v1/rollouts") {
		rehearsed := finalDocuments[decodeDocument[api.RolloutRequest](c, start.Request).Rehearsal]
		elapsed := start.ReturnTime.Add(clockTolerance).Sub(rehearsed.SubmittedAt)
		if rehearsed.Status != api.StatusPass || len(rehearsed.Verdicts) < requiredCount || elapsed.Seconds() < rehearsed.ElapsedSeconds {
			c.addViolation(history.CheckGate, "rollout %s started before rehearsal %s had passed every required scenario", start.document.ID, rehearsed.ID)
		} else if c.fleets[start.document.Snapshot] == nil {
			continue // checkRollouts reports that.
		} else if age := start.CallTime.Sub(c.fleets[start.document.Snapshot].Snapshot.EndTime()); age > 2*c.getLimits().MaxSnapshotAge.Standard() {
			c.addViolation(history.CheckGate, "rollout %s started on a recording of age %v", start.document.ID, age)
		}
	}
}

// getLimits returns the policy's limits, which the workload keeps constant but for a few seconds of max_snapshot_age.
func (c *checker) getLimits() spec.Policy { return c.policies[0].document }

// listPossiblePolicies returns the policies that may have been current when a stage was committed:
// after its proposal, which is its start time, and before its first apply.
func (c *checker) listPossiblePolicies(rolloutID string, stage api.RolloutStage) (possible []spec.Policy) {
	var supersededBefore, firstApply time.Time
	for _, event := range c.applies[rolloutID] {
		if event.Stage == stage.Index && (firstApply.IsZero() || event.Time.Before(firstApply)) {
			firstApply = event.Time
		}
	}
	for _, write := range c.policies {
		if write.IsSuccess() && write.ReturnTime.Before(stage.StartedAt.Add(-clockTolerance)) && write.CallTime.After(supersededBefore) {
			supersededBefore = write.CallTime
		}
	}
	for _, write := range c.policies {
		isSuperseded := write.IsDefinite() && write.ReturnTime.Before(supersededBefore)
		if !isSuperseded && (firstApply.IsZero() || write.CallTime.Before(firstApply.Add(clockTolerance))) {
			possible = append(possible, write.document)
		}
	}
	return possible
}

// listTargets returns the service of each host that a rollout targets.
func (c *checker) listTargets(pushed api.Rollout) map[string]string {
	targets := map[string]string{}
	for _, service := range c.fleets[pushed.Snapshot].Snapshot.Services {
		if c.changes[pushed.Change].TargetsService(service.Name) {
			for _, slot := range service.Slots {
				targets[slot.Name] = service.Name
			}
		}
	}
	return targets
}
