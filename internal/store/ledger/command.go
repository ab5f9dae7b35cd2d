package ledger

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/kobaltline/twin/internal/store/ledger/replication"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

const (
	// retainedRequestCount is the number of most recent request IDs whose outcomes are kept.
	retainedRequestCount = 1_000_000
	keySeparator         = schema.KeySeparator
)

var errUndecodableInput = errors.New("this release cannot decode the input: upgrade this server")

// ErrTooLarge accompanies the ErrInvalid of a command that was not proposed because of its size.
var ErrTooLarge = errors.New("the command is too large")

type sizeError struct{ byteCount, limitBytes int }

func (e *sizeError) Error() string {
	return fmt.Sprintf("%d bytes; the limit is %d", e.byteCount, e.limitBytes)
}

// logEntry is the encoding of a command in the replicated log.
type logEntry struct {
	Version   int             `json:"version"`
	Kind      string          `json:"kind"`
	RequestID string          `json:"request_id,omitempty"`
	Time      time.Time       `json:"time"`
	Input     json.RawMessage `json:"input"`
}

// outcome is the result of a command, as returned to the proposer and stored for retries.
type outcome[Output any] struct {
	Output  Output        `json:"output"`
	Refusal *RefusalError `json:"refusal,omitempty"`
}

// command is a kind of state transition with JSON-serializable input and output.
type command[Input, Output any] struct {
	kind string
	// version is the oldest ledger version that has this input and these rules.
	version int
}

// commandHandlers is filled during package initialization and read-only afterwards.
var commandHandlers = map[string]commandHandler{}

// defineCommand registers apply under kind; assign the result to a package-level variable.
// apply runs on every replica and must be deterministic. It refuses with newRefusal; any other
// error stops the replica.
func defineCommand[Input, Output any](kind string, version int, apply func(*transaction, Input) (Output, error)) command[Input, Output] {
	if commandHandlers[kind] != nil {
		panic("ledger: duplicate command kind " + kind)
	}
	commandHandlers[kind] = newHandler(apply)
	return command[Input, Output]{kind: kind, version: version}
}

// commandHandler applies an entry's encoded input.
type commandHandler = func(*transaction, json.RawMessage) (any, error)

func newHandler[Input, Output any](apply func(*transaction, Input) (Output, error)) commandHandler {
	return func(tx *transaction, encoded json.RawMessage) (any, error) {
		input, err := decodeInput[Input](encoded)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errUndecodableInput, err)
		}
		return apply(tx, input)
	}
}

func decodeInput[Input any](encoded []byte) (input Input, err error) {
	err = decodeStrictly(encoded, &input)
	return input, err
}

// decodeStrictly rejects unknown fields, because a replica that dropped one would diverge.
func decodeStrictly(encoded []byte, input any) error {
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	return decoder.Decode(input)
}

// execute commits the command and returns its output. Commands of one kind with the same requestID
// act once and return the first success. Replication can deliver a proposal more than once, so an
// empty requestID is replaced with a random one.
func (c command[Input, Output]) execute(ctx context.Context, l *Ledger, requestID string, input Input) (Output, error) {
	attemptID, err := l.selectAttemptID(c.kind, requestID)
	if err != nil {
		return *new(Output), err
	}
	return c.propose(ctx, l, attemptID, input)
}

// executeIdempotent commits a command whose repetition changes nothing, and stores no outcome.
func (c command[Input, Output]) executeIdempotent(ctx context.Context, l *Ledger, input Input) (Output, error) {
	return c.propose(ctx, l, "", input)
}

func (c command[Input, Output]) propose(ctx context.Context, l *Ledger, requestID string, input Input) (output Output, err error) {
	version, err := l.selectEntryVersion(ctx, c.version)
	if err != nil {
		return output, err
	}
	return c.proposeEntry(ctx, l, version, requestID, input)
}

func (c command[Input, Output]) proposeEntry(ctx context.Context, l *Ledger, version int, requestID string, input Input) (output Output, err error) {
	entry, err := c.encodeEntry(version, requestID, time.Now().UTC(), input)
	if len(entry) > replication.MaxCommandBytes {
		err = &sizeError{len(entry), replication.MaxCommandBytes}
	}
	if oversize, isTooLarge := errors.AsType[*sizeError](err); isTooLarge {
		return output, fmt.Errorf("%w%.0w", newRefusal(ErrInvalid, "command %s has %v", c.kind, oversize), ErrTooLarge)
	}
	if err != nil {
		return output, newRefusal(ErrInvalid, "encode command %s: %v", c.kind, err)
	}
	encoded, err := l.node.Propose(ctx, entry)
	if err != nil {
		return output, err
	}
	return c.decodeOutcome(encoded)
}

func (c command[Input, Output]) encodeEntry(version int, requestID string, now time.Time, input Input) ([]byte, error) {
	encoded, err := json.Marshal(input)
	if err != nil {
		return nil, err
	}
	// A committed input that does not decode would stop every replica.
	if _, err := decodeInput[Input](encoded); err != nil {
		return nil, err
	}
	return json.Marshal(logEntry{Version: version, Kind: c.kind, RequestID: requestID, Time: now, Input: encoded})
}

func (c command[Input, Output]) decodeOutcome(encoded []byte) (Output, error) {
	var result outcome[Output]
	if err := json.Unmarshal(encoded, &result); err != nil {
		return result.Output, fmt.Errorf("decode outcome of command %s: %w", c.kind, err)
	}
	if result.Refusal != nil {
		return result.Output, result.Refusal
	}
	return result.Output, nil
}

func ensureRequestID(requestID string) string {
	if requestID == "" {
		return rand.Text()
	}
	return requestID
}

// applyEntry is the state machine's step function: it applies one committed command to batch and
// returns the encoded outcome. An unknown command is an error, because skipping it would make this
// replica diverge from replicas that run a newer release.
func applyEntry(batch *storage.Batch, data []byte) ([]byte, error) {
	defer recordPosition(batch, data)
	if compressed, isBatch := bytes.CutPrefix(data, []byte{verdictBatchVersion}); isBatch {
		return applyVerdictBatch(batch, compressed)
	}
	var entry logEntry
	if err := json.Unmarshal(data, &entry); err != nil {
		return nil, fmt.Errorf("decode command: %w", err)
	}
	handler := findHandler(&entry)
	if handler == nil || entry.Version < version1 || entry.Version > supportedVersion {
		return nil, fmt.Errorf("command %q with version %d is not supported: upgrade this server", entry.Kind, entry.Version)
	}
	requestKey := entry.Kind + keySeparator + entry.RequestID
	if entry.RequestID != "" {
		if encoded, found := batch.Get(tableRequestOutcomes, requestKey); found {
			return encoded, nil
		}
	}
	tx := newTransaction(batch, entry.Time)
	var result outcome[any]
	switch output, err := handler(tx, entry.Input); {
	case err == nil:
		result.Output = output
	case errors.As(err, &result.Refusal):
		batch.Rollback()
	default:
		return nil, fmt.Errorf("apply command %s: %w", entry.Kind, err)
	}
	encoded := tx.encodeRecord(result)
	if entry.RequestID != "" {
		tx.storeOutcome(requestKey, encoded)
	}
	return encoded, nil
}

// storeOutcome records an outcome and evicts the oldest. Eviction is by count, so that a clock
// jump cannot make a retry act twice.
func (tx *transaction) storeOutcome(requestKey string, encoded []byte) {
	slot := strconv.FormatUint(tx.incrementCounter("requests")%retainedRequestCount, 10)
	if evictedKey, found := tx.batch.Get(tableRequestRing, slot); found {
		tx.batch.Delete(tableRequestOutcomes, string(evictedKey))
	}
	tx.batch.Set(tableRequestRing, slot, []byte(requestKey))
	tx.batch.Set(tableRequestOutcomes, requestKey, encoded)
}
