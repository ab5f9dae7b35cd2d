package ledger

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
)

// retainedControllersKey holds, in tableSnapshotChunks, the executables that outlast their snapshots. It is no valid ID.
const retainedControllersKey = keySeparator + "controllers"

// retainControllers keeps referencing those of releasedChunks that the desired config needs, now or after reverts.
func (tx *transaction) retainControllers(releasedChunks []string) {
	retained, _ := getRecord[[]string](tx.View, tableSnapshotChunks, retainedControllersKey)
	isNeeded := tx.findNeededControllers()
	for digest := range scanRecords[string](tx.View, tableNeededControllers, "") {
		isNeeded[digest] = true
	}
	retained = slices.DeleteFunc(append(retained, releasedChunks...), func(digest string) bool { return !isNeeded[digest] })
	slices.Sort(retained)
	putList(tx, tableSnapshotChunks, retainedControllersKey, slices.Compact(retained))
}

// findNeededControllers follows each controller setting back through the settings that reverts would restore.
func (v *View) findNeededControllers() map[string]bool {
	config := v.GetServiceConfig("")
	pending := config.Committed
	for _, layer := range config.Layers {
		pending = append(pending, layer.Settings...)
	}
	isNeeded, isVisited := map[string]bool{}, map[string]bool{}
	for ; len(pending) > 0; pending = pending[1:] {
		setting := pending[0]
		if !strings.HasPrefix(setting.Key, spec.ControllerKeyPrefix) {
			continue
		}
		isNeeded[decodeControllerDigest(setting.Value)], isNeeded[decodeControllerDigest(setting.Old)] = true, true
		if !isVisited[setting.Rollout] {
			isVisited[setting.Rollout] = true
			edit, _ := getRecord[RolloutEdit](v, tableRolloutEdits, setting.Rollout+keySeparator)
			pending = append(pending, edit.Replaced...)
		}
	}
	return isNeeded
}

func decodeControllerDigest(value rollout.Value) string {
	var process struct {
		Digest string `json:"digest"`
	}
	_ = json.Unmarshal([]byte(value), &process) // The empty value is the stock controller.
	return process.Digest
}

// ListRolloutSnapshots returns the IDs of the snapshots on which a rollout and its stages passed.
func (v *View) ListRolloutSnapshots(r *rollout.Rollout) []string {
	ids := []string{r.Snapshot}
	for _, stage := range v.ListStages(r.ID) {
		ids = append(ids, stage.Snapshot)
	}
	return ids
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
