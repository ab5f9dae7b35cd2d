package spill

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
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

func TestReadsAcrossBlocksReturnTheDataOrReportDamage(t *testing.T) {
	data := bytes.Repeat([]byte("seven.."), 30_000)
	file := NewFile(t.TempDir(), slog.Default())
	file.Store([]byte("an earlier section"))
	section := file.Store(data)
	for _, bounds := range [][2]int{{0, len(data)}, {blockBytes - 1, blockBytes + 1}, {5, 17 * blockBytes}, {len(data) - 1, len(data)}} {
		part := make([]byte, bounds[1]-bounds[0])
		section.CopyTo(part, bounds[0])
		if !bytes.Equal(part, data[bounds[0]:bounds[1]]) {
			t.Errorf("the bytes within %v differ", bounds)
		}
	}
	testsupport.RequireValue(section.file.WriteAt([]byte{0}, int64(len(data))))
	defer func() {
		err, _ := recover().(error)
		testsupport.RequireError(t, err, ErrDamaged)
	}()
	section.Load()
}
