package ledger

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
	"github.com/kobaltline/twin/test/testsupport"
)

// transcript holds the entries that one test of release 5bbaea3b applied. testdata/record_transcripts.patch makes that release write them.
type transcript struct {
	Name  string
	Steps []struct {
		// Records is the whole state, if the test has written to it without an entry. Keys and values are hexadecimal.
		Records map[string]string
		// Entry is empty if the step applies Batch.
		Entry, Outcome string
		Batch          []byte
	}
	// Digest is that of the final records.
	Digest string
}

func (m *stateMachine) dumpRecords() map[string]string {
	return readState(m, func(view *View) map[string]string {
		records := map[string]string{}
		for table := 1; table < len(storage.TableSet{}); table++ {
			for key, value := range view.reader.Scan(Table(table), "") {
				records[fmt.Sprintf("%02x%x", table, key)] = hex.EncodeToString(value)
			}
		}
		return records
	})
}

func (m *stateMachine) replaceRecords(records map[string]string) {
	previous := m.dumpRecords()
	m.writeRecords(func(tx *transaction) {
		for name := range previous {
			key := testsupport.RequireValue(hex.DecodeString(name))
			tx.batch.Delete(Table(key[0]), string(key[1:]))
		}
		for name, value := range records {
			key := testsupport.RequireValue(hex.DecodeString(name))
			tx.batch.Set(Table(key[0]), string(key[1:]), testsupport.RequireValue(hex.DecodeString(value)))
		}
	})
}

// The release's tests of its rollout rules and migrations reach far more of package legacy than any recorded cluster does.
func TestFrozenRulesGiveTheOutcomesAndRecordsOfTheirRelease(t *testing.T) {
	file := testsupport.RequireValue(os.Open("testdata/transcripts-5bbaea3b.jsonl.zst"))
	defer file.Close()
	decompressed := testsupport.RequireValue(zstd.NewReader(file))
	defer decompressed.Close()
	for decoder := json.NewDecoder(decompressed); decoder.More(); {
		var recorded transcript
		testsupport.RequireNoError(t, decoder.Decode(&recorded))
		t.Run(recorded.Name, func(t *testing.T) {
			store := testsupport.RequireValue(storage.Open(storage.Options{Directory: "/ledger", FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)}))
			defer store.Close()
			m := &stateMachine{T: t, store: store}
			for index, step := range recorded.Steps {
				if step.Records != nil {
					m.replaceRecords(step.Records)
				}
				if outcome := testsupport.RequireValue(m.applyEncodedEntry(append(step.Batch, step.Entry...))); string(outcome) != step.Outcome {
					t.Fatalf("step %d, %.200s: outcome %s; expected %s", index, step.Entry, outcome, step.Outcome)
				}
			}
			digest := sha256.Sum256(testsupport.RequireValue(json.Marshal(m.dumpRecords())))
			testsupport.AssertEqual(t, "digest of the records", hex.EncodeToString(digest[:]), recorded.Digest)
		})
	}
}
