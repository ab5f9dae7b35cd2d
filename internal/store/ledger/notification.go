package ledger

import (
	"context"
	"strconv"
)

// tableFinishedRing holds the IDs of the last retainedFinishCount rehearsals that ended.
const tableFinishedRing Table = 'F'

const (
	retainedFinishCount  = 100_000
	finishCounter        = "finished_rehearsals"
	notificationCursorID = "notification_cursor"
)

// NotificationCursor counts the events and the finished rehearsals up to some position.
type NotificationCursor struct {
	EventCount  uint64 `json:"event_count"`
	FinishCount uint64 `json:"finish_count"`
}

var saveCursorCommand = defineCommand("save_notification_cursor", version2, applySaveCursor)

// SaveNotificationCursor records how far notifications were delivered. The stored cursor never decreases.
func (l *Ledger) SaveNotificationCursor(ctx context.Context, cursor NotificationCursor) error {
	_, err := saveCursorCommand.executeIdempotent(ctx, l, cursor)
	return err
}

func applySaveCursor(tx *transaction, cursor NotificationCursor) (none struct{}, err error) {
	saved, _ := getRecord[NotificationCursor](tx.View, tableCounters, notificationCursorID)
	cursor = NotificationCursor{max(saved.EventCount, cursor.EventCount), max(saved.FinishCount, cursor.FinishCount)}
	tx.putRecord(tableCounters, notificationCursorID, cursor)
	return none, nil
}

// GetNotificationCursor returns the saved cursor, or the current position if none was ever saved.
func (v *View) GetNotificationCursor() (cursor NotificationCursor, isSaved bool) {
	if saved, found := getRecord[NotificationCursor](v, tableCounters, notificationCursorID); found {
		return saved, true
	}
	return NotificationCursor{v.getCounter(eventCounter), v.getCounter(finishCounter)}, false
}

// TakeNextEvent returns the event after cursor, if there is one, and advances cursor.
func (v *View) TakeNextEvent(cursor *NotificationCursor) (Event, bool) {
	if cursor.EventCount >= v.getCounter(eventCounter) {
		return Event{}, false
	}
	cursor.EventCount++
	return getRecord[Event](v, TableHistory, formatIndexKey(cursor.EventCount))
}

// TakeNextFinished returns the oldest retained rehearsal that ended after cursor, if there is one, and advances cursor.
func (v *View) TakeNextFinished(cursor *NotificationCursor) (Rehearsal, bool) {
	count := v.getCounter(finishCounter)
	if cursor.FinishCount >= count {
		return Rehearsal{}, false
	}
	cursor.FinishCount = max(cursor.FinishCount, count-min(count, retainedFinishCount)) + 1
	id, _ := getRecord[string](v, tableFinishedRing, formatFinishSlot(cursor.FinishCount))
	return v.GetRehearsal(id)
}

func formatFinishSlot(count uint64) string { return strconv.FormatUint(count%retainedFinishCount, 10) }

// recordFinish does nothing before the upgrade to version2, because older replicas have no such table.
func (tx *transaction) recordFinish(rehearsalID string) {
	if tx.getVersion() >= version2 {
		tx.putRecord(tableFinishedRing, formatFinishSlot(tx.incrementCounter(finishCounter)), rehearsalID)
	}
}
