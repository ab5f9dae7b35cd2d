package distributed

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

// A worker reports its statistics and load every minReportInterval, or as rarely as keeps a coordinator of many workers
// below maxReportsPerSecond.
const (
	minReportInterval   = 200 * time.Millisecond
	maxReportsPerSecond = 200
)

// Settings holds the options that all workers of a run share.
type Settings struct {
	Limits timewarp.Limits
	// Each worker of a run on several keeps its shards' boundary logs under LogKey, unless that is empty. The logs under
	// PredictionKey predict the run, if all workers have theirs. Runs with equal keys must have equal simulations.
	LogKey, PredictionKey string
	// IsExclusive makes the run wait until none of its workers takes part in another exclusive run. That bounds the memory
	// of runs that need most of each worker's.
	IsExclusive bool
	// Priority is lower for a more urgent run.
	Priority int
	// IsPaced marks a run that mostly sleeps in RunConfig.BeforeRound. That time counts toward its checkpoint interval.
	IsPaced bool
	// AddedRoundTrip delays each hop between two workers by half of it. It gains nothing, and is set only to compare
	// engines on a slow network; see journal/shard-kernel.md.
	AddedRoundTrip time.Duration
}

// hostedRun is one worker's share of a run, over all attempts of one coordinator.
type hostedRun struct {
	node     *Node
	id       uint64
	settings Settings
	// checkpointHolders has the address of each worker that has stored a segment for this one as a key.
	checkpointHolders sync.Map
}

// host executes this worker's shards in one attempt of a run.
type host struct {
	*hostedRun
	ctx        context.Context
	plan       *twinv1.AttemptPlan
	sendReport func(*twinv1.AttemptReport)
	// beforeRound is set only on the coordinator.
	beforeRound    func(*timewarp.Node) error
	lastReportTime time.Time
}

func (h *host) listShards() (shards []int) {
	ownIndex := slices.Index(h.plan.GetAddresses(), h.node.config.Address)
	for shard, index := range h.plan.GetPlacement() {
		if int(index) == ownIndex {
			shards = append(shards, shard)
		}
	}
	return shards
}

// executeShards runs the kernel. It connects the mesh before it calls getSimulation, which may take far longer than the
// neighbors would wait.
func (h *host) executeShards(threadCount int, getSimulation func() (sim.Simulation, error)) (timewarp.Result, error) {
	options, err := h.connectKernel()
	if err != nil {
		return timewarp.Result{}, err
	}
	simulation, err := getSimulation()
	if err != nil {
		return timewarp.Result{}, err
	}
	options.Resume, err = h.fetchCheckpoint()
	if err != nil {
		return timewarp.Result{}, err
	}
	writer := h.newCheckpointWriter()
	defer writer.close()
	options.ThreadCount, options.OnCheckpoint = threadCount, writer.startStoring
	h.lastReportTime = time.Now()
	result, err := timewarp.Run(simulation, options)
	if err == nil && len(result.Logs) == len(h.listShards()) {
		h.node.boundaryLogs.addLogs(h.settings.LogKey, result.Logs)
	}
	return result, err
}

// connectKernel connects the mesh, whose links stay open until ctx ends, and returns the kernel's options.
func (h *host) connectKernel() (options timewarp.Options, err error) {
	options = timewarp.Options{
		Index: slices.Index(h.plan.GetAddresses(), h.node.config.Address), Limits: h.settings.Limits, BeforeRound: h.reportRound,
	}
	if len(h.listShards()) == 0 {
		return options, fmt.Errorf("the plan has no shard for the advertised address %s", h.node.config.Address)
	}
	for _, node := range h.plan.GetPlacement() {
		options.Placement = append(options.Placement, int(node))
	}
	if len(h.plan.GetAddresses()) == 1 {
		return options, nil
	}
	options.Predictions = h.node.boundaryLogs.getLogs(h.settings.PredictionKey)
	if h.settings.LogKey != "" {
		file := h.node.config.newSpillFile()
		options.MaxLogBytes = int(h.node.config.BoundaryLogBytes) / len(h.listShards())
		options.StoreLogSegment = func(data []byte) timewarp.LogSegment { return storeIfLarge(file, data) }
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
	nodeCount := len(h.plan.GetAddresses())
	if nodeCount > 1 && time.Since(h.lastReportTime) >= max(minReportInterval, time.Duration(nodeCount)*time.Second/maxReportsPerSecond) {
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

func newStatsReport(stats timewarp.Stats) *twinv1.AttemptReport {
	encoded, _ := json.Marshal(stats) // Stats holds only integers.
	return &twinv1.AttemptReport{StatsJson: encoded}
}

// sendResult reports the records in segments, so that the coordinator needs no memory for all of them.
func (h *host) sendResult(result timewarp.Result) {
	for _, shard := range h.listShards() {
		for segment := range compressSegments(result.Records[shard]) {
			h.sendReport(&twinv1.AttemptReport{Records: map[uint32][]byte{uint32(shard): segment}})
		}
	}
	report := newStatsReport(result.Stats)
	report.IsFinal, report.EventCount = true, result.EventCount
	h.sendReport(report)
}
