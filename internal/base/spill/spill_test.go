package spill

import (
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestSectionsHoldTheirDataOnDiskOrElseInTheHeap(t *testing.T) {
	const text = "a section of thirty-two bytes..."
	directory := t.TempDir()
	for path, expectedCost := range map[string]int64{directory: 2, "": 32, filepath.Join(directory, "missing"): 32} {
		file := NewFile(path, slog.New(slog.DiscardHandler))
		file.Store([]byte("an earlier section"))
		section, word := file.Store([]byte(text)), make([]byte, 7)
		section.CopyTo(word, 2)
		testsupport.AssertEqual(t, "part", string(word), "section")
		testsupport.AssertEqual(t, "data", string(section.Load()), text)
		testsupport.AssertEqual(t, "cost", section.Cost(), expectedCost)
		testsupport.AssertEqual(t, "named files", len(testsupport.RequireValue(os.ReadDir(directory))), 0)
	}
}

func TestMappingLastsWhileItsOwnerIsReachable(t *testing.T) {
	directory := t.TempDir()
	isMapped := func() bool {
		runtime.GC()
		return strings.Contains(string(testsupport.RequireValue(os.ReadFile("/proc/self/maps"))), directory)
	}
	file := NewFile(directory, slog.Default())
	file.Store([]byte("an earlier section"))
	data, owner := file.Store([]byte("samples")).Map()
	testsupport.AssertEqual(t, "is mapped", isMapped(), true)
	testsupport.AssertEqual(t, "data", string(data), "samples")
	runtime.KeepAlive(owner)
	testsupport.WaitUntil(t, "the mapping is removed", func() bool { return !isMapped() })
}
