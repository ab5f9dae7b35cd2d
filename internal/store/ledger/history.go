package ledger

import (
	"iter"

	"github.com/kobaltline/twin/internal/store/ledger/legacy"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// Tables of the history. Both sort newer events first, the index within each rollout.
const (
	TableHistory      Table = schema.TableHistory
	tableHistoryIndex Table = schema.TableHistoryIndex
)

const eventCounter = "events"

// recordEvent does nothing before the upgrade to version2, because older replicas keep no history.
func (tx *transaction) recordEvent(event Event) {
	if tx.getVersion() < version2 {
		return
	}
	event.Sequence = tx.incrementCounter(eventCounter)
	if event.Time.IsZero() {
		event.Time = tx.now
	}
	tx.putEvent(event)
}

// putEvent stores event under its sequence number, and in the index of each rollout that it concerns.
func (tx *transaction) putEvent(event Event) {
	key := formatIndexKey(event.Sequence)
	tx.putRecord(TableHistory, key, event)
	if event.Rollout != "" {
		tx.putRecord(tableHistoryIndex, event.Rollout+keySeparator+key, event)
	} else if event.Kind == EventHalted || event.Kind == EventResumed {
		table := legacy.TableOpenRolloutIndex
		if tx.HasPushRecords() {
			table = tableUnfinishedRollouts
		}
		for id := range tx.reader.Scan(table, "") {
			tx.putRecord(tableHistoryIndex, id+keySeparator+key, event)
		}
	}
}

// indexFleetWideHalts adds the fleet-wide halts that are in force to the history of a rollout that a revert reopens.
func (tx *transaction) indexFleetWideHalts(rolloutID string) {
	isPending := map[string]bool{}
	for _, halt := range tx.ListHalts() {
		if halt.Rollout == "" {
			isPending[halt.ID] = true
		}
	}
	var events []Event
	for event := range tx.ScanHistory("") {
		if len(events) == len(isPending) {
			break
		}
		if event.Kind == EventHalted && isPending[event.Halt] {
			events = append(events, event)
		}
	}
	for _, event := range events {
		tx.putRecord(tableHistoryIndex, rolloutID+keySeparator+formatIndexKey(event.Sequence), event)
	}
}

// ScanHistory yields the events that concern one rollout, or all events if rolloutID is empty, newest first.
func (v *View) ScanHistory(rolloutID string) iter.Seq[Event] {
	if rolloutID == "" {
		return scanRecords[Event](v, TableHistory, "")
	}
	return scanRecords[Event](v, tableHistoryIndex, rolloutID+keySeparator)
}
