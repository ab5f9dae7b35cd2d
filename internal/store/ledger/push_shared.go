package ledger

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"
)

// SharedValueKind is the kind of the push records that other records name in Record.References. The name of one identifies its
// data. A command only offers it: the ledger stores it with its first reference, and deletes it with its last.
const SharedValueKind = "shared_value"

// tablePushReferences maps the key of a record to its references, and that of a shared value to the count of those that name it.
const tablePushReferences Table = '#'

// offeredValues holds the data of the shared values in one command, by name.
type offeredValues map[string][]byte

func (o offeredValues) addValues(records []Record) {
	for _, record := range records {
		if record.Kind == SharedValueKind {
			o[record.Name] = record.Data
		}
	}
}

// omitOffered returns records without the shared values that o has, and adds the others to o.
func (o offeredValues) omitOffered(records []Record) []Record {
	remaining := slices.DeleteFunc(slices.Clone(records), func(record Record) bool { return record.Kind == SharedValueKind && o[record.Name] != nil })
	o.addValues(remaining)
	return remaining
}

func (v *View) countReferences(name string) int64 {
	encoded, _ := v.reader.Get(tablePushReferences, RecordKey{SharedValueKind, name}.encode())
	count, _ := binary.Varint(encoded)
	return count
}

// HasSharedValue reports whether the ledger has the record of SharedValueKind with the given name.
func (v *View) HasSharedValue(name string) bool { return v.countReferences(name) > 0 }

// referenceChanges holds what one command changes in the counts of references. It also caches the stored counts.
type referenceChanges struct {
	offered              offeredValues
	storedCounts, deltas map[string]int64
}

func newReferenceChanges() *referenceChanges {
	return &referenceChanges{offeredValues{}, map[string]int64{}, map[string]int64{}}
}

func (c *referenceChanges) getStoredCount(view *View, name string) int64 {
	count, isCached := c.storedCounts[name]
	if !isCached {
		count = view.countReferences(name)
		c.storedCounts[name] = count
	}
	return count
}

// checkReferences refuses records that name a value which was deleted since their encoding.
func (c *referenceChanges) checkReferences(view *View, records []Record) error {
	for _, record := range records {
		for _, name := range record.References {
			if len(c.offered[name]) == 0 && c.getStoredCount(view, name) == 0 {
				return newRefusal(ErrConflict, "record %s %.80q names the deleted value %.80q", record.Kind, record.Name, name)
			}
		}
	}
	return nil
}

// replaceReferences accompanies the write or the deletion of record.
func (c *referenceChanges) replaceReferences(tx *transaction, record Record) {
	previous, _ := tx.batch.Get(tablePushReferences, record.encode())
	next := strings.Join(record.References, " ")
	if string(previous) == next {
		return
	}
	for name := range strings.FieldsSeq(string(previous)) {
		c.deltas[name]--
	}
	for _, name := range record.References {
		c.deltas[name]++
	}
	if next == "" {
		tx.batch.Delete(tablePushReferences, record.encode())
	} else {
		tx.batch.Set(tablePushReferences, record.encode(), []byte(next))
	}
}

// storeCounts ends the command's writes of records, and returns the keys of the values that it has stored or deleted.
func (c *referenceChanges) storeCounts(tx *transaction, version uint64) (keys []RecordKey) {
	for _, name := range slices.Sorted(maps.Keys(c.deltas)) {
		if c.deltas[name] == 0 {
			continue
		}
		value, storedCount := Record{RecordKey: RecordKey{SharedValueKind, name}}, c.getStoredCount(tx.View, name)
		count := storedCount + c.deltas[name]
		if count == 0 {
			tx.batch.Delete(tablePushReferences, value.encode())
		} else {
			value.Data = c.offered[name]
			tx.batch.Set(tablePushReferences, value.encode(), binary.AppendVarint(nil, count))
		}
		if storedCount == 0 || count == 0 {
			tx.putPushRecord(version, value)
			keys = append(keys, value.RecordKey)
		}
	}
	return keys
}
