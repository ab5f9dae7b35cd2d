package ledger

import (
	"encoding/json"
	"time"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

// ApplyCommand applies the command of kind to a store that no replica uses, as every replica would, and returns its encoded output
// or its refusal. It lets a seeded simulation run the state machine without Raft, goroutines or a clock.
func ApplyCommand(store *storage.Store, kind string, now time.Time, input any) (json.RawMessage, error) {
	untyped := command[any, json.RawMessage]{kind: kind}
	entry, err := untyped.encodeEntry(supportedVersion, "", now, input)
	if err != nil {
		return nil, err
	}
	encoded, err := ApplyEntry(store, entry)
	if err != nil {
		return nil, err
	}
	return untyped.decodeOutcome(encoded)
}

// ApplyEntry is ApplyCommand for a command from a log. It returns the encoded outcome.
func ApplyEntry(store *storage.Store, entry []byte) (outcome []byte, err error) {
	return applyEntryInTerm(store, 1, entry)
}

func applyEntryInTerm(store *storage.Store, term uint64, entry []byte) (outcome []byte, err error) {
	err = store.Apply(storage.Position{Term: term, Index: store.Applied().Index + 1}, &storage.TableSet{}, func(batch *storage.Batch) (err error) {
		if len(entry) > 0 { // A new leader appends an empty entry.
			outcome, err = applyEntry(batch, entry)
		}
		return err
	})
	return outcome, err
}

// ReadStore calls read with a view of a store that no replica uses.
func ReadStore(store *storage.Store, read func(*View) error) error {
	return store.Read(func(reader *storage.Reader) error { return read(&View{reader: reader}) })
}
