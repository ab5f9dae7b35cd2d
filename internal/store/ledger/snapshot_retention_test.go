package ledger

import (
	"testing"

	"github.com/kobaltline/twin/internal/push/rollout"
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
	m.writeRecords(func(tx *transaction) {
		var config rollout.ServiceConfig
		for index, name := range []string{"first", "second", "third"} {
			setting := rollout.Setting{Key: "controllers.repair", Value: rollout.Value(`{"digest":"` + name + `"}`), Rollout: name, Sequence: uint64(index + 1)}
			edit := RolloutEdit{Settings: []rollout.Setting{setting}}
			edit.Replaced = config.CommitSettings(edit.Settings)
			tx.putRolloutEdit(name, edit)
		}
		tx.putServiceConfig("", config)
	})
	for _, id := range []string{"old", "recording"} {
		m.requireError(commitCommand(m, deleteSnapshotCommand, id), nil)
		testsupport.AssertEqual(t, "chunks", readState(m, (*View).ListChunks), []string{"first", "second", "third"})
	}
}

func TestSnapshotOfAStageIsNotDeleted(t *testing.T) {
	m := newStateMachine(t, "{}")
	start := m.prepareStart("a", "[{budget: 1}]")
	m.saveVerdict(&start, testBuiltIn.Rollback, "verdict")
	m.requireError(commitCommand(m, startRolloutCommand, start), nil)
	m.addRecording("later", "")
	m.writeRecords(func(tx *transaction) {
		tx.putRecord(tableStages, formatStageKey("a", 0), rollout.Stage{Snapshot: "later"})
	})
	m.requireError(commitCommand(m, deleteSnapshotCommand, "later"), ErrConflict)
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

func TestRequestKeepsItsFinalOutcomeAcrossAttemptsAndReleases(t *testing.T) {
	m := newStateMachine(t, "{}")
	requestID := FormatRequestID("request", "key")
	storeOutcome := func(id string, refusal *RefusalError) {
		m.writeRecords(func(tx *transaction) {
			tx.storeOutcome(revertRolloutCommand.kind+keySeparator+id, tx.encodeRecord(outcome[struct{}]{Refusal: refusal}))
		})
	}
	assertAttempt := func(expectedID string, hasOutcome bool) {
		t.Helper()
		readState(m, func(view *View) bool {
			if id, encoded := view.findAttempt(revertRolloutCommand.kind, requestID); id != expectedID || (encoded != nil) != hasOutcome {
				t.Errorf("attempt %q with outcome %s; expected %q, with an outcome: %t", id, encoded, expectedID, hasOutcome)
			}
			return true
		})
	}
	assertAttempt("request", false)
	storeOutcome("request", ErrRevertNeedsVerdicts)
	assertAttempt("request/1", false)
	storeOutcome("request/1", nil)
	assertAttempt("request/1", true)
	storeOutcome("key", nil) // as an older release stored it
	assertAttempt("key", true)
}
