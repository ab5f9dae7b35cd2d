package ledger

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"log/slog"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
	"github.com/kobaltline/twin/test/testsupport"
)

// recordedLog is a log that commit bc927a7 applied in one of its tests, with the records of the live push that resulted.
type recordedLog struct {
	Name    string
	Entries []struct {
		JSON    json.RawMessage
		Binary  []byte
		Refused bool
	}
	// Records is keyed by the table and the key.
	Records map[string]json.RawMessage
}

func newEmptyStateMachine(t *testing.T) *stateMachine {
	store := testsupport.RequireValue(storage.Open(storage.Options{Directory: "/ledger", FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)}))
	t.Cleanup(func() { _ = store.Close() })
	return &stateMachine{T: t, store: store}
}

// upgradeAndRead returns the records of the live push after the upgrade, as the state hash sees them.
func (m *stateMachine) upgradeAndRead() map[string]string {
	policy := readState(m, func(view *View) Policy {
		policy, _ := view.GetPolicy()
		return policy
	})
	m.requireError(commitCommand(m, upgradeCommand, upgradeInput{PolicyRevision: policy.Revision, Services: []string{"api", "web"}}), nil)
	return readState(m, func(view *View) map[string]string {
		records := map[string]string{}
		for table := Table('A'); table <= 'Z'; table++ {
			for key, value := range view.reader.Scan(table, "") {
				records[string(table)+key] = string(value)
			}
		}
		return records
	})
}

func TestReplicasAgreeWhicheverReleaseAppliedTheEntriesOfVersion1(t *testing.T) {
	compressed := testsupport.RequireValue(os.ReadFile("testdata/version1-logs.jsonl.gz"))
	for decoder := json.NewDecoder(testsupport.RequireValue(gzip.NewReader(bytes.NewReader(compressed)))); decoder.More(); {
		var recorded recordedLog
		testsupport.RequireNoError(t, decoder.Decode(&recorded))
		t.Run(recorded.Name, func(t *testing.T) {
			current, older := newEmptyStateMachine(t), newEmptyStateMachine(t)
			for _, entry := range recorded.Entries {
				outcome := testsupport.RequireValue(current.applyEncodedEntry(slices.Concat(entry.Binary, entry.JSON)))
				if bytes.Contains(outcome, []byte(`"refusal":`)) != entry.Refused {
					t.Fatalf("entry %s has the outcome %s; the older release refused it: %t", entry.JSON, outcome, entry.Refused)
				}
			}
			testsupport.RequireNoError(t, older.store.Apply(storage.Position{}, &storage.TableSet{}, func(batch *storage.Batch) error {
				for key, value := range recorded.Records {
					batch.Set(Table(key[0]), key[1:], value)
				}
				return nil
			}))
			testsupport.AssertEqual(t, "records", current.upgradeAndRead(), older.upgradeAndRead())
		})
	}
}
