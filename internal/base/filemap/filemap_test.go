package filemap

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestMappingLastsWhileItIsReachableAndLeavesNoFile(t *testing.T) {
	directory := t.TempDir()
	isMapped := func() bool {
		runtime.GC()
		return strings.Contains(string(testsupport.RequireValue(os.ReadFile("/proc/self/maps"))), directory)
	}
	mapping := testsupport.RequireValue(New(directory, []byte("samples")))
	testsupport.AssertEqual(t, "file count", len(testsupport.RequireValue(os.ReadDir(directory))), 0)
	testsupport.AssertEqual(t, "is mapped", isMapped(), true)
	testsupport.AssertEqual(t, "data", string(mapping.Data), "samples")
	runtime.KeepAlive(mapping)
	testsupport.WaitUntil(t, "the mapping is removed", func() bool { return !isMapped() })

	_, err := New(filepath.Join(directory, "missing"), []byte("samples"))
	testsupport.RequireError(t, err, os.ErrNotExist)
}
