package distributed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/partitioning"
	"github.com/kobaltline/twin/internal/sim/timewarp"
	"github.com/kobaltline/twin/internal/sim/wire"
)

// The causes with which a coordinator ends an attempt that has not failed.
var (
	errCompleted   = errors.New("all partitions have reported their results")
	errRepartition = errors.New("the run moves to another layout")
)

// attempt is the coordinator's side of one attempt of a run. It starts in two
// phases, so that no batch reaches a worker before that worker hosts the attempt.
type attempt struct {
	*run
	number            uint32
	ctx               context.Context
	cancel            context.CancelCauseFunc
	addresses         []string
	workers           []string
	encodedAssignment []byte
	resume            *timewarp.Checkpoint
	resumedEventCount int64
	// resumeSlices holds the slice of resume for each of workers.
	resumeSlices [][]byte

	unreadyCount atomic.Int64
	allReady     chan struct{}
	// isCheckpointRequested has an effect only if partition 0 is local.
	isCheckpointRequested atomic.Bool
	isSplitPending        atomic.Bool

	// The report state, guarded by run.mutex.
	stats   []sim.Stats
	results []*timewarp.PartitionResult
	// partsByCutTime holds the parts of incomplete checkpoints.
	partsByCutTime map[int64][][]byte
}

func (r *run) newAttempt(ctx context.Context, number uint32) *attempt {
	defer r.job.Account.StartActivities(1)()
	addresses := r.job.PlacePartitions(r.isUsable)
	if r.checkpoint == nil {
		r.assignment = partitioning.Assign(&r.job.Model, len(addresses), r.job.Costs)
	} else {
		r.assignment = partitioning.Reassign(r.assignment, len(addresses), r.recentProfile.EstimateCosts())
	}
	a := &attempt{
		run: r, number: number, addresses: addresses, resume: r.checkpoint,
		workers:           slices.Compact(slices.Sorted(slices.Values(addresses))),
		encodedAssignment: partitioning.EncodeAssignment(r.assignment),
		resumedEventCount: r.checkpointProfile.CountEvents(),
		allReady:          make(chan struct{}),
		stats:             make([]sim.Stats, len(addresses)),
		partsByCutTime:    map[int64][][]byte{},
	}
	a.ctx, a.cancel = context.WithCancelCause(ctx)
	a.unreadyCount.Store(int64(len(a.workers)))
	r.outcome.PartitionCount, r.outcome.WorkerCount = len(addresses), len(a.workers)
	if r.job.OnProgress != nil {
		r.job.OnProgress(r.gvt, a.workers)
	}
	if a.resume != nil {
		a.resumeSlices = a.resume.EncodeSlices(&r.job.Model, a.listWorkerIndexByLP(), len(a.workers))
		r.outcome.ResumeTime = a.resume.Time
		r.node.counters.ResumedAttempts.Add(1)
		r.node.config.Logger.Info("resuming from checkpoint", "run", r.id, "attempt", number,
			"virtual_time", a.resume.Time, "partitions", len(addresses))
	}
	return a
}

func (a *attempt) listWorkerIndexByLP() []int {
	byPartition, byLP := make([]int, len(a.addresses)), make([]int, len(a.assignment))
	for partition, address := range a.addresses {
		byPartition[partition], _ = slices.BinarySearch(a.workers, address)
	}
	for id, partition := range a.assignment {
		byLP[id] = byPartition[partition]
	}
	return byLP
}

// execute returns nil once every partition has reported its result.
func (a *attempt) execute() error {
	var group sync.WaitGroup
	group.Go(a.reviewLayout)
	for _, address := range a.workers {
		group.Go(func() {
			if address == a.node.config.Address {
				a.cancel(a.hostLocally())
			} else {
				a.cancel(a.hostOnPeer(address))
			}
		})
	}
	group.Wait()
	if len(a.results) == len(a.addresses) {
		return nil
	}
	a.recordCommitted(a.checkpointProfile.CountEvents())
	return context.Cause(a.ctx)
}

func (a *attempt) newPlan() *twinv1.AttemptPlan {
	return &twinv1.AttemptPlan{RunId: a.id, Attempt: a.number, Addresses: a.addresses, Assignment: a.encodedAssignment}
}

// waitUntilAllReady is called once per worker, when that worker is ready.
func (a *attempt) waitUntilAllReady() error {
	if a.unreadyCount.Add(-1) == 0 {
		close(a.allReady)
	}
	select {
	case <-a.allReady:
		return nil
	case <-a.ctx.Done():
		return context.Cause(a.ctx)
	}
}

// hostLocally returns the cause of the attempt's end.
func (a *attempt) hostLocally() error {
	hosted := a.node.hostAttempt(a.ctx, a.newPlan(), a.job.Account)
	defer hosted.close()
	hosted.model, hosted.settings, hosted.checkpoint = a.job.Model, a.job.Settings, a.resume
	hosted.layout.Assignment = a.assignment
	hosted.takeCheckpointRequest = func() bool { return a.isCheckpointRequested.Swap(false) }
	if err := hosted.dialPeers(); err != nil {
		return err
	}
	if err := a.waitUntilAllReady(); err != nil {
		return err
	}
	if err := hosted.executePartitions(a.handleReport); err != nil {
		return err
	}
	<-hosted.ctx.Done()
	return context.Cause(hosted.ctx)
}

// hostOnPeer returns the cause of the attempt's end.
func (a *attempt) hostOnPeer(address string) error {
	plan, err := a.newPeerPlan(address)
	if err != nil {
		return err
	}
	stream, err := a.node.transport.OpenStream(a.ctx, address)
	if err != nil {
		return err
	}
	context.AfterFunc(a.ctx, stream.Close)
	if err := sendMessage(stream, &twinv1.PeerRequest{Message: &twinv1.PeerRequest_HostAttempt{HostAttempt: plan}}); err != nil {
		return err
	}
	var chargedTime time.Duration
	for {
		response, err := a.node.receiveResponse(a.ctx, stream)
		if reportedTime := time.Duration(response.GetCpuNanoseconds()); reportedTime > chargedTime {
			a.job.Account.AddTime(reportedTime - chargedTime)
			chargedTime = reportedTime
		}
		if err != nil {
			return err
		}
		if report := response.GetPartitionReport(); report != nil {
			a.handleReport(report)
			continue
		}
		if err := a.waitUntilAllReady(); err != nil {
			return err
		}
		if err := sendMessage(stream, &twinv1.PeerRequest{Message: &twinv1.PeerRequest_Start{Start: &twinv1.PeerSignal{}}}); err != nil {
			return err
		}
	}
}

func (a *attempt) newPeerPlan(address string) (plan *twinv1.AttemptPlan, err error) {
	plan = a.newPlan()
	plan.ModelDescription = a.job.ModelDescription
	if a.resume != nil {
		plan.CheckpointSlice = a.resumeSlices[slices.Index(a.workers, address)]
	}
	plan.SettingsJson, err = json.Marshal(a.job.Settings)
	return plan, err
}

func (a *attempt) handleReport(report *twinv1.PartitionReport) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if cause := a.recordReport(report); cause != nil {
		a.cancel(cause)
	}
}

// recordReport returns a cause if the report ends the attempt.
func (a *attempt) recordReport(report *twinv1.PartitionReport) error {
	reader := wire.NewReader(report.GetStats())
	stats := sim.ReadStats(&reader)
	if reader.Finish() != nil || int(report.GetPartition()) >= len(a.addresses) {
		return fmt.Errorf("malformed report of partition %d", report.GetPartition())
	}
	a.stats[report.GetPartition()] = stats
	a.recordGVT(min(sim.Time(report.GetGvt()), a.job.Model.EndTime))
	if part := report.GetCheckpointPart(); len(part) > 0 {
		return a.recordCheckpointPart(report.GetCutTime(), part)
	}
	if len(report.GetResult()) == 0 {
		return nil
	}
	result, err := timewarp.DecodePartitionResult(report.GetResult())
	if err != nil {
		return err
	}
	if a.results = append(a.results, result); len(a.results) == len(a.addresses) {
		return errCompleted
	}
	return nil
}

// recordGVT also measures the stalls between attempts, which no partition sees.
func (a *attempt) recordGVT(gvt sim.Time) {
	if gvt <= a.gvt {
		return
	}
	if a.advancingAttempt != 0 && a.advancingAttempt != a.number {
		a.maxStall = max(a.maxStall, time.Since(a.lastAdvance))
	}
	a.gvt, a.lastAdvance, a.advancingAttempt = gvt, time.Now(), a.number
	if a.job.OnProgress != nil {
		a.job.OnProgress(gvt, a.workers)
	}
}

func (a *attempt) recordCheckpointPart(cutTime int64, part []byte) error {
	a.partsByCutTime[cutTime] = append(a.partsByCutTime[cutTime], part)
	parts := a.partsByCutTime[cutTime]
	if len(parts) < len(a.addresses) {
		return nil
	}
	delete(a.partsByCutTime, cutTime)
	if err := a.adoptCheckpoint(parts, a.outcome.AttemptCount); err != nil {
		return err
	}
	if a.isRepartitionDue() {
		return errRepartition
	}
	return nil
}

// sumOwnStats returns the reported work of the attempt, without the events that it
// took over from its checkpoint.
func (a *attempt) sumOwnStats() (total sim.Stats) {
	for _, stats := range a.stats {
		total.Add(stats)
	}
	total.EventsExecuted = max(total.EventsExecuted-a.resumedEventCount, 0)
	return total
}

// recordCommitted notes that the run had committed eventCount events when the attempt ended.
func (a *attempt) recordCommitted(eventCount int64) {
	if len(a.workers) > 1 {
		a.outcome.MultiWorkerEventCount += eventCount - a.resumedEventCount
	}
}

func (a *attempt) buildOutcome() (*Outcome, error) {
	result, err := timewarp.MergeResults(a.job.Model.LPCount, a.results)
	if err != nil {
		return &Outcome{Result: &sim.Result{}}, err
	}
	last := result.Stats
	a.recordCommitted(last.EventsCommitted)
	result.Stats = combineStats(a.earlierStats, a.sumOwnStats())
	// Attempts of an earlier coordinator, and unreported work, count as free of waste.
	result.Stats.EventsExecuted = max(result.Stats.EventsExecuted, last.EventsExecuted)
	result.Stats.MaxGVTStallNanoseconds = max(result.Stats.MaxGVTStallNanoseconds, int64(a.maxStall))
	profile := partitioning.Profile{SampledNanoseconds: timewarp.MergeCosts(len(result.LPs), a.results), EventCounts: make([]int64, len(result.LPs))}
	for id := range result.LPs {
		profile.EventCounts[id] = result.LPs[id].EventCount
	}
	outcome := a.outcome
	outcome.Result, outcome.Costs = result, profile.EstimateCosts()
	return &outcome, nil
}
