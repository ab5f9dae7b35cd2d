package ledger

import (
	"iter"
	"time"

	"github.com/kobaltline/twin/internal/push/rollout"
)

// Tables of the history. Both sort newer events first, the index within each rollout.
const (
	TableHistory      Table = 'I'
	tableHistoryIndex Table = 'G'
)

const eventCounter = "events"

// EventKind is the type of an Event. The values are part of the API.
type EventKind string

// Event kinds.
const (
	EventApproved  EventKind = "approved"
	EventStarted   EventKind = "started"
	EventHalted    EventKind = "halted"
	EventResumed   EventKind = "resumed"
	EventReversed  EventKind = "reverted"
	EventAborted   EventKind = "aborted"
	EventCompleted EventKind = "completed"
	// EventRevertFinished follows EventReversed once the last reverse stage has ended.
	EventRevertFinished EventKind = "revert_finished"
	EventPolicyChanged  EventKind = "policy_changed"
	EventAdopted        EventKind = "adopted"
	// EventReleased ends the management of a key.
	EventReleased EventKind = "released"
	// EventControllersReplaced is a recording whose executables differ from the previous one's.
	EventControllersReplaced EventKind = "controllers_replaced"
)

var endEventKinds = map[rollout.Outcome]EventKind{
	rollout.OutcomeComplete: EventCompleted, rollout.OutcomeReverted: EventRevertFinished, rollout.OutcomeAborted: EventAborted,
}

// Event is one entry of the history.
type Event struct {
	// Sequence counts from 1.
	Sequence uint64    `json:"sequence"`
	Time     time.Time `json:"time"`
	Kind     EventKind `json:"kind"`
	// Actor is empty if twin acted by itself.
	Actor     string `json:"actor,omitempty"`
	Rollout   string `json:"rollout,omitempty"`
	Rehearsal string `json:"rehearsal,omitempty"`
	Halt      string `json:"halt,omitempty"`
	Detail    string `json:"detail,omitempty"`
}

// recordEvent does nothing before the upgrade to version2, because older replicas keep no history.
func (tx *transaction) recordEvent(event Event) {
	if tx.getVersion() < version2 {
		return
	}
	event.Sequence = tx.incrementCounter(eventCounter)
	if event.Time.IsZero() {
		event.Time = tx.now
	}
	key := formatIndexKey(event.Sequence)
	tx.putRecord(TableHistory, key, event)
	if event.Rollout != "" {
		tx.putRecord(tableHistoryIndex, event.Rollout+keySeparator+key, event)
	} else if event.Kind == EventHalted || event.Kind == EventResumed {
		table := tableOpenRolloutIndex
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
