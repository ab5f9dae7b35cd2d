// Package historytest opens the push histories that internal/store/ledger/testdata/record_history.py has recorded with released binaries.
package historytest

import (
	"archive/zip"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
	"github.com/kobaltline/twin/test/testsupport"
)

// requestTagBytes is the length of the prefix that replication adds to a command in the log.
const requestTagBytes = 16

// History is an extracted archive.
type History struct {
	t         *testing.T
	Directory string
	stores    map[string]*storage.Store
}

// Extract returns the history that is named by the releases which wrote it.
func Extract(t *testing.T, releases string) *History {
	root := testsupport.RequireValue(os.Getwd())
	for _, err := os.Stat(filepath.Join(root, "go.mod")); err != nil && root != filepath.Dir(root); _, err = os.Stat(filepath.Join(root, "go.mod")) {
		root = filepath.Dir(root)
	}
	return ExtractArchive(t, filepath.Join(root, "internal/store/ledger/testdata/history-"+releases+".zip"))
}

// ExtractArchive is Extract for any archive of data directories.
func ExtractArchive(t *testing.T, path string) *History {
	archive := testsupport.RequireValue(zip.OpenReader(path))
	defer archive.Close()
	history := &History{t: t, Directory: t.TempDir(), stores: map[string]*storage.Store{}}
	testsupport.RequireNoError(t, os.CopyFS(history.Directory, archive))
	return history
}

// OpenStore returns the ledger of a data directory, which stays open until the test ends.
func (h *History) OpenStore(name string) *storage.Store {
	if h.stores[name] == nil {
		store := testsupport.RequireValue(storage.Open(storage.Options{Directory: filepath.Join(h.Directory, name, "ledger"), Logger: slog.New(slog.DiscardHandler)}))
		h.t.Cleanup(func() { _ = store.Close() })
		h.stores[name] = store
	}
	return h.stores[name]
}

// ListCommands returns those that the store named final has applied since the state of initial. A new leader's entry is empty.
func (h *History) ListCommands(initial, final string) (commands [][]byte) {
	commands, _ = h.ListEntries(initial, final)
	return commands
}

// ListEntries is ListCommands with the Raft term of each, which is part of the state from ledger version 4 on.
func (h *History) ListEntries(initial, final string) (commands [][]byte, terms []uint64) {
	first, recorded := h.OpenStore(initial).Applied().Index+1, h.OpenStore(final)
	for _, entry := range testsupport.RequireValue(recorded.Entries(first, recorded.Applied().Index+1, math.MaxUint64)) {
		commands = append(commands, entry.GetData()[min(len(entry.GetData()), requestTagBytes):])
		terms = append(terms, entry.GetTerm())
	}
	if len(commands) < 10 {
		h.t.Fatalf("the recorded log has only %d commands", len(commands))
	}
	return commands, terms
}
