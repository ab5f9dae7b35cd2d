package table

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func buildEntry(number int) (Key, []byte) {
	return NewKey([]byte(strconv.Itoa(number))), []byte(strings.Repeat(strconv.Itoa(number%5000), number%8))
}

func getValue(table *Table, key Key) []byte {
	values := make([][]byte, 1)
	table.GetAll([]Key{key}, values)
	return values[0]
}

func storeEntry(table *Table, number int) {
	key, value := buildEntry(number)
	table.SetAll([]Key{key}, [][]byte{value})
}

// hasEntry reports whether the table holds the entry with that number, and fails the test if its value is wrong.
func hasEntry(t *testing.T, table *Table, number int) bool {
	key, expected := buildEntry(number)
	value := getValue(table, key)
	if value != nil && string(value) != string(expected) {
		t.Errorf("entry %d has the value %q; expected %q", number, value, expected)
	}
	return value != nil
}

func buildTable(entryCount int) *Table {
	table := new(Table)
	for number := range entryCount {
		storeEntry(table, number)
	}
	return table
}

func TestConcurrentReadersSeeOnlyCompleteEntries(t *testing.T) {
	table := &Table{MaxSlotCount: 4 * initialSlotCount}
	var group sync.WaitGroup
	for seed := range uint64(4) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 100_000 {
				if number := random.IntN(200_000); !hasEntry(t, table, number) {
					storeEntry(table, number)
				}
			}
		})
	}
	group.Wait()
}

func TestTableEvictsOnlyUnusedEntries(t *testing.T) {
	table := &Table{MaxSlotCount: initialSlotCount}
	for number := range 3 * initialSlotCount {
		storeEntry(table, number)
		if !hasEntry(t, table, 0) {
			t.Fatalf("insertion %d evicted an entry in use", number)
		}
	}
	testsupport.AssertEqual(t, "an unused entry outlived two generations", hasEntry(t, table, 1), false)
}

func TestValuesAreStoredUpToTheSizeLimit(t *testing.T) {
	table := &Table{MaxSlotCount: initialSlotCount}
	for size := maxValueBytes - 20; size <= maxValueBytes+1; size++ {
		key, _ := buildEntry(size)
		table.SetAll([]Key{key}, [][]byte{make([]byte, size)})
		testsupport.AssertEqual(t, "the value is stored", len(getValue(table, key)) == size, size <= maxValueBytes)
	}
}

func TestImportRestoresEveryCompleteEntry(t *testing.T) {
	const entryCount = 30_000
	sample, target := buildTable(entryCount).ExportSample(4<<20), new(Table)
	target.ImportSample(sample[:len(sample)-1])
	storedCount := 0
	for number := range entryCount {
		if hasEntry(t, target, number) {
			storedCount++
		}
	}
	testsupport.AssertEqual(t, "entries of a truncated sample", storedCount, entryCount-1)
	testsupport.AssertEqual(t, "new share of the whole sample", target.ImportSample(sample), 1.0/entryCount)
}

func TestImportEvictsNothing(t *testing.T) {
	target := &Table{MaxSlotCount: initialSlotCount}
	storeEntry(target, 1_000_000)
	target.ImportSample(buildTable(4 * initialSlotCount).ExportSample(8 << 20))
	testsupport.AssertEqual(t, "the own entry is stored", hasEntry(t, target, 1_000_000), true)
	testsupport.AssertEqual(t, "CanImport", target.CanImport(), false)
}
