package legacy

import (
	"encoding/json"
	"fmt"
	"iter"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

// Table identifies a key range of the state.
type Table = storage.Table

const keySeparator = schema.KeySeparator

// Snapshot is what the rules read of a snapshot's record.
type Snapshot struct {
	ID, Parent, Source, CreatedBy string
	RecordingEnd, CreatedAt       time.Time
	PendingChanges                []string
}

// PolicyRevision is what the rules read of the policy's record.
type PolicyRevision struct {
	Revision  uint64
	AppliedBy string
	AppliedAt time.Time
}

// Ledger reads the parts of the state that later versions still use.
type Ledger interface {
	HasVersion3() bool
	HasVersion4() bool
	GetSnapshot(id string) (Snapshot, bool)
	// ScanRecordings yields the newest first.
	ScanRecordings() iter.Seq[Snapshot]
	GetPolicy() (PolicyRevision, bool)
	// GetLimits returns a policy that has only the limits of stages, and the maximum age of a recording.
	GetLimits() spec.Policy
	ListRequiredScenarios(builtIn schema.BuiltInScenarios) ([]schema.ScenarioReference, error)
	GetRehearsedChange(rehearsalID string) string
	// GetResult returns "" without a verdict.
	GetResult(change, snapshotID, scenario string) string
	HasQuarantine() bool
	CheckRehearsal(id, change string, builtIn schema.BuiltInScenarios) error
	CheckVerdicts(change, snapshotID string, scenarios []schema.ScenarioReference) error
	CheckRequiredVerdicts(change, snapshotID string, builtIn schema.BuiltInScenarios) error
	CheckStartVerdicts(change, snapshotID string, builtIn schema.BuiltInScenarios) error
	CheckUpgradedControllers(digests []string) error
	ListHalts() []schema.HaltRecord
	CountRestoreHalts() int
	ScanHistory(rolloutID string) iter.Seq[schema.Event]
	PrecedesVersion3(event schema.Event) bool
}

// Writer changes the halts and the history.
type Writer interface {
	PutHalt(halt schema.HaltRecord)
	ClearOwnHalts(rolloutID string)
	RecordEvent(event schema.Event)
	IndexFleetWideHalts(rolloutID string)
}

// View is a consistent view of the tables of the old live push. A storage error fails the enclosing read or command.
type View struct {
	Ledger
	reader *storage.Reader
}

// Transaction is the state as one command sees it.
type Transaction struct {
	*View
	Writer
	batch *storage.Batch
	// now is the proposer's wall clock.
	now time.Time
}

// NewView returns the view of reader.
func NewView(reader *storage.Reader, ledger Ledger) *View { return &View{ledger, reader} }

// NewTransaction returns the transaction of a command with the given time.
func NewTransaction(batch *storage.Batch, now time.Time, ledger Ledger, writer Writer) *Transaction {
	return &Transaction{NewView(&batch.Reader, ledger), writer, batch, now}
}

func (v *View) getLatestRecording() (Snapshot, bool) {
	for recording := range v.ScanRecordings() {
		return recording, true
	}
	return Snapshot{}, false
}

func formatIndexKey(sequence uint64) string { return fmt.Sprintf("%016x", ^sequence) }

func decodeRecord[Record any](view *View, data []byte) (record Record) {
	if err := json.Unmarshal(data, &record); err != nil {
		view.reader.Fail(fmt.Errorf("decode stored %T: %w", record, err))
	}
	return record
}

func getRecord[Record any](view *View, table Table, key string) (record Record, found bool) {
	data, found := view.reader.Get(table, key)
	if !found {
		return record, false
	}
	return decodeRecord[Record](view, data), true
}

// scanRecords yields the records whose keys start with prefix, in key order.
func scanRecords[Record any](view *View, table Table, prefix string) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for _, data := range view.reader.Scan(table, prefix) {
			if !yield(decodeRecord[Record](view, data)) {
				return
			}
		}
	}
}

func (tx *Transaction) encodeRecord(record any) []byte {
	data, err := json.Marshal(record)
	if err != nil {
		tx.reader.Fail(fmt.Errorf("encode %T: %w", record, err))
	}
	return data
}

func (tx *Transaction) putRecord(table Table, key string, record any) {
	tx.batch.Set(table, key, tx.encodeRecord(record))
}

func (v *View) getCounter(name string) uint64 {
	value, _ := getRecord[uint64](v, schema.TableCounters, name)
	return value
}

// incrementCounter returns the new value of the counter; the first is 1.
func (tx *Transaction) incrementCounter(name string) uint64 {
	value := tx.getCounter(name) + 1
	tx.putRecord(schema.TableCounters, name, value)
	return value
}

// advanceSequence is incrementCounter for a value that hosts store. It is at least the Unix time in
// milliseconds, so that it also exceeds the values that were lost by restoring a backup.
func (tx *Transaction) advanceSequence(name string) uint64 {
	value := max(tx.getCounter(name)+1, uint64(max(0, tx.now.UnixMilli())))
	tx.putRecord(schema.TableCounters, name, value)
	return value
}
