package worker

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"reflect"
	"slices"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/rpc/workerlink"
)

// maxReportedControls bounds the control keys of a heartbeat.
const maxReportedControls = 1024

// setSharedControl records the run that the assignment's control key names: control, or that without its faults.
func (t *task) setSharedControl(control model.RunSpec) {
	key := t.Assignment.GetReuse().GetControlKey()
	if t.sharesFaultFreeControl(control.Replicate) {
		control.Faults = nil
	}
	if key != 0 {
		t.sharedControl = t.fleet.ComputeRunID(control)
		t.worker.controlIDs.Add(key, t.sharedControl)
	}
}

// setRequestedControl is setSharedControl for a requested run. The key of a cone names its boundary, unless it has spread.
func (t *task) setRequestedControl(run model.RunSpec) {
	control := verdict.ControlOf(run)
	if run.Cone != nil && t.Assignment.GetReuse().GetControlKey() != computeRunKey(t.fleet.ComputeRunID(control)) {
		control = rehearsal.FullRuns{}.SelectSharedControl(run)
	}
	t.setSharedControl(control)
}

// announceBoundary makes the worker a holder of a wide change's run, if it stores that as the boundary of later cones.
func (t *task) announceBoundary(run model.RunSpec) {
	if run.Change != nil && verdict.IsBoundary(run.Replicate) && !rehearsal.IsNarrow(&t.fleet.Snapshot.Fleet, run.Change) {
		id := t.fleet.ComputeRunID(run)
		t.worker.controlIDs.Add(computeRunKey(id), id)
		t.hasBoundary.Store(true)
	}
}

// computeRunKey returns the leader's name for a run that it does not prewarm.
func computeRunKey(id rehearsal.RunID) uint64 { return binary.LittleEndian.Uint64(id[:]) }

func (t *task) sharesFaultFreeControl(replicate int) bool {
	return t.Assignment.GetReuse().GetControlKey() == workerlink.ComputeFaultFreeKey(t.fleet.GetRecordingID(), replicate)
}

// computeControlKey returns the leader's name for a control run, and its Reuse.replicate.
func (t *task) computeControlKey(control model.RunSpec) (key uint64, replicate int) {
	if control.Change == nil && len(control.Faults)+len(control.Frozen) == 0 {
		return workerlink.ComputeFaultFreeKey(t.fleet.GetRecordingID(), control.Replicate), control.Replicate
	}
	id := t.fleet.ComputeRunID(control)
	if id == t.sharedControl {
		return t.Assignment.GetReuse().GetControlKey(), int(t.Assignment.GetReuse().GetReplicate())
	}
	if t.sharedCandidate != nil && reflect.DeepEqual(control, t.deriveControl(*t.sharedCandidate, control.Replicate)) {
		return t.Assignment.GetReuse().GetControlKey() + uint64(control.Replicate), control.Replicate
	}
	return computeRunKey(id), 0
}

// deriveControl takes the first candidate run of the task's scenario.
func (t *task) deriveControl(candidate model.RunSpec, replicate int) model.RunSpec {
	return verdict.ControlOf(scenario.DeriveReplicate(candidate, replicate, t.scenario.Vary, t.fleet.Snapshot.Duration()))
}

// listControlKeys returns the keys of the control logs that the worker holds.
func (w *Worker) listControlKeys() []uint64 {
	cache := w.runs.getCurrentCache()
	return slices.DeleteFunc(w.controlIDs.Keys(), func(key uint64) bool {
		id, _ := w.controlIDs.Peek(key)
		return !cache.HasLog(id)
	})
}

// planSharedControl returns the control run that the verdicts of the task's scenario share, and remembers its key.
func (t *task) planSharedControl() (model.RunSpec, error) {
	replicate := int(t.Assignment.GetReuse().GetReplicate())
	control := scenario.DeriveReplicate(model.RunSpec{}, replicate, false, 0)
	if t.Assignment.GetReuse() != nil && !t.sharesFaultFreeControl(replicate) {
		candidate, err := t.fleet.PlanCandidate(t.change, t.scenario)
		if err != nil {
			return control, err
		}
		t.sharedCandidate, control = &candidate.RunSpec, t.deriveControl(candidate.RunSpec, replicate)
	}
	t.setSharedControl(control)
	return control, nil
}

func (t *task) storeControl(ctx context.Context) (*twinv1.TaskResult, error) {
	planControl := t.planSharedControl
	if t.scenario == nil {
		planControl = t.decodeRequestedRun
	}
	control, err := planControl()
	if err != nil {
		return nil, err
	}
	_, cost, err := t.executor.StoreControl(ctx, t.fleet, control)
	// The verdicts of the fault-free push also report the fidelity of the replay.
	if err == nil && t.sharesFaultFreeControl(0) {
		_, err = t.executor.CheckFidelity(ctx, t.fleet)
	}
	return &twinv1.TaskResult{Costs: &twinv1.RunCosts{ControlSeconds: cost.Seconds}}, err
}

// controlRequest asks the holder of a control run for its result.
type controlRequest struct {
	Control  engine.Request `json:"control"`
	Priority int            `json:"priority"`
	IsFull   bool           `json:"full,omitempty"`
	// AlarmUnixNano is that of the caller's assignment.
	AlarmUnixNano int64 `json:"alarm_unix_nano,omitempty"`
	// TransitionsKey, if set, asks for a controller's transition table instead.
	TransitionsKey string `json:"transitions_key,omitempty"`
	// LogsOf, if set, asks for the message digests of that control's logs instead.
	LogsOf *rehearsal.RunID `json:"logs_of,omitempty"`
}

// fetchControl is the task's rehearsal.Executor.FetchControl. It follows the leader to another holder.
func (t *task) fetchControl(ctx context.Context, control model.RunSpec) (_ *model.Result, isFull bool, _ error) {
	request, err := json.Marshal(controlRequest{
		Control:  engine.Request{SnapshotID: t.fleet.Snapshot.ID, RunSpec: control},
		Priority: int(t.Assignment.GetPriority()), IsFull: t.executor.FullRuns.Control, AlarmUnixNano: t.Assignment.GetAlarmUnixNano(),
	})
	if err != nil {
		return nil, false, err
	}
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	t.mutex.Lock()
	holder := t.controlHolder
	t.cancelFetch = cancel
	t.mutex.Unlock()
	if holder == "" {
		return nil, false, errors.New("the control run has no holder")
	}
	startTime := time.Now()
	encoded, err := t.worker.node.Delegate(callContext, holder, request, t.executor.Options.Account)
	t.worker.config.Logger.Debug("control fetched", "task", t.Assignment.GetTask(), "holder", holder,
		"bytes", len(encoded), "seconds", time.Since(startTime).Seconds(), "error", err)
	if err != nil && callContext.Err() != nil && ctx.Err() == nil {
		return t.fetchControl(ctx, control)
	}
	if err != nil || len(encoded) == 0 {
		return nil, false, cmp.Or(err, io.ErrUnexpectedEOF)
	}
	flagIndex := len(encoded) - 1
	result, err := t.fleet.Prepared.DecodeResult(encoded[:flagIndex])
	return result, encoded[flagIndex] != 0, err
}

// serveControl answers a controlRequest. It waits for a run that is in progress, and executes one that was evicted.
// The answer is the encoded result, followed by one byte that is 1 for a full run.
func (w *Worker) serveControl(ctx context.Context, encoded []byte, account *cpumeter.Account) (_ []byte, err error) {
	defer recoverPanic(w.config.Logger, &err)
	var request controlRequest
	if err := errors.Join(w.checkAdmission(), json.Unmarshal(encoded, &request)); err != nil {
		return nil, err
	}
	if request.LogsOf != nil {
		return w.encodeMessageDigests(*request.LogsOf)
	}
	if request.TransitionsKey != "" {
		return w.engine.Controllers.ExportTransitions(ctx, request.TransitionsKey)
	}
	fleet, err := w.fleets.getFleet(ctx, request.Control.SnapshotID, nil)
	if err != nil {
		return nil, err
	}
	executor := rehearsal.Executor{
		Engine: w.engine, Cache: w.runs.getCache(request.AlarmUnixNano), Ticket: w.queue.NewTicket(request.Priority), Options: engine.Options{Account: account},
		FullRuns: rehearsal.FullRuns{Control: request.IsFull},
	}
	result, cost, err := executor.StoreControl(ctx, fleet, request.Control.RunSpec)
	if err != nil {
		return nil, err
	}
	answer, err := result.MarshalBinary()
	if cost.IsFull {
		return append(answer, 1), err
	}
	return append(answer, 0), err
}
