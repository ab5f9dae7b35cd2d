package agent

import (
	"testing"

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
