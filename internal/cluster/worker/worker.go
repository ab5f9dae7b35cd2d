// Package worker is the simulation node of a cluster. It takes tasks from the
// leader, evaluates them with the help of peer workers, and reports the verdicts.
// It keeps nothing that cannot be recomputed.
package worker

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/base/diskwatch"
	"github.com/kobaltline/twin/internal/base/runqueue"
	"github.com/kobaltline/twin/internal/distributed"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/witness"
	"github.com/kobaltline/twin/internal/rpc/workerlink"
	"github.com/kobaltline/twin/internal/store/chunkcache"
)

// Defaults of the command line.
const (
	DefaultMemoryBytesPerCore = 2 << 30
	DefaultChunkCacheBytes    = 4 << 30
	DefaultMaxInlineCost      = 20 * time.Millisecond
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
	// SetRuntimeLimit is debug.SetMemoryLimit, unless the process has several workers.
	SetRuntimeLimit func(limitBytes int64) int64
	// MaxInlineCost is the CPU time up to which a pair executes on the worker of its verdict.
	MaxInlineCost time.Duration
}

// Worker is a running worker.
type Worker struct {
	config     Config
	bootID     uint64
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	node    *distributed.Node
	meter   *cpumeter.Meter
	client  *workerlink.Client
	queue   *runqueue.Queue
	engine  *engine.Engine
	chunks  *chunkFetcher
	fleets  *fleetCache
	runs    runCaches
	metrics *metrics
	// controlIDs maps the leader's key of a control to its ID in runs.
	controlIDs *lru.Cache[uint64, rehearsal.RunID]
	preload    preloadState

	recentPeers  atomic.Pointer[[]string]
	groupTimeout time.Duration

	// controllerNanoseconds is the CPU time of controller processes so far.
	controllerNanoseconds atomic.Int64
	isMemoryExhausted     atomic.Bool
	lastShedAt            atomic.Pointer[time.Time]
	isDraining            atomic.Bool
	isDiskStalled         atomic.Bool
}

// Start returns a Worker that runs until it is closed.
func Start(config Config) (*Worker, error) {
	if len(config.Servers) == 0 {
		return nil, errors.New("worker has no server address")
	}
	if config.Cores > runtime.NumCPU() {
		config.Logger.Warn("the worker offers more cores than it may use", "cores", config.Cores, "usable_cores", runtime.NumCPU())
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
		config: config, bootID: rand.Uint64(), groupTimeout: defaultGroupTimeout,
		meter: cpumeter.New(cpumeter.ReadProcessTime),
		queue: runqueue.New(config.Cores),
		runs:  runCaches{maxBytes: config.ComputeMemoryShare(controlCachePercent)},
	}
	w.engine = &engine.Engine{
		Controllers: &process.Host{Directory: controllerDirectory, FetchTransitions: w.fetchTransitions}, CheckpointInterval: config.CheckpointInterval, LoadFleet: w.loadPeerFleet,
		FindLog: w.findLog, OnControllerTime: func(duration time.Duration) { w.controllerNanoseconds.Add(int64(duration)) },
	}
	w.ctx, w.cancel = context.WithCancel(context.Background())
	w.chunks = newChunkFetcher(w.ctx, cache, config.Servers, config.Identity)
	w.fleets = newFleetCache(w.ctx, w.chunks, config)
	w.node = distributed.New(distributed.Config{
		Listener: config.Listener, Address: config.Address, Identity: config.Identity, Meter: w.meter, Logger: config.Logger,
		LoadModel: w.engine.LoadPeerModel, ServeDelegation: w.serveControl, ClassifyError: classifyErrorForPeer, Cores: config.Cores,
		ServeChunk: w.chunks.getChunk, GetInventory: w.chunks.getInventory, ReserveCores: w.queue.ReserveCores,
		SpillDirectory:       config.DataDirectory,
		CheckpointStoreBytes: config.ComputeMemoryShare(checkpointStorePercent),
		BoundaryLogBytes:     config.ComputeMemoryShare(boundaryLogPercent),
	})
	w.chunks.node, w.engine.Node = w.node, w.node
	w.controlIDs, _ = lru.New[uint64, rehearsal.RunID](maxReportedControls) // Fails only for a size below 1.
	w.client = workerlink.NewClient(w, config.Servers, config.Identity, config.Logger)
	w.client.Positions = witness.Load(config.DataDirectory, config.Logger)
	w.metrics = newMetrics(w)
	w.node.Start()
	w.goroutines.Go(func() { w.client.Run(w.ctx) })
	w.goroutines.Go(func() { w.client.Positions.SaveUntilDone(w.ctx, config.DataDirectory, config.Logger) })
	w.goroutines.Go(w.enforceMemoryLimit)
	w.goroutines.Go(w.evictDamagedData)
	w.goroutines.Go(func() { w.watchDisk(diskwatch.Process.PollProgress, stallCheckInterval) })
	return w, nil
}

// Drain refuses new work, and returns when the leader has acknowledged every task
// and no peer's partition is left, or when ctx ends.
func (w *Worker) Drain(ctx context.Context) {
	w.isDraining.Store(true)
	w.client.SendHeartbeat()
	w.config.Logger.Info("draining", "tasks", w.client.CountTasks(), "partitions", w.node.PartitionCount())
	for ctx.Err() == nil && w.client.CountTasks()+w.node.PartitionCount() > 0 {
		time.Sleep(20 * time.Millisecond)
	}
	w.config.Logger.Info("stopping", "abandoned_tasks", w.client.CountTasks(), "abandoned_partitions", w.node.PartitionCount())
}

// Close abandons all work and stops the worker.
func (w *Worker) Close() error {
	w.cancel()
	w.node.Close()
	w.goroutines.Wait()
	w.chunks.cache.Close()
	return w.engine.Controllers.Close()
}

// checkAdmission returns an error if the worker takes no new task or partition.
func (w *Worker) checkAdmission() error {
	if w.isDraining.Load() {
		return retryableError{errors.New("worker is draining")}
	}
	return w.checkMemory()
}

func (w *Worker) checkMemory() error {
	if w.isMemoryExhausted.Load() {
		return memoryRefusalError{w.newMemoryError()}
	}
	return nil
}

func (w *Worker) readCPUSeconds() float64 {
	return (cpumeter.ReadProcessTime() + time.Duration(w.controllerNanoseconds.Load())).Seconds()
}

// BuildHeartbeat implements workerlink.Worker.
func (w *Worker) BuildHeartbeat() *twinv1.Heartbeat {
	busyCoreCount, busyTime := w.queue.ReadUsage()
	// A run on several workers mostly waits for them, which says nothing of this worker's speed.
	busyTime -= w.node.CoordinatedTime()
	return &twinv1.Heartbeat{
		Address: w.config.Address, BootId: w.bootID, ModelVersion: snapshot.ModelVersion, Draining: w.isDraining.Load(),
		Cores: uint32(w.config.Cores), BusyCores: uint32(busyCoreCount), RunningPartitions: uint32(w.node.PartitionCount()),
		CpuSeconds: w.readCPUSeconds(), BusyCoreSeconds: busyTime.Seconds(), MemoryBytes: uint64(readMemoryUsage().residentBytes),
		SnapshotIds: w.fleets.listSnapshotIDs(), PreloadedSnapshotId: w.preload.getEndedID(), ControlKeys: w.listControlKeys(),
		DecodeSeconds: time.Duration(w.fleets.lastDecodeTime.Load()).Seconds(), DividedSnapshotIds: w.fleets.listDividedIDs(),
		TimeUsage: readTimeUsage(), DiskStalled: w.isDiskStalled.Load(), MemoryLimitBytes: uint64(w.config.MemoryLimitBytes),
	}
}

// StartPreload implements workerlink.Worker. A failure is not reported, because the first task loads again.
func (w *Worker) StartPreload(preload *twinv1.Preload) {
	w.storePeers(preload.GetChunkSources().GetAddresses())
	if preload.GetDownloadOnly() {
		w.goroutines.Go(func() { _ = w.chunks.downloadSnapshot(w.ctx, preload.GetSnapshotId(), preload.GetChunkSources()) })
		return
	}
	ctx := w.preload.startPreload(w.ctx, preload.GetSnapshotId())
	w.goroutines.Go(func() {
		if fleet, err := w.fleets.getFleet(ctx, preload.GetSnapshotId(), preload.GetChunkSources()); err == nil && ctx.Err() == nil {
			_ = fleet.Preload(w.config.Cores)
		}
		w.preload.finishPreload(ctx)
		w.client.SendHeartbeat()
	})
}

// loadPeerFleet is the worker's engine.Engine.LoadFleet.
func (w *Worker) loadPeerFleet(ctx context.Context, snapshotID, coordinatorAddress string) (*model.Prepared, error) {
	if err := w.checkAdmission(); err != nil {
		return nil, err
	}
	fleet, err := w.fleets.getFleet(ctx, snapshotID, &twinv1.ChunkSources{Addresses: []string{coordinatorAddress}})
	if err != nil {
		return nil, retryableError{err} // The coordinator could load the snapshot.
	}
	return fleet.Prepared, nil
}
