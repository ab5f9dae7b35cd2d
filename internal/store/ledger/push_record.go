package ledger

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"iter"
	"slices"

	"github.com/kobaltline/twin/internal/store/ledger/replication"
)

const (
	// TablePushRecords holds the records of the live push, whose content the ledger never decodes.
	TablePushRecords Table = 'g'
	// tablePushChanges maps each of the latest retainedChangeCount versions to the keys that its command wrote.
	tablePushChanges Table = 'j'

	pushVersionCounter  = "push_version"
	retainedChangeCount = 10_000
	versionBytes        = 8
)

// RecordKey identifies a record of the live push.
type RecordKey struct {
	Kind string `json:"kind"`
	Name string `json:"name"`
}

func (k RecordKey) encode() string { return k.Kind + keySeparator + k.Name }

// RecordVersion is the version that a command expects a record to have. That of an absent record is 0.
type RecordVersion struct {
	RecordKey
	Version uint64 `json:"version"`
}

// Record is a record of the live push. In a command, Version is ignored, and empty Data deletes the record.
type Record struct {
	RecordKey
	// Version is the value of View.GetPushVersion after the command that wrote the record.
	Version uint64          `json:"-"`
	Data    json.RawMessage `json:"data,omitempty"`
	// References holds the distinct names of the records of SharedValueKind that Data needs. It is only in commands, from ledger version 5.
	References []string `json:"references,omitempty"`
}

// Report holds the records that follow from one request of an agent.
type Report struct {
	Expected RecordVersion `json:"expected"`
	Records  []Record      `json:"records"`
}

var recordReportsCommand = defineCommand("record_reports", version4, applyRecordReports)

// RecordReports stores each report whose expected version is current, and returns the indexes of the others.
func (l *Ledger) RecordReports(ctx context.Context, reports []Report) (refused []int, err error) {
	for offset := 0; offset < len(reports); {
		var batch []Report
		for offered, byteCount := (offeredValues{}), 0; offset+len(batch) < len(reports) && byteCount < replication.MaxCommandBytes/4; {
			report := reports[offset+len(batch)]
			report.Records = offered.omitOffered(report.Records)
			for _, record := range report.Records {
				byteCount += len(record.Data)
			}
			batch = append(batch, report)
		}
		indexes, err := recordReportsCommand.executeIdempotent(ctx, l, batch)
		if err != nil {
			return nil, err
		}
		for _, index := range indexes {
			refused = append(refused, offset+index)
		}
		offset += len(batch)
	}
	return refused, nil
}

func applyRecordReports(tx *transaction, reports []Report) (refused []int, err error) {
	var keys []RecordKey
	version, references := tx.GetPushVersion()+1, newReferenceChanges()
	for index, report := range reports {
		references.offered.addValues(report.Records)
		switch {
		case checkRecordKeys(report.Records) != nil || references.checkReferences(tx.View, report.Records) != nil:
			refused = append(refused, index)
		case tx.checkVersion(report.Expected) == nil:
			keys = append(keys, tx.putPushRecords(version, report.Records, references)...)
		case slices.ContainsFunc(report.Records, tx.differsFromStored):
			// An equal report is accepted: a request travels through two relays, so two servers may compute it.
			refused = append(refused, index)
		}
	}
	tx.recordPushChanges(append(keys, references.storeCounts(tx, version)...))
	return refused, nil
}

func (v *View) differsFromStored(record Record) bool {
	if record.Kind == SharedValueKind {
		return false
	}
	stored, _ := v.GetPushRecord(record.RecordKey)
	return !slices.Equal(stored.Data, record.Data)
}

func checkRecordKeys(records []Record) error {
	for _, record := range records {
		if err := checkIdentifiers("record kind", record.Kind); err != nil {
			return err
		}
	}
	return nil
}

func (v *View) checkVersion(expected RecordVersion) error {
	if stored, _ := v.GetPushRecord(expected.RecordKey); stored.Version != expected.Version {
		return newRefusal(ErrConflict, "record %s %.80q has version %d; expected %d", expected.Kind, expected.Name, stored.Version, expected.Version)
	}
	return nil
}

// putPushRecords leaves the shared values to references.storeCounts.
func (tx *transaction) putPushRecords(version uint64, records []Record, references *referenceChanges) (keys []RecordKey) {
	for _, record := range records {
		if record.Kind != SharedValueKind {
			references.replaceReferences(tx, record)
			tx.putPushRecord(version, record)
			keys = append(keys, record.RecordKey)
		}
	}
	return keys
}

func (tx *transaction) putPushRecord(version uint64, record Record) {
	if len(record.Data) == 0 {
		tx.batch.Delete(TablePushRecords, record.encode())
	} else {
		tx.batch.Set(TablePushRecords, record.encode(), append(binary.BigEndian.AppendUint64(nil, version), record.Data...))
	}
}

// putDecidedRecords stores the records of a decision, and returns the keys that have changed.
func (tx *transaction) putDecidedRecords(records []Record) ([]RecordKey, error) {
	version, references := tx.GetPushVersion()+1, newReferenceChanges()
	references.offered.addValues(records)
	if err := references.checkReferences(tx.View, records); err != nil {
		return nil, err
	}
	keys := tx.putPushRecords(version, records, references)
	return append(keys, references.storeCounts(tx, version)...), nil
}

// recordPushChanges ends a command that has written keys with the next version.
func (tx *transaction) recordPushChanges(keys []RecordKey) {
	if len(keys) == 0 {
		return
	}
	version := tx.incrementCounter(pushVersionCounter)
	tx.putRecord(tablePushChanges, formatIndexKey(version), keys)
	if version > retainedChangeCount {
		tx.batch.Delete(tablePushChanges, formatIndexKey(version-retainedChangeCount))
	}
}

// GetPushVersion returns the number of commands that have written records of the live push.
func (v *View) GetPushVersion() uint64 { return v.getCounter(pushVersionCounter) }

// GetPushRecord returns the record with key. If there is none, the result has only that key.
func (v *View) GetPushRecord(key RecordKey) (Record, bool) {
	value, found := v.reader.Get(TablePushRecords, key.encode())
	if !found {
		return Record{RecordKey: key}, false
	}
	return v.decodePushRecord(key, value), true
}

func (v *View) decodePushRecord(key RecordKey, value []byte) Record {
	if len(value) < versionBytes {
		v.reader.Fail(fmt.Errorf("stored record %s %.80q has %d bytes", key.Kind, key.Name, len(value)))
		return Record{RecordKey: key}
	}
	return Record{RecordKey: key, Version: binary.BigEndian.Uint64(value), Data: value[versionBytes:]}
}

// ScanPushRecords yields the records of kind whose names start with namePrefix, by name. Data is valid until the next iteration.
func (v *View) ScanPushRecords(kind, namePrefix string) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for key, value := range v.reader.Scan(TablePushRecords, RecordKey{kind, namePrefix}.encode()) {
			if !yield(v.decodePushRecord(RecordKey{kind, key[len(kind)+len(keySeparator):]}, value)) {
				return
			}
		}
	}
}

// ListPushChanges returns the keys that were written after sinceVersion, each once. isComplete is false if the ledger
// no longer knows them all, and the caller must scan the records instead.
func (v *View) ListPushChanges(sinceVersion uint64) (keys []RecordKey, isComplete bool) {
	isListed := map[RecordKey]bool{}
	for version, latest := sinceVersion+1, v.GetPushVersion(); version <= latest; version++ {
		written, found := getRecord[[]RecordKey](v, tablePushChanges, formatIndexKey(version))
		if !found {
			return nil, false
		}
		for _, key := range written {
			if !isListed[key] {
				keys, isListed[key] = append(keys, key), true
			}
		}
	}
	return keys, true
}
