package table

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// importBatchSize is the number of entries that ImportSample adds without releasing Table.writeMutex.
const importBatchSize = 64

// ExportSample encodes a random subset of the current generation, of about maxBytes if it has that many.
func (t *Table) ExportSample(maxBytes int) (sample []byte) {
	current := t.current.Load()
	if current == nil {
		return nil
	}
	sample = make([]byte, 0, maxBytes+maxValueBytes)
	start := rand.IntN(len(current.slots))
	for index := start; index < start+len(current.slots) && len(sample) < maxBytes; index++ {
		if key, offset := current.slots[index&(len(current.slots)-1)].load(); offset != 0 {
			sample = binary.LittleEndian.AppendUint64(sample, key.high)
			sample = binary.LittleEndian.AppendUint32(sample, key.low)
			sample = protowire.AppendBytes(sample, current.getValue(offset))
		}
	}
	return sample
}

// CanImport reports whether the current generation is less than half full. The other half is reserved for the
// entries that this table's own lookups need.
func (t *Table) CanImport() bool {
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	current, slotCount := t.current.Load(), t.getMaxSlotCount()/2
	return current == nil || current.entryCount < getEntryCapacity(slotCount) && current.usedBytes < slotCount*valueBytesPerSlot
}

// ImportSample adds the entries of another table's ExportSample that this one lacks, while CanImport holds. It
// returns their share of the sample, and ignores a truncated last entry.
func (t *Table) ImportSample(sample []byte) (addedShare float64) {
	keys, values := decodeSample(sample)
	addedCount := 0
	for batch := range slices.Chunk(keys, importBatchSize) {
		if !t.CanImport() {
			break
		}
		addedCount += t.addMissingEntries(batch, values)
		values = values[len(batch):]
	}
	return float64(addedCount) / float64(max(len(keys), 1))
}

func (t *Table) addMissingEntries(keys []Key, values [][]byte) (addedCount int) {
	t.current.Load().prefetchSlots(keys)
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	for index, key := range keys {
		if t.current.Load().findValue(key) == nil && t.previous.Load().findValue(key) == nil {
			t.setLocked(key, values[index])
			addedCount++
		}
	}
	return addedCount
}

func decodeSample(sample []byte) (keys []Key, values [][]byte) {
	for len(sample) > keyBytes {
		value, size := protowire.ConsumeBytes(sample[keyBytes:])
		if size < 0 {
			break
		}
		keys, values = append(keys, decodeKey(sample)), append(values, value)
		sample = sample[keyBytes+size:]
	}
	return keys, values
}
