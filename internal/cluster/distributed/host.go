package distributed

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/rpc/transport"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/partitioning"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

const (
	// reportInterval does not apply to partition 0, which is normally the coordinator's.
	reportInterval     = 100 * time.Millisecond
	maxConcurrentDials = 4
	// A worker probes its connections when GVT has not advanced for minStallInterval
	// plus stallIntervalPerPartition for each partition, since probes cost their square.
	minStallInterval          = 150 * time.Millisecond
	stallIntervalPerPartition = 4 * time.Millisecond
)

// EngineSettings holds the engine options that all partitions of a run share.
type EngineSettings struct {
	Throttle timewarp.ThrottleOptions
	// CheckpointInterval is the wall-clock time between the checkpoints of a run with up to
	// checkpointScalingPartitionCount partitions. Zero disables them.
	CheckpointInterval time.Duration
	// UnitsPerSecond and SpinDuration are described in timewarp.Options.
	UnitsPerSecond int64
	SpinDuration   time.Duration
	// AddedRoundTrip delays each batch between two workers by half of it. It gains
	// nothing, and is set only to compare engines on a slow network; see
	// journal/time-warp-and-conservative.md.
	AddedRoundTrip time.Duration
}

const checkpointScalingPartitionCount = 16

// computeCheckpointInterval shortens the interval of a wide run, which fails more often, by the
// square root of its width. See journal/restart-storm.md.
func (s EngineSettings) computeCheckpointInterval(partitionCount int) time.Duration {
	return time.Duration(float64(s.CheckpointInterval) * min(1, math.Sqrt(checkpointScalingPartitionCount/float64(partitionCount))))
}

type attemptKey struct {
	run     uint64
	attempt uint32
}

// hostedAttempt is this worker's share of one attempt of a run.
type hostedAttempt struct {
	node    *Node
	plan    *twinv1.AttemptPlan
	account *cpumeter.Account
	ctx     context.Context
	cancel  context.CancelCauseFunc

	// mailboxes is indexed by partition, and is nil for remote partitions.
	mailboxes  []*timewarp.Mailbox
	localCount int
	// connections is indexed by partition, and is nil for local partitions.
	connections []*transport.Connection
	hasAdvanced atomic.Bool

	model        sim.Model
	releaseModel func()
	layout       timewarp.Layout
	settings     EngineSettings
	checkpoint   *timewarp.Checkpoint
	// takeCheckpointRequest is set only on the coordinator.
	takeCheckpointRequest func() bool
}

// hostAttempt registers the local partitions of plan. The caller must close the result.
func (n *Node) hostAttempt(ctx context.Context, plan *twinv1.AttemptPlan, account *cpumeter.Account) *hostedAttempt {
	partitionCount := len(plan.GetAddresses())
	hosted := &hostedAttempt{
		node: n, plan: plan, account: account,
		mailboxes:   make([]*timewarp.Mailbox, partitionCount),
		connections: make([]*transport.Connection, partitionCount),
		layout:      timewarp.Layout{PartitionCount: partitionCount},
	}
	hosted.ctx, hosted.cancel = context.WithCancelCause(ctx)
	for index, address := range plan.GetAddresses() {
		if address == n.config.Address {
			hosted.mailboxes[index] = timewarp.NewMailbox()
			hosted.localCount++
		}
	}
	n.partitionCount.Add(int64(hosted.localCount))
	n.attempts.Store(attemptKey{plan.GetRunId(), plan.GetAttempt()}, hosted)
	return hosted
}

func (h *hostedAttempt) close() {
	h.cancel(nil)
	h.node.attempts.Delete(attemptKey{h.plan.GetRunId(), h.plan.GetAttempt()})
	for _, connection := range h.connections {
		if connection != nil {
			connection.Release()
		}
	}
	h.unloadModel()
	h.node.partitionCount.Add(-int64(h.localCount))
}

func (h *hostedAttempt) unloadModel() {
	if h.releaseModel != nil {
		h.releaseModel()
		h.releaseModel = nil
	}
}

// AbortPeerAttempts fails the attempts that the Node hosts for other coordinators
// with cause, and reports whether there were any.
func (n *Node) AbortPeerAttempts(cause error) (isAnyAborted bool) {
	for _, value := range n.attempts.Range {
		// Only a plan that crossed the network describes the model.
		if hosted, _ := value.(*hostedAttempt); len(hosted.plan.GetModelDescription()) > 0 {
			hosted.cancel(cause)
			isAnyAborted = true
		}
	}
	return isAnyAborted
}

// deliverBatch drops a batch unless this worker hosts its attempt.
func (n *Node) deliverBatch(route transport.Route, batch []byte) {
	value, _ := n.attempts.Load(attemptKey{route.Run, route.Attempt})
	hosted, exists := value.(*hostedAttempt)
	if exists && int(route.Destination) < len(hosted.mailboxes) && hosted.mailboxes[route.Destination] != nil {
		hosted.mailboxes[route.Destination].Put(batch)
	}
}

// decodePlan builds the model, settings and checkpoint that a coordinator sent.
func (h *hostedAttempt) decodePlan() (err error) {
	defer h.account.StartActivities(1)()
	if h.localCount == 0 {
		return fmt.Errorf("plan has no partition for advertised address %s", h.node.config.Address)
	}
	if err := json.Unmarshal(h.plan.GetSettingsJson(), &h.settings); err != nil {
		return fmt.Errorf("decode engine settings: %w", err)
	}
	if h.model, h.releaseModel, err = h.node.config.LoadModel(h.ctx, h.plan.GetModelDescription(), h.account); err != nil {
		return err
	}
	if h.layout.Assignment, err = partitioning.DecodeAssignment(h.plan.GetAssignment(), h.model.LPCount); err != nil {
		return fmt.Errorf("decode assignment of %d LPs: %w", h.model.LPCount, err)
	}
	if slice := h.plan.GetCheckpointSlice(); len(slice) > 0 {
		h.checkpoint, err = timewarp.DecodeCheckpointSlice(slice)
	}
	return err
}

// connectPeers connects to the workers whose address is greater than minAddress.
// The failure of any of these connections cancels the attempt.
func (h *hostedAttempt) connectPeers(minAddress string) error {
	group, ctx := errgroup.WithContext(h.ctx)
	group.SetLimit(maxConcurrentDials)
	// Each worker starts after its own partition, or all would dial the same peer at once.
	addresses := h.plan.GetAddresses()
	ownIndex := max(slices.Index(addresses, h.node.config.Address), 0)
	for offset := range addresses {
		index := (ownIndex + offset) % len(addresses)
		address := addresses[index]
		if address <= minAddress || h.mailboxes[index] != nil || h.connections[index] != nil {
			continue
		}
		group.Go(func() error {
			connection, err := h.node.transport.Connect(ctx, address)
			if err != nil {
				return err
			}
			h.connections[index] = connection
			stop := context.AfterFunc(connection.Context(), func() { h.cancel(context.Cause(connection.Context())) })
			context.AfterFunc(h.ctx, func() { stop() })
			return nil
		})
	}
	return group.Wait()
}

// dialPeers precedes the start of an attempt. Only the lower address of each pair
// dials, so that the pair gets one connection.
func (h *hostedAttempt) dialPeers() error { return h.connectPeers(h.node.config.Address) }

// executePartitions runs the local partitions to the end time. sendReport is
// called concurrently.
func (h *hostedAttempt) executePartitions(sendReport func(*twinv1.PartitionReport)) error {
	defer h.account.StartActivities(h.localCount)()
	if err := h.connectPeers(""); err != nil {
		return err
	}
	go h.probeWhileStalled()
	group, ctx := errgroup.WithContext(h.ctx)
	finalReports := make([]*twinv1.PartitionReport, len(h.mailboxes))
	for index, mailbox := range h.mailboxes {
		if mailbox != nil {
			group.Go(func() (err error) {
				finalReports[index], err = h.executePartition(ctx, index, sendReport)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	h.unloadModel() // This completes the account, which the final reports carry.
	for _, report := range slices.DeleteFunc(finalReports, func(report *twinv1.PartitionReport) bool { return report == nil }) {
		sendReport(report)
	}
	return nil
}

// probeWhileStalled finds a cut between two workers that both reach the coordinator.
// A lost batch always stops GVT, so connections need no checks while it advances.
func (h *hostedAttempt) probeWhileStalled() {
	for {
		select {
		case <-h.ctx.Done():
			return
		case <-time.After(minStallInterval + time.Duration(len(h.connections))*stallIntervalPerPartition):
		}
		if h.hasAdvanced.Swap(false) {
			continue
		}
		for _, connection := range h.connections {
			if connection != nil {
				connection.Probe()
			}
		}
	}
}

// executePartition returns the partition's final report.
func (h *hostedAttempt) executePartition(
	ctx context.Context, index int, sendReport func(*twinv1.PartitionReport),
) (*twinv1.PartitionReport, error) {
	var (
		gvt        sim.Time
		stats      sim.Stats
		lastReport time.Time
	)
	newReport := func() *twinv1.PartitionReport {
		lastReport = time.Now()
		return &twinv1.PartitionReport{Partition: uint32(index), Gvt: int64(gvt), Stats: sim.AppendStats(nil, stats)}
	}
	options := timewarp.Options{
		Throttle:           h.settings.Throttle,
		Resume:             h.checkpoint,
		CheckpointInterval: h.settings.computeCheckpointInterval(h.layout.PartitionCount),
		UnitsPerSecond:     h.settings.UnitsPerSecond,
		SpinDuration:       h.settings.SpinDuration,
		OnGVT: func(currentGVT sim.Time, currentStats sim.Stats) {
			h.hasAdvanced.Store(true)
			if gvt, stats = currentGVT, currentStats; index == 0 || time.Since(lastReport) >= reportInterval {
				sendReport(newReport())
			}
		},
		OnCheckpoint: func(cutTime sim.Time, part []byte) {
			report := newReport()
			report.CutTime, report.CheckpointPart = int64(cutTime), part
			sendReport(report)
		},
	}
	if index == 0 {
		options.IsCheckpointRequested = h.takeCheckpointRequest
	}
	result, err := timewarp.RunPartition(ctx, h.model, h.layout, index, link{h.mailboxes[index], h, uint32(index)}, options)
	if err != nil {
		return nil, err
	}
	gvt, stats = h.model.EndTime, result.Stats
	report := newReport()
	report.Result = result.Encode()
	return report, nil
}

// link is the timewarp.Link of one hosted partition.
type link struct {
	*timewarp.Mailbox
	hosted *hostedAttempt
	source uint32
}

func (l link) Send(partition int, frame []byte) error {
	if mailbox := l.hosted.mailboxes[partition]; mailbox != nil {
		mailbox.Put(frame)
		return nil
	}
	plan := l.hosted.plan
	route := transport.Route{Run: plan.GetRunId(), Attempt: plan.GetAttempt(), Source: l.source, Destination: uint32(partition)}
	connection := l.hosted.connections[partition]
	if delay := l.hosted.settings.AddedRoundTrip / 2; delay > 0 {
		delayed := slices.Clone(frame)
		time.AfterFunc(delay, func() { connection.SendBatch(route, delayed) })
	} else {
		connection.SendBatch(route, frame)
	}
	return nil
}

// serveAttempt hosts partitions for the coordinator at the other end of stream.
func (n *Node) serveAttempt(stream *transport.Stream, plan *twinv1.AttemptPlan) {
	hosted := n.hostAttempt(stream.Context(), plan, n.config.Meter.NewAccount())
	defer hosted.close()
	sendResponse := func(response *twinv1.PeerResponse) {
		response.CpuNanoseconds = int64(hosted.account.ReadTotal())
		if err := sendMessage(stream, response); err != nil {
			hosted.cancel(err)
		}
	}
	sendResponse(n.newFailureResponse(hosted.followCoordinator(stream, sendResponse)))
}

// followCoordinator returns the error that ended the attempt. After a success that
// is the end of stream: until then the loss of a last GVT message must be reported.
func (h *hostedAttempt) followCoordinator(stream *transport.Stream, sendResponse func(*twinv1.PeerResponse)) error {
	if err := h.decodePlan(); err != nil {
		return err
	}
	if err := h.dialPeers(); err != nil {
		return err
	}
	sendResponse(newAckResponse())
	if err := receiveMessage(h.ctx, stream, &twinv1.PeerRequest{}); err != nil {
		return err
	}
	err := h.executePartitions(func(report *twinv1.PartitionReport) {
		sendResponse(&twinv1.PeerResponse{Message: &twinv1.PeerResponse_PartitionReport{PartitionReport: report}})
	})
	if err != nil {
		return err
	}
	<-h.ctx.Done()
	return context.Cause(h.ctx)
}
