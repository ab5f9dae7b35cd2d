package plan

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// ErrOutdated means that a step is no longer the one that was rehearsed.
var ErrOutdated = errors.New("the step is outdated")

// TakeStep takes a step whose mixes have passed on a recording. The step's claim must still exist. A stage starts with all
// of its writes or not at all. After a failure, the first pass only counts as one of the two that the step needs.
func (d *Decision) TakeStep(step *Step, recordingID string, evidence []Rehearsed) error {
	state, rollout := d.state, d.state.rollouts[step.Rollout]
	if state.findCommittedNumber(step) != step.committedNumber {
		return ErrOutdated
	}
	if rollout != nil && rollout.Failure != nil && len(rollout.Failure.Recordings) == 1 {
		d.editRollout(rollout.ID).Failure = &RehearsalFailure{rollout.Failure.Message, []string{rollout.Failure.Recordings[0], recordingID}}
		return nil
	}
	if step.Kind == StepStage || step.Kind == StepCommit {
		if err := d.concludeLastStage(rollout, step); err != nil {
			return err
		}
	}
	d.Evidence = evidence
	switch step.Kind {
	case StepStart:
		d.NeedsRollback = true
		return errors.Join(d.requireNotHalted(newForwardSource(rollout.ID)), d.startRollout(rollout))
	case StepRevert:
		if d.reopenRollout(rollout.ID, rollout.targets); !state.hasLaterStage(step) {
			d.Rollouts[rollout.ID].RehearsedRevertNumber = d.Progress.Number
		}
		return state.checkRevert(rollout.Rollout, rollout.targets)
	case StepCommit:
		d.commitRollout(rollout)
		return d.requireNotHalted(newForwardSource(rollout.ID))
	}
	builder := state.replanStage(step, d.Progress.Clock)
	if len(builder.writes) < len(step.Writes) {
		return ErrOutdated
	}
	if rollout != nil && rollout.Incident != nil {
		d.beginIncidentStage(rollout, step)
	}
	if d.startStage(builder); rollout != nil {
		d.Rollouts[rollout.ID].PusherState = step.PusherState
	}
	return nil
}

// hasLaterStage reports whether an open stage in a service of step has started since its planning, so that its mixes may lack those writes.
func (s *State) hasLaterStage(step *Step) bool {
	return slices.ContainsFunc(s.ListStages(), func(stage *Stage) bool {
		return stage.ID > FormatStageID(step.plannedNumber) && intersectSorted(stage.ListServices(), step.Footprint.Services)
	})
}

// replanStage returns those of a step's writes that are unchanged and still fit, or none if all their hosts are disconnected.
// A disconnected host keeps its write and its share, because it may return while the stage has permits.
func (s *State) replanStage(step *Step, clock time.Duration) *stageBuilder {
	rollout, usage := s.rollouts[step.Rollout], s.NewUsage()
	if rollout != nil && rollout.Incident != nil {
		usage = s.NewIncidentUsage(clock)
	}
	builder, hasConnectedHost := usage.newStageBuilder(rollout), false
	for index := range step.Writes {
		write, host := &step.Writes[index], s.hosts[step.Writes[index].Host]
		if host != nil && s.replanWrite(s.getView(host), step.Rollout, write) != nil && builder.tryWrite(write) {
			hasConnectedHost = hasConnectedHost || host.presence.isConnected()
		}
	}
	if !hasConnectedHost {
		builder.writes = nil
	}
	return builder
}

// ReduceStep returns a stage or a catch-up without the writes that have changed or no longer fit, and with at most maxWriteCount.
// It returns nil if that leaves all writes or none.
func (s *State) ReduceStep(step *Step, maxWriteCount int, clock time.Duration) *Step {
	writes := s.replanStage(step, clock).writes
	if len(writes) == 0 || len(writes) == len(step.Writes) {
		return nil
	}
	reduced := *step
	reduced.Writes = writes[:min(len(writes), maxWriteCount)]
	reduced.Footprint = s.computeFootprint(&reduced)
	return &reduced
}

// RejectStep records that a step has failed its rehearsal on a recording, or cannot be taken. A start and a revert are refused.
// A stage or a commit must then pass on two other recordings, and a second or a final failure halts the rollout.
func (d *Decision) RejectStep(step *Step, recordingID, message string, isFinal bool) {
	switch rollout := d.state.rollouts[step.Rollout]; {
	case rollout == nil:
	case rollout.Status != StatusForward:
		d.refuseRequest(rollout, message)
	case rollout.Failure == nil && !isFinal:
		d.editRollout(rollout.ID).Failure = &RehearsalFailure{Message: message, Recordings: []string{recordingID}}
	default:
		if !isFinal {
			message = "has failed on a second recording: " + message
		} else {
			message = "cannot be rehearsed: " + message
		}
		halted, cause := d.editRollout(rollout.ID), fmt.Sprintf("stage %d %s", rollout.StageCount, message)
		halted.Failure, halted.WaitingFor = nil, WaitingForOperator+cause
		d.GateHalts = append(d.GateHalts, Halt{ID: fmt.Sprintf("gate-%.32s-%d", rollout.ID, d.Progress.Number), Rollout: rollout.ID, Cause: cause})
	}
}

// StartRollback starts a stage of the writes that need no verdict, if one fits, and reports whether it did. Hosts that are down go first.
// It omits the writes that can affect one of protectedSteps.
func (d *Decision) StartRollback(protectedSteps []*Step) bool {
	// The services take turns, because each can spare only some of its hosts in every stage.
	var rounds [][]*Write
	for _, service := range d.state.listUnsettledServices() {
		roundIndex := 0
		for _, write := range service.summary.pending {
			isAffected := func(step *Step) bool {
				return d.state.ComputeStageFootprint(&Stage{Writes: []Write{*write}}).CanAffect(step.Footprint)
			}
			if !write.IsReverse || slices.ContainsFunc(protectedSteps, isAffected) {
				continue
			}
			if roundIndex == len(rounds) {
				rounds = append(rounds, nil)
			}
			rounds[roundIndex] = append(rounds[roundIndex], write)
			roundIndex++
		}
	}
	candidates := slices.Concat(rounds...)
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
	isRolledBack := map[string]bool{}
	for _, write := range builder.writes {
		isRolledBack[write.Host] = true
	}
	for _, stage := range d.state.ListStages() {
		isPreempted := slices.ContainsFunc(stage.Writes, func(write Write) bool { return isRolledBack[write.Host] })
		if isPreempted && !slices.Contains(yielded, stage) {
			yielded = append(yielded, stage)
		}
	}
	for _, stage := range yielded {
		d.yieldShare(stage)
	}
	d.startStage(builder)
	return true
}

// yieldShare frees the ledger's charge of a stage, whose bake goes on.
func (d *Decision) yieldShare(stage *Stage) {
	if stage.YieldedAt.IsZero() && !stage.IsReleased {
		next := *stage
		next.YieldedAt = d.WallTime
		d.Stages = append(d.Stages, &next)
	}
}

// FormatStageID returns the ID of the stage that the decision with the given number starts. IDs sort as their numbers do.
func FormatStageID(number uint64) string { return fmt.Sprintf("%016x", number) }

func (d *Decision) startStage(builder *stageBuilder) {
	stage := &Stage{
		ID: FormatStageID(d.Progress.Number), IsReverse: builder.writes[0].IsReverse, Writes: builder.writes, Bake: builder.computeBake(),
		Evidence: d.Evidence, Phase: PhaseApplying, StartClock: d.Progress.Clock, PhaseStart: d.Progress.Clock, StartedAt: d.WallTime,
		Budget: d.state.policy.MaxStageHosts, Indexes: map[string]int{}, RestoreCount: d.state.restoreCount,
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
			d.Rollouts[running.ID].WaitingFor = ""
		}
	}
	if builder.rollout == nil {
		return
	}
	stage.Rollout = builder.rollout.ID
	rollout := d.editRollout(stage.Rollout)
	rollout.Limits, rollout.MaxBudget, rollout.Failure = builder.limits, max(rollout.MaxBudget, builder.limits.Budget), nil
	rollout.TargetHostCount = d.state.countTargetHosts(builder.rollout)
	rollout.StagedAt, rollout.FirstStagePosition = d.WallTime, cmp.Or(rollout.FirstStagePosition, d.state.position)
}
