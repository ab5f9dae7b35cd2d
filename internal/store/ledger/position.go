package ledger

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

const (
	// tableEpochs holds each ended epoch under its ID, and the last one under currentEpochKey.
	tableEpochs     Table = '@'
	currentEpochKey       = "current"
	// lossHaltPrefix makes agents report their values at once, as after a restore.
	lossHaltPrefix = schema.RestoreHaltPrefix + "old-disks-"
	lossHaltAuthor = "the loss of committed ledger commands"
)

// epoch is the commands of one Raft term. Servers that start from old disks use that term and its indexes again, so
// ID is a hash of the first command, which includes its time. See journal/old-disks.md.
type epoch struct {
	ID        uint64 `json:"id"`
	Term      uint64 `json:"term"`
	LastIndex uint64 `json:"last_index"`
}

// recordPosition follows the apply of the command with the encoding data.
func recordPosition(batch *storage.Batch, data []byte) {
	tx := &transaction{View: &View{reader: &batch.Reader}, batch: batch}
	if !tx.HasVersion4() {
		return
	}
	current, found := getRecord[epoch](tx.View, tableEpochs, currentEpochKey)
	if !found || current.Term != batch.Position.Term {
		if found {
			tx.putRecord(tableEpochs, strconv.FormatUint(current.ID, 16), current)
		}
		current = epoch{ID: xxhash.Sum64(data), Term: batch.Position.Term}
	}
	current.LastIndex = batch.Position.Index
	tx.putRecord(tableEpochs, currentEpochKey, current)
}

// GetPosition returns the position of the last command that this replica has applied, or nil if it has none.
func (l *Ledger) GetPosition() (position *twinv1.LedgerPosition) {
	clusterID := l.GetStatus().ClusterID
	err := l.ReadLocal(func(view *View) error {
		if current, found := getRecord[epoch](view, tableEpochs, currentEpochKey); found {
			position = &twinv1.LedgerPosition{ClusterId: clusterID[:], Epoch: current.ID, Index: current.LastIndex}
		}
		return nil
	})
	if err != nil || clusterID.IsProvisional() {
		return nil
	}
	return position
}

// FindLoss returns the halt to raise if view lacks one of the positions that witness has seen, and has no such halt yet.
// view must come from a linearizable read that began after the positions arrived. Those of other cluster IDs do not count.
func (l *Ledger) FindLoss(view *View, witness string, positions []*twinv1.LedgerPosition) (halt HaltRecord, found bool) {
	for _, position := range positions {
		if clusterID := l.GetStatus().ClusterID; !bytes.Equal(position.GetClusterId(), clusterID[:]) || view.HasPosition(position) {
			continue
		}
		halt.ID = fmt.Sprintf("%s%x", lossHaltPrefix, position.GetEpoch())
		halt.CreatedBy = fmt.Sprintf("%s (%.80q has seen index %d)", lossHaltAuthor, witness, position.GetIndex())
		_, isRaised := view.GetHalt(halt.ID)
		return halt, !isRaised
	}
	return halt, false
}

// HasPosition reports whether the ledger has reached the index of position in its epoch.
func (v *View) HasPosition(position *twinv1.LedgerPosition) bool {
	known, _ := getRecord[epoch](v, tableEpochs, currentEpochKey)
	if known.ID != position.GetEpoch() {
		known, _ = getRecord[epoch](v, tableEpochs, strconv.FormatUint(position.GetEpoch(), 16))
	}
	return position.GetIndex() <= known.LastIndex
}

// ListLosses returns the halts of FindLoss that no resume has cleared.
func (v *View) ListLosses() (halts []HaltRecord) {
	for _, halt := range v.ListHalts() {
		if strings.HasPrefix(halt.ID, lossHaltPrefix) && strings.HasPrefix(halt.CreatedBy, lossHaltAuthor) {
			halts = append(halts, halt)
		}
	}
	return halts
}
