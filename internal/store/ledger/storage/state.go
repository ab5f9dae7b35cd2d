package storage

import (
	"bytes"
	"errors"
	"iter"

	"github.com/cockroachdb/pebble/v2"
)

// Table is the first byte of a state key.
type Table byte

// TableSet is a set of tables.
type TableSet [256]bool

// Reader reads the state machine's tables. The first error is retained, and fails the enclosing
// Store.Read or Store.Apply.
type Reader struct {
	source pebble.Reader
	err    error
	// absentKeys is nil unless the Reader belongs to a Batch.
	absentKeys absenceCache
}

func encodeStateKey(table Table, key string) []byte {
	return append(append(make([]byte, 0, len(key)+2), statePrefix, byte(table)), key...)
}

// getPrefixBounds returns iterator bounds for all keys that start with prefix.
func getPrefixBounds(prefix []byte) *pebble.IterOptions {
	upper := bytes.Clone(prefix)
	for upper[len(upper)-1] == 0xff {
		upper = upper[:len(upper)-1]
	}
	upper[len(upper)-1]++
	return &pebble.IterOptions{LowerBound: prefix, UpperBound: upper}
}

// Fail records err unless it is nil or an earlier error exists.
func (r *Reader) Fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

// Get returns a copy of the value of key.
func (r *Reader) Get(table Table, key string) ([]byte, bool) {
	return r.getRaw(encodeStateKey(table, key))
}

func (r *Reader) getRaw(key []byte) ([]byte, bool) {
	if r.absentKeys.containsKey(key) {
		return nil, false
	}
	value, closer, err := r.source.Get(key)
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			r.Fail(err)
		}
		return nil, false
	}
	value = bytes.Clone(value)
	r.Fail(closer.Close())
	return value, true
}

// Scan yields the keys that start with prefix in ascending order. A value is valid until the next
// iteration.
func (r *Reader) Scan(table Table, prefix string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for key, value := range r.scanRaw(getPrefixBounds(encodeStateKey(table, prefix))) {
			if !yield(string(key[2:]), value) {
				return
			}
		}
	}
}

func (r *Reader) scanRaw(bounds *pebble.IterOptions) iter.Seq2[[]byte, []byte] {
	return func(yield func([]byte, []byte) bool) {
		iterator, err := r.source.NewIter(bounds)
		if err != nil {
			r.Fail(err)
			return
		}
		defer func() { r.Fail(iterator.Close()) }()
		for valid := iterator.First(); valid; valid = iterator.Next() {
			value, err := iterator.ValueAndErr()
			r.Fail(err)
			if err != nil || !yield(iterator.Key(), value) {
				return
			}
		}
	}
}

// Batch is the atomic update of one command. Its reads observe its writes.
type Batch struct {
	Reader
	// Position is that of the log entry which the batch applies.
	Position Position
	writes   *pebble.Batch
	changed  *TableSet
	// retained is the encoding of the writes before the rollback point, or nil.
	retained []byte
	// writeHashSum is the contribution of this batch to the state hash.
	writeHashSum    uint64
	startsStateHash bool
	clusterIDSuffix ClusterIDSuffix
}

// Set stores value under key.
func (b *Batch) Set(table Table, key string, value []byte) {
	b.changed[table] = true
	encodedKey := encodeStateKey(table, key)
	b.absentKeys.removeKey(encodedKey)
	b.hashWrite(encodedKey, value)
	b.Fail(b.writes.Set(encodedKey, value, nil))
}

// Delete removes key.
func (b *Batch) Delete(table Table, key string) {
	b.changed[table] = true
	encodedKey := encodeStateKey(table, key)
	b.hashWrite(nil, encodedKey) // No Set has an empty key.
	b.Fail(b.writes.Delete(encodedKey, nil))
}

// SetRollbackPoint makes Rollback keep the writes made so far.
func (b *Batch) SetRollbackPoint() { b.retained = bytes.Clone(b.writes.Repr()) }

// Rollback discards the writes since the rollback point, or else all. The batch stays usable.
func (b *Batch) Rollback() {
	b.writes.Reset()
	if b.retained != nil {
		var retained pebble.Batch
		b.Fail(retained.SetRepr(b.retained))
		b.Fail(b.writes.Apply(&retained, nil))
	}
	b.writeHashSum, b.startsStateHash, b.clusterIDSuffix = 0, false, ClusterIDSuffix{}
}
