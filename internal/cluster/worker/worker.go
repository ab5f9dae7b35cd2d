// Package worker is the simulation node of a cluster. It takes tasks from the
// leader, evaluates them with the help of peer workers, and reports the verdicts.
// It keeps nothing that cannot be recomputed.
package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/cluster/distributed"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/store/chunkcache"
)

// Defaults of the command line.
const (
	DefaultMemoryBytesPerCore = 2 << 30
	DefaultChunkCacheBytes    = 4 << 30
	DefaultCheckpointInterval = 2 * time.Second
)

// Config configures a Worker. Every field is required.
type Config struct {
	DataDirectory string
	// Listener accepts TCP connections from peers, which reach it at Address.
	Listener net.Listener
	Address  string
	Servers  []string
	Identity *pki.Identity
	Logger   *slog.Logger

	Cores              int
	MemoryLimitBytes   int64
	ChunkCacheBytes    int64
	CheckpointInterval time.Duration
}

// Worker is a running worker.
type Worker struct {
	config     Config
	bootID     uint64
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	node        *distributed.Node
	meter       *cpumeter.Meter
	tasks       *taskTable
	link        *leaderLink
	chunks      *chunkFetcher
	fleets      *fleetCache
	controls    *rehearsal.ControlCache
	controllers *process.Host
	metrics     *metrics
	// runCosts holds the measured LP costs of recent runs, by computeCostKey.
	runCosts *lru.Cache[string, []int64]
	// jobCount counts the delegated jobs on this worker.
	jobCount atomic.Int64
	// jobCancelFunctions holds the context.CancelCauseFunc of each job that is not aborted, by *jobRequest.
	jobCancelFunctions sync.Map

	// controllerNanoseconds is the CPU time of controller processes so far.
	controllerNanoseconds atomic.Int64
	isMemoryExhausted     atomic.Bool
	isDraining            atomic.Bool
}

// Start returns a Worker that runs until it is closed.
func Start(config Config) (*Worker, error) {
	if len(config.Servers) == 0 {
		return nil, errors.New("worker has no server address")
	}
	cache, err := chunkcache.Open(chunkcache.Config{
		Directory: filepath.Join(config.DataDirectory, "chunks"), DiskLimitBytes: config.ChunkCacheBytes,
		UnwrittenLimitBytes: config.ComputeMemoryShare(unwrittenChunkPercent),
	})
	if err != nil {
		return nil, err
	}
	controllerDirectory := filepath.Join(config.DataDirectory, "controllers")
	if err := os.RemoveAll(controllerDirectory); err != nil {
		return nil, err
	}
	w := &Worker{
		config: config, bootID: rand.Uint64(),
		meter:       cpumeter.New(cpumeter.ReadProcessTime),
		tasks:       newTaskTable(),
		controls:    rehearsal.NewControlCache(config.ComputeMemoryShare(controlCachePercent)),
		controllers: &process.Host{Directory: controllerDirectory},
	}
	w.ctx, w.cancel = context.WithCancel(context.Background())
	w.chunks = newChunkFetcher(w.ctx, cache, config.Servers, newServerTransport(config.Identity.ClientTLS(pki.RoleServer)))
	w.fleets = newFleetCache(w.ctx, w.chunks, config.ComputeMemoryShare(fleetCachePercent), config.Logger)
	w.node = distributed.New(distributed.Config{
		Listener: config.Listener, Address: config.Address, Identity: config.Identity, Meter: w.meter, Logger: config.Logger,
		LoadModel: w.loadPeerModel, ServeDelegation: w.serveJob, ClassifyError: classifyError,
		ServeChunk: w.chunks.getChunk, GetInventory: w.chunks.getInventory,
		CheckpointStoreBytes: config.ComputeMemoryShare(checkpointStorePercent), CountIdleCores: w.countIdleCores,
	})
	w.chunks.node = w.node
	w.runCosts, _ = lru.New[string, []int64](maxCostEntries) // Fails only for a size below 1.
	w.link = newLeaderLink(w, w.tasks, config.Servers, config.Identity, config.Logger)
	w.metrics = newMetrics(w)
	w.node.Start()
	w.goroutines.Go(func() { w.link.maintainSession(w.ctx) })
	w.goroutines.Go(w.enforceMemoryLimit)
	return w, nil
}

// Drain refuses new work, and returns when the leader has acknowledged every task
// and no peer's partition is left, or when ctx ends.
func (w *Worker) Drain(ctx context.Context) {
	w.isDraining.Store(true)
	w.config.Logger.Info("draining", "tasks", len(w.tasks.listTasks()), "partitions", w.node.PartitionCount())
	for ctx.Err() == nil && !w.isDrained() {
		time.Sleep(20 * time.Millisecond)
	}
}

// isDrained does not wait for tasks whose results no leader is there to take.
func (w *Worker) isDrained() bool {
	return !w.link.hasSession.Load() || len(w.tasks.listTasks()) == 0 && w.node.PartitionCount() == 0
}

// Close abandons all work and stops the worker.
func (w *Worker) Close() error {
	w.cancel()
	w.node.Close()
	w.goroutines.Wait()
	w.chunks.cache.Close()
	w.chunks.transport.CloseIdleConnections()
	return w.controllers.Close()
}

// checkAdmission returns an error if the worker takes no new task or partition.
func (w *Worker) checkAdmission() error {
	if w.isDraining.Load() {
		return retryableError{errors.New("worker is draining")}
	}
	if w.isMemoryExhausted.Load() {
		return w.newMemoryError()
	}
	return nil
}

func (w *Worker) readCPUSeconds() float64 {
	return (cpumeter.ReadProcessTime() + time.Duration(w.controllerNanoseconds.Load())).Seconds()
}

// countMachineCores ignores the process's affinity mask, unlike runtime.NumCPU.
var countMachineCores = sync.OnceValue(func() uint32 {
	statistics, _ := os.ReadFile("/proc/stat")
	return uint32(bytes.Count(statistics, []byte("\ncpu")))
})

var readMachineMemoryBytes = sync.OnceValue(func() uint64 {
	var kibibytes uint64
	information, _ := os.ReadFile("/proc/meminfo")
	_, _ = fmt.Sscanf(string(information), "MemTotal: %d kB", &kibibytes)
	return kibibytes << 10
})

func (w *Worker) buildHeartbeat() *twinv1.Heartbeat {
	return &twinv1.Heartbeat{
		Address: w.config.Address, BootId: w.bootID, ModelVersion: snapshot.ModelVersion,
		Cores: uint32(w.config.Cores), RunningPartitions: uint32(w.node.PartitionCount()), CpuSeconds: w.readCPUSeconds(),
		MemoryBytes: uint64(readMemoryUsage().residentBytes), MemoryLimitBytes: uint64(w.config.MemoryLimitBytes),
		MachineCores: countMachineCores(), MachineMemoryBytes: readMachineMemoryBytes(),
		Draining: w.isDraining.Load(), SnapshotIds: w.fleets.listSnapshotIDs(),
	}
}

func (w *Worker) newResponseHandler(ctx context.Context, replies chan<- *twinv1.SessionRequest) func(*twinv1.SessionResponse) {
	analyzer := newAnalyzer(ctx, w, replies)
	return func(response *twinv1.SessionResponse) {
		if request := response.GetAnalysisRequest(); request != nil {
			analyzer.receiveRequest(request)
		}
		if grants := response.GetRunGrants(); grants != nil {
			w.tasks.receiveGrants(grants)
		}
	}
}
