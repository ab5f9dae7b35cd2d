package ledger

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kobaltline/twin/api/spec"
)

// deletionEpochCounter counts snapshot deletions. It fences uploads against chunk collection.
const deletionEpochCounter = "deletion_epoch"

var errStaleEpoch = &RefusalError{Code: "stale_epoch", Message: "a snapshot was deleted during the upload"}

// Snapshot is the catalog record of a fleet snapshot whose chunks are in the blob store.
type Snapshot struct {
	ID string `json:"id"`
	// Parent is the snapshot that this one was derived from; it is empty for a recording.
	Parent       string    `json:"parent,omitempty"`
	RecordingEnd time.Time `json:"recording_end"`
	// Source is the snapshot from which a server made this one. From version3 on, it is stored for the copy of a recording
	// in a newer model version. The copy directly precedes its source in ListSnapshots.
	Source string `json:"source,omitempty"`
	// Controllers holds the digests of the pinned controller executables.
	Controllers []string `json:"controllers,omitempty"`
	// ReplacedControllers is an input of AddSnapshot: the controllers in force that a recording replaces.
	ReplacedControllers []spec.ControllerName `json:"-"`
	// PendingChanges is set only in the derived snapshots of version1.
	PendingChanges []string `json:"pending_changes,omitempty"`
	// Summary is opaque to the ledger.
	Summary   json.RawMessage `json:"summary,omitempty"`
	CreatedBy string          `json:"created_by,omitempty"`
	// Sequence and CreatedAt are set by the ledger. Adding a snapshot again renews its Sequence.
	Sequence  uint64    `json:"sequence"`
	CreatedAt time.Time `json:"created_at"`
}

// ChunkReplicator makes chunks durable. *blobstore.Store implements it.
type ChunkReplicator interface {
	// Replicate returns once a majority of servers hold all chunks and have pinned them for as long
	// as the ledger's deletion epoch equals epoch.
	Replicate(ctx context.Context, chunks []string, epoch uint64) error
}

type addSnapshotInput struct {
	Snapshot Snapshot `json:"snapshot"`
	Chunks   []string `json:"chunks"`
	Epoch    uint64   `json:"epoch"`
	// ReplacedControllers is nil before version3.
	ReplacedControllers []spec.ControllerName `json:"replaced_controllers,omitzero"`
}

var (
	addSnapshotCommand     = defineCommand("add_snapshot", version1, applyAddSnapshot)
	deleteSnapshotCommand  = defineCommand("delete_snapshot", version1, applyDeleteSnapshot)
	deleteRecordingCommand = defineCommand("delete_recording", version3, applyDeleteRecording)
)

// AddSnapshot replicates chunks to a majority of servers and then records the snapshot. chunks
// lists every digest that the snapshot needs, including its manifest and the chunks that it shares
// with other snapshots. It refuses with ErrNotFound if snapshot.Source is set and does not exist.
func (l *Ledger) AddSnapshot(ctx context.Context, requestID string, snapshot Snapshot, chunks []string, replicator ChunkReplicator) (Snapshot, error) {
	input := addSnapshotInput{Snapshot: snapshot}
	for {
		// The epoch also ensures that the source still exists when the command is applied.
		err := l.Read(ctx, func(view *View) (err error) {
			input.Epoch, input.Chunks = view.getCounter(deletionEpochCounter), view.selectOwnChunks(snapshot, chunks)
			if view.HasVersion3() {
				input.ReplacedControllers = append([]spec.ControllerName{}, snapshot.ReplacedControllers...)
			}
			input.Snapshot.Source, err = view.selectStoredSource(snapshot)
			return err
		})
		if err != nil {
			return Snapshot{}, err
		}
		// Every stage derives a snapshot, and must not read the whole recording on each server again. An upload repairs what it can.
		replicated := chunks
		if snapshot.Source != "" {
			replicated = input.Chunks
		}
		if err := replicator.Replicate(ctx, replicated, input.Epoch); err != nil {
			return Snapshot{}, err
		}
		if stored, err := addSnapshotCommand.execute(ctx, l, requestID, input); !errors.Is(err, errStaleEpoch) {
			return stored, err
		}
	}
}

// selectStoredSource checks snapshot.Source, and returns it if the ledger stores it.
func (v *View) selectStoredSource(snapshot Snapshot) (string, error) {
	source, found := v.GetSnapshot(snapshot.Source)
	switch {
	case snapshot.Source != "" && !found:
		return "", newRefusal(ErrNotFound, "snapshot %s was deleted", snapshot.Source)
	case snapshot.Source == "" || snapshot.Parent != "":
		return "", nil
	case v.HasVersion3():
		return source.ID, nil
	case len(v.listSuperseding(source)) > 0:
		return "", newRefusal(ErrUpgradePending, "a rehearsal on the superseded snapshot %.12s of an older release needs ledger version %d on every server",
			source.ID, version3)
	}
	return "", nil
}

// selectOwnChunks returns those of chunks that the snapshot's recording does not reference. A derived snapshot is
// deleted with its recording, and every stage has one, so copies of that list would be most of the ledger.
func (v *View) selectOwnChunks(snapshot Snapshot, chunks []string) []string {
	if parent, found := v.GetSnapshot(snapshot.Parent); !found || parent.Parent != "" {
		return chunks
	}
	inherited, _ := getRecord[[]string](v, tableSnapshotChunks, snapshot.Parent)
	slices.Sort(inherited)
	return slices.DeleteFunc(slices.Clone(chunks), func(digest string) bool {
		_, isInherited := slices.BinarySearch(inherited, digest)
		return isInherited
	})
}

func applyAddSnapshot(tx *transaction, input addSnapshotInput) (Snapshot, error) {
	if err := checkIdentifiers("snapshot ID", input.Snapshot.ID); err != nil {
		return Snapshot{}, err
	}
	if input.Epoch != tx.getCounter(deletionEpochCounter) {
		return Snapshot{}, errStaleEpoch
	}
	var superseding []Snapshot
	if source, isCopy := tx.GetSnapshot(input.Snapshot.Source); isCopy {
		superseding = tx.listSuperseding(source)
	}
	snapshot, found := tx.GetSnapshot(input.Snapshot.ID)
	if found {
		tx.unindexSnapshot(snapshot)
		snapshot.Source = cmp.Or(input.Snapshot.Source, snapshot.Source)
		if len(input.ReplacedControllers) > 0 {
			snapshot.Summary = input.Snapshot.Summary
			tx.recordReplacedControllers(input.Snapshot, input.ReplacedControllers)
		}
	} else {
		snapshot = input.Snapshot
		snapshot.CreatedAt = tx.now
		tx.putRecord(tableSnapshotChunks, snapshot.ID, input.Chunks)
		tx.recordReplacedControllers(snapshot, input.ReplacedControllers)
	}
	snapshot = tx.renewSequence(snapshot)
	for _, recording := range superseding {
		recording, _ = tx.GetSnapshot(recording.ID) // It may be the added one.
		tx.unindexSnapshot(recording)
		tx.renewSequence(recording)
	}
	return snapshot, nil
}

func (tx *transaction) recordReplacedControllers(added Snapshot, replaced []spec.ControllerName) {
	if added.Parent != "" || added.Source != "" {
		return
	}
	latest, found := tx.GetLatestRecording()
	if len(replaced) > 0 || replaced == nil && found && !slices.Equal(latest.Controllers, added.Controllers) {
		detail := fmt.Sprintf("snapshot %.12s has the controller executables %.12s instead of %.12s", added.ID, added.Controllers, latest.Controllers)
		if len(replaced) > 0 {
			detail = fmt.Sprintf("snapshot %.12s replaces %s, and has the controller executables %.12s", added.ID, replaced, added.Controllers)
		}
		tx.recordEvent(Event{Kind: EventControllersReplaced, Actor: added.CreatedBy, Detail: detail})
	}
}

// DeleteSnapshot removes a snapshot and those derived from it, which would keep its chunks, from
// the catalog. Their verdicts stay. It refuses with ErrNotFound, or with ErrConflict while an
// unfinished rehearsal or rollout uses one of them.
func (l *Ledger) DeleteSnapshot(ctx context.Context, requestID, id string) (Snapshot, error) {
	return deleteSnapshotCommand.execute(ctx, l, requestID, id)
}

type deleteRecordingInput struct {
	ID       string   `json:"id"`
	Versions []string `json:"versions,omitempty"`
}

// DeleteAllVersions is DeleteSnapshot that also deletes versions: the same recording under other model versions,
// which would otherwise stay current or be copied again. A copy that is made meanwhile is deleted too.
func (l *Ledger) DeleteAllVersions(ctx context.Context, requestID, id string, versions []string) (Snapshot, error) {
	isSingle := false
	err := l.ReadUnrecovered(func(view *View) error {
		_, isRetry, _ := view.FindDeletedSnapshot(requestID)
		isSingle = isRetry || !view.HasVersion3() && len(versions) == 0
		return nil
	})
	if err != nil {
		return Snapshot{}, err
	}
	if isSingle {
		return l.DeleteSnapshot(ctx, requestID, id)
	}
	return deleteRecordingCommand.execute(ctx, l, requestID, deleteRecordingInput{id, versions})
}

func applyDeleteRecording(tx *transaction, input deleteRecordingInput) (Snapshot, error) {
	if !tx.HasPushRecords() {
		tx.openLegacy().RestoreHeldAdoptions(input.ID)
	}
	deleted, err := applyDeleteSnapshot(tx, input.ID)
	if err != nil || deleted.Parent != "" {
		return deleted, err
	}
	ids := append([]string{input.ID}, input.Versions...)
	// The original of a copy follows it, so this order also finds the copy of a copy.
	for _, recording := range slices.Backward(tx.ListSimultaneousRecordings(deleted)) {
		if slices.Contains(ids, recording.ID) || slices.Contains(ids, recording.Source) {
			ids = append(ids, recording.ID)
			if _, err := applyDeleteSnapshot(tx, recording.ID); err != nil {
				return Snapshot{}, err
			}
		}
	}
	return deleted, nil
}

func applyDeleteSnapshot(tx *transaction, id string) (Snapshot, error) {
	deleted, found := tx.GetSnapshot(id)
	if !found {
		return Snapshot{}, newRefusal(ErrNotFound, "snapshot %q does not exist", id)
	}
	if !tx.HasPushRecords() {
		tx.openLegacy().UndoCorrectionExpiry(id)
	}
	isDeleted := map[string]bool{}
	var releasedChunks []string
	for _, snapshot := range append(slices.Collect(tx.ScanSnapshots(id)), deleted) {
		chunks, _ := getRecord[[]string](tx.View, tableSnapshotChunks, snapshot.ID)
		isDeleted[snapshot.ID], releasedChunks = true, append(releasedChunks, chunks...)
		tx.batch.Delete(TableSnapshots, snapshot.ID)
		tx.batch.Delete(tableSnapshotChunks, snapshot.ID)
		tx.unindexSnapshot(snapshot)
	}
	for _, rehearsal := range tx.ListUnfinishedRehearsals() {
		if isDeleted[rehearsal.Snapshot] {
			return Snapshot{}, newRefusal(ErrConflict, "snapshot %s is used by unfinished rehearsal %s", id, rehearsal.ID)
		}
	}
	for r := range tx.ScanUnfinishedRollouts() {
		if slices.ContainsFunc(r.Snapshots, func(id string) bool { return isDeleted[id] }) {
			return Snapshot{}, newRefusal(ErrConflict, "snapshot %s is used by rollout %s", id, r.ID)
		}
	}
	if tx.HasVersion3() {
		tx.retainControllers(releasedChunks)
	}
	tx.incrementCounter(deletionEpochCounter)
	return deleted, nil
}

// GetSnapshot returns the snapshot with the given ID.
func (v *View) GetSnapshot(id string) (Snapshot, bool) {
	return getRecord[Snapshot](v, TableSnapshots, id)
}

// ListSnapshots returns all snapshots in descending order of RecordingEnd, then of Sequence.
func (v *View) ListSnapshots() []Snapshot {
	return slices.SortedFunc(scanRecords[Snapshot](v, TableSnapshots, ""), func(a, b Snapshot) int {
		return cmp.Or(b.RecordingEnd.Compare(a.RecordingEnd), cmp.Compare(b.Sequence, a.Sequence))
	})
}

// ListChunks returns the sorted digests of the chunks that any snapshot references, and of the retained controllers.
func (v *View) ListChunks() []string {
	referenced := map[string]bool{}
	for chunks := range scanRecords[[]string](v, tableSnapshotChunks, "") {
		for _, digest := range chunks {
			referenced[digest] = true
		}
	}
	return slices.Sorted(maps.Keys(referenced))
}

// ListChunkReferences returns View.ListChunks and the deletion epoch from one linearizable read.
// It implements blobstore.Catalog.
func (l *Ledger) ListChunkReferences(ctx context.Context) (chunks []string, epoch uint64, err error) {
	err = l.Read(ctx, func(view *View) error {
		chunks, epoch = view.ListChunks(), view.getCounter(deletionEpochCounter)
		return nil
	})
	return chunks, epoch, err
}

// ReportMissingChunks records how many referenced chunks this server lacks. Until the count is
// zero, ListReplicas shows the server as recovering, so that an operator does not wipe the next
// server too early. It implements blobstore.Catalog.
func (l *Ledger) ReportMissingChunks(count int) {
	if count == 0 {
		l.node.SetPendingRecovery("")
	} else {
		l.node.SetPendingRecovery(fmt.Sprintf("%d snapshot chunks from its peers", count))
	}
}
