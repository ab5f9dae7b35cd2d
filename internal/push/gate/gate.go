// Package gate orders the steps of the live push, and has their mixes rehearsed. It is a step function for the leader, without I/O or a clock.
//
// Claims wait in one queue, in the order in which they became due, and get budgets in that order. A step's mixes have the writes
// of the earlier stages that conflict with it, and it is taken only after them. It waits for any other conflicting step. So the first step in
// the queue never loses its verdicts to another, and a slow rehearsal delays only the steps that conflict with it. Rollbacks wait in no queue.
package gate

import (
	"slices"
	"time"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/push/plan"
)

const minCheckpointInterval = 200 * time.Millisecond

// Timeouts holds the durations of the gate.
type Timeouts struct {
	// Stage is how long a stage waits for its hosts to confirm, and Permit outlasts every permit.
	Stage, Permit time.Duration
	// Delivery is how long a confirmation, or a delay of the leader, extends Stage.
	Delivery time.Duration
	// Report is how long a start waits for the hosts' values once all have been invited.
	Report time.Duration
	// Pusher is how long a stage keeps its turn while its pusher decides.
	Pusher time.Duration
	// Retry follows the failed rehearsal of a catch-up, and bounds the doubling delay after one without a result. A new recording ends either.
	Retry time.Duration
	// Checkpoint bounds the part of a bake that a leader change repeats. The interval starts at minCheckpointInterval
	// and grows with the term, so a bake ends even if every leader lasts only a second.
	Checkpoint time.Duration
	// Invitation is the interval between the invitations of a host.
	Invitation time.Duration
}

// NewDefaultTimeouts returns the durations of a real cluster.
func NewDefaultTimeouts() Timeouts {
	return Timeouts{
		Stage: 2 * time.Minute, Permit: 4 * time.Second, Delivery: 10 * time.Second, Report: 10 * time.Second, Pusher: 2 * time.Second,
		Retry: time.Minute, Checkpoint: 5 * time.Second, Invitation: time.Second,
	}
}

// Config configures the gate of one leadership term.
type Config struct {
	// ID differs between terms.
	ID       string
	Timeouts Timeouts
	// JudgeStage returns the health of a forward stage or a catch-up, at a reading of plan.Progress.Clock.
	JudgeStage func(stage *plan.Stage, clock time.Duration) plan.Health
	// CallPusher completes input with the settings of a rollout's pusher, and returns a valid decision or ErrPusherPending. It must not block.
	CallPusher func(rollout *plan.Rollout, input *controller.PusherInput) (*controller.Decision, error)
}

// Output is the work that follows from one Step.
type Output struct {
	// Decision is nil, or must be proposed and then answered with FinishProposal.
	Decision *plan.Decision
	// WaitTime is how long the step of Decision has been due, and TurnTime the part since its last rehearsal began. Both are 0 without a step.
	WaitTime, TurnTime time.Duration
	// Each of Rehearsals must be answered with FinishRehearsal, unless a later Output lists its ID in Canceled.
	Rehearsals  []Rehearsal
	Canceled    []uint64
	Invitations []plan.Invitation
}

// Outcome is the ledger's answer to a decision.
type Outcome int

// Outcomes.
const (
	OutcomeCommitted Outcome = iota
	// OutcomeRefused also stands for an unknown outcome: a decision that commits late does so before the next one, or never.
	OutcomeRefused
	// OutcomeNeedsVerdicts follows a change of the required scenarios.
	OutcomeNeedsVerdicts
)

// Gate plans the decisions of one leader. It is not safe for concurrent use.
type Gate struct {
	config Config
	// state is that of the current Step. No other exported method may read it, because its owner modifies it between steps.
	state  *plan.State
	output Output

	// isLeader is true once the ledger has named this gate. clock is then the local time plus clockOffset.
	isLeader, isDeposed           bool
	clock, clockOffset, electedAt time.Duration
	// invitedAt is the time of the last invitations, and invitedNumber the plan.Progress.Number that they followed.
	invitedAt     time.Duration
	invitedNumber uint64
	reports       reportWindow
	// describedAt is the last time at which the rollouts' statuses were compared with the stored ones, and checkedAt that of their checks.
	describedAt, checkedAt time.Duration
	wallTime               time.Time
	// sealedAt holds the time at which this gate first saw each sealed stage.
	sealedAt map[string]time.Duration
	delivery deliveryState

	// followedRecording is the last one whose names of zones the records had.
	followedRecording string
	// isLoadingRecording is the argument of SetLoadingRecording.
	isLoadingRecording bool

	queue           []*entry
	lastRehearsalID uint64
	// lastRollbackID is that of the latest reverse stage that recordRollbacks has seen.
	lastRollbackID string
	// wasOutOfOrder holds the services whose last turn was out of order.
	wasOutOfOrder map[string]bool
	// isProposing is true until FinishProposal. proposed is the entry that the decision ends, if any, and proposesStage true if it starts its stage.
	isProposing, proposesStage bool
	proposed                   *entry
	// maxWriteCount bounds the next stage after an oversized one. It is otherwise 0. proposesWrites is true for any stage, also a rollback.
	maxWriteCount  int
	proposesWrites bool
}

// New returns a gate that has yet to claim the leadership.
func New(config Config) *Gate { return &Gate{config: config, wasOutOfOrder: map[string]bool{}} }

// IsDeposed reports whether a later leader had taken over at the last Step. The gate then plans nothing.
func (g *Gate) IsDeposed() bool { return g.isDeposed }

// SetLoadingRecording says whether the ledger has a newer recording than the state of the next Step. A pass then waits for that recording.
func (g *Gate) SetLoadingRecording(isLoading bool) { g.isLoadingRecording = isLoading }

// Step plans from state, at a reading of a monotonic clock that is taken after state was read. Call it after every input, and a few times a second.
func (g *Gate) Step(state *plan.State, now time.Duration, wallTime time.Time) Output {
	g.state, g.wallTime, g.output = state, wallTime, Output{}
	state.LimitStageWrites(g.maxWriteCount)
	if progress := state.GetProgress(); !g.isLeader && progress.Leader == g.config.ID {
		g.isLeader, g.clockOffset, g.electedAt = true, progress.Clock-now, progress.Clock
	}
	g.clock, g.isDeposed = now+g.clockOffset, g.isLeader && state.GetProgress().Leader != g.config.ID
	if g.isDeposed {
		return g.output
	}
	if g.isLeader {
		g.observeDelivery()
		g.inviteHosts()
	}
	if !g.isProposing {
		g.output.Decision = g.planDecision()
		g.isProposing = g.output.Decision != nil
		g.proposesWrites = g.isProposing && g.output.Decision.Charge != nil
	}
	return g.output
}

// GetClock returns plan.Progress.Clock at a reading of Step's clock. isLeader is false until the ledger has named this gate.
func (g *Gate) GetClock(now time.Duration) (clock time.Duration, isLeader bool) {
	return now + g.clockOffset, g.isLeader
}

// FinishProposal ends the last Output.Decision. The state of the next Step must be read afterwards.
func (g *Gate) FinishProposal(outcome Outcome) {
	if g.proposesWrites && outcome == OutcomeCommitted {
		g.maxWriteCount = 0
	}
	if g.proposed != nil && outcome == OutcomeCommitted {
		if g.removeEntry(g.proposed); g.proposesStage {
			g.proposed.rehearsal.hasStartedStage = true
		}
	} else if g.proposed != nil && outcome == OutcomeNeedsVerdicts {
		g.proposed.rehearsal = nil
	}
	g.isProposing, g.proposesStage, g.proposed = false, false, nil
}

func (g *Gate) beginDecision() *plan.Decision {
	decision := g.state.BeginDecision(g.wallTime)
	if decision.Progress.Leader = g.config.ID; g.isLeader {
		decision.Progress.Clock = g.clock
	}
	return decision
}

// planDecision returns the most urgent decision, or nil. Rollbacks precede the queue, so they get every share that becomes free.
func (g *Gate) planDecision() *plan.Decision {
	decision := g.beginDecision()
	if !g.isLeader {
		return decision
	}
	// No host may lose the values of a renamed zone.
	if id := g.state.GetRecordingID(); id != g.followedRecording {
		if decision.FollowZones(); !decision.IsEmpty() {
			return decision
		}
		g.followedRecording = id
	}
	stages := g.state.ListStages()
	if g.recordRollbacks(stages); slices.ContainsFunc(stages, decision.RepeatRestoredStage) {
		return decision
	}
	if g.advanceStages(decision, stages); !decision.IsEmpty() || decision.StartRollback(g.listProtectedSteps()) {
		return decision
	}
	decision.FinishReverts()
	if decision.EndRecoveredFailures(); !decision.IsEmpty() {
		return decision
	}
	if decided := g.advanceQueue(); decided != nil {
		return decided
	}
	interval := min(max((g.clock-g.electedAt)/8, minCheckpointInterval), g.config.Timeouts.Checkpoint)
	if hasNewStatus := g.describeRollouts(decision, interval); hasNewStatus || len(stages) > 0 && g.clock-g.state.GetProgress().Clock >= interval {
		return decision
	}
	return nil
}

// advanceStages judges the stages, and starts the bake of each once no host can apply it any more, and its hosts have started.
func (g *Gate) advanceStages(decision *plan.Decision, stages []*plan.Stage) {
	timeouts, sealedAt := g.config.Timeouts, map[string]time.Duration{}
	for _, stage := range stages {
		var health plan.Health
		isJudged := g.state.IsJudged(stage)
		if isJudged {
			health = g.config.JudgeStage(stage, g.clock)
		}
		// A late confirmation restarts the bake, so that every host gets all of it.
		if g.state.SetHealth(stage, health); isJudged && stage.Phase == plan.PhaseBaking && g.state.HasLateWrite(stage) {
			decision.SetPhase(stage, plan.PhaseBaking)
			continue
		}
		if decision.JudgeStage(stage) || stage.Phase == plan.PhaseBaking {
			continue
		}
		if stage.Phase == plan.PhaseSealed {
			if sealedAt[stage.ID] = g.clock; g.sealedAt[stage.ID] != 0 {
				sealedAt[stage.ID] = g.sealedAt[stage.ID]
			}
		}
		switch age := g.clock - stage.PhaseStart; {
		case g.state.IsSettled(stage) || stage.Phase == plan.PhaseSealed && g.clock-sealedAt[stage.ID] >= timeouts.Permit:
			if !health.IsStarting {
				decision.SetPhase(stage, plan.PhaseBaking)
			}
		case stage.Phase == plan.PhaseApplying && (g.hasTimedOut(stage) || stage.HasFailed || !g.state.HasPermits(stage, age >= timeouts.Permit)):
			decision.SetPhase(stage, plan.PhaseSealed)
		}
	}
	g.sealedAt = sealedAt
}
