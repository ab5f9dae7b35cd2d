package table

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
)

func buildEntry(number int) (key, value []byte) {
	return []byte(strconv.Itoa(number)), []byte(strings.Repeat(strconv.Itoa(number), number%40))
}

func TestConcurrentReadersSeeOnlyCompleteEntries(t *testing.T) {
	table := &Table{GenerationBytes: 4 * initialGenerationBytes}
	var group sync.WaitGroup
	for seed := range uint64(4) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 100_000 {
				key, expected := buildEntry(random.IntN(200_000))
				if value, isStored := table.Get(key); !isStored {
					table.Set(key, expected)
				} else if string(value) != string(expected) {
					t.Errorf("key %s has the value %q; expected %q", key, value, expected)
					return
				}
			}
		})
	}
	group.Wait()
}

func TestTableEvictsOnlyUnusedEntries(t *testing.T) {
	table := &Table{GenerationBytes: initialGenerationBytes}
	for index := range 20 {
		table.Set([]byte(strconv.Itoa(index)), make([]byte, initialGenerationBytes/5))
		if _, isStored := table.Get([]byte("0")); !isStored {
			t.Fatalf("insertion %d evicted an entry in use", index)
		}
	}
	if _, isStored := table.Get([]byte("1")); isStored {
		t.Error("an unused entry outlived two generations")
	}
}

func TestImportRestoresEveryCompleteEntry(t *testing.T) {
	const entryCount = 30_000
	var source, target Table
	for number := range entryCount {
		source.Set(buildEntry(number))
	}
	exported := source.Export()
	target.Import(exported[:len(exported)-1])
	for number := range entryCount {
		key, expected := buildEntry(number)
		value, isStored := target.Get(key)
		if isStored != (number < entryCount-1) || isStored && string(value) != string(expected) {
			t.Fatalf("key %s has the value %q, stored = %t", key, value, isStored)
		}
	}
}
