package records

import (
	"encoding/json"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/internal/store/ledger/legacy"
)

// Details is the content of plan.Request.Details: what the admission and the rehearsals of a rollout have fixed, and no rule of package plan reads.
type Details struct {
	Rehearsal string `json:"rehearsal"`
	// ChangeDigest identifies the change of Rehearsal.
	ChangeDigest string `json:"change_digest"`
	ChangeName   string `json:"change_name,omitempty"`
	// Snapshot is the one on which the request was admitted. plan.Rollout.Snapshot is that of the start.
	Snapshot string `json:"snapshot"`
	// RehearsedSnapshot is that of Rehearsal. A queued start needs it at its turn.
	RehearsedSnapshot string `json:"rehearsed_snapshot,omitempty"`
	// TargetHostCount counts the target hosts of that snapshot.
	TargetHostCount int `json:"target_host_count"`
	// Approval summarizes those under ApprovalKey, which the start consumes.
	Approval    *ledger.Approval `json:"approval,omitempty"`
	ApprovalKey string           `json:"approval_key,omitempty"`
	// Premises holds the policy revision and the approvals on which the start was admitted. Starter is who it was admitted for.
	// Both are nil for a start that release 0.5.0 or an earlier one has admitted.
	Premises *ledger.Premises `json:"premises,omitempty"`
	Starter  *Starter         `json:"starter,omitempty"`
	// Workload is the service whose pods the rollout of a review updates. Its start consumes no approval, which the review's other objects need too.
	Workload string `json:"workload,omitempty"`
	// IsVerified is true if the change has no `accept` and no unverified key. Approval then covers no harm.
	IsVerified bool `json:"verified,omitempty"`
	// FasterStages, unless it is empty, replaces the stages of the change. The start of an incident has then rehearsed those too.
	FasterStages []spec.Stage `json:"faster_stages,omitempty"`
	// Narrowed, unless it is nil, replaces the envelopes of the change, because a stage has failed its rehearsal with those.
	Narrowed *spec.Envelopes `json:"narrowed,omitempty"`
	// IsUnmodelled is true if the change has only opaque and inert keys.
	IsUnmodelled bool `json:"unmodelled,omitempty"`
	// IsProposer is true if the submitter is no operator.
	IsProposer bool `json:"proposer,omitempty"`
	// UnmonitoredServices holds the sorted services whose stages may pass without the policy's signals.
	UnmonitoredServices []string `json:"unmonitored_services,omitempty"`
	// Pusher holds the strictest pusher.* values of any target service before the change.
	Pusher controller.PusherSettings `json:"pusher"`
	// Controllers holds the digests of the executables that the rollout or its revert puts in force.
	Controllers []string `json:"controllers,omitempty"`
}

// Encode returns the value of plan.Request.Details.
func (d Details) Encode() json.RawMessage {
	encoded, _ := json.Marshal(d) // Plain data always encodes.
	return encoded
}

// DecodeDetails returns the details of r, which are zero if it has none.
func DecodeDetails(r *plan.Rollout) (details Details) {
	_ = json.Unmarshal(r.Details, &details) // Only Details.Encode writes the field.
	return details
}

// ConvertDetails returns the plan.Request.Details of a rollout of ledger version 3.
func ConvertDetails(old *legacy.Rollout) json.RawMessage {
	return Details{
		Rehearsal: old.Rehearsal, ChangeDigest: old.ChangeDigest, ChangeName: old.ChangeName, Snapshot: old.Snapshot, TargetHostCount: old.TargetHostCount,
		Approval: old.Approval, IsVerified: old.IsVerified, IsUnmodelled: old.IsUnmodelled, UnmonitoredServices: old.UnmonitoredServices, Pusher: old.Pusher,
	}.Encode()
}

// ConvertRollout returns what a rollout of ledger version 3 shows, without its plan's progress, limits and layout.
func ConvertRollout(old *legacy.Rollout) *plan.Rollout {
	converted := &plan.Rollout{
		Request: plan.Request{ID: old.ID, Actor: old.StartedBy, Plan: old.Stages, AcceptedServices: old.AcceptedServices, Details: ConvertDetails(old)},
		Status:  plan.Status(old.Outcome), Reason: old.Reason, Snapshot: old.Snapshot, StartedAt: old.StartedAt, EndedAt: old.EndedAt,
		StageCount: old.CountStages(), IsReversed: old.IsReversing, EndCounts: plan.HostCounts{Updated: old.UpdatedHostCount, Unhealthy: old.UnhealthyHostCount},
	}
	for _, measurement := range old.Checkpoint.Measurements {
		converted.Checks = append(converted.Checks, plan.Check{Name: measurement.Check, Service: measurement.Service, Measured: measurement.Measured, Allowed: measurement.Allowed})
	}
	if !old.HasEnded() {
		converted.Status = map[bool]plan.Status{false: plan.StatusForward, true: plan.StatusReversing}[old.IsReversing]
	}
	return converted
}

// Starter has the fields of access.Caller.
type Starter struct {
	Name  string   `json:"name"`
	Role  api.Role `json:"role"`
	Teams []string `json:"teams,omitempty"`

	Credential ledger.Credential `json:"credential,omitzero"`
}
