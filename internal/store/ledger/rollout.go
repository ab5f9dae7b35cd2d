package ledger

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
)

// RolloutStart is the input of StartRollout.
type RolloutStart struct {
	Definition rollout.Definition `json:"definition"`
	// MultipliedValues holds, by service, the rehearsed results of the change's multiply section.
	MultipliedValues map[string]spec.Settings `json:"multiplied_values,omitempty"`
	TargetHostCount  int                      `json:"target_host_count"`
	BuiltIn          BuiltInScenarios         `json:"built_in"`
}

// Intervention is an operator's command for one rollout.
type Intervention struct {
	// Rollout is empty in a resume of fleet-wide halts.
	Rollout  string `json:"rollout"`
	Operator string `json:"operator"`
	// Halts names the halts that a resume or a revert clears.
	Halts []string `json:"halts,omitempty"`
}

var (
	startRolloutCommand  = defineCommand("start_rollout", version2, applyStartRollout)
	abortRolloutCommand  = defineCommand("abort_rollout", version2, applyAbortRollout)
	revertRolloutCommand = defineCommand("revert_rollout", version2, applyRevertRollout)
	reportHostsCommand   = defineCommand("report_hosts", version2, applyReportHosts)
)

// StartRollout records a rollout if View.CheckStart admits it. It is idempotent by the
// rollout's ID. ErrConflict means that the snapshot's pending changes are out of date.
func (l *Ledger) StartRollout(ctx context.Context, start RolloutStart) error {
	_, err := startRolloutCommand.execute(ctx, l, "", start)
	return err
}

func applyStartRollout(tx *transaction, start RolloutStart) (none struct{}, err error) {
	definition := start.Definition
	if err := checkIdentifiers("rollout ID", definition.ID); err != nil {
		return none, err
	}
	if _, isRetry := tx.GetRollout(definition.ID); isRetry {
		return none, nil
	}
	if err := tx.CheckStart(&definition, start.BuiltIn, tx.now); err != nil {
		return none, err
	}
	r := &rollout.Rollout{
		Definition: definition, ChangeDigest: definition.Change.Digest(), TargetHostCount: start.TargetHostCount,
		Sequence: tx.advanceSequence("rollouts"), StartedAt: tx.now,
	}
	for _, service := range slices.Sorted(maps.Keys(start.MultipliedValues)) {
		tx.putRecord(tableMultipliedValues, r.ID+keySeparator+service, start.MultipliedValues[service])
	}
	tx.putRecord(tableRolloutIndex, fmt.Sprintf("%016x", ^r.Sequence), r.ID)
	tx.putRollout(r)
	return none, nil
}

// AbortRollout ends a rollout and leaves its hosts as they are. If hosts may still hold
// permits, its stage stays charged until a rollout.ActionFinish proposal releases it.
func (l *Ledger) AbortRollout(ctx context.Context, requestID string, intervention Intervention) error {
	_, err := abortRolloutCommand.execute(ctx, l, requestID, intervention)
	return err
}

func applyAbortRollout(tx *transaction, intervention Intervention) (none struct{}, err error) {
	r, err := tx.FindRollout(intervention.Rollout)
	if err != nil || r.Outcome == rollout.OutcomeAborted {
		return none, err
	}
	if r.HasEnded() {
		return none, newRefusal(ErrConflict, "rollout %s is already %s", r.ID, r.Outcome)
	}
	if len(tx.listUnconfirmedHosts(r)) == 0 {
		r.Charged = nil
	}
	r.Reason = "aborted by " + intervention.Operator
	tx.endRollout(r, rollout.OutcomeAborted)
	tx.clearOwnHalts(r.ID)
	tx.putRollout(r)
	return none, nil
}

// RevertRollout reverses a rollout, also a complete or an aborted one, and exempts its
// reverse direction from the named halts.
func (l *Ledger) RevertRollout(ctx context.Context, requestID string, intervention Intervention) error {
	_, err := revertRolloutCommand.execute(ctx, l, requestID, intervention)
	return err
}

func applyRevertRollout(tx *transaction, intervention Intervention) (none struct{}, err error) {
	r, err := tx.FindRollout(intervention.Rollout)
	if err != nil || r.Outcome == rollout.OutcomeReverted {
		return none, err
	}
	if r.HasEnded() {
		if err := tx.reopenRollout(r); err != nil {
			return none, err
		}
	}
	if !r.IsReversing {
		r.IsReversing, r.Reason, r.WaitingFor = true, "reverted by "+intervention.Operator, ""
	}
	for _, halt := range tx.ListStoppingHalts(r) {
		if slices.Contains(intervention.Halts, halt.ID) {
			halt.RevertedRollouts = append(halt.RevertedRollouts, r.ID)
			tx.putHalt(halt)
		}
	}
	tx.putRollout(r)
	return none, nil
}

// reopenRollout refuses if a later rollout has taken over one of r's keys.
func (tx *transaction) reopenRollout(r *rollout.Rollout) error {
	for _, other := range tx.listRolloutsActiveAfter(r.EndedAt) {
		service, key, found := rollout.FindSharedKey(&r.Change, &other.Change)
		if found && (!other.HasEnded() || other.Sequence > r.Sequence && other.Outcome != rollout.OutcomeReverted) {
			return newRefusal(ErrGateRefused, "rollout %s has since changed key %s of service %s; revert it first", other.ID, key, service)
		}
	}
	for _, key := range listEndKeys(r) {
		tx.batch.Delete(tableEndIndex, key)
	}
	r.Outcome, r.EndedAt, r.EndSequence = "", time.Time{}, 0
	return nil
}

// ReportHosts records confirmations and health changes. A repeated or outdated report changes nothing.
func (l *Ledger) ReportHosts(ctx context.Context, reports []rollout.Report) error {
	_, err := reportHostsCommand.executeIdempotent(ctx, l, reports)
	return err
}

func applyReportHosts(tx *transaction, reports []rollout.Report) (none struct{}, err error) {
	byRollout := map[string][]rollout.Report{}
	for _, report := range reports {
		if checkIdentifiers("host", report.Host.Name) == nil {
			byRollout[report.Rollout] = append(byRollout[report.Rollout], report)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(byRollout)) {
		if r, found := tx.GetRollout(id); found {
			tx.recordReports(&r, byRollout[id])
		}
	}
	return none, nil
}

func (tx *transaction) recordReports(r *rollout.Rollout, reports []rollout.Report) {
	stageKey := formatStageKey(r.ID, r.CountStages()-1)
	stage, _ := getRecord[rollout.Stage](tx.View, tableStages, stageKey)
	adjustCounts := func(record rollout.HostRecord, delta int) {
		if record.IsUpdated {
			r.UpdatedHostCount += delta
		}
		if record.IsUnhealthy {
			r.UnhealthyHostCount += delta
		}
	}
	hasChanges := false
	for _, report := range reports {
		previous, _ := tx.GetRolloutHost(r.ID, report.Host.Name)
		record, isChanged := rollout.ApplyReport(r, previous, report)
		if !isChanged {
			continue
		}
		if previous.Status == rollout.HostListed {
			stage.ConfirmedCount++
		}
		adjustCounts(previous, -1)
		adjustCounts(record, 1)
		tx.putRolloutHost(r.ID, record)
		hasChanges = true
	}
	if hasChanges {
		tx.putRecord(tableStages, stageKey, stage)
		tx.putRollout(r)
	}
}
