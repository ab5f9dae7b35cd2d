package worker

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
)

// maxReportedControls bounds the control keys of a heartbeat.
const maxReportedControls = 1024

// setSharedControl records the run that the assignment's control key names.
func (t *task) setSharedControl(id rehearsal.RunID) {
	if key := t.Assignment.GetControlKey(); key != 0 {
		t.sharedControl = id
		t.worker.controlIDs.Add(key, id)
	}
}

// listControlKeys returns the keys of the control logs that the worker holds.
func (w *Worker) listControlKeys() []uint64 {
	return slices.DeleteFunc(w.controlIDs.Keys(), func(key uint64) bool {
		id, _ := w.controlIDs.Peek(key)
		return !w.controls.HasLog(id)
	})
}

// planSharedControl returns the control run that the verdicts of the task's scenario share, and remembers its key.
func (t *task) planSharedControl() (model.RunSpec, error) {
	control, err := t.fleet.PlanSharedControl(t.scenario)
	if err == nil {
		t.setSharedControl(t.fleet.ComputeRunID(control))
	}
	return control, err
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
	_, cpuSeconds, err := t.executor.StoreControl(ctx, t.fleet, control)
	// The verdicts of the fault-free push also report the fidelity of the replay.
	if err == nil && t.scenario != nil && len(t.scenario.Faults) == 0 && t.scenario.Mode == spec.ModeStaged {
		_, err = t.executor.CheckFidelity(ctx, t.fleet)
	}
	return &twinv1.TaskResult{Costs: &twinv1.RunCosts{ControlSeconds: cpuSeconds}}, err
}

// controlRequest asks the holder of a control run for its result.
type controlRequest struct {
	Control  engine.Request `json:"control"`
	Priority int            `json:"priority"`
	// TransitionsKey, if set, asks for a controller's transition table instead.
	TransitionsKey string `json:"transitions_key,omitempty"`
}

// fetchControl is the task's rehearsal.Executor.FetchControl.
func (t *task) fetchControl(ctx context.Context, control model.RunSpec) (*model.Result, error) {
	request, err := json.Marshal(controlRequest{
		Control:  engine.Request{SnapshotID: t.fleet.Snapshot.ID, RunSpec: control},
		Priority: int(t.Assignment.GetPriority()),
	})
	if err != nil {
		return nil, err
	}
	encoded, err := t.worker.node.Delegate(ctx, t.Assignment.GetControlHolder(), request, t.executor.Options.Account)
	if err != nil {
		return nil, err
	}
	return t.fleet.Prepared.DecodeResult(encoded)
}

// serveControl answers a controlRequest. It waits for a run that is in progress, and executes one that was evicted.
func (w *Worker) serveControl(ctx context.Context, encoded []byte, account *cpumeter.Account) (_ []byte, err error) {
	defer recoverPanic(w.config.Logger, &err)
	var request controlRequest
	if err := errors.Join(w.checkAdmission(), json.Unmarshal(encoded, &request)); err != nil {
		return nil, err
	}
	if request.TransitionsKey != "" {
		return w.engine.Controllers.ExportTransitions(ctx, request.TransitionsKey)
	}
	fleet, err := w.fleets.getFleet(ctx, request.Control.SnapshotID, nil)
	if err != nil {
		return nil, err
	}
	executor := rehearsal.Executor{Engine: w.engine, Cache: w.controls, Ticket: w.queue.NewTicket(request.Priority), Options: engine.Options{Account: account}}
	result, _, err := executor.StoreControl(ctx, fleet, request.Control.RunSpec)
	if err != nil {
		return nil, err
	}
	return result.MarshalBinary()
}
