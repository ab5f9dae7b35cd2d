package api

import (
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/api/verdict"
)

// Activity is the simulation work of the cluster.
type Activity struct {
	// Tasks lists the task attempts that have run longest, oldest first.
	Tasks []RunningTask `json:"tasks"`
	// The counters sum the verdicts that workers have reported to the current leader.
	EventsCommitted int64 `json:"events_committed"`
	EventsExecuted  int64 `json:"events_executed"`
	Rollbacks       int64 `json:"rollbacks"`
}

// RunningTask is one attempt to evaluate a scenario.
type RunningTask struct {
	PendingScenario
	// Rehearsal is an ID. It is empty for background work: control runs of a new snapshot, and audits.
	Rehearsal      string  `json:"rehearsal,omitempty"`
	ElapsedSeconds float64 `json:"elapsed_seconds"`
	// PeerCount counts the other workers that host partitions of the task.
	PeerCount int `json:"peer_count"`
	// Rollbacks covers the completed runs.
	Rollbacks uint64 `json:"rollbacks"`
}

// SignInCode stands for a token in a link to the web console. It works once, on any
// server that reaches the one that issued it.
type SignInCode struct {
	Code      string    `json:"code"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

// Summary is the answer of a rehearsal in words. The CLI's reports and the web console show the same one.
type Summary struct {
	// Tally counts the verdicts.
	Tally    string           `json:"tally"`
	Sections []SummarySection `json:"sections"`
	// WorstScenario is the failure that `twin explain` selects, and Cause is its first interaction.
	WorstScenario string               `json:"worst_scenario,omitempty"`
	Cause         *verdict.Interaction `json:"cause,omitempty"`
}

// SummarySection is a titled list of sentences.
type SummarySection struct {
	Kind  SectionKind `json:"kind"`
	Title string      `json:"title"`
	Lines []string    `json:"lines"`
}

// SectionKind is the topic of a SummarySection.
type SectionKind string

// The section kinds, in their order in a Summary.
const (
	SectionError         SectionKind = "error"
	SectionEdits         SectionKind = "edits"
	SectionHarm          SectionKind = "harm"
	SectionFailure       SectionKind = "failure"
	SectionRemedy        SectionKind = "remedy"
	SectionEvidence      SectionKind = "evidence"
	SectionOtherFailures SectionKind = "other_failures"
	SectionMissing       SectionKind = "missing"
)

// RehearsalOverview is the body of GET /v1/rehearsals/{id}/summary: the Summary, and what only a cluster knows.
type RehearsalOverview struct {
	Summary
	// Edits is set if the verdicts lack an edit or a long value. It has all of them, as has the Summary.
	Edits []verdict.KeyEdit `json:"edits,omitempty"`
	// Acceptances describes each entry of the change's `accept`.
	Acceptances []string `json:"acceptances,omitempty"`
	// Estimates describes the Estimate of each verdict that has one, by scenario.
	Estimates map[string]string `json:"estimates,omitempty"`
	// Stages are those of the change. The last one repeats until every target host has the change.
	Stages []spec.Stage `json:"stages"`
	// ComingStages are those that a start would have, under the present policy and with the latest recording's hosts.
	ComingStages []ComingStage `json:"coming_stages,omitempty"`
	// RecordingEnd and Callers are absent if the snapshot was deleted. Callers holds the unchanged
	// services that call a changed one.
	RecordingEnd time.Time `json:"recording_end,omitzero"`
	Callers      []string  `json:"callers,omitempty"`
}

// Admission is the body of GET /v1/rehearsals/{id}/admission: what the gate would say to a start now,
// before it rehearses anything again.
type Admission struct {
	// Refusal is empty if only that further rehearsal could prevent the start.
	Refusal       string `json:"refusal,omitempty"`
	NeedsApproval bool   `json:"needs_approval,omitempty"`
	// AllowsIncident is true if a start with an incident, the halts in force and supersede would get no Refusal.
	AllowsIncident bool `json:"allows_incident,omitempty"`
	// Approval is one that has neither expired nor been consumed.
	Approval *Approval `json:"approval,omitempty"`
	// LockingRollouts holds the IDs of the unfinished rollouts that lock one of the change's keys.
	LockingRollouts []string `json:"locking_rollouts,omitempty"`
	// Drift describes, by service, the drift that a new approval would cover. RefusalWithoutDrift says what else it would.
	Drift               map[string]string `json:"drift,omitempty"`
	RefusalWithoutDrift string            `json:"refusal_without_drift,omitempty"`
	// ApprovalScope lists everything that a new approval would allow.
	ApprovalScope []string `json:"approval_scope,omitempty"`
	// ApprovalServices holds the sorted services that ApprovalScope concerns. The empty name is the whole fleet.
	ApprovalServices []string `json:"approval_services,omitempty"`
	// Ownership is set if the policy has teams.
	Ownership *Ownership `json:"ownership,omitempty"`
	// Superseded describes LockingRollouts. ActiveRollout is the unfinished rollout of this same change.
	Superseded    []RolloutSummary `json:"superseded,omitempty"`
	ActiveRollout *RolloutSummary  `json:"active_rollout,omitempty"`
	// EndedRollout is the newest rollout of this change since the rehearsal, if that has ended.
	EndedRollout *RolloutSummary `json:"ended_rollout,omitempty"`
	// State is the ExpectedStateParameter of an approval or a start that rests on this document.
	State string `json:"state,omitempty"`
}

// ExpectedStateParameter is the query parameter that makes a request conditional on the State of an Admission or a RolloutSummary.
const ExpectedStateParameter = "expected_state"

// Disconnections names the nodes that the leader has lost. Each list is sorted.
type Disconnections struct {
	// Workers and Relays hold the addresses of those that disconnected within the last hour.
	Workers []string `json:"workers,omitempty"`
	Relays  []string `json:"relays,omitempty"`
	// Hosts holds the first 100 of HostCount hosts that must confirm a halt, but have no connected agent.
	Hosts     []string `json:"hosts,omitempty"`
	HostCount int      `json:"host_count,omitempty"`
}
