package ledger

import (
	"encoding/json"
	"fmt"
	"iter"
	"time"

	"github.com/kobaltline/twin/internal/store/ledger/schema"
	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

// Table identifies a key range of the state. The values are part of the stored format.
type Table = storage.Table

// Tables of the state. The exported ones are arguments for Ledger.Subscribe.
const (
	TableAlarms      Table = 'a'
	TablePolicy      Table = 'p'
	TableQuarantines Table = 'q'
	TableRehearsals  Table = 'r'
	TableSnapshots   Table = 's'
	TableTokens      Table = 't'
	TableVerdicts    Table = 'v'

	tableSubmitterIndex  Table = 'b'
	tableSnapshotChunks  Table = 'c'
	tableRequestOutcomes Table = 'd'
	tableRequestRing     Table = 'e'
	tableTokenHashes     Table = 'h'
	tableCounters        Table = schema.TableCounters
	tableSequenceIndex   Table = 'o'
	tableUnfinishedIndex Table = 'u'
)

// View is a consistent, read-only view of the state, valid until the function that received it
// returns. Its methods return no errors: a storage error fails the enclosing read or command.
type View struct {
	reader *storage.Reader
}

// transaction is the state as one command sees it. Reads observe the command's own writes, and
// the writes are discarded if the command returns an error.
type transaction struct {
	*View
	batch *storage.Batch
	// now is the proposer's wall clock. It is equal on all replicas, but not monotonic.
	now time.Time
}

func newTransaction(batch *storage.Batch, now time.Time) *transaction {
	return &transaction{View: &View{reader: &batch.Reader}, batch: batch, now: now}
}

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

func (tx *transaction) encodeRecord(record any) []byte {
	data, err := json.Marshal(record)
	if err != nil {
		tx.reader.Fail(fmt.Errorf("encode %T: %w", record, err))
	}
	return data
}

func (tx *transaction) putRecord(table Table, key string, record any) {
	tx.batch.Set(table, key, tx.encodeRecord(record))
}

func (v *View) getCounter(name string) uint64 {
	value, _ := getRecord[uint64](v, tableCounters, name)
	return value
}

// incrementCounter returns the new value of the counter; the first is 1.
func (tx *transaction) incrementCounter(name string) uint64 {
	value := tx.getCounter(name) + 1
	tx.putRecord(tableCounters, name, value)
	return value
}
