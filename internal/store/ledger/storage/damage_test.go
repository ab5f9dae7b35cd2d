package storage

import (
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kobaltline/twin/internal/base/durable"
	"github.com/kobaltline/twin/test/testsupport"
)

// editNewestFile replaces the content of the store's last file whose name contains namePart.
func editNewestFile(t *testing.T, disk vfs.FS, namePart string, edit func([]byte) []byte) {
	names := slices.DeleteFunc(testsupport.RequireValue(disk.List("/ledger")), func(name string) bool {
		return !strings.Contains(name, namePart) || strings.HasPrefix(name, "marker")
	})
	path := "/ledger/" + slices.Max(names)
	input := testsupport.RequireValue(disk.Open(path))
	content := edit(testsupport.RequireValue(io.ReadAll(input)))
	output := testsupport.RequireValue(disk.Create(path, vfs.WriteCategoryUnspecified))
	_, err := output.Write(content)
	testsupport.RequireNoError(t, errors.Join(err, input.Close(), output.Close()))
}

func TestOpenDetectsDamageToTheLastSyncedWrite(t *testing.T) {
	flipBitNearEnd := func(content []byte) []byte { content[len(content)-5] ^= 1; return content }
	for _, test := range []struct {
		name, namePart string
		edit           func([]byte) []byte
	}{
		{"flipped bit in the WAL", ".log", flipBitNearEnd},
		{"truncated WAL", ".log", func(content []byte) []byte { return content[:len(content)-5] }},
		{"flipped bit in the counter", durable.CommitCounterName, flipBitNearEnd},
	} {
		disk := vfs.NewCrashableMem()
		newStore(t, disk, 2, 5, 10)
		damaged := disk.CrashClone(vfs.CrashCloneCfg{})
		editNewestFile(t, damaged, test.namePart, test.edit)
		for attempt := range 2 { // The first attempt deletes the damaged WAL.
			if _, err := Open(newOptions(damaged)); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("%s, attempt %d: error = %v; expected ErrCorrupt", test.name, attempt, err)
			}
		}
	}
}

func TestOpenAcceptsATornTailAndAMissingCounter(t *testing.T) {
	disk := vfs.NewCrashableMem()
	newStore(t, disk, 2, 5, 10)
	torn, released := disk.CrashClone(vfs.CrashCloneCfg{}), disk.CrashClone(vfs.CrashCloneCfg{})
	editNewestFile(t, torn, ".log", func(content []byte) []byte { return append(content, content[:30]...) })
	testsupport.RequireNoError(t, released.Remove("/ledger/"+durable.CommitCounterName))
	for _, disk := range []vfs.FS{torn, released} {
		if last := openStore(t, newOptions(disk)).Last(); last.Index != 10 {
			t.Errorf("last index = %d; expected 10", last.Index)
		}
	}
}

func TestOpenDetectsAFlippedBitInEveryBlockOfATable(t *testing.T) {
	disk := vfs.NewCrashableMem()
	store := testsupport.RequireValue(Open(newOptions(disk)))
	testsupport.RequireNoError(t, store.Apply(Position{}, &TableSet{}, func(batch *Batch) error {
		for index := range 100 {
			batch.Set(testTable, strconv.Itoa(index), nil)
		}
		return nil
	}))
	// One table without deletions and an empty WAL leave nothing to compact, so Open cannot replace the table.
	testsupport.RequireNoError(t, errors.Join(store.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false), store.Close()))
	var size int
	editNewestFile(t, disk.CrashClone(vfs.CrashCloneCfg{}), ".sst", func(content []byte) []byte { size = len(content); return content })
	const footerBytes = 64
	for offset := 0; offset < size-footerBytes; offset += 32 {
		damaged := disk.CrashClone(vfs.CrashCloneCfg{})
		editNewestFile(t, damaged, ".sst", func(content []byte) []byte { content[offset] ^= 1; return content })
		if store, err := Open(newOptions(damaged)); err == nil {
			t.Errorf("a flipped bit at offset %d of %d was not detected", offset, size)
			testsupport.RequireNoError(t, store.Close())
		}
	}
}

func TestOpenFailsWhenTheDiskIsFull(t *testing.T) {
	disk := vfs.NewCrashableMem()
	newStore(t, disk, 2, 5, 10)
	full := disk.CrashClone(vfs.CrashCloneCfg{})
	options := newOptions(errorfs.Wrap(full, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	})))
	options.ReplaceCorrupt = true
	if _, err := Open(options); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("error = %v; expected ENOSPC", err)
	}
	if last := openStore(t, newOptions(full.CrashClone(vfs.CrashCloneCfg{}))).Last(); last.Index != 10 {
		t.Errorf("last index after freeing space = %d; expected 10", last.Index)
	}
}
