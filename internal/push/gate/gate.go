// Package gate orders the steps of the live push, and has their mixes rehearsed. It is a step function for the leader, without I/O or a clock.
//
// Claims wait in one queue, in the order in which they became due, and get budgets in that order. A step is rehearsed once no earlier
// step conflicts with it, and no conflicting step is taken during its rehearsal. So steps never void each other's verdicts,
// and a slow rehearsal delays only the steps that conflict with it. Rollbacks wait in no queue.
package gate

import (
	"time"

	"github.com/kobaltline/twin/internal/push/plan"
)

// Timeouts holds the durations of the gate.
type Timeouts struct {
	// Stage is how long a stage waits for its hosts to confirm, and Permit outlasts every permit.
	Stage, Permit time.Duration
	// Report is how long a start waits for the hosts' values.
	Report time.Duration
	// Reconnect is how long a new leader waits for the agents before it counts any as absent.
	Reconnect time.Duration
	// Retry follows a rehearsal without a result, and the failed rehearsal of a catch-up. A new recording ends it.
	Retry time.Duration
	// Checkpoint bounds the part of a bake that a leader change repeats.
	Checkpoint time.Duration
	// Invitation is the interval between the invitations of a host.
	Invitation time.Duration
}

// NewDefaultTimeouts returns the durations of a real cluster.
func NewDefaultTimeouts() Timeouts {
	return Timeouts{
		Stage: 2 * time.Minute, Permit: 4 * time.Second, Report: 10 * time.Second, Reconnect: 10 * time.Second,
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
}

// Output is the work that follows from one Step.
type Output struct {
	// Decision is nil, or must be proposed and then answered with FinishProposal.
	Decision *plan.Decision
	// Each of Rehearsals must be answered with FinishRehearsal, unless a later Output lists its ID in Canceled.
	Rehearsals []Rehearsal
	Canceled   []uint64
	// Invitations holds the hosts that should ask for a permit.
	Invitations []string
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
	// state is that of the current Step.
	state  *plan.State
	output Output

	// isLeader is true once the ledger has named this gate. clock is then the local time plus clockOffset.
	isLeader                                  bool
	clock, clockOffset, readyAt, nextInviteAt time.Duration
	wallTime                                  time.Time
	// sealedAt holds the time at which this gate first saw each sealed stage.
	sealedAt map[string]time.Duration

	queue           []*entry
	lastRehearsalID uint64
	// hasOvertaken holds the services whose last turn was out of order.
	hasOvertaken map[string]bool
	// isProposing is true until FinishProposal. proposed is the entry that the decision ends, if any.
	isProposing bool
	proposed    *entry
}

// New returns a gate that has yet to claim the leadership.
func New(config Config) *Gate { return &Gate{config: config, hasOvertaken: map[string]bool{}} }

// IsDeposed reports whether a later leader has taken over. The gate then plans nothing.
func (g *Gate) IsDeposed() bool { return g.isLeader && g.state.GetProgress().Leader != g.config.ID }

// Step plans from state, at a reading of a monotonic clock that is taken after state was read. Call it after every input, and a few times a second.
func (g *Gate) Step(state *plan.State, now time.Duration, wallTime time.Time) Output {
	g.state, g.wallTime, g.output = state, wallTime, Output{}
	if progress := state.GetProgress(); !g.isLeader && progress.Leader == g.config.ID {
		g.isLeader, g.clockOffset, g.readyAt = true, progress.Clock-now, progress.Clock+g.config.Timeouts.Reconnect
	}
	if g.clock = now + g.clockOffset; g.IsDeposed() {
		return g.output
	}
	if g.isLeader && g.clock >= g.nextInviteAt {
		g.output.Invitations, g.nextInviteAt = state.ListInvitations(), g.clock+g.config.Timeouts.Invitation
	}
	if !g.isProposing {
		g.output.Decision = g.planDecision()
		g.isProposing = g.output.Decision != nil
	}
	return g.output
}

// FinishProposal ends the last Output.Decision. The state of the next Step must be read afterwards.
func (g *Gate) FinishProposal(outcome Outcome) {
	if g.proposed != nil && outcome == OutcomeCommitted {
		g.removeEntry(g.proposed)
	} else if g.proposed != nil && outcome == OutcomeNeedsVerdicts {
		g.proposed.rehearsal = nil
	}
	g.isProposing, g.proposed = false, nil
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
	decision, isReady := g.beginDecision(), g.clock >= g.readyAt
	if !g.isLeader {
		return decision
	}
	stages := g.state.ListStages()
	if g.advanceStages(decision, stages, isReady); !decision.IsEmpty() || decision.StartRollback() {
		return decision
	}
	if isReady {
		decision.FinishReverts()
		if decision.EndRecoveredFailures(); !decision.IsEmpty() {
			return decision
		}
		if decided := g.advanceQueue(); decided != nil {
			return decided
		}
	}
	if len(stages) > 0 && g.clock-g.state.GetProgress().Clock >= g.config.Timeouts.Checkpoint {
		return decision
	}
	return nil
}

// advanceStages judges the stages, and starts the bake of each once no host can apply it any more.
func (g *Gate) advanceStages(decision *plan.Decision, stages []*plan.Stage, isReady bool) {
	timeouts, sealedAt := g.config.Timeouts, map[string]time.Duration{}
	for _, stage := range stages {
		var health plan.Health
		if isReady && g.state.IsJudged(stage) {
			health = g.config.JudgeStage(stage, g.clock)
		}
		if decision.JudgeStage(stage, health) || stage.Phase == plan.PhaseBaking {
			continue
		}
		if stage.Phase == plan.PhaseSealed {
			if sealedAt[stage.ID] = g.clock; g.sealedAt[stage.ID] != 0 {
				sealedAt[stage.ID] = g.sealedAt[stage.ID]
			}
		}
		switch {
		case g.state.IsSettled(stage) || stage.Phase == plan.PhaseSealed && g.clock-sealedAt[stage.ID] >= timeouts.Permit:
			decision.SetPhase(stage, plan.PhaseBaking)
		case stage.Phase == plan.PhaseApplying && (g.clock-stage.PhaseStart >= timeouts.Stage || stage.HasFailed || !g.state.HasPermits(stage)):
			decision.SetPhase(stage, plan.PhaseSealed)
		}
	}
	g.sealedAt = sealedAt
}
