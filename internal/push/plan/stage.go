package plan

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kobaltline/twin/internal/push/revision"
)

// ErrOutdated means that a step is no longer the one that was rehearsed.
var ErrOutdated = errors.New("the step is outdated")

// TakeStep takes a step whose mixes have passed on a recording. The step's claim must still exist. A stage starts with those
// of its writes that are unchanged and still fit. After a failure, the first pass only counts as one of the two that the step needs.
func (d *Decision) TakeStep(step *Step, recordingID string, evidence []Rehearsed) error {
	state, rollout := d.state, d.state.rollouts[step.Rollout]
	if state.findCommittedNumber(step) != step.committedNumber {
		return ErrOutdated
	}
	if rollout != nil && rollout.Failure != nil && len(rollout.Failure.Recordings) == 1 {
		d.editRollout(rollout.ID).Failure = &RehearsalFailure{rollout.Failure.Message, []string{rollout.Failure.Recordings[0], recordingID}}
		return nil
	}
	d.Evidence = evidence
	switch step.Kind {
	case StepStart:
		d.NeedsRollback = true
		return errors.Join(d.requireNotHalted(newForwardSource(rollout.ID)), d.startRollout(rollout))
	case StepRevert:
		d.reopenRollout(rollout.ID, rollout.targets)
		return state.checkRevert(rollout.Rollout, rollout.targets)
	case StepCommit:
		d.commitRollout(rollout)
		return d.requireNotHalted(newForwardSource(rollout.ID))
	}
	builder := state.NewUsage().newStageBuilder(rollout)
	for index := range step.Writes {
		if host := state.hosts[step.Writes[index].Host]; host != nil && host.presence.isConnected() {
			if write := state.replanWrite(state.getView(host), step.Rollout, &step.Writes[index]); write != nil {
				builder.tryWrite(write)
			}
		}
	}
	if len(builder.writes) == 0 {
		return ErrOutdated
	}
	d.startStage(builder)
	return nil
}

// RejectStep records that a step has failed its rehearsal on a recording, or cannot be taken. A start and a revert are refused.
// A stage or a commit must then pass on two other recordings, and a second failure halts the rollout.
func (d *Decision) RejectStep(step *Step, recordingID, message string) {
	switch rollout := d.state.rollouts[step.Rollout]; {
	case rollout == nil:
	case rollout.Status != StatusForward:
		d.refuseRequest(rollout, message)
	case rollout.Failure == nil:
		d.editRollout(rollout.ID).Failure = &RehearsalFailure{Message: message, Recordings: []string{recordingID}}
	default:
		halted := d.editRollout(rollout.ID)
		halted.Failure, halted.Reason = nil, "the rehearsal has failed on a second recording: "+message
		d.GateHalts = append(d.GateHalts, Halt{ID: fmt.Sprintf("gate-%.32s-%d", rollout.ID, d.Progress.Number), Rollout: rollout.ID})
	}
}

// StartRollback starts a stage of the writes that need no verdict, if one fits, and reports whether it did. Hosts that are down go first.
func (d *Decision) StartRollback() bool {
	var candidates []*Write
	for _, service := range d.state.listUnsettledServices() {
		for _, write := range service.summary.pending {
			if write.IsReverse {
				candidates = append(candidates, write)
			}
		}
	}
	if len(candidates) == 0 {
		return false
	}
	slices.SortStableFunc(candidates, d.state.compareUrgency)
	usage, yielded := d.state.newRollbackUsage(d.Progress.Clock)
	builder := usage.newStageBuilder(nil)
	if !slices.ContainsFunc(candidates, builder.tryWrite) {
		return false
	}
	builder.tryEqualWrites(candidates)
	d.YieldedStages = yielded
	d.startStage(builder)
	return true
}

func (d *Decision) startStage(builder *stageBuilder) {
	stage := &Stage{
		ID: fmt.Sprintf("%016x", d.Progress.Number), IsReverse: builder.writes[0].IsReverse, Writes: builder.writes, Bake: builder.computeBake(),
		Evidence: d.Evidence, Phase: PhaseApplying, PhaseStart: d.Progress.Clock, StartedAt: d.WallTime,
		Budget: d.state.policy.MaxStageHosts, Indexes: map[string]int{},
	}
	d.Stages, d.Charge = append(d.Stages, stage), &Charge{Stage: stage, ActiveCount: builder.charged}
	for _, name := range slices.Sorted(maps.Keys(builder.chargedByService)) {
		d.Charge.Services = append(d.Charge.Services, ServiceCharge{name, builder.chargedByService[name], d.state.getSummary(d.state.services[name]).size})
	}
	for _, write := range stage.Writes {
		for _, source := range write.Sources {
			if !slices.Contains(d.Sources, source) {
				d.Sources = append(d.Sources, source)
			}
		}
	}
	for _, source := range d.Sources {
		stage.Budget = min(stage.Budget, builder.getLimits(source).Budget)
		if running := d.state.rollouts[source.Rollout]; running != nil && running.Status.isRunning() && (builder.rollout == nil || builder.rollout == running) {
			stage.Indexes[running.ID], d.editRollout(running.ID).StageCount = running.StageCount, running.StageCount+1
		}
	}
	if builder.rollout == nil {
		return
	}
	stage.Rollout = builder.rollout.ID
	rollout := d.editRollout(stage.Rollout)
	rollout.Limits, rollout.MaxBudget, rollout.Failure = builder.limits, max(rollout.MaxBudget, builder.limits.Budget), nil
	rollout.StagedAt = d.WallTime
}

// Judgement is what the health checks say of a forward stage or a catch-up.
type Judgement int

// Judgements.
const (
	// JudgementPending keeps the stage open, also beyond its bake.
	JudgementPending Judgement = iota
	// JudgementPassed lets the rollout take the next step of its plan, and JudgementInconclusive repeats the current one.
	JudgementPassed
	JudgementInconclusive
	// JudgementFailed reverses the rollout, or stops the catch-up.
	JudgementFailed
)

// Health is a judgement, with the hosts that have failed.
type Health struct {
	Judgement   Judgement
	Reason      string
	FailedHosts []string
}

// HasApplied reports whether the host of a stage's write has reported its values.
func (s *State) HasApplied(write *Write) bool {
	host := s.hosts[write.Host]
	return host != nil && host.GetScope() == write.Scope &&
		!slices.ContainsFunc(write.Changes, func(change revision.Change) bool { return host.Observed.GetValue(change.Path) != change.To })
}

// IsSettled reports whether no host of a stage can still hold one of its permits.
func (s *State) IsSettled(stage *Stage) bool {
	for index := range stage.Writes {
		if !s.isSettled(&stage.Writes[index]) {
			return false
		}
	}
	return true
}

// HasPermits reports whether a stage can still permit a write. A halt, a revert or a later committed config may have ended all its assignments.
func (s *State) HasPermits(stage *Stage) bool {
	for index, write := range stage.Writes {
		if !s.isSettled(&stage.Writes[index]) && (s.hosts[write.Host].IsUnreadable || s.replanWrite(s.getView(s.hosts[write.Host]), stage.Rollout, &stage.Writes[index]) != nil) {
			return true
		}
	}
	return false
}

// IsJudged reports whether the health of a stage can still decide anything.
func (s *State) IsJudged(stage *Stage) bool {
	rollout := s.rollouts[stage.Rollout]
	return !stage.IsReverse && !stage.HasFailed && (stage.Rollout == "" || rollout != nil && rollout.Status == StatusForward)
}

// SetPhase moves a stage to a later phase.
func (d *Decision) SetPhase(stage *Stage, phase Phase) {
	next := *stage
	next.Phase, next.PhaseStart = phase, d.Progress.Clock
	d.Stages = append(d.Stages, &next)
}

// JudgeStage acts on the health of a stage, which is ignored unless State.IsJudged is true. It reports whether that changed the stage.
// The stage of a rollout that has left the forward direction keeps its share only for the policy's min_bake.
func (d *Decision) JudgeStage(stage *Stage, health Health) bool {
	isJudged, bake := d.state.IsJudged(stage), stage.Bake
	if !isJudged && stage.Rollout != "" {
		bake = min(bake, d.state.policy.MinBake)
	}
	switch {
	case isJudged && health.Judgement == JudgementFailed:
		d.failStage(stage, health)
		return true
	case isJudged && health.Judgement == JudgementPending || stage.Phase != PhaseBaking || d.Progress.Clock-stage.PhaseStart < bake:
		return false
	case isJudged && health.Judgement == JudgementPassed && stage.Rollout != "":
		d.editRollout(stage.Rollout).PassedStageCount++
	}
	d.ClosedStages = append(d.ClosedStages, stage)
	return true
}

func (d *Decision) failStage(stage *Stage, health Health) {
	failed := *stage
	failed.HasFailed = true
	if d.Stages = append(d.Stages, &failed); stage.Rollout != "" {
		d.reverseRollout(stage.Rollout, "", health.Reason)
		return
	}
	for _, write := range stage.Writes {
		if slices.Contains(health.FailedHosts, write.Host) {
			service := d.editService(write.Service)
			service.Failures = append(slices.Clip(service.Failures), write)
		}
	}
}

// EndRecoveredFailures continues the catch-ups whose failed hosts are healthy with the values that the next hosts would get.
// A host's own overrides do not count. Its presence alone is no evidence, because that can precede the report of other values.
// A rollout that a fix has wholly replaced stays stopped, because the revert of that fix would bring it back.
func (d *Decision) EndRecoveredFailures() {
	for _, service := range d.state.listUnsettledServices() {
		d.releaseFailedSources(service.Name, func(failure *Write, source Source) bool {
			host := d.state.hosts[failure.Host]
			if host == nil || !host.HasRecovered || host.presence != PresenceHealthy || host.service != service {
				return false
			}
			committed := service.Committed.SelectConfig(revision.Scope{Zone: host.Zone})
			isLacking := func(change revision.Change) bool {
				return host.Observed.GetValue(change.Path) != committed.GetValue(change.Path) && service.Committed.Paths.Covers(change.Path)
			}
			return !slices.ContainsFunc(failure.Changes, isLacking) && (source.Rollout == "" || len(listOwnedPaths(committed, source.Rollout)) > 0)
		})
	}
}

// releaseFailedSources removes sources from a service's failures, and then the failures that have none left.
func (d *Decision) releaseFailedSources(name string, isReleased func(failure *Write, source Source) bool) {
	var failures []Write
	isChanged := false
	for _, failure := range d.getService(name).Failures {
		remaining := slices.DeleteFunc(slices.Clone(failure.Sources), func(source Source) bool { return isReleased(&failure, source) })
		if isChanged, failure.Sources = isChanged || len(remaining) < len(failure.Sources), remaining; len(remaining) > 0 {
			failures = append(failures, failure)
		}
	}
	if isChanged {
		d.editService(name).Failures = failures
	}
}
