package api

import (
	"time"

	"github.com/kobaltline/twin/api/spec"
)

// RolloutRequest is the body of POST /v1/rollouts.
type RolloutRequest struct {
	// Rehearsal is the ID of a passed rehearsal of every required scenario.
	Rehearsal string `json:"rehearsal"`
	// Change, if set, is the digest of the change that the caller intends to push.
	// The gate refuses if the rehearsal is of another change.
	Change string `json:"change,omitempty"`
	// DryRun asks the gate and starts nothing. The response then has no ID and no status.
	DryRun bool `json:"dry_run,omitempty"`
	// Supersede aborts the unfinished rollouts of the same keys.
	Supersede bool `json:"supersede,omitempty"`
	// Queue waits in order for the end of the unfinished rollouts of the same keys. The response does not wait for the start,
	// and has PhaseQueued until then.
	Queue bool `json:"queue,omitempty"`
	// SupersedeOnly, if not empty, makes the gate refuse a start that would abort any other rollout.
	SupersedeOnly []string `json:"supersede_only,omitempty"`
	// Incident, if set, says why the start is an emergency. It then goes first, with the shortest bakes that pass, and is exempt from Halts.
	Incident string `json:"incident,omitempty"`
	// Halts names the fleet-wide halts that an incident overrides. Any other in force refuses the start, as does that of a restore or an alarm.
	Halts []string `json:"halts,omitempty"`
}

// RolloutStatus is the state of a rollout.
type RolloutStatus string

// Rollout states. A rollout that is being rolled back is running in DirectionReverse.
const (
	RolloutRunning  RolloutStatus = "running"
	RolloutHalted   RolloutStatus = "halted"
	RolloutComplete RolloutStatus = "complete"
	RolloutReverted RolloutStatus = "reverted"
	RolloutAborted  RolloutStatus = "aborted"
)

// IsFinal reports whether a rollout with this status has ended.
func (s RolloutStatus) IsFinal() bool { return s != RolloutRunning && s != RolloutHalted }

// Phase is a rollout's status together with its direction, its wait and its catch-up.
type Phase string

// The phases besides the values of RolloutStatus.
const (
	// PhaseQueued has the status RolloutRunning, and PhaseRefused, which follows it if the gate refuses the start, RolloutAborted.
	PhaseQueued  Phase = "queued"
	PhaseRefused Phase = "refused"

	PhaseWaiting         Phase = "waiting"
	PhaseRollingBack     Phase = "rolling back"
	PhaseRollbackWaiting Phase = "rollback waiting"
	PhaseRollbackHalted  Phase = "rollback halted"
	PhaseCatchingUp      Phase = "catching up"
	PhaseCatchUpWaiting  Phase = "catch-up waiting"
	PhaseCatchUpHalted   Phase = "catch-up halted"
	PhaseCatchUpFailed   Phase = "catch-up failed"
)

// Direction says whether stages apply a change or remove it.
type Direction string

// Directions.
const (
	DirectionForward Direction = "forward"
	DirectionReverse Direction = "reverse"
)

// GetDirection converts a flag to a Direction.
func GetDirection(isReverse bool) Direction {
	if isReverse {
		return DirectionReverse
	}
	return DirectionForward
}

// RolloutSummary is a rollout without its stages.
type RolloutSummary struct {
	ID        string        `json:"id,omitempty"`
	Status    RolloutStatus `json:"status,omitempty"`
	Direction Direction     `json:"direction"`
	// Phase refines Status for display: see the Phase constants.
	Phase Phase `json:"phase,omitempty"`
	// State changes with the outcome, the direction, the halts and each failure of a catch-up. See ExpectedStateParameter.
	State string `json:"state,omitempty"`
	// Incident is RolloutRequest.Incident.
	Incident string `json:"incident,omitempty"`
	// Reason says why the rollout was reversed, aborted or refused.
	Reason string `json:"reason,omitempty"`
	// Harm describes the first that a recording has shown after the completion. GET /v1/outcomes/{id} has all.
	Harm string `json:"harm,omitempty"`
	// WaitingFor says what keeps the next stage from starting, other than a bake or a halt.
	WaitingFor string `json:"waiting_for,omitempty"`
	Rehearsal  string `json:"rehearsal"`
	// Change is a content digest. Snapshot is the one whose verdicts open the gate.
	Change     string `json:"change"`
	ChangeName string `json:"change_name"`
	Snapshot   string `json:"snapshot"`
	StartedBy  string `json:"started_by"`
	// StartedAt is the time of the request while the start is queued.
	StartedAt time.Time `json:"started_at,omitzero"`
	EndedAt   time.Time `json:"ended_at,omitzero"`
	// IsCatchingUp is true while hosts that missed an ended rollout get its stages.
	IsCatchingUp bool `json:"catching_up,omitempty"`
	// StageCount counts the started stages of both directions.
	StageCount      int `json:"stage_count"`
	TargetHostCount int `json:"target_host_count"`
	// UpdatedHostCount counts the hosts that have confirmed the new config and not its removal.
	UpdatedHostCount   int `json:"updated_host_count"`
	UnhealthyHostCount int `json:"unhealthy_host_count"`
	// Halts are the committed halts that stop the rollout in its current direction.
	Halts []Halt `json:"halts"`
}

// Rollout is the progress of one staged live push.
type Rollout struct {
	RolloutSummary
	RolloutProgress
	// NextStep says when or whether hosts change next.
	NextStep string         `json:"next_step,omitempty"`
	Stages   []RolloutStage `json:"stages"`
	Edits    []KeyEdit      `json:"edits,omitempty"`
	// Approval is the one that the start consumed.
	Approval *Approval `json:"approval,omitempty"`
	// Envelope is the rehearsal's, which the stages enforce. It is nil if the change has none, or its rollout has ended.
	Envelope *spec.Envelope `json:"envelope,omitempty"`
	// Narrowed replaces the rehearsal's fitted envelopes, because a stage has passed only with these.
	Narrowed *spec.Envelopes `json:"narrowed,omitempty"`
}

// RolloutStage is one started stage. The last one is the current stage.
type RolloutStage struct {
	// Index counts from 0 through both directions. Agents record it as "stage".
	Index     int       `json:"index"`
	Direction Direction `json:"direction"`
	// Budget is the change's budget in hosts, lowered to the policy's max_stage_hosts.
	Budget int `json:"budget"`
	// HostCount includes the unconfirmed hosts of earlier stages, which are listed again.
	HostCount      int       `json:"host_count"`
	ConfirmedCount int       `json:"confirmed_count"`
	BakeSeconds    float64   `json:"bake_seconds"`
	StartedAt      time.Time `json:"started_at"`
	// Snapshot pins the mixes on which a forward stage passed.
	Snapshot string `json:"snapshot,omitempty"`
	// Change is the digest of what passed on Snapshot, unless that is the rollout's change. It has a narrower envelope,
	// the bakes of an incident, or the values of a catch-up.
	Change string `json:"change,omitempty"`
	// CatchUp marks a stage after the rollout's end, for hosts that missed it.
	CatchUp bool `json:"catch_up,omitempty"`
	// ReleasedAt is set if the stage freed its share of the budgets before the next one started, if a rollback took one of its hosts,
	// or if its hosts count under another rollout, whose values the same write has.
	ReleasedAt time.Time `json:"released_at,omitzero"`
	// Hosts is filled in for GET /v1/rollouts/{id}?hosts=true.
	Hosts []string `json:"hosts,omitempty"`
}

// RolloutList holds rollouts, newest first.
type RolloutList struct {
	Rollouts []RolloutSummary `json:"rollouts"`
}

// Relay is the state of one relay that is connected to the answering server.
type Relay struct {
	Address   string `json:"address"`
	HostCount int    `json:"host_count"`
}

// AgentEventKind is the type of an AgentEvent.
type AgentEventKind string

// Agent event kinds.
const (
	EventApplied       AgentEventKind = "applied"
	EventHalted        AgentEventKind = "halted"
	EventPermitExpired AgentEventKind = "permit_expired"
)

// AgentEventsFile is the name of the event log in an agent's data directory.
const AgentEventsFile = "events.jsonl"

// AgentEvent is one line of AgentEventsFile.
type AgentEvent struct {
	// Time is the agent's wall clock. For EventApplied it is the start of the apply.
	Time time.Time `json:"time"`
	Host string    `json:"host"`
	// Rollout is empty for a fleet-wide halt.
	Rollout string         `json:"rollout"`
	Stage   int            `json:"stage"`
	Event   AgentEventKind `json:"event"`
	// Halt is the halt's ID, for EventHalted.
	Halt string `json:"halt,omitempty"`
	// Direction is set for EventApplied.
	Direction Direction `json:"direction,omitempty"`
	// CatchUp marks the apply of an ended rollout's final version on a new, reimaged or
	// returning host. It belongs to no stage; Stage is the rollout's stage count.
	CatchUp bool `json:"catch_up,omitempty"`
}
