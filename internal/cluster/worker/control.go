package worker

import (
	"context"
	"slices"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/model"
)

// maxReportedControls bounds the control keys of a heartbeat.
const maxReportedControls = 1024

// planSharedControl returns the control run that the assignment's control key names, and remembers the key.
func (t *task) planSharedControl() (model.RunSpec, error) {
	control, err := t.fleet.PlanSharedControl(t.scenario)
	if key := t.Assignment.GetControlKey(); err == nil && key != 0 {
		t.worker.controlIDs.Add(key, t.fleet.ComputeRunID(control))
	}
	return control, err
}

func (t *task) storeControl(ctx context.Context) (*twinv1.TaskResult, error) {
	control, err := t.planSharedControl()
	if err != nil {
		return nil, err
	}
	_, cpuSeconds, err := t.executor.StoreControl(ctx, t.fleet, control)
	return &twinv1.TaskResult{Costs: &twinv1.RunCosts{ControlSeconds: cpuSeconds}}, err
}

// listControlKeys returns the keys of the control logs that the worker holds.
func (w *Worker) listControlKeys() []uint64 {
	return slices.DeleteFunc(w.controlIDs.Keys(), func(key uint64) bool {
		id, _ := w.controlIDs.Peek(key)
		return !w.controls.HasLog(id)
	})
}
