package ledger

import "github.com/kobaltline/twin/internal/store/ledger/schema"

// The types of package schema that callers of the ledger use.
type (
	RefusalError      = schema.RefusalError
	Event             = schema.Event
	EventKind         = schema.EventKind
	HaltRecord        = schema.HaltRecord
	Approval          = schema.Approval
	ScenarioReference = schema.ScenarioReference
	BuiltInScenarios  = schema.BuiltInScenarios
)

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
