// Package rollout holds the rules of the live push as step functions without I/O,
// clocks or goroutines: budgets, the planning of stages, permits, halts and a host's
// state machine. The ledger, the server, the relay and the agent supply the I/O.
package rollout

import (
	"cmp"
	"slices"
	"time"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// Outcome is how a rollout ended; it is empty while the rollout is under way.
type Outcome string

// Outcomes.
const (
	OutcomeComplete Outcome = "complete"
	OutcomeReverted Outcome = "reverted"
	OutcomeAborted  Outcome = "aborted"
)

// Definition is the part of a rollout that is fixed at its start.
type Definition struct {
	ID        string      `json:"id"`
	Rehearsal string      `json:"rehearsal"`
	StartedBy string      `json:"started_by"`
	Change    spec.Change `json:"change"`
	// Snapshot is the one snapshot whose verdicts open the gate for every stage.
	Snapshot string `json:"snapshot"`
	// Pusher holds the strictest pusher.* values of any target service before the change.
	Pusher controller.PusherSettings `json:"pusher"`
}

// Rollout is the ledger's record of one staged push.
type Rollout struct {
	Definition
	ChangeDigest string    `json:"change_digest"`
	Sequence     uint64    `json:"sequence"`
	StartedAt    time.Time `json:"started_at"`
	// Revision rises with every change other than to Checkpoint and WaitingFor.
	Revision    uint64 `json:"revision"`
	IsReversing bool   `json:"reversing,omitempty"`
	Reason      string `json:"reason,omitempty"`
	WaitingFor  string `json:"waiting_for,omitempty"`

	ForwardStageCount int `json:"forward_stage_count"`
	ReverseStageCount int `json:"reverse_stage_count"`
	// Charged counts, by service, the hosts of the current stage.
	Charged            map[string]int `json:"charged,omitempty"`
	TargetHostCount    int            `json:"target_host_count"`
	UpdatedHostCount   int            `json:"updated_host_count"`
	UnhealthyHostCount int            `json:"unhealthy_host_count"`
	Checkpoint         Checkpoint     `json:"checkpoint"`

	Outcome Outcome   `json:"outcome,omitempty"`
	EndedAt time.Time `json:"ended_at,omitzero"`
	// EndSequence orders the ends of all rollouts; it is zero while this one is under way.
	EndSequence uint64 `json:"end_sequence,omitempty"`
	// CompletedAt stays set when a complete rollout is reverted.
	CompletedAt time.Time `json:"completed_at,omitzero"`
}

// Stage is the ledger's record of one started stage.
type Stage struct {
	Index          int           `json:"index"`
	IsReverse      bool          `json:"reverse,omitempty"`
	Budget         int           `json:"budget"`
	HostCount      int           `json:"host_count"`
	ConfirmedCount int           `json:"confirmed_count"`
	Bake           spec.Duration `json:"bake"`
	StartedAt      time.Time     `json:"started_at"`
}

// HostStatus is a host's progress in its record's direction.
type HostStatus string

// Host statuses.
const (
	// HostListed is in the current stage and may have applied it without confirming.
	HostListed    HostStatus = "listed"
	HostConfirmed HostStatus = "confirmed"
	// HostDeparted left the fleet while it was listed.
	HostDeparted HostStatus = "departed"
)

// HostRecord is the ledger's record of one host that a rollout has listed.
type HostRecord struct {
	Member
	Status    HostStatus `json:"status"`
	IsReverse bool       `json:"reverse,omitempty"`
	// Stage and ListedAt belong to the first stage that listed the host in this direction.
	Stage    int       `json:"stage"`
	ListedAt time.Time `json:"listed_at"`
	// IsUpdated is true from the confirmation of the new config to that of its removal.
	IsUpdated     bool   `json:"updated,omitempty"`
	IsUnhealthy   bool   `json:"unhealthy,omitempty"`
	ReportVersion uint64 `json:"report_version,omitempty"`
}

// NeedsStage reports whether a stage of the given direction may newly list the host. The
// zero record is that of a host that no stage has listed.
func (h *HostRecord) NeedsStage(isReverse bool) bool {
	if isReverse {
		return h.Status == HostDeparted || h.Status == HostConfirmed && !h.IsReverse
	}
	return h.Status == HostDeparted || h.Status == ""
}

// CountStages returns the number of started stages, which is the index of the next one.
func (r *Rollout) CountStages() int { return r.ForwardStageCount + r.ReverseStageCount }

// HasEnded reports whether the rollout is complete, reverted or aborted.
func (r *Rollout) HasEnded() bool { return r.Outcome != "" }

// IsPermitted reports whether the current stage, unless it is halted, lets a host apply. The
// stage of an aborted rollout that was released permits nothing, also after a revert.
func (r *Rollout) IsPermitted(record *HostRecord) bool {
	return !r.HasEnded() && record.Status == HostListed && record.IsReverse == r.IsReversing && len(r.Charged) > 0
}

// FindSharedKey returns a service and a key that both changes edit.
func FindSharedKey(a, b *spec.Change) (service, key string, found bool) {
	keys := b.ListKeys()
	keys = slices.DeleteFunc(a.ListKeys(), func(key string) bool { return !slices.Contains(keys, key) })
	if len(keys) == 0 {
		return "", "", false
	}
	for _, service := range slices.Concat(a.Services.Names, b.Services.Names) {
		if a.TargetsService(service) && b.TargetsService(service) {
			return service, keys[0], true
		}
	}
	return "all", keys[0], a.Services.IsAll() && b.Services.IsAll()
}

// SelectPending returns the rollouts that a new rollout of changeDigest must be rehearsed
// with, oldest first. unreflected holds the rollouts that had not ended when the recording
// did. An aborted rollout counts, because hosts keep it, unless its change is pushed again.
func SelectPending(unreflected []Rollout, changeDigest string) []Rollout {
	sorted := slices.SortedFunc(slices.Values(unreflected), func(a, b Rollout) int { return cmp.Compare(a.Sequence, b.Sequence) })
	isPushedLater := map[string]bool{changeDigest: true}
	var pending []Rollout
	for _, candidate := range slices.Backward(sorted) {
		isSuperseded := candidate.Outcome == OutcomeAborted && (candidate.CountStages() == 0 || isPushedLater[candidate.ChangeDigest])
		if candidate.Outcome != OutcomeReverted && !isSuperseded {
			pending = append(pending, candidate)
			isPushedLater[candidate.ChangeDigest] = true
		}
	}
	slices.Reverse(pending)
	return pending
}
