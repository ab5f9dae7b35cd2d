package worker

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
)

const (
	// defaultGroupTimeout excludes a member that is too slow to be of use.
	defaultGroupTimeout = 500 * time.Millisecond
	// maxComparedLogCount bounds the logs of one control, on different configs, whose digests a worker computes.
	maxComparedLogCount = 4
)

// errNoGroup ends the attempt of a task whose Assignment.group has no log in common. Another attempt executes the task.
var errNoGroup = errors.New("too few members of the group have the same log of the control")

// logID names a log of a control by the digest of its messages.
type logID struct {
	Run           rehearsal.RunID `json:"run"`
	MessageDigest uint64          `json:"message_digest"`
}

// listComparedLogs returns the latest logs of a control, and the earliest, which is the one that was prewarmed.
func (w *Worker) listComparedLogs(run rehearsal.RunID) []*engine.Log {
	logs := w.runs.getCurrentCache().ListLogs(run)
	if len(logs) > maxComparedLogCount {
		return append(logs[:maxComparedLogCount-1], logs[len(logs)-1])
	}
	return logs
}

// encodeMessageDigests answers a controlRequest with LogsOf.
func (w *Worker) encodeMessageDigests(run rehearsal.RunID) ([]byte, error) {
	var digests []uint64
	for _, log := range w.listComparedLogs(run) {
		digests = append(digests, log.ComputeMessageDigest())
	}
	return json.Marshal(digests)
}

// findLog is the worker's engine.Engine.FindLog.
func (w *Worker) findLog(encodedID string) (*engine.Log, error) {
	var id logID
	if err := json.Unmarshal([]byte(encodedID), &id); err != nil {
		return nil, err
	}
	for _, log := range w.listComparedLogs(id.Run) {
		if log.ComputeMessageDigest() == id.MessageDigest {
			return log, nil
		}
	}
	return nil, retryableError{errors.New("the log that predicts the run was evicted")}
}

// fetchMessageDigests returns the digests of the shared control's logs on each of addresses. A peer that fails has none.
func (t *task) fetchMessageDigests(ctx context.Context, addresses []string) [][]uint64 {
	ctx, cancel := context.WithTimeout(ctx, t.worker.groupTimeout)
	defer cancel()
	request, _ := json.Marshal(controlRequest{LogsOf: &t.sharedControl}) // A controlRequest always encodes.
	digests := make([][]uint64, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			if answer, err := t.worker.node.Delegate(ctx, address, request, t.executor.Options.Account); err == nil {
				_ = json.Unmarshal(answer, &digests[index])
			}
		})
	}
	calls.Wait()
	return digests
}

// formGroup lets the task's first full candidate execute on its Assignment.group, if it has one. The prediction is the
// latest log that the most members hold. They must be all but one.
func (t *task) formGroup(ctx context.Context) error {
	addresses := t.Assignment.GetGroup()
	if len(addresses) == 0 {
		return nil
	}
	digests, best := t.fetchMessageDigests(ctx, addresses), &engine.Group{}
	for _, log := range t.worker.listComparedLogs(t.sharedControl) {
		group := &engine.Group{Log: log}
		for index, address := range addresses {
			if slices.Contains(digests[index], log.ComputeMessageDigest()) {
				group.Peers = append(group.Peers, address)
			}
		}
		if len(group.Peers) > len(best.Peers) {
			best = group
		}
	}
	if len(best.Peers) < max(len(addresses)-1, 1) {
		return errNoGroup
	}
	encodedID, err := json.Marshal(logID{t.sharedControl, best.Log.ComputeMessageDigest()})
	best.LogID, best.Release = string(encodedID), func() {
		t.hasReleasedGroup.Store(true)
		t.worker.client.SendHeartbeat()
	}
	t.group.Store(best)
	t.executor.Options.TakeGroup = func() *engine.Group { return t.group.Swap(nil) }
	return err
}
