package distributed

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

// servedRun is the other end of a session: it hosts shards for another worker.
type servedRun struct {
	hostedRun
	conn    *link.Conn
	account *cpumeter.Account
	// getSimulation loads the model once for all attempts.
	getSimulation func() (sim.Simulation, error)
}

// serveRun executes the commands of the coordinator at the other end of conn, until that closes it.
func (n *Node) serveRun(conn *link.Conn, description *twinv1.HostedRun) {
	defer conn.Close()
	r := &servedRun{hostedRun: hostedRun{node: n, id: description.GetRunId()}, conn: conn, account: n.config.Meter.NewAccount()}
	if err := json.Unmarshal(description.GetSettingsJson(), &r.settings); err != nil {
		n.config.Logger.Warn("the settings of a hosted run are invalid", "error", err)
		return
	}
	releaseModel, releaseSlot := func() {}, func() {}
	r.getSimulation = sync.OnceValues(func() (sim.Simulation, error) {
		simulation, release, err := n.config.LoadModel(conn.Context(), description.GetModelDescription(), r.account)
		if err == nil {
			releaseModel = release
		}
		return simulation, err
	})
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		if !r.settings.IsExclusive {
			return
		}
		release, err := n.exclusiveSlot.acquire(conn.Context(), r.settings.Priority)
		if err == nil {
			releaseSlot = release
			n.sendMessage(conn, &twinv1.AttemptReport{IsAdmitted: true})
		}
	})
	r.executeCommands(&goroutines)
	goroutines.Wait()
	releaseModel()
	releaseSlot()
}

// executeCommands returns when the link has ended.
func (r *servedRun) executeCommands(attempts *sync.WaitGroup) {
	cancelAttempt := func(error) {}
	for command := new(twinv1.RunCommand); receiveMessage(r.conn, command) == nil; {
		switch message := command.GetCommand().(type) {
		case *twinv1.RunCommand_StartAttempt:
			cancelAttempt(nil)
			ctx, cancel := context.WithCancelCause(r.conn.Context())
			cancelAttempt = cancel
			attempts.Go(func() { r.serveAttempt(ctx, cancel, message.StartAttempt) })
		case *twinv1.RunCommand_Probe:
			r.conn.Send()
		case *twinv1.RunCommand_Finish:
			r.deleteCheckpoints()
		}
	}
}

// serveAttempt keeps the mesh open until ctx ends, also after a failure here. Otherwise the neighbors' reports of a lost
// link could overtake its cause.
func (r *servedRun) serveAttempt(ctx context.Context, cancel context.CancelCauseFunc, plan *twinv1.AttemptPlan) {
	n := r.node
	h := &host{hostedRun: &r.hostedRun, ctx: ctx, plan: plan, sendReport: func(report *twinv1.AttemptReport) {
		report.AttemptId, report.CpuNanoseconds = plan.GetAttemptId(), int64(r.account.ReadTotal())
		n.sendMessage(r.conn, report)
	}}
	shardCount := len(h.listShards())
	n.peerAttempts.Store(plan.GetAttemptId(), cancel)
	n.peerShardCount.Add(int64(shardCount))
	defer n.peerShardCount.Add(-int64(shardCount))
	result, err := r.executeAttempt(h, min(shardCount, n.config.Cores))
	n.peerAttempts.Delete(plan.GetAttemptId())
	if err != nil {
		report := newStatsReport(result.Stats)
		report.Failure = n.encodeFailure(err)
		h.sendReport(report)
	} else {
		h.sendResult(result)
	}
	<-ctx.Done()
}

func (r *servedRun) executeAttempt(h *host, threadCount int) (_ timewarp.Result, err error) {
	defer recoverPanic(&err)
	defer r.account.StartActivities(threadCount)()
	if reserveCores := r.node.config.ReserveCores; reserveCores != nil && !r.settings.IsPaced {
		defer reserveCores(r.settings.Priority, threadCount)()
	}
	return h.executeShards(threadCount, r.getSimulation)
}

// recoverPanic must be deferred. A panic in the work for one run must not end the worker.
func recoverPanic(err *error) {
	if value := recover(); value != nil {
		*err = fmt.Errorf("panic in a hosted run: %w", sim.ConvertPanic(value))
	}
}

// AbortPeerAttempts fails the attempts that the Node hosts for other coordinators with cause, and reports whether there
// were any.
func (n *Node) AbortPeerAttempts(cause error) (isAnyAborted bool) {
	for _, cancel := range n.peerAttempts.Range {
		cancel.(context.CancelCauseFunc)(cause)
		isAnyAborted = true
	}
	return isAnyAborted
}
