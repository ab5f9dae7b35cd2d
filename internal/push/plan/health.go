package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/internal/push/revision"
)

// releaseDelay is how long after its bake an undecided stage keeps its share of the limits. It covers the last survey.
const releaseDelay = 3 * time.Second

// Judgement is what the health checks say of a forward stage or a catch-up.
type Judgement int

// Judgements.
const (
	// JudgementPending allows no further step, also beyond the bake.
	JudgementPending Judgement = iota
	// JudgementPassed lets the rollout take the next step of its plan, and JudgementInconclusive repeats the current one.
	JudgementPassed
	JudgementInconclusive
	// JudgementFailed reverses the rollout, or stops the catch-up.
	JudgementFailed
)

// Health is the result of a stage's health checks.
type Health struct {
	Judgement Judgement
	// Reason is the cause of a failure, or what a pending stage waits for.
	Reason string
	// IsStarting delays the bake.
	IsStarting bool
	Checks     []Check
	// FailedHosts and NeedsResume describe the Failure of a catch-up.
	FailedHosts []string
	NeedsResume bool
	// Findings and Measurements replace the rollout's once the next step follows the stage.
	Findings     Findings
	Measurements map[string]Measurement
	// CPUBaselines is added to the rollout's.
	CPUBaselines map[string]CPUBaseline
}

// Check is the worst result of one health check.
type Check struct {
	Name string `json:"name"`
	// Service is empty if the result covers all changed services.
	Service  string     `json:"service,omitempty"`
	Measured spec.Ratio `json:"measured"`
	Allowed  spec.Ratio `json:"allowed"`
}

// Findings is what the judgement of a stage needs of the previous ones.
type Findings struct {
	// IsRepeat is true after an inconclusive stage.
	IsRepeat bool `json:"repeat,omitempty"`
	// Suspects holds the excesses that the next stage may confirm.
	Suspects []Suspect `json:"suspects,omitempty"`
	// ExcessLosses holds the argument of health.Turnover.CountEarlierLosses, by service.
	ExcessLosses map[string]spec.Ratio `json:"excess_losses,omitempty"`
}

// Suspect is a health.Suspect with its surprise. Service is empty for the hosts of all changed services.
type Suspect struct {
	Service  string       `json:"service,omitempty"`
	Check    health.Check `json:"check"`
	Surprise int64        `json:"surprise"`
}

// SetHealth records the leader's judgement of an open stage. A new bake or a new leader starts without one.
func (s *State) SetHealth(stage *Stage, health Health) {
	if obstacle := s.describeRestoredStageObstacle(stage); obstacle != "" {
		health = Health{Reason: obstacle}
	}
	s.healths[stage.ID] = health
}

// HasApplied reports whether the host of a stage's write has reported its values.
func (s *State) HasApplied(write *Write) bool {
	host := s.hosts[write.Host]
	return host != nil && host.Service == write.Service && host.Incarnation != 0 &&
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
// With mustBeWritable, it ignores the hosts that have left or cannot write.
func (s *State) HasPermits(stage *Stage, mustBeWritable bool) bool {
	for index := range stage.Writes {
		write := &stage.Writes[index]
		if s.isSettled(write) || mustBeWritable && !s.isWritable(write) {
			continue
		}
		if host := s.hosts[write.Host]; host.IsUnreadable || s.replanWrite(s.getView(host), stage.Rollout, write) != nil {
			return true
		}
	}
	return false
}

// isWritable reports whether the host of a planned write is still there, and has not failed to apply it.
func (s *State) isWritable(write *Write) bool {
	host := s.hosts[write.Host]
	return host != nil && host.GetScope() == write.Scope && host.presence >= PresenceReconnecting && !host.IsUnreadable && !s.getView(host).hasFailedWrite(write)
}

// IsJudged reports whether the health of a stage can still decide anything.
func (s *State) IsJudged(stage *Stage) bool {
	rollout := s.rollouts[stage.Rollout]
	return !stage.IsReverse && !stage.HasFailed && (stage.Rollout == "" || rollout != nil && rollout.Status == StatusForward)
}

// HasLateWrite reports whether a host has confirmed a stage during its bake.
func (s *State) HasLateWrite(stage *Stage) bool {
	for index := range stage.Writes {
		if !stage.Writes[index].IsApplied && s.HasApplied(&stage.Writes[index]) {
			return true
		}
	}
	return false
}

// SetPhase moves a stage to a later phase, or starts its bake again.
func (d *Decision) SetPhase(stage *Stage, phase Phase) {
	next := *stage
	next.Phase, next.PhaseStart, next.Writes = phase, d.Progress.Clock, slices.Clone(stage.Writes)
	for index := range next.Writes {
		write := &next.Writes[index]
		if d.state.HasApplied(write) {
			write.IsApplied = true
		} else if stage.Phase == PhaseApplying && d.state.isWritable(write) {
			next.IsInterrupted = next.IsInterrupted || d.state.replanWrite(d.state.getView(d.state.hosts[write.Host]), stage.Rollout, write) == nil
		}
	}
	d.Stages = append(d.Stages, &next)
}

// isVoid reports whether an interrupted stage has reached no host, and so has nothing to bake.
func (s *State) isVoid(stage *Stage) bool {
	mayHaveValues := func(write Write) bool {
		host := s.hosts[write.Host]
		// An edit or a reimage can follow a write before its report.
		isChanged := func(change revision.Change) bool { return host.Observed.GetValue(change.Path) != change.From }
		return write.IsApplied || host == nil || host.GetScope() != write.Scope || slices.ContainsFunc(write.Changes, isChanged) || slices.Equal(host.Permitted, write.Changes)
	}
	return stage.Phase == PhaseBaking && stage.IsInterrupted && !s.getFindings(stage).IsRepeat && !slices.ContainsFunc(stage.Writes, mayHaveValues)
}

// JudgeStage acts on the health of a stage, which is ignored unless State.IsJudged is true. It reports whether that changed the stage.
// The stage of a rollout that has left the forward direction keeps its share only for the policy's min_bake.
func (d *Decision) JudgeStage(stage *Stage) bool {
	health, isJudged, bake := d.state.healths[stage.ID], d.state.IsJudged(stage), stage.Bake
	if !isJudged && stage.Rollout != "" {
		bake = min(bake, d.state.policy.MinBake)
	}
	next, overrun := *stage, d.Progress.Clock-stage.PhaseStart-bake
	switch {
	case isJudged && health.Judgement == JudgementFailed:
		next.HasFailed = true
		if d.Stages = append(d.Stages, &next); stage.Rollout == "" {
			d.stopCatchUp(stage, health)
		} else {
			d.reverseRollout(stage.Rollout, "", health.Reason)
			d.Rollouts[stage.Rollout].Checks = health.Checks
		}
		return true
	case d.state.isVoid(stage):
	case stage.Phase != PhaseBaking || overrun < 0:
		return false
	case !isJudged:
	case stage.Rollout == "" && health.Judgement != JudgementPending:
		d.storeCatchUpFindings(stage, health.Findings)
	case stage.IsReleased || health.Judgement == JudgementPending && overrun < releaseDelay:
		return false
	default:
		next.IsReleased, next.YieldedAt = true, cmp.Or(stage.YieldedAt, d.WallTime)
		d.Stages = append(d.Stages, &next)
		return true
	}
	d.ClosedStages = append(d.ClosedStages, stage)
	return true
}

// findLastStage returns the open forward stage of a rollout, or nil.
func (s *State) findLastStage(rolloutID string) *Stage {
	return s.stages[s.lastStageIDs[rolloutID]]
}

// isConcluded reports whether the next step of its rollout may follow an open stage.
func (s *State) isConcluded(stage *Stage) bool {
	judgement := s.healths[stage.ID].Judgement
	return stage.IsReleased && s.IsJudged(stage) && (judgement == JudgementPassed || judgement == JudgementInconclusive)
}

// countPassedStages includes the open stage.
func (s *State) countPassedStages(rollout *rolloutState) int {
	if stage := s.findLastStage(rollout.ID); stage != nil && s.healths[stage.ID].Judgement == JudgementPassed {
		return rollout.PassedStageCount + 1
	}
	return rollout.PassedStageCount
}

// needsEvidence reports whether the last stage of a rollout was inconclusive.
func (s *State) needsEvidence(rollout *rolloutState) bool {
	stage := s.findLastStage(rollout.ID)
	return stage != nil && s.healths[stage.ID].Judgement != JudgementPassed
}

// concludeLastStage closes the stage that step follows. It is judged until then, because hosts can fail during the step's rehearsal.
func (d *Decision) concludeLastStage(rollout *rolloutState, step *Step) error {
	stage := d.state.findLastStage(rollout.ID)
	if stage == nil {
		return nil
	}
	if !d.state.isConcluded(stage) || step.Kind == StepCommit && d.state.needsEvidence(rollout) {
		return ErrOutdated
	}
	health, concluded := d.state.healths[stage.ID], d.editRollout(rollout.ID)
	concluded.PassedStageCount, concluded.Findings, concluded.Checks = d.state.countPassedStages(rollout), health.Findings, health.Checks
	concluded.Measurements, d.ClosedStages = health.Measurements, append(d.ClosedStages, stage)
	return nil
}

// getFindings returns those that precede an open stage.
func (s *State) getFindings(stage *Stage) (findings Findings) {
	if rollout := s.rollouts[stage.Rollout]; rollout != nil {
		return rollout.Findings
	}
	for _, name := range stage.ListServices() {
		stored := s.GetService(name).Findings
		findings.IsRepeat, findings.Suspects = findings.IsRepeat || stored.IsRepeat, append(findings.Suspects, stored.Suspects...)
	}
	return findings
}
