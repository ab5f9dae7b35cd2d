package worker

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// requestedRun is the content of RunRequest.Run.
type requestedRun struct {
	Run model.RunSpec `json:"run"`
	// SharedControl is the run that the request's control key names.
	SharedControl rehearsal.RunID `json:"shared_control"`
}

// requestPairs is the task's rehearsal.Executor.RequestPairs.
func (t *task) requestPairs(pairs []*rehearsal.RemotePair) {
	var requests []*twinv1.RunRequest
	pairsByID := map[string][]*rehearsal.RemotePair{}
	for _, pair := range pairs {
		request := t.newRunRequest(twinv1.TaskKind_TASK_KIND_PAIR, pair.Run, pair)
		if request.GetControlKey() != 0 && !pair.IsDifferential {
			requests = append(requests, t.newRunRequest(twinv1.TaskKind_TASK_KIND_CONTROL, verdict.ControlOf(pair.Run), pair))
		}
		requests = append(requests, request)
		pairsByID[request.GetId()] = append(pairsByID[request.GetId()], pair)
	}
	t.mutex.Lock()
	t.requestedPairs = pairsByID
	t.mutex.Unlock()
	t.RequestRuns(requests)
}

func (t *task) newRunRequest(kind twinv1.TaskKind, run model.RunSpec, pair *rehearsal.RemotePair) *twinv1.RunRequest {
	encoded, _ := json.Marshal(requestedRun{run, pair.SharedControl}) // A RunSpec always encodes.
	request := &twinv1.RunRequest{
		Kind: kind, Run: encoded, Differential: pair.IsDifferential, Speculative: pair.IsSpeculative, PredictedCosts: convertCosts(pair.PredictedCosts),
	}
	// Runs with the default options are shared between tasks.
	scope := t.Assignment.GetTask().GetId()
	if !t.executor.NoReuse && t.executor.Options.AllowsLogs() {
		scope, request.ControlKey = t.fleet.Snapshot.ID, binary.LittleEndian.Uint64(pair.SharedControl[:])
		if pair.SharedControl == t.sharedControl {
			request.ControlKey = t.Assignment.GetControlKey()
		}
	}
	digest := sha256.Sum256(append([]byte(scope), encoded...))
	request.Id = hex.EncodeToString(digest[:16])
	return request
}

func convertCosts(costs rehearsal.PairCosts) *twinv1.RunCosts {
	return &twinv1.RunCosts{ControlSeconds: costs.Control, CandidateSeconds: costs.Candidate}
}

// ReceiveRunResult implements workerlink.Execution.
func (t *task) ReceiveRunResult(result *twinv1.TaskResult) {
	t.mutex.Lock()
	pairs := t.requestedPairs[result.GetTask().GetId()]
	t.mutex.Unlock()
	var stats verdict.Stats
	compared := &verdict.PairResult{}
	// The leader has retried a run that failed, and has quarantined its controller if necessary, so this error is permanent.
	err := errors.New(result.GetFailure().GetMessage())
	if result.GetFailure() == nil {
		err = errors.Join(compared.UnmarshalBinary(result.GetOutput()), decodeDocument(result.GetStatsJson(), &stats))
	}
	for _, pair := range pairs {
		pair.Finish(compared, stats, err)
		stats = verdict.Stats{}
	}
}

// decodeRequestedRun returns the assignment's run, and remembers its control key.
func (t *task) decodeRequestedRun() (model.RunSpec, error) {
	var requested requestedRun
	if err := json.Unmarshal(t.Assignment.GetRun(), &requested); err != nil {
		return model.RunSpec{}, fmt.Errorf("decode the run of the assignment: %w", err)
	}
	t.setSharedControl(requested.SharedControl)
	return requested.Run, nil
}

func (t *task) executePair(ctx context.Context) (*twinv1.TaskResult, error) {
	run, err := t.decodeRequestedRun()
	if err != nil {
		return nil, err
	}
	compared, stats, err := t.executor.ExecutePair(ctx, t.fleet, run)
	if err != nil {
		return nil, err
	}
	output, outputErr := compared.MarshalBinary()
	statsJSON, statsErr := json.Marshal(stats)
	return &twinv1.TaskResult{Output: output, StatsJson: statsJSON}, errors.Join(outputErr, statsErr)
}
