package ledger

import (
	"fmt"
	"iter"
	"math"
	"slices"
)

// tableSnapshotIndex maps formatSnapshotIndexKey to a snapshot's ID. It exists from version2 on.
const tableSnapshotIndex Table = 'i'

// formatSnapshotIndexKey sorts the snapshots of one parent in the order of ListSnapshots.
func formatSnapshotIndexKey(snapshot Snapshot) string {
	descendingSeconds := math.MaxInt64 - uint64(snapshot.RecordingEnd.Unix())
	return fmt.Sprintf("%s%s%016x%08x%016x",
		snapshot.Parent, keySeparator, descendingSeconds, ^uint32(snapshot.RecordingEnd.Nanosecond()), ^snapshot.Sequence)
}

func (tx *transaction) indexSnapshot(snapshot Snapshot) {
	if tx.getVersion() >= version2 {
		tx.batch.Set(tableSnapshotIndex, formatSnapshotIndexKey(snapshot), []byte(snapshot.ID))
	}
}

func (tx *transaction) unindexSnapshot(snapshot Snapshot) {
	tx.batch.Delete(tableSnapshotIndex, formatSnapshotIndexKey(snapshot))
}

func (tx *transaction) buildSnapshotIndex() {
	for _, snapshot := range tx.ListSnapshots() {
		tx.indexSnapshot(snapshot)
	}
}

// ScanSnapshots yields the snapshots that derive from parent, or the recordings if parent is empty,
// in the order of ListSnapshots.
func (v *View) ScanSnapshots(parent string) iter.Seq[Snapshot] {
	if v.getVersion() < version2 {
		return slices.Values(slices.DeleteFunc(v.ListSnapshots(), func(snapshot Snapshot) bool { return snapshot.Parent != parent }))
	}
	return func(yield func(Snapshot) bool) {
		for _, id := range v.reader.Scan(tableSnapshotIndex, parent+keySeparator) {
			snapshot, _ := v.GetSnapshot(string(id))
			if !yield(snapshot) {
				return
			}
		}
	}
}

// GetLatestRecording returns the first snapshot of ListSnapshots that has no Parent.
func (v *View) GetLatestRecording() (Snapshot, bool) {
	for recording := range v.ScanSnapshots("") {
		return recording, true
	}
	return Snapshot{}, false
}

// ListSnapshotsByPrefix returns the snapshots whose IDs start with prefix.
func (v *View) ListSnapshotsByPrefix(prefix string) []Snapshot {
	return slices.Collect(scanRecords[Snapshot](v, TableSnapshots, prefix))
}
