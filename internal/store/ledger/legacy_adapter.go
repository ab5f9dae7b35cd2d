package ledger

import (
	"encoding/json"
	"fmt"
	"iter"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/store/ledger/legacy"
)

// legacyReader implements legacy.Ledger, and legacyWriter legacy.Writer.
type (
	legacyReader struct{ *View }
	legacyWriter struct{ tx *transaction }
)

// OpenLegacy returns the view of the live push of versions 1 to 3. Its tables no longer change once HasPushRecords is true.
func (v *View) OpenLegacy() *legacy.View { return legacy.NewView(v.reader, legacyReader{v}) }

func (tx *transaction) openLegacy() *legacy.Transaction {
	return legacy.NewTransaction(tx.batch, tx.now, legacyReader{tx.View}, legacyWriter{tx})
}

// findHandler returns nil for an unknown command.
func findHandler(entry *logEntry) commandHandler {
	frozen := legacy.Handlers[entry.Kind]
	if handler := legacy.Version1Handlers[entry.Kind]; handler != nil && entry.Version == version1 {
		frozen = handler
	}
	if frozen == nil {
		return commandHandlers[entry.Kind]
	}
	return func(tx *transaction, encoded json.RawMessage) (any, error) {
		// A proposal of the previous release can still be in flight when the migration commits.
		if tx.HasPushRecords() {
			return nil, newRefusal(ErrConflict, "command %s follows the migration of the live push", entry.Kind)
		}
		return frozen(tx.openLegacy(), func(input any) error {
			if err := decodeStrictly(encoded, input); err != nil {
				return fmt.Errorf("%w: %w", errUndecodableInput, err)
			}
			return nil
		})
	}
}

// FindAdoption returns the outcome that the adoption of an earlier release has stored for requestID.
func (v *View) FindAdoption(requestID string) (keys []string, found bool, err error) {
	output, found, err := command[struct{}, struct{ Keys []string }]{kind: "adopt_config"}.findOutcome(v, requestID)
	return output.Keys, found, err
}

// FindEarlierIntervention returns the outcome that an abort or a revert of an earlier release has stored for requestID.
func (v *View) FindEarlierIntervention(requestID string) (found bool, err error) {
	for _, kind := range []string{"revert_rollout", "abort_rollout"} {
		if _, found, err = (command[struct{}, struct{}]{kind: kind}).findOutcome(v, requestID); found {
			break
		}
	}
	return found, err
}

func convertSnapshot(s Snapshot) legacy.Snapshot {
	return legacy.Snapshot{
		ID: s.ID, Parent: s.Parent, Source: s.Source, CreatedBy: s.CreatedBy, RecordingEnd: s.RecordingEnd, CreatedAt: s.CreatedAt, PendingChanges: s.PendingChanges,
	}
}

func (r legacyReader) GetSnapshot(id string) (legacy.Snapshot, bool) {
	snapshot, found := r.View.GetSnapshot(id)
	return convertSnapshot(snapshot), found
}

func (r legacyReader) ScanRecordings() iter.Seq[legacy.Snapshot] {
	return func(yield func(legacy.Snapshot) bool) {
		for recording := range r.ScanSnapshots("") {
			if !yield(convertSnapshot(recording)) {
				return
			}
		}
	}
}

func (r legacyReader) GetPolicy() (legacy.PolicyRevision, bool) {
	policy, found := r.View.GetPolicy()
	return legacy.PolicyRevision{Revision: policy.Revision, AppliedBy: policy.AppliedBy, AppliedAt: policy.AppliedAt}, found
}

func (r legacyReader) GetLimits() spec.Policy {
	rules := r.getPolicyRules()
	return spec.Policy{
		MaxStageHosts: rules.MaxStageHosts, MaxServicePercent: rules.MaxServicePercent,
		MaxActiveHosts: rules.MaxActiveHosts, MaxSnapshotAge: rules.MaxSnapshotAge, MinBake: rules.MinBake,
	}
}

func (r legacyReader) ListRequiredScenarios(builtIn BuiltInScenarios) ([]ScenarioReference, error) {
	return r.listRequiredScenarios(builtIn)
}

func (r legacyReader) GetRehearsedChange(rehearsalID string) string {
	rehearsal, _ := r.GetRehearsal(rehearsalID)
	return rehearsal.Change
}

func (r legacyReader) GetResult(change, snapshotID, scenario string) string {
	verdict, _ := r.GetVerdict(VerdictKey{Change: change, Snapshot: snapshotID, Scenario: scenario})
	return verdict.Result
}

func (r legacyReader) HasQuarantine() bool { return len(r.ListQuarantines()) > 0 }

func (r legacyReader) CheckVerdicts(change, snapshotID string, scenarios []ScenarioReference) error {
	return r.checkVerdicts(change, snapshotID, scenarios)
}

func (w legacyWriter) PutHalt(halt HaltRecord) { w.tx.putHalt(halt) }

func (w legacyWriter) ClearOwnHalts(rolloutID string) { w.tx.clearOwnHalts(rolloutID) }

func (w legacyWriter) RecordEvent(event Event) { w.tx.recordEvent(event) }

func (w legacyWriter) IndexFleetWideHalts(rolloutID string) { w.tx.indexFleetWideHalts(rolloutID) }
