package legacy

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// RehearsedMix names a snapshot that was derived from the newest recording and the mix with MixRevision.
type RehearsedMix struct {
	Snapshot    string `json:"snapshot"`
	MixRevision uint64 `json:"mix_revision"`
}

// MixVerdict reports that a rollout's change has all required verdicts on a mix, without starting a stage.
type MixVerdict struct {
	RehearsedMix
	Rollout   string                  `json:"rollout"`
	Rehearsal string                  `json:"rehearsal"`
	BuiltIn   schema.BuiltInScenarios `json:"built_in"`
	// IsRecheck is true if the candidate was the current mix, and false if it was that after the next stage.
	IsRecheck bool `json:"recheck,omitempty"`
	// InputError replaces the verdicts of a recheck whose change no longer fits the fleet. It is empty before version3.
	InputError string `json:"input_error,omitempty"`
}

func applyRecordMixVerdict(tx *Transaction, verdict MixVerdict) (none struct{}, err error) {
	r, err := tx.FindRollout(verdict.Rollout)
	if err != nil || r.HasEnded() || r.IsReversing {
		return none, err
	}
	// Stages of other rollouts do not void a recheck: each has passed on top of this rollout.
	if verdict.IsRecheck && (r.RecheckRevision == 0 || verdict.MixRevision < r.RecheckRevision) {
		return none, nil
	}
	if verdict.InputError != "" {
		r.RecheckRevision = 0
		tx.haltForFailure(r, "the rehearsal after the revert of another rollout: "+verdict.InputError)
		tx.putRollout(r)
		return none, nil
	}
	recording, _ := tx.getLatestRecording()
	failure := tx.CheckRequiredVerdicts(r.ChangeDigest, verdict.Snapshot, verdict.BuiltIn)
	if err := tx.checkMixIsCurrent(verdict.RehearsedMix); err != nil && !verdict.IsRecheck {
		// A pass expires with its mix. A failure counts for the recording on which it occurred.
		rehearsed, found := tx.GetSnapshot(verdict.Snapshot)
		if failure == nil || !found || !tx.HasVersion3() {
			return none, err
		}
		recording.ID = cmp.Or(rehearsed.Parent, rehearsed.ID)
	}
	if err := tx.checkMixIsDecided(r.ChangeDigest, verdict); err != nil {
		return none, err
	}
	message := fmt.Sprint(failure)
	if verdict.Rehearsal != "" {
		message += " (rehearsal " + verdict.Rehearsal + ")"
	}
	switch {
	case verdict.IsRecheck:
		r.RecheckRevision = 0
		if failure != nil {
			tx.haltForFailure(r, "since the revert of another rollout, "+message)
		}
	case r.StageFailure == nil:
		if failure != nil {
			r.StageFailure = &StageFailure{Message: message, Recordings: []string{recording.ID}}
		}
	case tx.containsRecording(r.StageFailure.Recordings, recording.ID):
	case failure != nil:
		tx.haltForFailure(r, fmt.Sprintf("stage %d has failed on a second recording: %s", r.CountStages(), message))
	default:
		r.StageFailure.Recordings = append(r.StageFailure.Recordings, recording.ID)
	}
	tx.putRollout(r)
	return none, nil
}

// checkMixIsDecided refuses with schema.ErrConflict if a required verdict is missing and none has failed. The policy
// has then gained a scenario since the rehearsal, which is no failure of the change.
func (v *View) checkMixIsDecided(change string, verdict MixVerdict) error {
	required, err := v.ListRequiredScenarios(verdict.BuiltIn)
	hasResult := func(result string) bool {
		return slices.ContainsFunc(required, func(scenario schema.ScenarioReference) bool {
			return v.GetResult(change, verdict.Snapshot, scenario.Digest) == result
		})
	}
	if hasResult("") && !hasResult("fail") {
		return schema.NewRefusal(schema.ErrConflict, "the policy requires a scenario that has no verdict on snapshot %.12q", verdict.Snapshot)
	}
	return err
}

func (tx *Transaction) haltForFailure(r *Rollout, cause string) {
	halt := schema.HaltRecord{ID: fmt.Sprintf("gate-%.32s-%d", r.ID, r.Revision), Rollout: r.ID, CreatedBy: schema.GateActor, CreatedAt: tx.now}
	tx.PutHalt(halt)
	tx.RecordEvent(schema.Event{Kind: schema.EventHalted, Rollout: r.ID, Halt: halt.ID, Detail: cause})
	r.StageFailure, r.WaitingFor, r.RehearsesCompletion = nil, WaitingForOperator+cause, tx.HasVersion3()
}

// requestRechecks marks the rollouts that passed on a mix with the values of a rollout that is now reverted.
func (tx *Transaction) requestRechecks(revertedID string) {
	for _, r := range tx.ListOpenRollouts() {
		if r.ID != revertedID && !r.HasEnded() && !r.IsReversing && r.ForwardStageCount > 0 {
			r.RecheckRevision = tx.MixRevision()
			tx.putRollout(&r)
		}
	}
}

// requestCompletionRehearsals marks the other rollouts under way, after the completion or the revert of changed has
// altered the committed config on which they passed at their start.
func (tx *Transaction) requestCompletionRehearsals(changed *Definition) {
	if changed.IsUnmodelled || !tx.HasVersion3() {
		return
	}
	for _, r := range tx.ListOpenRollouts() {
		if r.ID != changed.ID && !r.HasEnded() && !r.IsReversing && !r.RehearsesCompletion {
			r.RehearsesCompletion = true
			tx.putRollout(&r)
		}
	}
}

// checkDerivesFromLatest refuses with schema.ErrConflict unless a snapshot has the newest recording.
func (v *View) checkDerivesFromLatest(snapshotID string) error {
	snapshot, found := v.GetSnapshot(snapshotID)
	if latest, _ := v.getLatestRecording(); !found || cmp.Or(snapshot.Parent, snapshot.ID) != latest.ID {
		return schema.NewRefusal(schema.ErrConflict, "snapshot %.12q does not have the newest recording, %.12q", snapshotID, latest.ID)
	}
	return nil
}

func (v *View) checkMixIsCurrent(mix RehearsedMix) error {
	if revision := v.MixRevision(); mix.MixRevision != revision {
		return schema.NewRefusal(schema.ErrConflict, "revision %d of the mix was rehearsed; the current one is %d", mix.MixRevision, revision)
	}
	return v.checkDerivesFromLatest(mix.Snapshot)
}

// containsRecording reports whether ids has id or, from version3 on, the recording of which id is a copy in a newer model version.
func (v *View) containsRecording(ids []string, id string) bool {
	recording, _ := v.GetSnapshot(id)
	return slices.ContainsFunc(ids, func(otherID string) bool {
		if otherID == id || !v.HasVersion3() {
			return otherID == id
		}
		// A copy that was stored before version3 has no Source.
		other, found := v.GetSnapshot(otherID)
		isEarlyCopy := found && recording.CreatedBy == schema.GateActor && recording.RecordingEnd.Equal(other.RecordingEnd)
		return recording.Source == otherID || isEarlyCopy
	})
}

// CheckStageFailure refuses while a stage that failed must still pass on a recording other than the newest.
// isRehearsalDue is true if the stage has no verdict on the newest recording that counts.
func (v *View) CheckStageFailure(r *Rollout) (isRehearsalDue bool, err error) {
	if r.StageFailure == nil {
		return true, nil
	}
	const requiredPassCount = 2
	recording, _ := v.getLatestRecording()
	isRehearsalDue = !v.containsRecording(r.StageFailure.Recordings, recording.ID)
	passCount := len(r.StageFailure.Recordings) - 1
	if isRehearsalDue && passCount+1 >= requiredPassCount {
		return true, nil
	}
	return isRehearsalDue, schema.NewRefusal(schema.ErrGateRefused, "on the mix that stage %d creates, %s; it must pass on the next %d recordings, and has passed on %d",
		r.CountStages(), r.StageFailure.Message, requiredPassCount, passCount)
}

// admitForwardStage requires passing verdicts on the mix that the stage creates, and clears what they settle in r.
func (v *View) admitForwardStage(r *Rollout, mix RehearsedMix, builtIn schema.BuiltInScenarios) error {
	_, failureError := v.CheckStageFailure(r)
	r.StageFailure, r.RecheckRevision = nil, 0
	return cmp.Or(v.checkMixIsCurrent(mix), v.checkUpgradeOfRollout(r.ID), v.CheckRequiredVerdicts(r.ChangeDigest, mix.Snapshot, builtIn), failureError)
}
