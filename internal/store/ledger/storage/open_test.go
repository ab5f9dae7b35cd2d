package storage

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestCreateInNewParentDirectoriesSurvivesPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	options := newOptions(disk)
	options.Directory = "/cluster/server-0/ledger"
	testsupport.RequireNoError(t, Create(options, ClusterID{1}, func(*Batch) error { return nil }))
	options.FS = disk.CrashClone(vfs.CrashCloneCfg{})
	if !openStore(t, options).Metadata().Initialized {
		t.Error("the created store is empty after a power loss")
	}
}

func TestNewerPebbleFormatIsNotReplacedAsCorrupt(t *testing.T) {
	options := newOptions(vfs.NewMem())
	testsupport.RequireNoError(t, Create(options, ClusterID{1}, func(*Batch) error { return nil }))
	marker, err := options.FS.Create("/ledger/marker.format-version.999999.999", vfs.WriteCategoryUnspecified)
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, marker.Close())
	options.ReplaceCorrupt = true
	if _, err := Open(options); !errors.Is(err, ErrUnsupportedVersion) {
		t.Errorf("Open error = %v, expected %v", err, ErrUnsupportedVersion)
	}
}
