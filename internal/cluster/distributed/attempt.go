package distributed

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

// errRebalance ends an attempt that has not failed.
var errRebalance = errors.New("the run's shards move to other workers")

// attempt is the coordinator's side of one attempt of a run.
type attempt struct {
	*run
	id     uint64
	ctx    context.Context
	cancel context.CancelCauseFunc
	// addresses lists the workers by node index. The coordinator is node 0.
	addresses []string
	// resume is the checkpoint at which the attempt started, or nil.
	resume   *twinv1.RunCheckpoint
	schedule schedule

	mutex   sync.Mutex
	reports reportState
}

// executeAttempt runs the shards from the latest checkpoint, and adds what they did to the run's outcome.
func (r *run) executeAttempt(ctx context.Context) error {
	workers := r.listUsableWorkers()
	r.placement.fillVacancies(workers)
	a := &attempt{run: r, id: rand.Uint64(), resume: r.checkpoint}
	a.addresses = slices.DeleteFunc(workers, func(address string) bool { return !slices.Contains(r.placement, address) })
	a.reports = newReportState(len(r.placement))
	a.ctx, a.cancel = context.WithCancelCause(ctx)
	defer a.cancel(nil)
	r.outcome.WorkerCount, r.outcome.ResumeStep = len(a.addresses), int(a.resume.GetStep())
	if a.resume != nil {
		r.node.counters.ResumedAttempts.Add(1)
		r.node.config.Logger.Info("resuming from checkpoint",
			"run", r.config.Replication.Key, "attempt", r.outcome.AttemptCount, "step", a.resume.GetStep(), "workers", len(a.addresses))
	}
	err := a.executeOnWorkers()

	var stats timewarp.Stats
	for _, reported := range a.reports.statsByAddress {
		stats.Add(reported)
	}
	r.addAttemptStats(stats)
	committedCount := r.checkpoint.GetEventCount()
	if err == nil {
		r.outcome.Outcome, committedCount = a.reports.result, a.reports.result.EventCount
	}
	if len(a.addresses) > 1 {
		r.outcome.MultiWorkerEventCount += committedCount - a.resume.GetEventCount()
	}
	if errors.Is(err, errRebalance) {
		r.placement = a.reports.nextPlacement
	}
	return err
}

// executeOnWorkers returns nil once every worker has reported its result.
func (a *attempt) executeOnWorkers() error {
	links, err := a.dialPeers()
	if err != nil {
		return err
	}
	var peers sync.WaitGroup
	for index, address := range a.addresses[1:] {
		peers.Go(func() {
			if err := a.executeOnPeer(address, links[index]); err != nil {
				a.cancel(err)
			}
		})
	}
	if err := a.executeLocally(); err != nil {
		a.cancel(err)
	}
	peers.Wait()
	return context.Cause(a.ctx)
}

// dialPeers links the coordinator to each peer until the attempt ends. It excludes all unreachable peers at once.
func (a *attempt) dialPeers() (links []*link.Conn, err error) {
	links, errs := make([]*link.Conn, len(a.addresses)-1), make([]error, len(a.addresses)-1)
	var dials sync.WaitGroup
	for index, address := range a.addresses[1:] {
		dials.Go(func() {
			// The coordinator's own work for the handshakes grows with their count.
			conn, err := a.node.dialPeer(a.ctx, address, linkTimeout+time.Duration(len(links))*20*time.Millisecond)
			if err != nil {
				errs[index] = a.node.wrapLinkError(a.ctx, address, err)
				return
			}
			context.AfterFunc(a.ctx, conn.Close)
			links[index] = conn
		})
	}
	dials.Wait()
	for _, dialError := range errs {
		a.excludeFailedPeer(dialError)
	}
	return links, errors.Join(errs...)
}

func (a *attempt) newPlan(address string) *twinv1.AttemptPlan {
	plan := &twinv1.AttemptPlan{AttemptId: a.id, Addresses: a.addresses, CheckpointParts: map[uint32][]byte{}}
	for shard, owner := range a.placement {
		plan.Placement = append(plan.Placement, uint32(slices.Index(a.addresses, owner)))
		if owner == address && a.resume != nil {
			plan.CheckpointParts[uint32(shard)] = a.resume.GetParts()[shard]
		}
	}
	return plan
}

func (a *attempt) executeLocally() error {
	address := a.node.config.Address
	h := &host{node: a.node, ctx: a.ctx, plan: a.newPlan(address), settings: a.config.Settings, beforeRound: a.superviseRound}
	h.sendReport = func(report *twinv1.AttemptReport) {
		if err := a.recordReport(address, report); err != nil {
			a.cancel(err)
		}
	}
	options, err := h.connectKernel()
	if err != nil {
		return err
	}
	options.ThreadCount = a.config.ThreadCount
	result, err := timewarp.Run(a.config.Simulation, options)
	h.sendReport(newStatsReport(result.Stats))
	if err != nil {
		return err
	}
	h.keepLogs(result)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.reports.addResult(selectRecords(result.Outcome, options), result.EventCount)
	return nil
}

func (a *attempt) executeOnPeer(address string, conn *link.Conn) (err error) {
	plan := a.newPlan(address)
	plan.ModelDescription = a.config.ModelDescription
	plan.SettingsJson, err = json.Marshal(a.config.Settings)
	if err != nil {
		return err
	}
	a.node.sendMessage(conn, &twinv1.PeerHello{Purpose: &twinv1.PeerHello_HostAttempt{HostAttempt: plan}})
	var chargedTime time.Duration
	for {
		report := &twinv1.AttemptReport{}
		if err := receiveMessage(conn, report); err != nil {
			return a.node.wrapLinkError(a.ctx, address, err)
		}
		reportedTime := time.Duration(report.GetCpuNanoseconds())
		a.config.Account.AddTime(reportedTime - chargedTime)
		chargedTime = reportedTime
		if failure := report.GetFailure(); failure != nil {
			return a.node.decodeFailure(address, failure)
		}
		if err := a.recordReport(address, report); err != nil || len(report.GetRecords()) > 0 {
			return err
		}
	}
}
