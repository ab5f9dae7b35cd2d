package legacy

import (
	"slices"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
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
	ID        string `json:"id"`
	Rehearsal string `json:"rehearsal"`
	StartedBy string `json:"started_by"`
	// ChangeDigest identifies the change of Rehearsal. The ledger never decodes a change.
	ChangeDigest string `json:"change_digest"`
	ChangeName   string `json:"change_name,omitempty"`
	// AcceptedServices holds the sorted services whose baseline the change's `accept` moves. It is empty before ledger version 3.
	AcceptedServices []string `json:"accepted_services,omitempty"`
	// IsUnmodelled is true if the change has only opaque and inert keys. It is false before ledger version 3.
	IsUnmodelled bool `json:"unmodelled,omitempty"`
	// UnmonitoredServices holds the sorted services whose stages an approval lets pass without the policy's signals. It is empty before ledger version 4.
	UnmonitoredServices []string `json:"unmonitored_services,omitempty"`
	// Services and Keys are sorted.
	Services []string `json:"services"`
	Keys     []string `json:"keys"`
	// Zones holds the target zones of each service that the change does not target in all zones.
	Zones  map[string][]string `json:"zones,omitempty"`
	Stages []spec.Stage        `json:"stages"`
	// Order is that of the change. NestedKeys holds those of Keys that are built in, but are a controller's own setting.
	// Both are empty before ledger version 4.
	Order      map[string][]string `json:"order,omitempty"`
	NestedKeys []string            `json:"nested_keys,omitempty"`
	// Snapshot is the one whose verdicts opened the gate at the start.
	Snapshot string `json:"snapshot"`
	// Pusher holds the strictest pusher.* values of any target service before the change.
	Pusher controller.PusherSettings `json:"pusher"`
}

// Rollout is the ledger's record of one staged push.
type Rollout struct {
	Definition
	// Approval is the one that the start consumed, if it needed one.
	Approval  *schema.Approval `json:"approval,omitempty"`
	Sequence  uint64           `json:"sequence"`
	StartedAt time.Time        `json:"started_at"`
	// IsVerified is true if the change started without an `accept` or an unverified key. Approval then covers no harm.
	// It is false before ledger version 3.
	IsVerified bool `json:"verified,omitempty"`
	// ContextDigest identifies the other values of the rollout's services at its start. It is empty before ledger version 3.
	ContextDigest string `json:"context_digest,omitempty"`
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
	// StageFailure is set from a failed rehearsal of the next stage until that stage starts or the rollout halts.
	StageFailure *StageFailure `json:"stage_failure,omitempty"`
	// RecheckRevision is the mix's revision after a revert, until this rollout has been rehearsed on it or a later one.
	RecheckRevision uint64 `json:"recheck_revision,omitempty"`
	// RehearsesCompletion is true if the verdicts of the last stage do not cover the completion: the gate has halted the rollout,
	// the committed config has changed, or it upgrades a controller, which no other rollout's mix includes. It is false before ledger version 3.
	RehearsesCompletion bool `json:"rehearses_completion,omitempty"`

	Outcome Outcome   `json:"outcome,omitempty"`
	EndedAt time.Time `json:"ended_at,omitzero"`
	// EndSequence orders the ends of all rollouts; it is zero while this one is under way.
	EndSequence uint64 `json:"end_sequence,omitempty"`
	// KeepsShare is true if the rollout was superseded in a forward stage, which then stays charged until it has baked
	// for the policy's min_bake. It is false before ledger version 3.
	KeepsShare bool `json:"keeps_share,omitempty"`
	// CompletedAt stays set when a complete rollout is reverted.
	CompletedAt time.Time `json:"completed_at,omitzero"`
	// IsCatchingUp is true while hosts of an ended rollout are HostBehind, or bake after catching up.
	IsCatchingUp bool `json:"catching_up,omitempty"`
	// CatchUpBake is the largest Report.MinBake of the current catch-up, or of a stranded host before the rollout's end.
	CatchUpBake spec.Duration `json:"catch_up_bake,omitempty"`
	// CatchUpBudget is the smallest Report.MaxBudget of the current catch-up, or 0 if there is none.
	CatchUpBudget int `json:"catch_up_budget,omitempty"`
	// MergedRollouts is the sorted union of Report.MergedRollouts in the current catch-up.
	MergedRollouts []string `json:"merged_rollouts,omitempty"`
	// OverlappingRollouts holds the IDs of those whose catch-up stages in one of Services were open at the same time as
	// one of the current catch-up. It is empty before ledger version 3.
	OverlappingRollouts []string `json:"overlapping_rollouts,omitempty"`
	// ResumedStageCount is the result of CountStages when an operator last resumed a failed catch-up. It is 0 before ledger version 3.
	ResumedStageCount int `json:"resumed_stage_count,omitempty"`

	// The remaining fields are zero before ledger version 3.

	// CatchUpVerdicts admits catch-up stages under a policy whose scenarios the last stage did not have.
	CatchUpVerdicts VerdictSource `json:"catch_up_verdicts,omitzero"`
	// RestoreHaltCount is the result of View.CountRestoreHalts at the start.
	RestoreHaltCount int `json:"restore_halt_count,omitempty"`
	// IsReopened is true if the rollout had ended before its revert.
	IsReopened bool `json:"reopened,omitempty"`
	// IsRevertRehearsed is true if the revert has passed with the values that the hosts then held.
	IsRevertRehearsed bool `json:"revert_rehearsed,omitempty"`
	// OmittedRollouts holds the Omissions.Rollouts of that rehearsal.
	OmittedRollouts []string `json:"omitted_rollouts,omitempty"`
	// MinCatchUpEnd is the last EndSequence before the latest revert of an earlier rollout. Without that rollout, this
	// complete one was rehearsed only together with all that had completed by then.
	MinCatchUpEnd uint64 `json:"min_catch_up_end,omitempty"`
	// FirstRevertedSequence is the Sequence of the earliest rollout from whose revert MinCatchUpEnd follows.
	FirstRevertedSequence uint64 `json:"first_reverted_sequence,omitempty"`
	// MinRevertSequence is the Sequence of the earliest rollout whose revert since this one's start was rehearsed or
	// shares a key with it. A host that misses both reverts gets them, and those between them, in one write.
	MinRevertSequence uint64 `json:"min_revert_sequence,omitempty"`
}

// VerdictSource names the verdicts of one change on one snapshot.
type VerdictSource struct {
	Change   string `json:"change"`
	Snapshot string `json:"snapshot"`
}

// StageFailure records that the next stage failed its rehearsal.
type StageFailure struct {
	Message string `json:"message"`
	// Recordings holds the recording on which it failed, and then the one on which it has passed since, if any.
	Recordings []string `json:"recordings"`
}

// TargetsHost reports whether the rollout changes the config of member.
func (d *Definition) TargetsHost(member Member) bool {
	_, isTarget := slices.BinarySearch(d.Services, member.Service)
	zones := d.Zones[member.Service]
	return isTarget && (len(zones) == 0 || slices.Contains(zones, member.Zone))
}

// CountStages returns the number of started stages, which is the index of the next one.
func (r *Rollout) CountStages() int { return r.ForwardStageCount + r.ReverseStageCount }

// HasEnded reports whether the rollout is complete, reverted or aborted.
func (r *Rollout) HasEnded() bool { return r.Outcome != "" }

// CanCatchUp reports whether hosts that missed the rollout's end get its final values.
func (r *Rollout) CanCatchUp() bool { return r.HasEnded() && r.Outcome != OutcomeAborted }

// NeedsVerdicts reports whether proposal changes the mix in the forward direction, and so must be rehearsed. A completion
// does if hosts still lack the values, because their catch-up stages are rehearsed only for a later policy.
func (r *Rollout) NeedsVerdicts(proposal *Proposal) bool {
	isUnverifiedFinish := proposal.Action == ActionFinish && (len(proposal.Hosts) > 0 || r.StageFailure != nil || r.RehearsesCompletion)
	return (proposal.Action == ActionStage || isUnverifiedFinish) && !r.IsReversing && !r.HasEnded()
}

// SharesKey reports whether a key of d is, contains or is a member of one of keys.
func (d *Definition) SharesKey(keys []string) bool {
	return slices.ContainsFunc(d.Keys, func(own string) bool {
		return slices.ContainsFunc(keys, func(key string) bool { return ContainsKey(key, own) || ContainsKey(own, key) })
	})
}

// SharesService reports whether d changes one of services.
func (d *Definition) SharesService(services []string) bool {
	return slices.ContainsFunc(services, func(service string) bool {
		_, found := slices.BinarySearch(d.Services, service)
		return found
	})
}
