package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/push/health"
)

const (
	// stageTimeout is how long a stage waits for connected hosts to confirm it. After that its
	// bake starts without them, and they are listed again in the next stage.
	stageTimeout controller.Millis = 2 * 60 * 1000
	// permitTimeout outlasts every permit.
	permitTimeout = controller.Millis((PermitLifetime + time.Second) / time.Millisecond)
	// reconnectTimeout is how long a rollout waits for disconnected hosts before it decides without them.
	// It covers the restart of an agent and the loss of a relay.
	reconnectTimeout controller.Millis = 10 * 1000
	// lostHostTimeout is how long a catch-up with no host left to update waits for its last stage to pass.
	lostHostTimeout controller.Millis = 60 * 60 * 1000
)

// WaitingForOperator precedes, in Rollout.WaitingFor, the cause of a halt by the gate.
const WaitingForOperator = "an operator: "

// Planner turns the observations of one rollout into proposals. Stage health decides whether the rollout
// may go on, and the pusher only when and where.
type Planner struct {
	pusher     controller.Pusher
	checkpoint Checkpoint
	tracker    hostTracker
	surveys    surveyor

	wasReversing, wasEnded bool
	// permittedAt is the last time at which a host may have obtained a permit.
	permittedAt controller.Millis
	// reconnectWait is the time spent on a decision that returning hosts could change, and
	// isAwaitingHosts is true if the current step added to it.
	reconnectWait   controller.Millis
	isAwaitingHosts bool
	// hasFailedHost is true if a host of Checkpoint.Failure is connected, and still fails or has another value.
	hasFailedHost bool
	// decided is the pusher's last decision until the ledger accepts it, or nil.
	decided *pusherDecision
}

// NewPlanner returns a planner that continues from r's checkpoint. The decisions of pusher
// must satisfy the controller contract. Only forward stages call it.
func NewPlanner(pusher controller.Pusher, r *Rollout) *Planner {
	return &Planner{
		pusher: pusher, checkpoint: r.Checkpoint, wasReversing: r.IsReversing, wasEnded: r.HasEnded(), permittedAt: r.Checkpoint.Now,
	}
}

// PlanStep advances the rollout's clock by elapsed, which the caller measures with a
// monotonic clock after it has made the observation, and returns the next proposal.
func (p *Planner) PlanStep(elapsed controller.Millis, observation *Observation) Proposal {
	r, hosts := observation.Rollout, p.observeHosts(elapsed, observation)
	var result assessment
	result.Decision = health.DecisionPass
	isJudged := !r.IsReversing && r.ForwardStageCount > 0 && (!r.HasEnded() || r.IsCatchingUp && p.checkpoint.IsStageOpen)
	if isJudged && hosts.Limits != nil {
		result = p.assessStage(hosts)
		if r.HasEnded() {
			p.trackCatchUpFailure(hosts, &result)
		}
	}
	proposal := Proposal{
		Rollout: r.ID, Action: ActionWait, ExpectedStage: r.CountStages(), ExpectedRevision: r.Revision, Checkpoint: p.checkpoint,
	}
	switch {
	case r.HasEnded() && !r.IsCatchingUp:
		isBaking := r.KeepsShare && p.checkpoint.Now-p.checkpoint.AppliedAt < int64(hosts.Policy.MinBake)
		if p.havePermitsExpired() && (!isBaking || hosts.isBlockingRollback()) {
			proposal.Action = ActionFinish
		}
	case hosts.IsHalted:
		if strings.HasPrefix(r.WaitingFor, WaitingForOperator) {
			proposal.WaitingFor = r.WaitingFor
		}
	case len(r.Services) == 0 && len(r.Keys) == 0: // A controller upgrade changes no host.
		proposal.Action, proposal.Recording = ActionFinish, hosts.Recording.ID
	case r.IsReversing:
		p.planReverse(hosts, &proposal)
	case hosts.Limits == nil:
		if hosts.LimitsError != nil {
			proposal.WaitingFor = fmt.Sprintf("the rehearsed limits: %v", hosts.LimitsError)
		}
	default:
		p.planForward(hosts, &result, &proposal)
	}
	if proposal.Action == ActionStage && len(proposal.Departed) > len(hosts.departed) && !p.havePermitsExpired() {
		proposal = p.ConvertToWait(r, proposal, "the permits of unconfirmed hosts, which no longer fit the budget")
	}
	if proposal.Action == ActionWait && p.isStageIdle(hosts) {
		proposal.Action = ActionRelease
	}
	if proposal.Action == ActionStage || proposal.Action == ActionFinish {
		proposal.Checkpoint.IsStageOpen = proposal.Action == ActionStage
		proposal.Checkpoint.Absences, proposal.Checkpoint.LifecycleClock = nil, hosts.Lifecycles.Clock
		if !r.HasEnded() {
			proposal.Checkpoint.CPUCosts = hosts.addCPUCosts(result.watched, result.evidence)
			proposal.Checkpoint.StartupTimes = hosts.addStartupTimes(result.watched, result.evidence)
		}
	}
	if proposal.Action == ActionStage && !r.IsReversing {
		proposal.Checkpoint.Absences = &Absences{Excess: result.excessLosses}
	}
	return proposal
}

// ConvertToWait returns the proposal that records why refused had no effect. It keeps the
// pusher's state from before the refused decision.
func (p *Planner) ConvertToWait(r *Rollout, refused Proposal, waitingFor string) Proposal {
	wait := Proposal{
		Rollout: refused.Rollout, Action: ActionWait, ExpectedStage: refused.ExpectedStage, ExpectedRevision: refused.ExpectedRevision,
		Checkpoint: p.checkpoint, WaitingFor: waitingFor,
	}
	// A further stage is proposed only after the bake.
	if refused.Action == ActionStage && len(r.Charged) > 0 && p.havePermitsExpired() {
		wait.Action = ActionRelease
	}
	return wait
}

// observeHosts advances the clock, and restarts the bake while hosts apply the stage.
func (p *Planner) observeHosts(elapsed controller.Millis, observation *Observation) *hostInventory {
	r, now := observation.Rollout, p.checkpoint.Now+elapsed
	if p.checkpoint.StageCount != r.CountStages() || p.wasReversing != r.IsReversing {
		p.checkpoint = r.Checkpoint
		p.checkpoint.StageCount, p.checkpoint.ConfirmedCount = r.CountStages(), 0
		p.checkpoint.StageStartedAt, p.checkpoint.AppliedAt = now, now
		p.surveys, p.decided, p.permittedAt = surveyor{lastSentAt: now}, nil, now
	}
	if p.wasEnded != r.HasEnded() {
		p.permittedAt = now
	}
	checkpoint := &p.checkpoint
	checkpoint.Now, checkpoint.IsStageOpen, checkpoint.CPUCosts = now, r.Checkpoint.IsStageOpen, r.Checkpoint.CPUCosts
	checkpoint.StartupTimes = r.Checkpoint.StartupTimes
	checkpoint.LifecycleClock = cmp.Or(checkpoint.LifecycleClock, observation.Lifecycles.Clock)
	if !checkpoint.IsStageOpen {
		checkpoint.Failure = CatchUpFailure{}
	}
	p.wasReversing, p.wasEnded = r.IsReversing, r.HasEnded()
	p.reconnectWait += elapsed
	if !p.isAwaitingHosts {
		p.reconnectWait = 0
	}
	p.isAwaitingHosts = false

	hosts := p.tracker.buildInventory(observation, p.havePermitsExpired())
	if hosts.inFlightCount > 0 {
		p.permittedAt = now
	}
	if now-checkpoint.StageStartedAt >= stageTimeout {
		hosts.inFlightCount = 0
	}
	// A late confirmation restarts the bake, so that every host gets all of it. A departure does not.
	if hosts.inFlightCount > 0 || hosts.confirmedCount > checkpoint.ConfirmedCount || hosts.hasStartingHost(now-checkpoint.StageStartedAt) {
		checkpoint.AppliedAt, checkpoint.ConfirmedCount = now, max(checkpoint.ConfirmedCount, hosts.confirmedCount)
	}
	return hosts
}

func (p *Planner) havePermitsExpired() bool { return p.checkpoint.Now-p.permittedAt >= permitTimeout }

func (p *Planner) isBakeOver(hosts *hostInventory) bool {
	return hosts.inFlightCount == 0 && p.checkpoint.Now-p.checkpoint.AppliedAt >= int64(hosts.Rollout.GetCurrentBake(hosts.Policy))
}

// isStageIdle reports whether the current stage only keeps other rollouts from the shared budgets.
// It delays a rollback no longer than a reverse stage would, and not at all while it is halted.
func (p *Planner) isStageIdle(hosts *hostInventory) bool {
	r, stageAge := hosts.Rollout, p.checkpoint.Now-p.checkpoint.AppliedAt
	if len(r.Charged) == 0 || !p.havePermitsExpired() {
		return false
	}
	mayYield := hosts.IsHalted || stageAge >= int64(maxReverseBake)
	return stageAge >= int64(r.GetCurrentBake(hosts.Policy))+surveyTimeout || mayYield && hosts.isBlockingRollback()
}

// awaitHosts reports whether a decision must still wait for hosts to reconnect.
func (p *Planner) awaitHosts() bool {
	p.isAwaitingHosts = true
	return p.reconnectWait < reconnectTimeout
}

func (p *Planner) planReverse(hosts *hostInventory, proposal *Proposal) {
	hasWork := hosts.requiredCount+hosts.stoppedCount > 0
	switch {
	case hosts.inFlightCount > 0:
	case !hasWork:
		p.planFinish(hosts, proposal)
	case hosts.Rollout.ReverseStageCount == 0 || p.isBakeOver(hosts):
		selectWithoutPusher(hosts, proposal)
	}
}

func (p *Planner) planForward(hosts *hostInventory, result *assessment, proposal *Proposal) {
	r, hasWork := hosts.Rollout, hosts.requiredCount+hosts.stoppedCount > 0
	if result.Decision == health.DecisionRepeat && !result.isProven && !r.HasEnded() && !p.checkpoint.IsRepeat && result.stage.Elapsed < 2*result.stage.Bake {
		hasWork = hasWork || hosts.canRepeatStageOnNewHosts(p.checkpoint.ConfirmedCount)
	}
	if result.Decision == health.DecisionRepeat && result.Cause != health.CheckEvidence && !p.checkpoint.IsRepeat {
		// New hosts can confirm an excess as well.
		hasWork = hasWork || slices.ContainsFunc(hosts.services, func(service *serviceInventory) bool { return len(service.candidates) > 0 })
	}
	// If no host is left for a repeated stage, the same hosts get a second bake instead.
	isUnproven := result.Decision == health.DecisionRepeat && !hasWork && !result.isProven && !r.HasEnded()
	if isUnproven && result.stage.Elapsed >= 2*result.stage.Bake {
		result.Decision = health.DecisionReverse
	}
	dependsOnContact := result.Cause == health.CheckEvidence && hosts.stoppedCount == 0 || result.Cause == health.CheckLostHosts
	isFailureKept := hosts.hasBehindHost || p.hasFailedHost || int64(result.stage.Elapsed) < lostHostTimeout
	switch {
	case result.Decision == health.DecisionBake:
	case len(hosts.Agents.ByName) == 0:
		proposal.WaitingFor = "the agents: no host is connected"
	case result.Decision == health.DecisionPause:
		proposal.WaitingFor = "confirmation or recovery: " + result.reason
	case result.Decision != health.DecisionPass && dependsOnContact && hosts.hasOutdatedStageHost:
		proposal.WaitingFor = hosts.describeOutdatedAgents()
	case result.Decision != health.DecisionPass && dependsOnContact && p.awaitHosts():
		proposal.WaitingFor = "health reports: " + result.reason
	case result.Decision == health.DecisionReverse && r.Pusher.AutoRollback && !r.HasEnded():
		proposal.Action, proposal.Reason = ActionReverse, result.reason
	case result.Decision == health.DecisionReverse && (hasWork || !r.HasEnded() || p.checkpoint.Failure.Reason != "" && isFailureKept):
		proposal.WaitingFor = r.describeRecovery(result.reason)
	case result.unmonitoredService != "" && (result.Decision == health.DecisionPass || result.isProven) && (hasWork || !r.HasEnded()):
		proposal.WaitingFor = hosts.Signals.describeMissingSamples(result.unmonitoredService)
	case hasWork:
		proposal.Checkpoint.Suspects = result.suspects
		p.planForwardStage(hosts, result.Decision == health.DecisionRepeat, proposal)
	case isUnproven || r.HasEnded() && result.Decision != health.DecisionPass && int64(result.stage.Elapsed) < lostHostTimeout:
		proposal.WaitingFor = "health reports: " + result.reason
	case r.HasEnded():
		p.planFinish(hosts, proposal)
	default:
		p.planCompletion(hosts, result, proposal)
	}
}

// planCompletion follows the last required stage. A service in which no host has survived the value first gets one further stage.
func (p *Planner) planCompletion(hosts *hostInventory, result *assessment, proposal *Proposal) {
	switch hasCandidate, failingService := result.markSuspects(); {
	case hasCandidate && !p.checkpoint.IsRepeat:
		proposal.Checkpoint.Suspects = result.suspects
		p.planForwardStage(hosts, true, proposal)
	case failingService != "":
		proposal.WaitingFor = fmt.Sprintf("confirmation or recovery: all updated hosts of service %q fail; "+
			"revert the rollout, or if the value is not the cause, repair them or stop their agents", failingService)
	default:
		p.planFinish(hosts, proposal)
	}
}

func (p *Planner) planForwardStage(hosts *hostInventory, isRepeat bool, proposal *Proposal) {
	if hosts.Rollout.HasEnded() {
		if id := findMergingRollout(hosts.Rollout, hosts.Open); id != "" {
			proposal.Checkpoint, proposal.WaitingFor = p.checkpoint, fmt.Sprintf("the catch-up of rollout %s, which includes this rollout's values", id)
			return
		}
		hosts.restrictToFailedHosts()
	}
	proposal.Checkpoint.IsRepeat = isRepeat
	if isRepeat {
		proposal.Checkpoint.RepeatCount++
	}
	if hosts.Rollout.HasEnded() || hosts.requiredCount == 0 {
		selectWithoutPusher(hosts, proposal)
	} else {
		p.selectWithPusher(hosts, proposal)
	}
	// A failure that is still set lasts until its retried hosts pass.
	proposal.Checkpoint.Failure = proposal.Checkpoint.Failure.selectRetriedHosts(proposal.Hosts)
	if proposal.Action == ActionWait {
		proposal.Checkpoint = p.checkpoint
	}
}

// planFinish ends a rollout or a catch-up that has no host left to list. Disconnected hosts catch up when they return.
func (p *Planner) planFinish(hosts *hostInventory, proposal *Proposal) {
	r := hosts.Rollout
	hasNoStage, isCompleting := r.CountStages() == 0 && !r.IsReversing, !r.IsReversing && !r.HasEnded()
	for _, record := range hosts.unconfirmed {
		hosts.missing.addHost(record.Name, "")
	}
	switch {
	case isCompleting && r.StageFailure != nil && hosts.missing.count > 0:
		proposal.WaitingFor = fmt.Sprintf("the hosts of stage %d, which must pass its rehearsal: %s", r.CountStages(), r.StageFailure.Message)
	case isCompleting && r.RecheckRevision != 0:
		proposal.WaitingFor = "the rehearsal of the current mix, which is due after a revert or a failed rehearsal"
	case hosts.outdated.count > 0 && !r.HasEnded():
		proposal.WaitingFor = hosts.describeOutdatedAgents()
	case hasNoStage && hosts.broken.count > 0:
		proposal.WaitingFor = fmt.Sprintf("a usable config file on %v", hosts.broken)
	case isCompleting && hosts.blocked.count > 0 && (hasNoStage || p.awaitHosts()):
		proposal.WaitingFor = hosts.describeBlockedHosts()
	case r.IsReversing && !r.HasEnded() && hosts.blocked.count > 0:
		proposal.WaitingFor = fmt.Sprintf("the revert of another rollout, or its catch-up, to reach %v, which would otherwise get an unrehearsed config; "+
			"if that rollout is halted or has failed, resume it, or push the key with --supersede", hosts.blocked)
	case len(hosts.unconfirmed) > 0 || hosts.missing.count > 0 && !r.HasEnded() && (hasNoStage || len(hosts.Agents.ByName) == 0 || p.awaitHosts()):
		proposal.WaitingFor = fmt.Sprintf("the agent on %v", hosts.missing)
	case hasNoStage:
		proposal.WaitingFor = "a target host: the latest recording has none, and none is connected"
	default:
		proposal.Action, proposal.Departed, proposal.Recording = ActionFinish, hosts.departed, hosts.Recording.ID
		if isCompleting {
			proposal.Hosts = hosts.listLackingHosts()
		}
	}
}

func (c *hostInventory) describeBlockedHosts() string {
	return fmt.Sprintf("the catch-up of %v with earlier rollouts; resume or revert any of those that is halted or has failed, or let its fix complete", c.blocked)
}
