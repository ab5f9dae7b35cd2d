package ledger

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/internal/store/ledger/schema"
	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

const (
	// pendingRestoreCounter is 1 from Restore until completeRestoreCommand.
	pendingRestoreCounter = "pending_restore"
	// completedHaltSeparator precedes the random part of a restore's halt ID.
	completedHaltSeparator = "_"
	restoreActor           = "the restore of a backup"
)

var completeRestoreCommand = defineCommand("complete_restore", version3, applyCompleteRestore)

// completeRestore gives a restored ledger an identity that no other restore of its backup has. Restore cannot,
// because it runs for each replica by itself.
func (l *Ledger) completeRestore(ctx context.Context) error {
	isPending := false
	err := l.Read(ctx, func(view *View) error {
		isPending = view.getCounter(pendingRestoreCounter) != 0
		return nil
	})
	if err != nil || !isPending {
		return err
	}
	var suffix storage.ClusterIDSuffix
	_, _ = rand.Read(suffix[:]) // It never fails.
	suffix[0] |= 1
	_, err = completeRestoreCommand.executeIdempotent(ctx, l, suffix)
	return err
}

// isRestoreHalt is schema.IsRestoreHalt for a command. Before version5, commands take the prefix alone for that of a restore.
func (v *View) isRestoreHalt(halt HaltRecord) bool {
	return schema.IsRestoreHalt(halt.GetHalt()) || !v.HasVersion5() && strings.HasPrefix(halt.ID, schema.RestoreHaltPrefix)
}

// applyCompleteRestore also renews the restore's halts: an agent reports its values only for a halt that is new to it.
func applyCompleteRestore(tx *transaction, suffix storage.ClusterIDSuffix) (none struct{}, err error) {
	if tx.getCounter(pendingRestoreCounter) == 0 {
		return none, nil
	}
	tx.batch.Delete(tableCounters, pendingRestoreCounter)
	tx.batch.CompleteClusterID(suffix)
	for _, halt := range tx.ListHalts() {
		if tx.isRestoreHalt(halt) && !strings.Contains(halt.ID, completedHaltSeparator) {
			renewed := halt
			renewed.ID, halt.IsCleared = fmt.Sprintf("%s%s%x", halt.ID, completedHaltSeparator, suffix[:4]), true
			if halt.CreatedBy == restoreActor && tx.HasVersion4() {
				renewed.CreatedAt = tx.now
				tx.setRestoreTime(halt)
			}
			tx.putHalt(renewed)
			tx.putHalt(halt)
		}
	}
	return none, nil
}

// setRestoreTime gives tx.now to the event and the tokens that Restore added with halt. Restore gave them the
// time of the backup, because all replicas must get the same state. FollowsRestore still needs that time in halt.
func (tx *transaction) setRestoreTime(halt HaltRecord) {
	for _, token := range tx.ListTokens() {
		if token.Name == restoredOperatorName && token.CreatedAt.Equal(halt.CreatedAt) {
			token.CreatedAt = tx.now
			tx.putRecord(TableTokens, token.ID, token)
		}
	}
	for event := range tx.ScanHistory("") {
		if event.Kind == EventHalted && event.Halt == halt.ID {
			event.Time = tx.now
			tx.putEvent(event)
			return
		}
	}
}

// addRenewedHalts returns ids, followed by the IDs under which applyCompleteRestore has renewed any of them.
func (v *View) addRenewedHalts(ids []string) []string {
	if !v.HasVersion3() {
		return ids
	}
	halts := slices.DeleteFunc(v.ListHalts(), func(halt HaltRecord) bool { return !v.isRestoreHalt(halt) })
	for _, id := range ids {
		for _, halt := range halts {
			if strings.HasPrefix(halt.ID, id+completedHaltSeparator) {
				ids = append(ids[:len(ids):len(ids)], halt.ID)
			}
		}
	}
	return ids
}

// FormatEventID returns the ID of the webhook message for event.
func (v *View) FormatEventID(event Event) string {
	id := fmt.Sprint("event-", event.Sequence)
	// A restore rewinds the sequence. An older server may have sent the event without its time.
	if v.FollowsRestore(event) && !v.PrecedesVersion3(event) {
		id += fmt.Sprint("-", event.Time.UnixMilli())
	}
	return id
}

// FollowsRestore reports whether an event that a restore discarded may have had the sequence number of event.
func (v *View) FollowsRestore(event Event) bool {
	for halt := range scanRecords[HaltRecord](v, TableHalts, schema.RestoreHaltPrefix) {
		if halt.CreatedBy == restoreActor && (event.Time.After(halt.CreatedAt) || event.Kind == EventHalted && event.Halt == halt.ID) {
			return true
		}
	}
	return false
}

// CountLossHalts returns a number that rises whenever the ledger continues from a backup, or from old disks on a majority.
func (v *View) CountLossHalts() (haltCount int) {
	for halt := range scanRecords[HaltRecord](v, TableHalts, schema.RestoreHaltPrefix) {
		if schema.IsRestoreHalt(halt.GetHalt()) {
			haltCount++
		}
	}
	return haltCount
}

// CountRestoreHalts returns the number of restores that the ledger has had.
func (v *View) CountRestoreHalts() int { return len(v.listBackupTimes()) }

// listBackupTimes returns the time of each backup from which the ledger was restored.
func (v *View) listBackupTimes() (backupTimes []time.Time) {
	for halt := range scanRecords[HaltRecord](v, TableHalts, schema.RestoreHaltPrefix) {
		if halt.CreatedBy == restoreActor {
			backupTimes = append(backupTimes, halt.CreatedAt)
		}
	}
	return backupTimes
}
