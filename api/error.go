// Package api defines the JSON documents of the HTTP API under /v1/. The CLI
// prints the same documents with --json.
package api

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/kobaltline/twin/api/spec"
)

// HTTP headers of the API.
const (
	// RequestIDHeader makes a mutating request idempotent: requests with the
	// same value act once.
	RequestIDHeader = "Idempotency-Key"
	// LeaderHeader carries the leader's address in responses.
	LeaderHeader = "Twin-Leader"
)

// ErrorCode classifies an Error.
type ErrorCode string

// Error codes.
const (
	CodeGateRefused     ErrorCode = "gate_refused"
	CodeInvalidInput    ErrorCode = "invalid_input"
	CodeNotFound        ErrorCode = "not_found"
	CodeConflict        ErrorCode = "conflict"
	CodeTooLarge        ErrorCode = "too_large"
	CodeOverloaded      ErrorCode = "overloaded"
	CodeUnavailable     ErrorCode = "unavailable"
	CodeStorageFull     ErrorCode = "storage_full"
	CodeTimeout         ErrorCode = "timeout"
	CodeCanceled        ErrorCode = "canceled"
	CodeIncomplete      ErrorCode = "incomplete"
	CodeInternal        ErrorCode = "internal"
	CodeUnauthenticated ErrorCode = "unauthenticated"
	CodeForbidden       ErrorCode = "forbidden"
)

type errorClass struct{ httpStatus, exitCode int }

var errorClasses = map[ErrorCode]errorClass{
	CodeGateRefused:     {http.StatusPreconditionFailed, 1},
	CodeInvalidInput:    {http.StatusBadRequest, 2},
	CodeNotFound:        {http.StatusNotFound, 2},
	CodeConflict:        {http.StatusConflict, 2},
	CodeTooLarge:        {http.StatusRequestEntityTooLarge, 2},
	CodeOverloaded:      {http.StatusTooManyRequests, 3},
	CodeUnavailable:     {http.StatusServiceUnavailable, 3},
	CodeStorageFull:     {http.StatusInsufficientStorage, 3},
	CodeTimeout:         {http.StatusGatewayTimeout, 3},
	CodeUnauthenticated: {http.StatusUnauthorized, 4},
	CodeForbidden:       {http.StatusForbidden, 4},
}

func (c ErrorCode) getClass() errorClass {
	if class, found := errorClasses[c]; found {
		return class
	}
	return errorClass{http.StatusInternalServerError, 3}
}

// HTTPStatus returns the status of a response that carries the code.
func (c ErrorCode) HTTPStatus() int { return c.getClass().httpStatus }

// ExitCode returns the CLI's exit code for the code.
func (c ErrorCode) ExitCode() int { return c.getClass().exitCode }

// Error says why a request was refused or has no answer.
type Error struct {
	Code    ErrorCode `json:"code"`
	Message string    `json:"message"`
	// RetryAfterSeconds is zero if a retry is not expected to help.
	RetryAfterSeconds float64 `json:"retry_after_seconds"`
	// Rehearsal is set if a start is refused only for the envelope or the stages that twin chose. It has new ones, and has passed.
	Rehearsal string `json:"rehearsal,omitempty"`
}

func (e *Error) Error() string { return e.Message }

// ErrorDocument is the body of every response with a status of 400 or above.
type ErrorDocument struct {
	Error *Error `json:"error"`
}

// Errorf returns an Error with a formatted message.
func Errorf(code ErrorCode, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// ConvertError returns the Error for any non-nil err. A *spec.InputError becomes
// CodeInvalidInput, and an error of unknown type CodeUnavailable.
func ConvertError(err error) *Error {
	converted := &Error{Code: CodeUnavailable, Message: err.Error()}
	if cause, found := errors.AsType[*Error](err); found {
		converted.Code, converted.RetryAfterSeconds, converted.Rehearsal = cause.Code, cause.RetryAfterSeconds, cause.Rehearsal
	} else if _, isInput := errors.AsType[*spec.InputError](err); isInput {
		converted.Code = CodeInvalidInput
	}
	return converted
}

// HasCode reports whether err is non-nil and converts to the given code.
func HasCode(err error, code ErrorCode) bool { return err != nil && ConvertError(err).Code == code }
