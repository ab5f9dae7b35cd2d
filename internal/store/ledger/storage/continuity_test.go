package storage

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobaltline/twin/test/testsupport"
)

// A directory with an old manifest and a newer write-ahead log is valid for Pebble, but lacks the
// writes in between.
func TestOpenDetectsWritesLostBeforeSurvivingOnes(t *testing.T) {
	applyNext := func(store *Store) {
		next := Position{Term: 2, Index: store.Applied().Index + 1}
		testsupport.RequireNoError(t, store.Apply(next, &TableSet{}, func(batch *Batch) error {
			batch.Set('t', fmt.Sprint(next.Index), []byte("value"))
			return nil
		}))
	}
	for name, performLostWrite := range map[string]func(*Store){
		"applied command": applyNext,
		"state transfer":  func(store *Store) { transferState(t, newStore(t, vfs.NewMem(), 2, 200, 300), store) },
	} {
		disk := vfs.NewCrashableMem()
		store := newStore(t, disk, 2, 5, 300)
		testsupport.RequireNoError(t, store.db.Flush())
		damaged := disk.CrashClone(vfs.CrashCloneCfg{})

		performLostWrite(store)
		testsupport.RequireNoError(t, store.db.Flush())
		applyNext(store)
		testsupport.RequireNoError(t, store.Save(store.Metadata(), nil))
		names, err := disk.List(store.options.Directory)
		testsupport.RequireNoError(t, err)
		newestLog := ""
		for _, name := range names {
			if strings.HasSuffix(name, ".log") {
				newestLog = max(newestLog, name)
			}
		}
		path := disk.PathJoin(store.options.Directory, newestLog)
		testsupport.RequireNoError(t, vfs.CopyAcrossFS(disk, path, damaged, path))

		if _, err := Open(newOptions(damaged)); !errors.Is(err, ErrCorrupt) {
			t.Errorf("lost %s: error = %v; expected ErrCorrupt", name, err)
		}
	}
}
