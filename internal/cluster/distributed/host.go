package distributed

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/klauspost/compress/snappy"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

// reportInterval is the time between a worker's reports of its statistics and load.
const reportInterval = 200 * time.Millisecond

// Settings holds the options that all workers of a run share.
type Settings struct {
	Limits timewarp.Limits
	// Each worker of a run on several keeps its shards' boundary logs under LogKey, unless that is empty. The logs under
	// PredictionKey predict the run, if all workers have theirs. Runs with equal keys must have equal simulations.
	LogKey, PredictionKey string
	// AddedRoundTrip delays each hop between two workers by half of it. It gains nothing, and is set only to compare
	// engines on a slow network; see journal/shard-kernel.md.
	AddedRoundTrip time.Duration
}

// host executes this worker's shards in one attempt of a run.
type host struct {
	node       *Node
	ctx        context.Context
	plan       *twinv1.AttemptPlan
	settings   Settings
	sendReport func(*twinv1.AttemptReport)
	// beforeRound is set only on the coordinator.
	beforeRound    func(*timewarp.Node) error
	lastReportTime time.Time
}

func (h *host) getNodeIndex() int { return slices.Index(h.plan.GetAddresses(), h.node.config.Address) }

func (h *host) countShards() (count int) {
	for _, node := range h.plan.GetPlacement() {
		if h.plan.GetAddresses()[node] == h.node.config.Address {
			count++
		}
	}
	return count
}

// connectKernel connects the mesh, whose links stay open until ctx ends, and returns the kernel's options.
func (h *host) connectKernel() (options timewarp.Options, err error) {
	options = timewarp.Options{
		Index: h.getNodeIndex(), Limits: h.settings.Limits, BeforeRound: h.reportRound, OnCheckpoint: h.reportCheckpoint,
	}
	for _, node := range h.plan.GetPlacement() {
		options.Placement = append(options.Placement, int(node))
	}
	if len(h.plan.GetCheckpointParts()) > 0 {
		options.Resume, err = decompressParts(h.plan.GetCheckpointParts())
	}
	if err != nil || len(h.plan.GetAddresses()) == 1 {
		return options, err
	}
	options.Predictions = h.node.boundaryLogs.getLogs(h.settings.PredictionKey)
	if h.settings.LogKey != "" {
		options.MaxLogBytes = int(h.node.config.BoundaryLogBytes) / h.countShards()
	}
	network, err := h.node.connectMesh(h.ctx, h.plan, options.Index)
	network.addedDelay = h.settings.AddedRoundTrip / 2
	options.Network = network
	return options, err
}

func (h *host) reportRound(kernel *timewarp.Node) error {
	if h.ctx.Err() != nil {
		return context.Cause(h.ctx)
	}
	if len(h.plan.GetAddresses()) > 1 && time.Since(h.lastReportTime) >= reportInterval {
		h.lastReportTime = time.Now()
		report := newStatsReport(kernel.Stats())
		report.BusyNanoseconds, report.CoreCount = map[uint32]int64{}, uint32(h.node.config.Cores)
		for shard, busyTime := range kernel.ListBusyTimes() {
			report.BusyNanoseconds[uint32(shard)] = int64(busyTime)
		}
		h.sendReport(report)
	}
	if h.beforeRound == nil {
		return nil
	}
	return h.beforeRound(kernel)
}

func (h *host) reportCheckpoint(checkpoint timewarp.Checkpoint) {
	h.sendReport(&twinv1.AttemptReport{
		CheckpointStep: int64(checkpoint.Step), CheckpointParts: compressParts(checkpoint.Parts), EventCount: checkpoint.EventCount,
	})
}

func newStatsReport(stats timewarp.Stats) *twinv1.AttemptReport {
	encoded, _ := json.Marshal(stats) // Stats holds only integers.
	return &twinv1.AttemptReport{StatsJson: encoded}
}

func compressParts(parts map[int][]byte) map[uint32][]byte {
	compressed := map[uint32][]byte{}
	for shard, part := range parts {
		compressed[uint32(shard)] = slices.Clone(snappy.Encode(nil, part)) // The encoder's buffer has the size of its input.
	}
	return compressed
}

func decompressParts(compressed map[uint32][]byte) (map[int][]byte, error) {
	parts := map[int][]byte{}
	for shard, encoded := range compressed {
		part, err := snappy.Decode(nil, encoded)
		if err != nil {
			return nil, fmt.Errorf("decompress the data of shard %d: %w", shard, err)
		}
		parts[int(shard)] = part
	}
	return parts, nil
}

// serveAttempt hosts shards for the coordinator at the other end of conn. The mesh stays open until the coordinator
// closes conn, also after a failure here. Otherwise the neighbors' reports of a lost link could overtake its cause.
func (n *Node) serveAttempt(conn *link.Conn, plan *twinv1.AttemptPlan) {
	ctx, cancel := context.WithCancelCause(conn.Context())
	defer cancel(nil)
	go func() {
		_, _ = receiveFrame(conn) // The coordinator sends only heartbeats.
		conn.Close()
	}()
	account := n.config.Meter.NewAccount()
	h := &host{node: n, ctx: ctx, plan: plan, sendReport: func(report *twinv1.AttemptReport) {
		report.CpuNanoseconds = int64(account.ReadTotal())
		n.sendMessage(conn, report)
	}}
	n.peerAttempts.Store(plan.GetAttemptId(), cancel)
	n.peerShardCount.Add(int64(h.countShards()))
	defer n.peerShardCount.Add(-int64(h.countShards()))
	report, err := h.executeForPeer(account)
	n.peerAttempts.Delete(plan.GetAttemptId())
	if err != nil {
		report = &twinv1.AttemptReport{Failure: n.encodeFailure(err)}
	}
	h.sendReport(report)
	<-conn.Context().Done()
}

// executeForPeer builds the simulation of the plan, executes this worker's shards, and returns the final report.
func (h *host) executeForPeer(account *cpumeter.Account) (_ *twinv1.AttemptReport, err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic in a hosted run: %v", value)
		}
	}()
	if h.getNodeIndex() < 0 {
		return nil, fmt.Errorf("the plan has no shard for the advertised address %s", h.node.config.Address)
	}
	threadCount := min(h.countShards(), h.node.config.Cores)
	defer account.StartActivities(threadCount)()
	if err := json.Unmarshal(h.plan.GetSettingsJson(), &h.settings); err != nil {
		return nil, fmt.Errorf("decode the settings of a run: %w", err)
	}
	options, err := h.connectKernel()
	if err != nil {
		return nil, err
	}
	simulation, release, err := h.node.config.LoadModel(h.ctx, h.plan.GetModelDescription(), account)
	if err != nil {
		return nil, err
	}
	defer release()
	options.ThreadCount = threadCount
	result, err := timewarp.Run(simulation, options)
	if err != nil {
		return nil, err
	}
	report := newStatsReport(result.Stats)
	report.Records, report.EventCount = compressParts(selectRecords(result.Outcome, options)), result.EventCount
	h.keepLogs(result)
	return report, nil
}

// selectRecords returns the records of the hosted shards, by shard index.
func selectRecords(outcome sim.Outcome, options timewarp.Options) map[int][]byte {
	records := map[int][]byte{}
	for shard, node := range options.Placement {
		if node == options.Index {
			records[shard] = outcome.Records[shard]
		}
	}
	return records
}

func (h *host) keepLogs(result timewarp.Result) {
	if len(result.Logs) == h.countShards() {
		h.node.boundaryLogs.addLogs(h.settings.LogKey, result.Logs)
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
