package ledger

import (
	"archive/zip"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/historytest"
)

// recordedHistories name the archives of testdata/record_history.py by the releases that wrote them.
var recordedHistories = []string{"a6dcb8e", "5bbaea3b", "a6dcb8e-5bbaea3b", "60fe4f96"}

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
	checkReplay := func(t *testing.T, history *historytest.History, initial, final string) {
		replayed, recorded := history.OpenStore(initial), history.OpenStore(final)
		commands, terms := history.ListEntries(initial, final)
		for index, command := range commands {
			testsupport.RequireValue(applyEntryInTerm(replayed, terms[index], command))
		}
		testsupport.AssertEqual(t, "state hash", replayed.StateHash(), recorded.StateHash())
		assertEqualRecords(t, replayed, recorded)
	}
	t.Run("stored-a6dcb8e", func(t *testing.T) {
		checkReplay(t, historytest.ExtractArchive(t, "../../../test/gate/testdata/stored-a6dcb8e.zip"), "initial", "server-0")
	})
	for _, name := range recordedHistories {
		t.Run(name, func(t *testing.T) { checkReplay(t, historytest.Extract(t, name), "initial", "final") })
		t.Run(name+"-restored", func(t *testing.T) { checkReplay(t, historytest.Extract(t, name), "restored", "restored-final") })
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
			history := historytest.Extract(t, name)
			backup := testsupport.RequireValue(zip.OpenReader(filepath.Join(history.Directory, "backup.zip")))
			defer backup.Close()
			testsupport.RequireNoError(t, Restore(filepath.Join(history.Directory, "current"), testsupport.RequireValue(backup.Open("ledger"))))
			assertEqualRecords(t, history.OpenStore("current"), history.OpenStore("restored"))
		})
	}
}
