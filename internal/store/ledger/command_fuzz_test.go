package ledger

import (
	"encoding/json"
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

// FuzzApplyEntry checks that no decodable input of a known command is fatal: it would stop every replica.
func FuzzApplyEntry(f *testing.F) {
	store, err := storage.Open(storage.Options{Directory: "/ledger", FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		f.Fatal(err)
	}
	defer store.Close()
	for kind := range commandHandlers {
		for _, input := range []string{`null`, `{}`, `"x"`, `{"id":"x","key":{"change":"a","snapshot":"b","scenario":"c"},"result":"pass","canonical":"AA=="}`} {
			f.Add(kind, input)
		}
	}
	errDiscard := errors.New("discard the batch")
	f.Fuzz(func(t *testing.T, kind, input string) {
		entry, err := json.Marshal(logEntry{Version: supportedVersion, Kind: kind, RequestID: "request", Input: json.RawMessage(input)})
		if err != nil {
			return
		}
		err = store.Apply(storage.Position{}, &storage.TableSet{}, func(batch *storage.Batch) error {
			if _, err := applyEntry(batch, entry); err != nil {
				return err
			}
			return errDiscard
		})
		if applied := errors.Is(err, errDiscard) || errors.Is(err, errUndecodableInput); applied != (commandHandlers[kind] != nil) {
			t.Errorf("command %q with input %s: %v", kind, input, err)
		}
	})
}
