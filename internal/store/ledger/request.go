package ledger

import (
	"context"
	"encoding/json"
	"strconv"
	"strings"
)

// requestIDSeparator joins the two parts of FormatRequestID.
const requestIDSeparator = "#"

// FormatRequestID returns the ID of a request that is identified by requestDigest. keyDigest ignores its content, and identifies a created token.
func FormatRequestID(requestDigest, keyDigest string) string {
	return requestDigest + requestIDSeparator + keyDigest
}

// FormatStepID returns the request ID of one of the commands of a request.
func FormatStepID(requestID, step string) string {
	if requestDigest, keyDigest, found := strings.Cut(requestID, requestIDSeparator); found {
		return FormatRequestID(requestDigest+step, keyDigest+step)
	}
	return requestID + step
}

// findAttempt returns the ID under which a request's command is stored or is to be proposed, and the stored outcome
// or nil. A refused attempt has changed nothing and is skipped, so a retry is decided again, and concurrent retries select the same next ID.
func (v *View) findAttempt(kind, requestID string) (attemptID string, encoded []byte) {
	requestID, _, _ = strings.Cut(requestID, requestIDSeparator)
	attemptID = requestID
	for attempt := 1; ; attempt++ {
		encoded, _ = v.reader.Get(tableRequestOutcomes, kind+keySeparator+attemptID)
		if encoded == nil || decodeRecord[outcome[json.RawMessage]](v, encoded).Refusal == nil {
			return attemptID, encoded
		}
		attemptID = requestID + "/" + strconv.Itoa(attempt)
	}
}

// selectAttemptID is findAttempt on the local replica. A stale view gives an earlier attempt, whose outcome is then returned.
func (l *Ledger) selectAttemptID(kind, requestID string) (attemptID string, err error) {
	if requestID == "" {
		return ensureRequestID(""), nil
	}
	err = l.ReadUnrecovered(func(view *View) error {
		attemptID, _ = view.findAttempt(kind, requestID)
		return nil
	})
	return attemptID, err
}

// findOutcome returns what execute would return for a retry. A handler that plans from the state calls it first.
func (c command[Input, Output]) findOutcome(view *View, requestID string) (output Output, found bool, err error) {
	if _, encoded := view.findAttempt(c.kind, requestID); encoded != nil {
		output, err = c.decodeOutcome(encoded)
		return output, true, err
	}
	return output, false, nil
}

var saveTargetsCommand = defineCommand("save_targets", version3, func(_ *transaction, targets []string) ([]string, error) { return targets, nil })

// SaveTargets stores the IDs on which a request is about to act, or other texts of it, and returns those of its first attempt.
func (l *Ledger) SaveTargets(ctx context.Context, requestID string, targets []string) ([]string, error) {
	return saveTargetsCommand.execute(ctx, l, requestID, targets)
}

// FindTargets returns the outcome of SaveTargets for requestID, or nil.
func (v *View) FindTargets(requestID string) []string {
	targets, _, _ := saveTargetsCommand.findOutcome(v, requestID) // The command refuses nothing.
	return targets
}

// FindAddedSnapshot returns the outcome of AddSnapshot for requestID.
func (v *View) FindAddedSnapshot(requestID string) (added Snapshot, found bool, err error) {
	return addSnapshotCommand.findOutcome(v, requestID)
}

// FindDeletedSnapshot returns the outcome of DeleteSnapshot for requestID.
func (v *View) FindDeletedSnapshot(requestID string) (deleted Snapshot, found bool, err error) {
	return deleteSnapshotCommand.findOutcome(v, requestID)
}

// FindDecision returns the outcome of CommitDecision for requestID, unless that was a refusal.
func (v *View) FindDecision(requestID string) (found bool, err error) {
	_, found, err = commitDecisionCommand.findOutcome(v, requestID)
	return found, err
}
