package worker

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/cpumeter"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/snapshot"
)

const (
	// peersPerSearch peers are offered a replicate in one search for an idle core.
	peersPerSearch = 4
	// maxHolderEntries bounds the number of replicates' control runs whose holder a worker remembers.
	maxHolderEntries = 4096
)

// replicateRequest is the work that a task delegates.
type replicateRequest struct {
	Candidate rehearsal.RunRequest `json:"candidate"`
	Options   rehearsal.Options    `json:"options"`
}

// delegateReplicate is the task's rehearsal.DelegateFunc.
func (r *taskRunner) delegateReplicate(ctx context.Context, candidate rehearsal.RunRequest, options rehearsal.Options) (*rehearsal.Replicate, error) {
	work, workErr := json.Marshal(replicateRequest{candidate, options})
	control, controlErr := json.Marshal(candidate.ToControl())
	if err := errors.Join(workErr, controlErr); err != nil {
		return nil, err
	}
	controlKey := snapshot.ComputeDigest(control)
	for _, address := range r.listDelegates(controlKey) {
		encoded, err := r.worker.node.Delegate(ctx, address, work, r.task.account)
		if err != nil && classifyError(err).GetKind() != twinv1.FailureKind_FAILURE_KIND_RETRYABLE {
			return nil, err
		}
		if len(encoded) > 0 {
			r.worker.controlHolders.Add(controlKey, address)
			return decodeDocument[rehearsal.Replicate](encoded)
		}
	}
	return nil, context.Cause(ctx)
}

// listDelegates returns the workers to which a replicate is offered: the one that has its control
// run, this one, and random peers. It omits the last quarter of the peers, the busiest and slowest.
func (r *taskRunner) listDelegates(controlKey string) []string {
	addresses := r.listWorkers()
	peers := addresses[1 : len(addresses)-len(addresses)/4]
	rand.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	addresses = addresses[:1+min(len(peers), peersPerSearch)]
	if holder, isKnown := r.worker.controlHolders.Get(controlKey); isKnown {
		addresses = slices.Compact(slices.Insert(addresses, 0, holder))
	}
	return slices.DeleteFunc(addresses, r.worker.node.IsSuspected)
}

// serveReplicate evaluates a replicateRequest. It declines, with an empty result, if it lacks the
// snapshot, or if it has no idle core and the replicate needs a full run.
func (w *Worker) serveReplicate(ctx context.Context, work []byte, account *cpumeter.Account) (_ []byte, err error) {
	defer w.recoverPanic(&err)
	var request replicateRequest
	if err := json.Unmarshal(work, &request); err != nil || request.Candidate.Change == nil {
		return nil, errors.Join(errors.New("replicate request has no valid candidate run"), err)
	}
	request.Options.Cache = w.controls
	fleet := w.fleets.findFleet(request.Candidate.SnapshotID)
	if fleet == nil || !w.reserveReplicateCore(request.Options.CanReuseControl(request.Candidate)) {
		return nil, nil
	}
	defer w.replicateCount.Add(-1)
	defer account.StartActivities(1)()
	result, err := rehearsal.EvaluateReplicate(ctx, w.newLocalRunner(account), fleet, request.Candidate.RunSpec, request.Options)
	if err != nil {
		return nil, err
	}
	return json.Marshal(result)
}

// reserveReplicateCore increments w.replicateCount if the worker can take a replicate.
func (w *Worker) reserveReplicateCore(isDifferential bool) bool {
	for w.checkAdmission() == nil {
		count := w.replicateCount.Load()
		if !isDifferential && w.countIdleCores() == 0 {
			break
		}
		if w.replicateCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}
