package ledger

import (
	"archive/zip"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
	"github.com/kobaltline/twin/test/testsupport"
)

func readAllRecords(reader *storage.Reader) map[string]string {
	records := map[string]string{}
	for table := range math.MaxUint8 {
		for key, value := range reader.Scan(Table(table), "") {
			records[string(rune(table))+key] = string(value)
		}
	}
	return records
}

// During an upgrade, replicas of both releases apply one log, and must write the same bytes.
func TestLogOfTheLastReleaseReplaysToTheSameRecords(t *testing.T) {
	archive := testsupport.RequireValue(zip.OpenReader("../../../test/gate/testdata/stored-a6dcb8e.zip"))
	defer archive.Close()
	directory := t.TempDir()
	testsupport.RequireNoError(t, os.CopyFS(directory, archive))
	released := testsupport.RequireValue(storage.Open(getStorageOptions(filepath.Join(directory, "server-0"))))
	defer released.Close()
	var expected map[string]string
	testsupport.RequireNoError(t, released.Read(func(reader *storage.Reader) error {
		expected = readAllRecords(reader)
		return nil
	}))
	entries := testsupport.RequireValue(released.Entries(released.Compacted().Index+1, released.Applied().Index+1, math.MaxUint64))
	if len(entries) < 50 {
		t.Fatalf("the log has %d entries; expected those of four rollouts", len(entries))
	}

	initial := testsupport.RequireValue(storage.Open(getStorageOptions(filepath.Join(directory, "initial"))))
	defer initial.Close()
	for _, entry := range entries {
		position := storage.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
		testsupport.RequireNoError(t, initial.Apply(position, &storage.TableSet{}, func(batch *storage.Batch) (err error) {
			const proposalTagBytes = 16
			if data := entry.GetData(); len(data) >= proposalTagBytes {
				_, err = applyEntry(batch, data[proposalTagBytes:])
			}
			return err
		}))
	}
	testsupport.AssertEqual(t, "state hash", initial.StateHash(), released.StateHash())
	testsupport.RequireNoError(t, initial.Read(func(reader *storage.Reader) error {
		actual := readAllRecords(reader)
		testsupport.AssertEqual(t, "record count", len(actual), len(expected))
		for key, value := range expected {
			testsupport.AssertEqual(t, "record "+key, actual[key], value)
		}
		return nil
	}))
}
