package ledger

import (
	"encoding/json"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

// stateMachine applies commands to an in-memory store, without replication.
type stateMachine struct {
	*testing.T
	store *storage.Store
	// wallTime is the proposer's clock.
	wallTime time.Time
}

func newStateMachine(t *testing.T, policy string) *stateMachine {
	store, err := storage.Open(storage.Options{Directory: "/ledger", FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.Close() })
	m := &stateMachine{T: t, store: store, wallTime: time.Unix(1_800_000_000, 0)}
	m.requireError(commitCommand(m, upgradeCommand, upgradeInput{}), nil)
	m.requireError(commitCommand(m, upgradeToVersion3Command, version3Input{}), nil)
	m.requireError(commitCommand(m, upgradeToVersion4Command, struct{}{}), nil)
	m.requireError(commitCommand(m, upgradeToVersion5Command, struct{}{}), nil)
	m.setPolicy(policy)
	m.requireError(commitCommand(m, addSnapshotCommand, addSnapshotInput{Snapshot: Snapshot{ID: "recording", RecordingEnd: m.wallTime}}), nil)
	return m
}

func (m *stateMachine) setPolicy(document string) {
	input, err := newSetPolicyInput(json.RawMessage(document), "operator")
	m.requireError(err, nil)
	m.requireError(commitCommand(m, setPolicyCommand, input), nil)
}

func commitCommand[Input, Output any](m *stateMachine, c command[Input, Output], input Input) error {
	entry, err := c.encodeEntry(supportedVersion, "", m.wallTime, input)
	m.requireError(err, nil)
	encoded, err := m.applyEncodedEntry(entry)
	m.requireError(err, nil)
	_, err = c.decodeOutcome(encoded)
	return err
}

func readState[Result any](m *stateMachine, read func(*View) Result) (result Result) {
	m.requireError(m.store.Read(func(reader *storage.Reader) error {
		result = read(&View{reader: reader})
		return nil
	}), nil)
	return result
}

func (m *stateMachine) requireError(err, expected error) {
	if !errors.Is(err, expected) {
		m.Helper()
		m.Fatalf("error = %v; expected %v", err, expected)
	}
}
