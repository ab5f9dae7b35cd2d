package table

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

const (
	// valueBytesPerSlot is small, because most entries share their value with others.
	valueBytesPerSlot = 8
	// valueCacheSize is the number of recent values that a new entry can share.
	valueCacheSize = 1 << 16
)

// generation is an open-addressed index over append-only values. Neither holds a pointer, so the garbage
// collector does not scan them. One writer and any number of readers may use it concurrently.
type generation struct {
	slots []slot
	// values holds each value after its length, from offset 1.
	values []byte
	// multiplier is odd and random. If all tables ordered their keys alike, importing consecutive slots of
	// one would overfill a region of another.
	multiplier uint64

	// Only the writer uses the fields after the padding.
	_                     [64]byte
	entryCount, usedBytes int
	// valueCache maps the hash of a value to the offset of the latest value with that hash.
	valueCache *[valueCacheSize]uint32
}

type slot struct {
	keyHigh atomic.Uint64
	// content is 0 in an empty slot, and otherwise Key.low above the value's offset. It is written last.
	content atomic.Uint64
}

func newGeneration(slotCount int) *generation {
	return &generation{
		slots: make([]slot, slotCount), values: make([]byte, slotCount*valueBytesPerSlot),
		multiplier: rand.Uint64() | 1, usedBytes: 1, valueCache: new([valueCacheSize]uint32),
	}
}

// cloneDoubled returns a generation with the same entries and twice the capacity.
func (g *generation) cloneDoubled() *generation {
	next := newGeneration(2 * len(g.slots))
	// With the same multiplier, the slots are written in ascending order.
	next.multiplier, next.entryCount, next.valueCache = g.multiplier, g.entryCount, g.valueCache
	next.usedBytes = copy(next.values, g.values[:g.usedBytes])
	for index := range g.slots {
		if key, offset := g.slots[index].load(); offset != 0 {
			target, _ := next.findSlot(key)
			target.store(key, offset)
		}
	}
	return next
}

func (s *slot) load() (key Key, offset uint32) {
	content := s.content.Load()
	return Key{s.keyHigh.Load(), uint32(content >> 32)}, uint32(content)
}

func (s *slot) store(key Key, offset uint32) {
	s.keyHigh.Store(key.high)
	s.content.Store(uint64(key.low)<<32 | uint64(offset))
}

func (g *generation) getFirstIndex(key Key) int {
	index, _ := bits.Mul64(key.high*g.multiplier, uint64(len(g.slots)))
	return int(index)
}

// prefetchSlots reads the first slot of each key, and then that slot's value. No branch depends on these reads, so
// their cache misses overlap. The result and the directive only keep the compiler from removing them.
//
//go:noinline
func (g *generation) prefetchSlots(keys []Key) (sum byte) {
	if g == nil {
		return 0
	}
	for _, key := range keys {
		g.slots[g.getFirstIndex(key)].content.Load()
	}
	for _, key := range keys {
		sum += g.values[uint32(g.slots[g.getFirstIndex(key)].content.Load())]
	}
	return sum
}

// findValues sets each element of values to the value of that element of keys, or to nil.
func (g *generation) findValues(keys []Key, values [][]byte) {
	g.prefetchSlots(keys)
	for index, key := range keys {
		values[index] = g.findValue(key)
	}
}

// findSlot returns the slot that holds key and its value's offset, or else the empty slot for key and 0.
func (g *generation) findSlot(key Key) (*slot, uint32) {
	for index := g.getFirstIndex(key); ; index++ {
		candidate := &g.slots[index&(len(g.slots)-1)]
		if storedKey, offset := candidate.load(); offset == 0 || storedKey == key {
			return candidate, offset
		}
	}
}

// findValue returns the value of key, or nil.
func (g *generation) findValue(key Key) []byte {
	if g == nil {
		return nil
	}
	_, offset := g.findSlot(key)
	if offset == 0 {
		return nil
	}
	return g.getValue(offset)
}

func (g *generation) getValue(offset uint32) []byte {
	length, lengthBytes := binary.Uvarint(g.values[offset:])
	return g.values[int(offset)+lengthBytes:][:length:length]
}

func getEntryCapacity(slotCount int) int { return slotCount * 3 / 4 }

// tryAddEntry returns false if the generation is full. It writes the value before it publishes the slot, so
// readers see only complete entries.
func (g *generation) tryAddEntry(key Key, value []byte) bool {
	if g.entryCount == getEntryCapacity(len(g.slots)) || g.usedBytes+binary.MaxVarintLen32+len(value) > len(g.values) {
		return false
	}
	offset := &g.valueCache[xxhash.Sum64(value)%valueCacheSize]
	if *offset == 0 || !bytes.Equal(g.getValue(*offset), value) {
		*offset = uint32(g.usedBytes)
		g.usedBytes += binary.PutUvarint(g.values[g.usedBytes:], uint64(len(value)))
		g.usedBytes += copy(g.values[g.usedBytes:], value)
	}
	target, previousOffset := g.findSlot(key)
	if previousOffset == 0 {
		g.entryCount++
	}
	target.store(key, *offset)
	return true
}
