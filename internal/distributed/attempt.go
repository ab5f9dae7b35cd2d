package distributed

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/sim"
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
	// waitStart is the time since which the kernel has been in its current round, or nil between rounds.
	waitStart atomic.Pointer[time.Time]

	mutex   sync.Mutex
	reports reportState
}

// executeAttempt runs the shards from the latest checkpoint, and adds what they did to the run's outcome.
func (r *run) executeAttempt(ctx context.Context) error {
	workers := r.listUsableWorkers()
	r.placement.fillUnassignedShards(workers)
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
		r.outcome.recordSegments = a.reports.recordSegments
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
	if len(a.addresses) > 1 {
		a.node.coordinatedTime.addCount(1)
		defer a.node.coordinatedTime.addCount(-1)
	}
	if err := a.acquireWorkers(a.ctx, a.addresses); err != nil {
		return err
	}
	defer a.startWatchingPeers()()
	var peers sync.WaitGroup
	plans := a.listPlans()
	for index, plan := range plans[1:] {
		peers.Go(func() {
			if err := a.executeOnPeer(a.sessions[a.addresses[1+index]], plan); err != nil {
				a.cancel(err)
			}
		})
	}
	if err := a.executeLocally(plans[0]); err != nil {
		a.cancel(err)
	}
	peers.Wait()
	return context.Cause(a.ctx)
}

// listPlans returns the plan of each node.
func (a *attempt) listPlans() (plans []*twinv1.AttemptPlan) {
	var nodeIndexes []uint32
	for _, owner := range a.placement {
		nodeIndexes = append(nodeIndexes, uint32(slices.Index(a.addresses, owner)))
	}
	for index, address := range a.addresses {
		plan := &twinv1.AttemptPlan{AttemptId: a.id, Addresses: a.addresses, Placement: nodeIndexes, CopyCandidates: a.listCopyCandidates(index)}
		if a.resume != nil {
			plan.Resume = &twinv1.RunCheckpoint{RunId: a.resume.GetRunId(), Step: a.resume.GetStep(), Parts: slices.Clone(a.resume.GetParts())}
		}
		for shard := range plan.GetResume().GetParts() {
			if a.placement[shard] != address {
				plan.Resume.Parts[shard] = nil
				continue
			}
			part := proto.CloneOf(plan.GetResume().GetParts()[shard])
			// A peer that has failed in this run may still answer, but would more likely cost a timeout.
			slices.SortStableFunc(part.Holders, func(left, right string) int { return a.failureCounts[left] - a.failureCounts[right] })
			plan.Resume.Parts[shard] = part
		}
		plans = append(plans, plan)
	}
	return plans
}

// listCopyCandidates returns the workers that may hold copies of the checkpoints of a node: first those that follow it.
func (a *attempt) listCopyCandidates(index int) (candidates []string) {
	const maxCandidateCount = 24
	for _, address := range slices.Concat(a.addresses[index+1:], a.addresses[:index], a.config.Replication.Candidates) {
		isUsable := address != a.addresses[index] && a.failureCounts[address] == 0
		if isUsable && len(candidates) < maxCandidateCount && !slices.Contains(candidates, address) {
			candidates = append(candidates, address)
		}
	}
	return candidates
}

func (a *attempt) executeLocally(plan *twinv1.AttemptPlan) error {
	h := &host{hostedRun: a.local, ctx: a.ctx, plan: plan, beforeRound: a.superviseRound}
	h.sendReport = func(report *twinv1.AttemptReport) {
		if err := a.recordReport(a.node.config.Address, report); err != nil {
			a.cancel(err)
		}
	}
	result, err := h.executeShards(a.config.ThreadCount, func() (sim.Simulation, error) { return a.config.Simulation, nil })
	a.waitStart.Store(nil)
	h.sendReport(newStatsReport(result.Stats))
	if err != nil {
		return err
	}
	if a.config.RecordFile != nil {
		h.sendResult(result)
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, shard := range h.listShards() {
		a.reports.result.Records[shard] = result.Records[shard]
	}
	a.reports.result.EventCount += result.EventCount
	return nil
}

func (a *attempt) executeOnPeer(peer *session, plan *twinv1.AttemptPlan) error {
	peer.sendCommand(&twinv1.RunCommand{Command: &twinv1.RunCommand_StartAttempt{StartAttempt: plan}})
	for {
		report, err := peer.receiveReport(a.ctx)
		if err != nil {
			return err
		}
		if report.GetAttemptId() != a.id {
			continue
		}
		if failure := report.GetFailure(); failure != nil {
			return a.node.decodeFailure(peer.address, failure)
		}
		if err := a.recordReport(peer.address, report); err != nil || report.GetIsFinal() {
			return err
		}
	}
}
