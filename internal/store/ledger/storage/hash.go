package storage

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// stateHashKey is inside the state, so that state transfers and backups carry the hash.
var stateHashKey = encodeStateKey(0, "hash")

// StateHash returns a hash of the writes of all entries since Batch.StartStateHash, or 0 before
// that call. Replicas that have applied the same entries in the same way have the same hash.
func (s *Store) StateHash() uint64 { return s.stateHash }

// StartStateHash starts the state hash with the current content of tables.
func (b *Batch) StartStateHash(tables ...Table) {
	b.startsStateHash = true
	for _, table := range tables {
		for key, value := range b.scanRaw(getPrefixBounds(encodeStateKey(table, ""))) {
			b.hashWrite(key, value)
		}
	}
}

// hashWrite adds to a sum, so that the order of the writes within one entry has no effect.
func (b *Batch) hashWrite(key, value []byte) {
	b.writeHashSum += combineHashes(xxhash.Sum64(key), xxhash.Sum64(value))
}

// storeStateHash stores and returns the successor of previous.
func (b *Batch) storeStateHash(previous uint64) uint64 {
	if previous == 0 && !b.startsStateHash {
		return 0
	}
	next := max(1, combineHashes(previous, b.writeHashSum))
	b.Fail(b.writes.Set(stateHashKey, binary.BigEndian.AppendUint64(nil, next), nil))
	return next
}

func (r *Reader) readStateHash() (hash uint64) {
	if data, found := r.getRaw(stateHashKey); found {
		_, err := binary.Decode(data, binary.BigEndian, &hash)
		r.Fail(err)
	}
	return hash
}

func combineHashes(first, second uint64) uint64 {
	var buffer [16]byte
	binary.BigEndian.PutUint64(buffer[:], first)
	binary.BigEndian.PutUint64(buffer[8:], second)
	return xxhash.Sum64(buffer[:])
}
