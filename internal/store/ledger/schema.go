package ledger

import "github.com/kobaltline/twin/internal/store/ledger/schema"

// RefusalError is a command's deterministic refusal.
type RefusalError = schema.RefusalError

// Event is one entry of the history.
type Event = schema.Event

// EventKind is the type of an Event.
type EventKind = schema.EventKind

// HaltRecord is the record of one halt.
type HaltRecord = schema.HaltRecord

// Approval is an operator's consent to one start.
type Approval = schema.Approval

// ScenarioReference names a scenario and its digest.
type ScenarioReference = schema.ScenarioReference

// BuiltInScenarios is the proposer's built-in set.
type BuiltInScenarios = schema.BuiltInScenarios

// Refusal classes, for errors.Is.
var (
	ErrInvalid     = schema.ErrInvalid
	ErrNotFound    = schema.ErrNotFound
	ErrConflict    = schema.ErrConflict
	ErrGateRefused = schema.ErrGateRefused
)

// Event kinds.
const (
	EventApproved            = schema.EventApproved
	EventStarted             = schema.EventStarted
	EventHalted              = schema.EventHalted
	EventResumed             = schema.EventResumed
	EventReversed            = schema.EventReversed
	EventAborted             = schema.EventAborted
	EventCompleted           = schema.EventCompleted
	EventRevertFinished      = schema.EventRevertFinished
	EventPolicyChanged       = schema.EventPolicyChanged
	EventAdopted             = schema.EventAdopted
	EventReleased            = schema.EventReleased
	EventControllersReplaced = schema.EventControllersReplaced
)

const gateActor = schema.GateActor

var (
	newRefusal       = schema.NewRefusal
	checkIdentifiers = schema.CheckIdentifiers
)
