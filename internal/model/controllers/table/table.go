// Package table is a controller's transition table: a bounded map from encoded inputs to encoded
// decisions. Every core reads it at each decision, so a lookup takes no lock and writes no shared memory.
package table

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

const (
	initialGenerationBytes = 1 << 20
	// DefaultGenerationBytes holds about 700,000 decisions of an autoscaler.
	DefaultGenerationBytes = 64 << 20
	// headerBytes is the size of an entry's key length and value length.
	headerBytes = 8
	// An entry occupies at least minEntryBytes, and there are two slots for each such size.
	minEntryBytes = 64
)

// Table evicts by generation: when the current one is full it replaces the previous one, and a hit in
// the previous one is copied forward. The zero value is an empty table. It is safe for concurrent use.
type Table struct {
	// GenerationBytes is a power of two; zero means DefaultGenerationBytes.
	GenerationBytes int

	writeMutex        sync.Mutex
	current, previous atomic.Pointer[generation]
}

// generation is an open-addressed index over append-only entries. Neither holds a pointer, so the
// garbage collector does not scan them.
type generation struct {
	// A slot is 0, or the high half of a key's hash above its entry's offset plus 1.
	slots     []atomic.Uint64
	entries   []byte
	usedBytes int
}

func newGeneration(capacityBytes int) *generation {
	return &generation{slots: make([]atomic.Uint64, 2*capacityBytes/minEntryBytes), entries: make([]byte, capacityBytes)}
}

// Get returns the value of key. The caller must not modify it.
func (t *Table) Get(key []byte) ([]byte, bool) {
	hash := xxhash.Sum64(key)
	if _, value := t.current.Load().findSlot(key, hash); value != nil {
		return value, true
	}
	_, value := t.previous.Load().findSlot(key, hash)
	if value != nil {
		t.Set(key, value)
	}
	return value, value != nil
}

// Set stores a copy of value under key, unless the entry is larger than the first generation.
func (t *Table) Set(key, value []byte) {
	entryBytes := getEntryBytes(key, value)
	if entryBytes > initialGenerationBytes {
		return
	}
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	current := t.current.Load()
	if current == nil || current.usedBytes+entryBytes > len(current.entries) {
		current = t.replaceGeneration(current)
	}
	current.addEntry(key, value)
}

func (t *Table) replaceGeneration(full *generation) (next *generation) {
	switch {
	case full == nil:
		next = newGeneration(initialGenerationBytes)
	case len(full.entries) < cmp.Or(t.GenerationBytes, DefaultGenerationBytes):
		next = newGeneration(2 * len(full.entries))
		for key, value := range scanEntries(full.entries[:full.usedBytes]) {
			next.addEntry(key, value)
		}
	default:
		next = newGeneration(len(full.entries))
		t.previous.Store(full)
	}
	t.current.Store(next)
	return next
}

// Export returns the encoded entries of the current generation. The caller must not modify them.
func (t *Table) Export() []byte {
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	if current := t.current.Load(); current != nil {
		return current.entries[:current.usedBytes:current.usedBytes]
	}
	return nil
}

// Import adds the entries of another table's Export. It ignores a truncated last entry.
func (t *Table) Import(entries []byte) {
	for key, value := range scanEntries(entries) {
		if stored, isStored := t.Get(key); !isStored || !bytes.Equal(stored, value) {
			t.Set(key, value)
		}
	}
}

// findSlot returns the slot that holds key and its value, or else the empty slot for key and nil.
func (g *generation) findSlot(key []byte, hash uint64) (*atomic.Uint64, []byte) {
	if g == nil {
		return nil, nil
	}
	for index := hash; ; index++ {
		slot := &g.slots[index&uint64(len(g.slots)-1)]
		content := slot.Load()
		if content == 0 {
			return slot, nil
		}
		if content>>32 != hash>>32 {
			continue
		}
		if storedKey, value := decodeEntry(g.entries[uint32(content)-1:]); bytes.Equal(storedKey, key) {
			return slot, value
		}
	}
}

// addEntry writes the entry before it publishes the slot, so readers see only complete entries.
func (g *generation) addEntry(key, value []byte) {
	entry := g.entries[g.usedBytes:]
	binary.LittleEndian.PutUint32(entry, uint32(len(key)))
	binary.LittleEndian.PutUint32(entry[4:], uint32(len(value)))
	copy(entry[headerBytes:], key)
	copy(entry[headerBytes+len(key):], value)
	hash := xxhash.Sum64(key)
	slot, _ := g.findSlot(key, hash)
	slot.Store(hash>>32<<32 | uint64(g.usedBytes+1))
	g.usedBytes += getEntryBytes(key, value)
}

func getEntryBytes(key, value []byte) int { return max(minEntryBytes, headerBytes+len(key)+len(value)) }

// decodeEntry returns the entry at the start of data, or a nil value if it is truncated.
func decodeEntry(data []byte) (key, value []byte) {
	keyEnd := headerBytes + int(binary.LittleEndian.Uint32(data))
	valueEnd := keyEnd + int(binary.LittleEndian.Uint32(data[4:]))
	if valueEnd > len(data) {
		return nil, nil
	}
	return data[headerBytes:keyEnd], data[keyEnd:valueEnd:valueEnd]
}

func scanEntries(entries []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for len(entries) >= minEntryBytes {
			key, value := decodeEntry(entries)
			if value == nil || !yield(key, value) {
				return
			}
			entries = entries[getEntryBytes(key, value):]
		}
	}
}
