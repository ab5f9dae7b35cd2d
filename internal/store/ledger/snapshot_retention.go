package ledger

import (
	"slices"
)

// retainedControllersKey holds, in tableSnapshotChunks, the executables that outlast their snapshots. It is no valid ID.
const retainedControllersKey = keySeparator + "controllers"

// retainControllers keeps referencing those of releasedChunks that the desired config needs, now or after reverts.
func (tx *transaction) retainControllers(releasedChunks []string) {
	retained, _ := getRecord[[]string](tx.View, tableSnapshotChunks, retainedControllersKey)
	isNeeded := tx.OpenLegacy().FindNeededControllers()
	for digest := range scanRecords[string](tx.View, tableNeededControllers, "") {
		isNeeded[digest] = true
	}
	retained = slices.DeleteFunc(append(retained, releasedChunks...), func(digest string) bool { return !isNeeded[digest] })
	slices.Sort(retained)
	if len(retained) == 0 {
		tx.batch.Delete(tableSnapshotChunks, retainedControllersKey)
	} else {
		tx.putRecord(tableSnapshotChunks, retainedControllersKey, slices.Compact(retained))
	}
}

// ListSimultaneousRecordings returns the recordings that have the RecordingEnd of snapshot, in the order of ListSnapshots.
func (v *View) ListSimultaneousRecordings(snapshot Snapshot) (recordings []Snapshot) {
	for recording := range v.ScanSnapshots("") {
		if recording.RecordingEnd.Before(snapshot.RecordingEnd) {
			break
		}
		if recording.RecordingEnd.Equal(snapshot.RecordingEnd) {
			recordings = append(recordings, recording)
		}
	}
	return recordings
}

// listSuperseding returns the simultaneous recordings that were added after source, in the order of their addition.
func (v *View) listSuperseding(source Snapshot) []Snapshot {
	later := slices.DeleteFunc(v.ListSimultaneousRecordings(source), func(other Snapshot) bool { return other.Sequence <= source.Sequence })
	slices.Reverse(later)
	return later
}

// renewSequence makes a snapshot the first of those with its RecordingEnd. It must not be in the index.
func (tx *transaction) renewSequence(snapshot Snapshot) Snapshot {
	snapshot.Sequence = tx.incrementCounter("snapshots")
	tx.putRecord(TableSnapshots, snapshot.ID, snapshot)
	tx.indexSnapshot(snapshot)
	return snapshot
}
