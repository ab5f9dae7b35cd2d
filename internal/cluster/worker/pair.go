package worker

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/rpc/workerlink"
)

// requestPairs is the task's rehearsal.Executor.RequestPairs.
func (t *task) requestPairs(pairs []*rehearsal.RemotePair, isExecuting bool) {
	var requests []*twinv1.RunRequest
	pairsByID, builtRequests := map[string][]*rehearsal.RemotePair{}, map[*rehearsal.RemotePair][]*twinv1.RunRequest{}
	for _, pair := range pairs {
		built, isBuilt := t.builtRequests[pair]
		if !isBuilt {
			built = t.buildRunRequests(pair)
		}
		builtRequests[pair] = built
		for _, request := range built {
			request = proto.CloneOf(request) // An earlier message may be in transit.
			request.Probability = pair.Probability
			requests = append(requests, request)
			if request.GetKind() == twinv1.TaskKind_TASK_KIND_PAIR {
				pairsByID[request.GetId()] = append(pairsByID[request.GetId()], pair)
			}
		}
	}
	t.builtRequests = builtRequests
	t.mutex.Lock()
	t.requestedPairs = pairsByID
	t.mutex.Unlock()
	t.RequestRuns(requests, isExecuting)
}

// buildRunRequests returns the request for pair, after that for its control if it has one. It fails a pair that is too large.
func (t *task) buildRunRequests(pair *rehearsal.RemotePair) (requests []*twinv1.RunRequest) {
	request := t.newRunRequest(twinv1.TaskKind_TASK_KIND_PAIR, pair.Run, pair)
	// The run of the control is no larger than that of the pair.
	if size := len(request.GetRun()); 2*size > workerlink.MaxPayloadBytes {
		pair.Finish(nil, verdict.Stats{}, fmt.Errorf("a run has %d compressed bytes: expected at most %d", size, workerlink.MaxPayloadBytes/2))
		return nil
	}
	// The result of a divided fleet cannot be fetched, so its pair executes both runs.
	if request.GetReuse() != nil && pair.FullRuns.Candidate && !t.isDivided.Load() {
		requests = append(requests, t.newRunRequest(twinv1.TaskKind_TASK_KIND_CONTROL, pair.FullRuns.SelectSharedControl(pair.Run), pair))
	}
	return append(requests, request)
}

func (t *task) newRunRequest(kind twinv1.TaskKind, run model.RunSpec, pair *rehearsal.RemotePair) *twinv1.RunRequest {
	encoded := encodeRun(run)
	request := &twinv1.RunRequest{
		Kind: kind, Run: encoded, FaultFree: len(pair.Run.Faults) == 0,
		PredictedCosts: convertCosts(pair.PredictedCosts),
	}
	// Runs with the default options are shared between tasks.
	scope, content := t.Assignment.GetTask().GetId(), encoded
	if t.executor.ReusesRuns() {
		scope, request.Reuse = t.fleet.Snapshot.ID, t.describeReuse(run, pair.FullRuns)
	}
	// Any change and snapshot may share a pair. An invalid one has no ID, and its execution reports the error.
	if t.executor.ReusesRuns() && kind == twinv1.TaskKind_TASK_KIND_PAIR {
		if id, err := verdict.ComputePairID(t.fleet.Prepared, run); err == nil {
			scope, content = "", id[:]
		}
	}
	digest := sha256.Sum256(append(fmt.Appendln(nil, kind, scope, t.Assignment.GetAlarmUnixNano()), content...))
	request.Id = hex.EncodeToString(digest[:16])
	return request
}

// describeReuse tells the leader where the pair of run should execute.
func (t *task) describeReuse(run model.RunSpec, full rehearsal.FullRuns) *twinv1.Reuse {
	key, replicate := t.computeControlKey(full.SelectSharedControl(run))
	return &twinv1.Reuse{ControlKey: key, Replicate: uint32(replicate), Differential: !full.Candidate, FullControl: full.Control}
}

func convertCosts(costs rehearsal.PairCosts) *twinv1.RunCosts {
	return &twinv1.RunCosts{ControlSeconds: costs.Control.Seconds, CandidateSeconds: costs.Candidate.Seconds}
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
	run, err := decodeRun(t.Assignment.GetRun())
	if err != nil {
		return run, fmt.Errorf("decode the run of the assignment: %w", err)
	}
	t.setRequestedControl(run)
	return run, nil
}

func (t *task) executePair(ctx context.Context) (*twinv1.TaskResult, error) {
	run, err := t.decodeRequestedRun()
	if err == nil {
		err = t.formGroup(ctx)
	}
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
