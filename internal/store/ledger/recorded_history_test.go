package ledger

import (
	"archive/zip"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
	"github.com/kobaltline/twin/test/testsupport"
)

// recordedHistories name the archives of testdata/record_history.py by the releases that wrote them.
var recordedHistories = []string{"a6dcb8e", "5bbaea3b", "a6dcb8e-5bbaea3b"}

// requestTagBytes is the length of the prefix that replication adds to a command in the log.
const requestTagBytes = 16

func getHistoryPath(name string) string { return "testdata/history-" + name + ".zip" }

// extractArchive returns a directory with the content of a ZIP file.
func extractArchive(t *testing.T, path string) string {
	archive := testsupport.RequireValue(zip.OpenReader(path))
	defer archive.Close()
	directory := t.TempDir()
	testsupport.RequireNoError(t, os.CopyFS(directory, archive))
	return directory
}

func openRecordedStore(t *testing.T, directory, name string) *storage.Store {
	options := getStorageOptions(filepath.Join(directory, name))
	options.Logger = slog.New(slog.DiscardHandler)
	store := testsupport.RequireValue(storage.Open(options))
	t.Cleanup(func() { _ = store.Close() })
	return store
}

// replayLog applies to store the entries that recorded has applied.
func replayLog(t *testing.T, store, recorded *storage.Store) {
	entries := testsupport.RequireValue(recorded.Entries(store.Applied().Index+1, recorded.Applied().Index+1, math.MaxUint64))
	if len(entries) < 10 {
		t.Fatalf("the recorded log has only %d entries", len(entries))
	}
	for _, entry := range entries {
		position := storage.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
		testsupport.RequireNoError(t, store.Apply(position, &storage.TableSet{}, func(batch *storage.Batch) (err error) {
			if data := entry.GetData(); len(data) >= requestTagBytes {
				_, err = applyEntry(batch, data[requestTagBytes:])
			}
			return err
		}))
	}
}

func readAllRecords(t *testing.T, store *storage.Store) map[string]string {
	records := map[string]string{}
	testsupport.RequireNoError(t, store.Read(func(reader *storage.Reader) error {
		for table := range len(storage.TableSet{}) {
			for key, value := range reader.Scan(Table(table), "") {
				records[fmt.Sprintf("%q/%q", rune(table), key)] = string(value)
			}
		}
		return nil
	}))
	return records
}

// During an upgrade, replicas of two releases apply one log, and must write the same bytes. The records include the outcome
// of each request, and a hash of all writes, also of those that later ones replaced.
func TestReplayOfRecordedLogsGivesTheStateOfTheirRelease(t *testing.T) {
	type recordedStores struct{ archive, initial, final string }
	cases := []recordedStores{{"../../../test/gate/testdata/stored-a6dcb8e.zip", "initial", "server-0"}}
	for _, name := range recordedHistories {
		cases = append(cases, recordedStores{getHistoryPath(name), "initial", "final"}, recordedStores{getHistoryPath(name), "restored", "restored-final"})
	}
	for _, stores := range cases {
		t.Run(filepath.Base(stores.archive)+"/"+stores.final, func(t *testing.T) {
			directory := extractArchive(t, stores.archive)
			replayed, recorded := openRecordedStore(t, directory, stores.initial), openRecordedStore(t, directory, stores.final)
			replayLog(t, replayed, recorded)
			testsupport.AssertEqual(t, "state hash", replayed.StateHash(), recorded.StateHash())
			assertEqualRecords(t, replayed, recorded)
		})
	}
}

func assertEqualRecords(t *testing.T, actualStore, expectedStore *storage.Store) {
	actual, expected := readAllRecords(t, actualStore), readAllRecords(t, expectedStore)
	union := maps.Clone(actual)
	maps.Copy(union, expected)
	for _, key := range slices.Sorted(maps.Keys(union)) {
		testsupport.AssertEqual(t, "record "+key, actual[key], expected[key])
	}
}

// A restore writes outside the log, so replicas that two releases restore from one backup must get the same state.
func TestRestoreOfRecordedBackupsGivesTheStateOfTheirRelease(t *testing.T) {
	for _, name := range recordedHistories[1:] {
		t.Run(name, func(t *testing.T) {
			directory := extractArchive(t, getHistoryPath(name))
			backup := testsupport.RequireValue(zip.OpenReader(filepath.Join(directory, "backup.zip")))
			defer backup.Close()
			testsupport.RequireNoError(t, Restore(filepath.Join(directory, "current"), testsupport.RequireValue(backup.Open("ledger"))))
			assertEqualRecords(t, openRecordedStore(t, directory, "current"), openRecordedStore(t, directory, "restored"))
		})
	}
}
