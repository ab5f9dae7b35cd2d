package worker

import (
	"context"
	"time"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rpc/workerlink"
)

// pacedResult is the workerlink.Execution of a paced task on a divided fleet once that has its result. A paced run would occupy its
// group, which executes one run at a time, and its recording's turn. So the runs are unpaced, and only the result waits.
type pacedResult struct {
	cpuSeconds float64
	startTime  time.Time
	endTime    spec.Duration
	speed      float64
	cancel     context.CancelCauseFunc
}

// finishAtPace reports result once a run from startTime would have reached endTime. It does not block, and retains no snapshot.
func (w *Worker) finishAtPace(assigned *workerlink.Task, result *twinv1.TaskResult, startTime time.Time, endTime spec.Duration) {
	ctx, cancel := context.WithCancelCause(w.ctx)
	paced := &pacedResult{cpuSeconds: result.GetCpuSeconds(), startTime: startTime, endTime: endTime, speed: assigned.Assignment.GetSpeed(), cancel: cancel}
	assigned.ReplaceExecution(paced)
	assigned.RequestRuns(nil, false)
	w.client.SendHeartbeat()
	w.goroutines.Go(func() {
		defer cancel(nil)
		select {
		case <-time.After(time.Duration(float64(endTime.Standard())/paced.speed) - time.Since(startTime)):
			assigned.Finish(result)
		case <-ctx.Done():
			assigned.Finish(&twinv1.TaskResult{Failure: classifyError(context.Cause(ctx)), CpuSeconds: result.GetCpuSeconds()})
		}
	})
}

// DescribeProgress implements workerlink.Execution.
func (p *pacedResult) DescribeProgress() *twinv1.TaskProgress {
	gvt := min(float64(p.endTime), time.Since(p.startTime).Seconds()*p.speed*float64(spec.Second))
	return &twinv1.TaskProgress{CpuSeconds: p.cpuSeconds, AwaitsPace: true, RunsCompleted: 1, Gvt: int64(gvt), EndTime: int64(p.endTime)}
}

// ApplyUpdate implements workerlink.Execution.
func (*pacedResult) ApplyUpdate(*twinv1.Assignment) {}

// ReceiveRunResult implements workerlink.Execution.
func (*pacedResult) ReceiveRunResult(*twinv1.TaskResult) {}

// Cancel implements workerlink.Execution.
func (p *pacedResult) Cancel() { p.cancel(errCanceled) }
