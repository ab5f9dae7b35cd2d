package agent

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestDiskIDChangesOnlyWithTheDataDirectory(t *testing.T) {
	readDiskID := func(directory string) string {
		s := testsupport.RequireValue(openStore(directory))
		testsupport.RequireNoError(t, s.close())
		return s.diskID
	}
	directory := t.TempDir()
	first := readDiskID(directory)
	testsupport.AssertEqual(t, "disk ID after a restart", readDiskID(directory), first)
	if other := readDiskID(t.TempDir()); other == first {
		t.Errorf("two data directories have the disk ID %q", other)
	}
}

func TestDiskIDShowsADataDirectoryThatIsOlder(t *testing.T) {
	directory := t.TempDir()
	for _, isUpgraded := range []bool{false, true} {
		s := testsupport.RequireValue(openStore(directory))
		testsupport.AssertEqual(t, "prefix of "+s.diskID, strings.HasPrefix(s.diskID, twinv1.UpgradedDiskIDPrefix), isUpgraded)
		testsupport.RequireNoError(t, errors.Join(s.db.Delete([]byte(diskIDKey), pebble.Sync), s.close()))
	}
}
