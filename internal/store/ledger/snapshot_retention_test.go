package ledger

import (
	"testing"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
	"github.com/kobaltline/twin/test/testsupport"
)

func (m *stateMachine) writeRecords(write func(*transaction)) {
	m.requireError(m.store.Apply(m.store.Applied(), &storage.TableSet{}, func(batch *storage.Batch) error {
		write(newTransaction(batch, m.wallTime))
		return nil
	}), nil)
}

func (m *stateMachine) addRecording(id, source string, chunks ...string) {
	epoch := readState(m, func(view *View) uint64 { return view.getCounter(deletionEpochCounter) })
	input := addSnapshotInput{Snapshot: Snapshot{ID: id, Source: source, RecordingEnd: m.wallTime}, Chunks: chunks, Epoch: epoch}
	m.requireError(commitCommand(m, addSnapshotCommand, input), nil)
}

func listRecordingIDs(view *View) (ids []string) {
	for recording := range view.ScanSnapshots("") {
		ids = append(ids, recording.ID)
	}
	return ids
}

func TestDeletionKeepsTheControllersThatRevertsRestore(t *testing.T) {
	m := newStateMachine(t, "{}")
	m.addRecording("old", "", "first", "second", "third", "never-pushed", "telemetry")
	m.requireDecision(Decision{NeededControllers: []string{"first", "second", "third"}}, nil)
	for _, id := range []string{"old", "recording"} {
		m.requireError(commitCommand(m, deleteSnapshotCommand, id), nil)
		testsupport.AssertEqual(t, "chunks", readState(m, (*View).ListChunks), []string{"first", "second", "third"})
	}
}

func TestSnapshotOfAStageIsNotDeletedUntilItsRolloutEnds(t *testing.T) {
	m := newStateMachine(t, "{}")
	m.addRecording("later", "")
	records := RecordList{{RecordKey: RecordKey{Kind: "progress"}, Data: []byte("{}")}}
	for _, id := range []string{"recording", "later"} {
		m.requireDecision(Decision{Records: records, UnfinishedRollouts: []UnfinishedRollout{{"a", []string{id}}}}, nil)
	}
	for _, id := range []string{"recording", "later"} {
		m.requireError(commitCommand(m, deleteSnapshotCommand, id), ErrConflict)
	}
	m.requireDecision(Decision{EndedRollouts: []string{"a"}}, nil)
	m.requireError(commitCommand(m, deleteSnapshotCommand, "later"), nil)
}

func TestCopyOfARecordingTakesItsPosition(t *testing.T) {
	m := newStateMachine(t, "{}")
	m.addRecording("newer", "")
	m.addRecording("newest", "")
	m.addRecording("copy", "recording")
	m.addRecording("newest-copy", "newest")
	m.addRecording("newest-copy", "newest")
	testsupport.AssertEqual(t, "recordings", readState(m, listRecordingIDs), []string{"newest-copy", "newest", "newer", "copy", "recording"})
	m.requireError(commitCommand(m, deleteRecordingCommand, deleteRecordingInput{ID: "newest"}), nil)
	m.requireError(commitCommand(m, deleteSnapshotCommand, "recording"), nil)
	testsupport.AssertEqual(t, "recordings after two deletions", readState(m, listRecordingIDs), []string{"newer", "copy"})
}

func TestRequestKeepsItsFinalOutcomeAcrossAttempts(t *testing.T) {
	m := newStateMachine(t, "{}")
	requestID := FormatRequestID("request", "key")
	storeOutcome := func(id string, refusal *RefusalError) {
		m.writeRecords(func(tx *transaction) {
			tx.storeOutcome(commitDecisionCommand.kind+keySeparator+id, tx.encodeRecord(outcome[struct{}]{Refusal: refusal}))
		})
	}
	assertAttempt := func(expectedID string, hasOutcome bool) {
		t.Helper()
		readState(m, func(view *View) bool {
			if id, encoded := view.findAttempt(commitDecisionCommand.kind, requestID); id != expectedID || (encoded != nil) != hasOutcome {
				t.Errorf("attempt %q with outcome %s; expected %q, with an outcome: %t", id, encoded, expectedID, hasOutcome)
			}
			return true
		})
	}
	assertAttempt("request", false)
	storeOutcome("request", ErrConflict)
	assertAttempt("request/1", false)
	storeOutcome("request/1", nil)
	assertAttempt("request/1", true)
}
