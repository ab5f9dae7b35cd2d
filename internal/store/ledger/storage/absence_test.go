package storage

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestAnticipatedKeysNeverChangeALookup(t *testing.T) {
	store := newStore(t, vfs.NewMem(), 1, 0, 0)
	rapid.Check(t, func(t *rapid.T) {
		testsupport.RequireNoError(t, store.Apply(Position{}, &TableSet{}, func(batch *Batch) error {
			drawKey := func() string { return rapid.StringMatching("[ab][12]").Draw(t, "key") }
			t.Repeat(map[string]func(*rapid.T){
				"anticipate": func(*rapid.T) { batch.AnticipateKeys(testTable, drawKey()[:1], []string{"1", "2"}) },
				"set":        func(*rapid.T) { batch.Set(testTable, drawKey(), []byte("value")) },
				"delete":     func(*rapid.T) { batch.Delete(testTable, drawKey()) },
				"rollback":   func(*rapid.T) { batch.Rollback() },
				"": func(t *rapid.T) {
					for key := range readAll(&batch.Reader) {
						if _, found := batch.Get(testTable, key); !found {
							t.Fatalf("Get does not find key %q", key)
						}
					}
				},
			})
			return nil
		}))
	})
}

func TestTransferredStateProvidesAnAnticipatedKey(t *testing.T) {
	store, donor := newStore(t, vfs.NewMem(), 1, 0, 0), newStore(t, vfs.NewMem(), 1, 9, 9)
	hasKey := func() (found bool) {
		testsupport.RequireNoError(t, store.Apply(store.Applied(), &TableSet{}, func(batch *Batch) error {
			batch.AnticipateKeys(testTable, "", []string{"9"})
			_, found = batch.Get(testTable, "9")
			return nil
		}))
		return found
	}
	testsupport.AssertEqual(t, "key and cache size before the transfer", []any{hasKey(), len(store.absentKeys)}, []any{false, 1})
	testsupport.RequireNoError(t, store.InstallState(testsupport.RequireValue(store.StageState(bytes.NewReader(getStream(t, donor))))))
	testsupport.AssertEqual(t, "key after the transfer", hasKey(), true)
}
