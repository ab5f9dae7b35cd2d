package schema

import "time"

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
	// BindingNumber is the position, from 1, of an admitted object among the bindings of Rehearsal. It is 0 before version 5.
	BindingNumber int `json:"binding_number,omitempty"`
}

// Tables that both package ledger and package legacy access. The values are part of the stored format.
const (
	TableHalts        = 'H'
	TableHistory      = 'I'
	TableHistoryIndex = 'G'
	TableApprovals    = 'P'
	TableCounters     = 'n'
)
