// Package schema holds the stored types that package ledger shares with package legacy, and with the code that relays halts.
package schema

import (
	"fmt"
	"strings"
)

const maxIdentifierBytes = 256

// KeySeparator joins the parts of a key. Identifiers cannot contain it.
const KeySeparator = "\x00"

// RefusalError is a command's deterministic refusal; the command changed nothing.
// errors.Is compares two refusals by Code.
type RefusalError struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

// Refusal classes, for errors.Is.
var (
	ErrInvalid  = &RefusalError{Code: "invalid", Message: "invalid command"}
	ErrNotFound = &RefusalError{Code: "not_found", Message: "record not found"}
	ErrConflict = &RefusalError{Code: "conflict", Message: "command conflicts with the ledger state"}
)

// ErrGateRefused is the class of the refusals by the gate, the budgets and the halts.
var ErrGateRefused = &RefusalError{Code: "gate_refused", Message: "the gate is closed"}

func (e *RefusalError) Error() string { return e.Message }

// Is reports whether target is a refusal with the same Code.
func (e *RefusalError) Is(target error) bool {
	refusal, ok := target.(*RefusalError)
	return ok && refusal.Code == e.Code
}

// NewRefusal returns a refusal of the given class.
func NewRefusal(class *RefusalError, format string, arguments ...any) error {
	return &RefusalError{Code: class.Code, Message: fmt.Sprintf(format, arguments...)}
}

// CheckIdentifiers refuses values that cannot be part of a key.
func CheckIdentifiers(description string, values ...string) error {
	for _, value := range values {
		if value == "" || len(value) > maxIdentifierBytes || strings.Contains(value, KeySeparator) {
			return NewRefusal(ErrInvalid, "%s %.80q must have 1 to %d bytes and no NUL", description, value, maxIdentifierBytes)
		}
	}
	return nil
}
