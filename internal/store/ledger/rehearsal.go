package ledger

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"
)

// Statuses of a stored rehearsal. Whether an accepted one is queued or running is soft state.
const (
	StatusAccepted   = "accepted"
	StatusPass       = "pass"
	StatusFail       = "fail"
	StatusIncomplete = "incomplete"
)

// Rehearsal is an accepted request to evaluate a change.
type Rehearsal struct {
	ID        string `json:"id"`
	Submitter string `json:"submitter"`
	// Change and Snapshot are content digests.
	Change    string              `json:"change"`
	Snapshot  string              `json:"snapshot"`
	Scenarios []ScenarioReference `json:"scenarios"`
	// Request is opaque to the ledger. It holds all that a server needs to schedule the rehearsal.
	Request json.RawMessage `json:"request,omitempty"`
	// Proposers holds the names of those whose own change this is. It is empty before version5, and for a rehearsal that the gate needs.
	Proposers []string `json:"proposers,omitempty"`
	// StatedChange is the digest of the change without the values that twin has fitted. It is empty before version5.
	StatedChange string `json:"stated_change,omitempty"`

	// The ledger sets the remaining fields.
	Sequence   uint64    `json:"sequence"`
	Status     string    `json:"status"`
	AcceptedAt time.Time `json:"accepted_at"`
	FinishedAt time.Time `json:"finished_at,omitzero"`
	// Reason explains StatusIncomplete.
	Reason  string          `json:"reason,omitempty"`
	Summary json.RawMessage `json:"summary,omitempty"`
	// UnansweredIndexes holds the indexes of the Scenarios that had no verdict when the rehearsal ended as
	// StatusIncomplete. FinishedAt cannot tell that, because the log is not ordered by its proposers' times.
	UnansweredIndexes []int `json:"unanswered_indexes,omitempty"`
}

// GetVerdictKey returns the key of the rehearsal's verdict for scenarioDigest.
func (r *Rehearsal) GetVerdictKey(scenarioDigest string) VerdictKey {
	return VerdictKey{Change: r.Change, Snapshot: r.Snapshot, Scenario: scenarioDigest}
}

// formatIndexKey returns a key that sorts newer rehearsals first.
func formatIndexKey(sequence uint64) string { return fmt.Sprintf("%016x", ^sequence) }

// Completion ends a rehearsal.
type Completion struct {
	ID string `json:"id"`
	// IncompleteReason, if not empty, ends the rehearsal as StatusIncomplete, as for a cancellation.
	// Otherwise the ledger derives the status from the saved verdicts.
	IncompleteReason string `json:"incomplete_reason,omitempty"`
	// Summary is opaque to the ledger, and stored in Rehearsal.Summary.
	Summary json.RawMessage `json:"summary,omitempty"`
}

// Both commands return only the rehearsal ID, which keeps stored outcomes small.
var (
	acceptRehearsalCommand = defineCommand("accept_rehearsal", version1, applyAcceptRehearsal)
	finishRehearsalCommand = defineCommand("finish_rehearsal", version1, applyFinishRehearsal)
)

// AcceptRehearsal records rehearsal as unfinished. A retry with the same requestID returns the
// first attempt's rehearsal, whose ID may differ. Its Change may already be a fitted one, so only its Request shows
// whether requestID was reused. It refuses with ErrNotFound if the snapshot does not exist, and with ErrConflict if
// another request has used rehearsal.ID.
func (l *Ledger) AcceptRehearsal(ctx context.Context, requestID string, rehearsal Rehearsal) (Rehearsal, error) {
	if !l.hasVersion(version5) {
		rehearsal.Proposers, rehearsal.StatedChange = nil, ""
	}
	id, err := acceptRehearsalCommand.execute(ctx, l, rehearsal.Submitter+keySeparator+ensureRequestID(requestID), rehearsal)
	if err != nil {
		return Rehearsal{}, err
	}
	return l.readLocalRehearsal(id)
}

// FinishRehearsal ends a rehearsal and returns it; the first completion wins. Without an
// IncompleteReason it refuses with ErrConflict unless every scenario has a saved verdict. An alarm
// on one of the verdicts, or a quarantined controller in the snapshot, gives StatusIncomplete.
func (l *Ledger) FinishRehearsal(ctx context.Context, completion Completion) (Rehearsal, error) {
	id, err := finishRehearsalCommand.execute(ctx, l, "", completion)
	if err != nil {
		return Rehearsal{}, err
	}
	return l.readLocalRehearsal(id)
}

func (l *Ledger) readLocalRehearsal(id string) (rehearsal Rehearsal, err error) {
	err = l.ReadLocal(func(view *View) error {
		rehearsal, _ = view.GetRehearsal(id)
		return nil
	})
	return rehearsal, err
}

func applyAcceptRehearsal(tx *transaction, input Rehearsal) (string, error) {
	if err := checkIdentifiers("rehearsal ID, submitter or change digest", input.ID, input.Submitter, input.Change); err != nil {
		return "", err
	}
	if len(input.Scenarios) == 0 {
		return "", newRefusal(ErrInvalid, "rehearsal %s has no scenarios", input.ID)
	}
	if _, found := tx.GetSnapshot(input.Snapshot); !found {
		return "", newRefusal(ErrNotFound, "snapshot %q does not exist", input.Snapshot)
	}
	if _, found := tx.GetRehearsal(input.ID); found {
		return "", newRefusal(ErrConflict, "rehearsal %s already exists", input.ID)
	}
	tx.anticipateVerdicts(&input)
	rehearsal := Rehearsal{
		ID: input.ID, Submitter: input.Submitter, Change: input.Change, Snapshot: input.Snapshot,
		Scenarios: input.Scenarios, Request: input.Request, Proposers: input.Proposers, StatedChange: input.StatedChange,
		Sequence: tx.incrementCounter("rehearsals"), Status: StatusAccepted, AcceptedAt: tx.now,
	}
	indexKey := formatIndexKey(rehearsal.Sequence)
	tx.putRecord(TableRehearsals, rehearsal.ID, rehearsal)
	tx.indexProposers(&rehearsal)
	tx.putRecord(tableSequenceIndex, indexKey, rehearsal.ID)
	tx.putRecord(tableUnfinishedIndex, indexKey, rehearsal.ID)
	tx.putRecord(tableSubmitterIndex, rehearsal.Submitter+keySeparator+indexKey, rehearsal.ID)
	return rehearsal.ID, nil
}

func applyFinishRehearsal(tx *transaction, completion Completion) (string, error) {
	rehearsal, found := tx.GetRehearsal(completion.ID)
	if !found {
		return "", newRefusal(ErrNotFound, "rehearsal %q does not exist", completion.ID)
	}
	if rehearsal.Status != StatusAccepted {
		return rehearsal.ID, nil
	}
	rehearsal.Status, rehearsal.Reason = StatusIncomplete, completion.IncompleteReason
	if rehearsal.Reason == "" {
		rehearsal.Reason = tx.FindNondeterminism(&rehearsal)
	}
	if rehearsal.Reason == "" {
		var err error
		if rehearsal.Status, err = tx.deriveStatus(&rehearsal); err != nil {
			return "", err
		}
	}
	if rehearsal.Status == StatusIncomplete && tx.getVersion() >= version2 {
		rehearsal.UnansweredIndexes = tx.listUnansweredIndexes(&rehearsal)
	}
	rehearsal.FinishedAt, rehearsal.Summary = tx.now, completion.Summary
	tx.putRecord(TableRehearsals, rehearsal.ID, rehearsal)
	tx.recordFinish(rehearsal.ID)
	tx.batch.Delete(tableUnfinishedIndex, formatIndexKey(rehearsal.Sequence))
	return rehearsal.ID, nil
}

func (v *View) listUnansweredIndexes(rehearsal *Rehearsal) (indexes []int) {
	verdicts := v.GetVerdicts(rehearsal.Change, rehearsal.Snapshot)
	for index, scenario := range rehearsal.Scenarios {
		if _, found := verdicts[scenario.Digest]; !found {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (v *View) deriveStatus(rehearsal *Rehearsal) (string, error) {
	status, verdicts := StatusPass, v.GetVerdicts(rehearsal.Change, rehearsal.Snapshot)
	for _, scenario := range rehearsal.Scenarios {
		verdict, found := verdicts[scenario.Digest]
		if !found {
			return "", newRefusal(ErrConflict, "rehearsal %s has no saved verdict for scenario %q", rehearsal.ID, scenario.Name)
		}
		if verdict.Result != ResultPass {
			status = StatusFail
		}
	}
	return status, nil
}

// FindNondeterminism describes an alarm on one of the rehearsal's verdicts, or a quarantine of one
// of its snapshot's controllers. It returns "" if there is neither.
func (v *View) FindNondeterminism(rehearsal *Rehearsal) string {
	snapshot, _ := v.GetSnapshot(rehearsal.Snapshot)
	if quarantine, found := v.FindQuarantine(snapshot.Controllers...); found {
		return fmt.Sprintf("controller %s is quarantined: %s", quarantine.Controller, quarantine.Reason)
	}
	for _, alarm := range v.ListAlarms(rehearsal.Change) {
		for _, scenario := range rehearsal.Scenarios {
			if alarm.Key == rehearsal.GetVerdictKey(scenario.Digest) {
				return fmt.Sprintf("determinism alarm: a second result for scenario %q differs from the saved verdict", scenario.Name)
			}
		}
	}
	return ""
}

// GetRehearsal returns the rehearsal with the given ID.
func (v *View) GetRehearsal(id string) (Rehearsal, bool) {
	return getRecord[Rehearsal](v, TableRehearsals, id)
}

// ListRehearsals returns at most limit rehearsals, newest first. An empty submitter selects all.
func (v *View) ListRehearsals(submitter string, limit int) []Rehearsal {
	if submitter == "" {
		return v.listIndexedRehearsals(tableSequenceIndex, "", limit)
	}
	return v.listIndexedRehearsals(tableSubmitterIndex, submitter+keySeparator, limit)
}

// ListUnfinishedRehearsals returns the rehearsals with StatusAccepted, oldest first.
func (v *View) ListUnfinishedRehearsals() []Rehearsal {
	rehearsals := v.listIndexedRehearsals(tableUnfinishedIndex, "", math.MaxInt)
	slices.Reverse(rehearsals)
	return rehearsals
}

// ListUnfinishedIDs returns the IDs of ListUnfinishedRehearsals without decoding the rehearsals.
func (v *View) ListUnfinishedIDs() []string {
	ids := slices.Collect(scanRecords[string](v, tableUnfinishedIndex, ""))
	slices.Reverse(ids)
	return ids
}

// IsUnfinished reports whether the rehearsal with the given Sequence has StatusAccepted.
func (v *View) IsUnfinished(sequence uint64) bool {
	_, found := v.reader.Get(tableUnfinishedIndex, formatIndexKey(sequence))
	return found
}

func (v *View) listIndexedRehearsals(index Table, prefix string, limit int) []Rehearsal {
	var rehearsals []Rehearsal
	for id := range scanRecords[string](v, index, prefix) {
		if len(rehearsals) >= limit {
			break
		}
		rehearsal, _ := v.GetRehearsal(id)
		rehearsals = append(rehearsals, rehearsal)
	}
	return rehearsals
}
