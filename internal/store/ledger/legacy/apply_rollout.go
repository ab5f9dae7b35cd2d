package legacy

import (
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// RolloutStart is the input of StartRollout.
type RolloutStart struct {
	Definition Definition `json:"definition"`
	// Edits holds the old and the new values, which are those of the committed config with CommittedRevision.
	Edits             []ServiceEdit           `json:"edits"`
	CommittedRevision uint64                  `json:"committed_revision"`
	TargetHostCount   int                     `json:"target_host_count"`
	BuiltIn           schema.BuiltInScenarios `json:"built_in"`
	// Supersede aborts the unfinished rollouts of the same keys.
	Supersede bool `json:"supersede,omitempty"`
	// IsProposer is true if the caller is no operator. It is false in the log before version3.
	IsProposer bool `json:"proposer,omitempty"`
	// SupersedeOnly, if not empty, holds the only rollouts that Supersede may abort.
	SupersedeOnly []string `json:"supersede_only,omitempty"`
	ApprovalRequirement
	// Controllers holds the digests of the executables to which the change upgrades.
	Controllers []string `json:"controllers,omitempty"`
}

// ServiceEdit holds the settings that a rollout gives to each of some services. The empty name is the platform.
type ServiceEdit struct {
	Services []string  `json:"services"`
	Settings []Setting `json:"settings"`
}

func (e ServiceEdit) replacesController() bool {
	return slices.ContainsFunc(e.Settings, func(setting Setting) bool { return strings.HasPrefix(setting.Key, spec.ControllerKeyPrefix) })
}

// Intervention is an operator's command for one rollout.
type Intervention struct {
	// Rollout is empty in a resume of fleet-wide halts.
	Rollout  string `json:"rollout"`
	Operator string `json:"operator"`
	// Halts names the halts that a resume or a revert clears.
	Halts []string `json:"halts,omitempty"`
	// Rehearsed is needed by the reverts for which View.CheckRevert says so.
	Rehearsed *RehearsedRevert `json:"rehearsed,omitempty"`
}

// RehearsedRevert names the verdicts of the change that undoes a completed rollout.
type RehearsedRevert struct {
	RehearsedMix
	Change  string                  `json:"change"`
	BuiltIn schema.BuiltInScenarios `json:"built_in"`
	// OmittedRollouts is Omissions.Rollouts. It is empty before version3.
	OmittedRollouts []string `json:"omitted_rollouts,omitempty"`
	// PolicyRevision is the Policy.Revision before the rehearsal. It is nil before version3.
	PolicyRevision *uint64 `json:"policy_revision,omitempty"`
}

// ErrRevertNeedsVerdicts refuses a revert without a current Intervention.Rehearsed.
var ErrRevertNeedsVerdicts = &schema.RefusalError{Code: "revert_needs_verdicts", Message: "the revert must be rehearsed first"}

func applyStartRollout(tx *Transaction, start RolloutStart) (none struct{}, err error) {
	definition := start.Definition
	if err := schema.CheckIdentifiers("rollout ID", definition.ID); err != nil {
		return none, err
	}
	if _, isRetry := tx.GetRollout(definition.ID); isRetry {
		return none, nil
	}
	if err := tx.CheckStart(&start, tx.now); err != nil {
		return none, err
	}
	for _, lock := range tx.listLocks(start.Edits) {
		if superseded, _ := tx.GetRollout(lock.Rollout); !superseded.HasEnded() {
			superseded.KeepsShare = tx.HasVersion3() && !superseded.IsReversing
			tx.abortRollout(&superseded, definition.StartedBy, "superseded by rollout "+definition.ID)
		}
	}
	r := &Rollout{
		Definition: definition, Approval: tx.consumeApproval(start.ApprovalKey), TargetHostCount: start.TargetHostCount,
		Sequence: tx.advanceSequence(rolloutSequenceCounter), StartedAt: tx.now,
	}
	for _, edit := range start.Edits {
		for _, service := range edit.Services {
			tx.addRolloutLayer(r, service, edit.Settings)
		}
	}
	if tx.HasVersion3() {
		r.ContextDigest = tx.computeContextDigest(r.ID)
		r.RestoreHaltCount = tx.CountRestoreHalts()
		r.IsVerified = len(start.ApprovalReasons) == 0
		r.RehearsesCompletion = slices.ContainsFunc(start.Edits, ServiceEdit.replacesController)
	}
	tx.putRecord(tableRolloutIndex, formatIndexKey(r.Sequence), r.ID)
	tx.putRollout(r)
	tx.RecordEvent(schema.Event{Kind: schema.EventStarted, Actor: r.StartedBy, Rollout: r.ID, Rehearsal: r.Rehearsal, Detail: r.ChangeName})
	return none, nil
}

func applyAbortRollout(tx *Transaction, intervention Intervention) (none struct{}, err error) {
	r, err := tx.FindRollout(intervention.Rollout)
	if err != nil || r.Outcome == OutcomeAborted {
		return none, err
	}
	if r.HasEnded() {
		return none, schema.NewRefusal(schema.ErrConflict, "rollout %s is already %s", r.ID, r.Outcome)
	}
	tx.abortRollout(r, intervention.Operator, "aborted by "+intervention.Operator)
	return none, nil
}

func (tx *Transaction) abortRollout(r *Rollout, actor, reason string) {
	if len(tx.listUnconfirmedHosts(r)) == 0 && !r.KeepsShare {
		r.Charged = nil
	}
	if r.IsReversing && tx.HasVersion3() {
		tx.restoreUnrevertedHosts(r)
	}
	r.Reason = reason
	tx.endRollout(r, OutcomeAborted, actor)
	tx.putRollout(r)
}

// restoreUnrevertedHosts returns the hosts that have not confirmed a reverse stage to r's layer. One that has applied it leaves again with its next report.
func (tx *Transaction) restoreUnrevertedHosts(r *Rollout) {
	var holders []HostRecord
	for _, record := range tx.ListRolloutHosts(r.ID) {
		if host, _ := tx.GetHostConfig(record.Name); record.IsReverse && record.Status != HostConfirmed && host.HasValueOf(r.ID) {
			record.Status, record.IsReverse = HostConfirmed, false
			holders = append(holders, record)
		}
	}
	slices.SortFunc(holders, func(a, b HostRecord) int { return strings.Compare(a.Name, b.Name) })
	for _, record := range holders {
		tx.putRolloutHost(r.ID, record)
	}
	tx.updateLayerHosts(r.ID, holders, true)
}

// endRollout sets r's outcome, and makes its values final in the desired config. The caller stores r.
func (tx *Transaction) endRollout(r *Rollout, outcome Outcome, actor string) {
	r.Outcome, r.EndedAt, r.EndSequence = outcome, tx.now, tx.advanceSequence("rollout_ends")
	r.WaitingFor, r.StageFailure, r.RecheckRevision = "", nil, 0
	r.CatchUpBake, r.MergedRollouts = 0, nil
	if outcome == OutcomeComplete {
		r.CompletedAt = r.EndedAt
	} else {
		tx.ClearOwnHalts(r.ID)
	}
	tx.closeRolloutLayers(r)
	if outcome == OutcomeReverted || r.IsReversing && tx.HasVersion3() {
		tx.requestRechecks(r.ID)
	}
	tx.RecordEvent(schema.Event{Kind: endEventKinds[outcome], Actor: actor, Rollout: r.ID, Detail: r.Reason})
}

func applyRevertRollout(tx *Transaction, intervention Intervention) (none struct{}, err error) {
	r, err := tx.FindRollout(intervention.Rollout)
	if err != nil || r.Outcome == OutcomeReverted {
		return none, err
	}
	if r.HasEnded() {
		if err := tx.reopenRollout(r, intervention.Rehearsed); err != nil {
			return none, err
		}
	}
	if !r.IsReversing {
		r.IsReversing, r.Reason, r.WaitingFor = true, "reverted by "+intervention.Operator, ""
	}
	for _, halt := range tx.ListStoppingHalts(r) {
		if slices.Contains(intervention.Halts, halt.ID) {
			halt.RevertedRollouts = append(halt.RevertedRollouts, r.ID)
			tx.PutHalt(halt)
		}
	}
	tx.putRollout(r)
	tx.RecordEvent(schema.Event{Kind: schema.EventReversed, Actor: intervention.Operator, Rollout: r.ID})
	return none, nil
}

func (tx *Transaction) reopenRollout(r *Rollout, rehearsed *RehearsedRevert) error {
	needsVerdicts, err := tx.CheckRevert(r)
	if err != nil {
		return err
	}
	// The proposer also rehearses a revert after a change of fleet.yaml, which the ledger cannot read.
	if needsVerdicts || rehearsed != nil && r.Outcome == OutcomeComplete && tx.HasVersion3() {
		policy, _ := tx.GetPolicy()
		if rehearsed == nil || tx.checkMixIsCurrent(rehearsed.RehearsedMix) != nil || rehearsed.PolicyRevision != nil && *rehearsed.PolicyRevision != policy.Revision {
			return ErrRevertNeedsVerdicts
		}
		if err := tx.CheckRequiredVerdicts(rehearsed.Change, rehearsed.Snapshot, rehearsed.BuiltIn); err != nil {
			return err
		}
		if tx.HasVersion3() {
			r.IsRevertRehearsed, r.OmittedRollouts = true, rehearsed.OmittedRollouts
		}
	}
	tx.reopenRolloutLayers(r)
	if tx.HasVersion3() {
		r.IsReopened = true
		tx.markDependentRollouts(r)
		tx.IndexFleetWideHalts(r.ID)
	}
	r.Outcome, r.EndedAt, r.EndSequence, r.IsCatchingUp, r.CatchUpBake = "", time.Time{}, 0, false, 0
	r.MergedRollouts, r.OverlappingRollouts, r.CatchUpBudget, r.KeepsShare = nil, nil, 0, false
	return nil
}

// CheckRevert refuses the revert of an ended rollout whose keys another has taken over. needsVerdicts is
// true for a completed rollout on whose values later changes of its services may depend.
func (v *View) CheckRevert(r *Rollout) (needsVerdicts bool, err error) {
	for _, edit := range v.ListRolloutEdits(r.ID) {
		config := v.GetServiceConfig(edit.Service)
		settings := v.addZoneAliases(&config, edit.Settings)
		conflicts := config.ListLocks(settings)
		if r.Outcome == OutcomeComplete {
			later, overlapping := config.ListLaterSettings(settings)
			conflicts, needsVerdicts = append(conflicts, overlapping...), needsVerdicts || len(later) > 0
		}
		if len(conflicts) == 0 {
			continue
		}
		if other, _ := v.GetRollout(conflicts[0].Rollout); other.Sequence != conflicts[0].Sequence {
			return false, schema.NewRefusal(schema.ErrGateRefused, "a value of key %s of service %s was adopted since; push the old value with a change",
				conflicts[0].Key, edit.Service)
		}
		return false, schema.NewRefusal(schema.ErrGateRefused, "rollout %s has since changed key %s of service %s; revert it first",
			conflicts[0].Rollout, conflicts[0].Key, edit.Service)
	}
	return needsVerdicts || r.Outcome == OutcomeComplete && v.HasVersion3() && v.hasContextChanged(r), nil
}
