// Package table is a controller's transition table: a bounded map from the digests of encoded inputs to encoded
// decisions. Every core reads it at each decision, so a lookup takes no lock and writes no shared memory.
package table

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"sync/atomic"
)

const (
	initialSlotCount = 1 << 15
	// DefaultSlotCount holds 786,432 entries in 24 MiB.
	DefaultSlotCount = 1 << 20
	// maxValueBytes is the size of the largest value that is stored.
	maxValueBytes = initialSlotCount * valueBytesPerSlot / 4
)

// Key holds 96 bits of an input's SHA-256, in a fifth of the input's size. The chance that any of 10^12 lookups
// in a table of 10^7 entries finds another input's entry is about 10^-10.
type Key struct {
	high uint64
	low  uint32
}

const keyBytes = 12

// NewKey returns the key of an encoded input.
func NewKey(input []byte) Key {
	digest := sha256.Sum256(input)
	return decodeKey(digest[:])
}

func decodeKey(data []byte) Key {
	return Key{binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint32(data[8:])}
}

// Table evicts by generation: when the current one is full it replaces the previous one, and a hit in
// the previous one is copied forward. The zero value is an empty table. It is safe for concurrent use.
type Table struct {
	// MaxSlotCount limits a generation. It is a power of two; zero means DefaultSlotCount.
	MaxSlotCount int

	current, previous atomic.Pointer[generation]
	// The padding keeps writeMutex out of the cache line that every lookup reads.
	_          [64]byte
	writeMutex sync.Mutex
}

// GetAll sets each element of values to the value of that element of keys, or to nil. The caller must not modify them.
func (t *Table) GetAll(keys []Key, values [][]byte) {
	current, previous := t.current.Load(), t.previous.Load()
	current.findValues(keys, values)
	if previous == nil {
		return
	}
	// The misses are looked up together too. Most batches have few, which then need no allocation.
	const typicalMissCount = 64
	missingKeys, found := make([]Key, 0, typicalMissCount), make([][]byte, 0, typicalMissCount)
	for index, key := range keys {
		if values[index] == nil {
			missingKeys, found = append(missingKeys, key), append(found, nil)
		}
	}
	if len(missingKeys) == 0 {
		return
	}
	previous.findValues(missingKeys, found)
	t.SetAll(missingKeys, found)
	for index := range values {
		if values[index] == nil {
			values[index], found = found[0], found[1:]
		}
	}
}

// SetAll stores a copy of each element of values under that element of keys, unless it is nil or exceeds maxValueBytes.
func (t *Table) SetAll(keys []Key, values [][]byte) {
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	for index, key := range keys {
		t.setLocked(key, values[index])
	}
}

func (t *Table) setLocked(key Key, value []byte) {
	if value == nil || len(value) > maxValueBytes {
		return
	}
	current := t.current.Load()
	for current == nil || !current.tryAddEntry(key, value) {
		current = t.replaceGeneration(current)
	}
}

func (t *Table) getMaxSlotCount() int { return cmp.Or(t.MaxSlotCount, DefaultSlotCount) }

func (t *Table) replaceGeneration(full *generation) (next *generation) {
	switch {
	case full == nil:
		next = newGeneration(initialSlotCount)
	case len(full.slots) < t.getMaxSlotCount():
		next = full.cloneDoubled()
	default:
		next = newGeneration(len(full.slots))
		t.previous.Store(full)
	}
	t.current.Store(next)
	return next
}
