package cli

import (
	"cmp"
	"context"
	"net"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/hugepages"
	"github.com/kobaltline/twin/internal/cluster/worker"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/trustlink"
)

type workerFlags struct {
	config                   worker.Config
	listenAddress            string
	monitoringAddress        string
	credentialsDirectory     string
	memoryMiB, chunkCacheMiB int64
	drainTimeout             time.Duration
}

func newWorkerCommand() *cobra.Command {
	var options workerFlags
	command := &cobra.Command{
		Use: "worker", Short: "Run a simulation worker", Args: cobra.NoArgs,
		Long: "Run a simulation worker. On SIGTERM it finishes its running tasks first; a second signal ends it at once.",
		RunE: func(command *cobra.Command, _ []string) error { return options.runWorker(command) },
	}
	flags := command.Flags()
	flags.StringVar(&options.config.DataDirectory, "data-dir", "", "directory of the snapshot chunk cache")
	flags.StringVar(&options.listenAddress, "listen", "127.0.0.1:0", "address on which the worker accepts its peers")
	flags.StringVar(&options.config.Address, "advertise", "", "address at which peers reach the worker (default: --listen)")
	flags.StringSliceVar(&options.config.Servers, "servers", nil, "addresses of all servers")
	flags.StringVar(&options.credentialsDirectory, "credentials", "", "directory of the worker's credentials")
	flags.IntVar(&options.config.Cores, "cores", runtime.GOMAXPROCS(0), "cores that the worker offers")
	flags.Lookup("cores").DefValue = "all"
	flags.Int64Var(&options.memoryMiB, "memory-mib", 0, "memory limit (default: 2048 per core)")
	flags.Int64Var(&options.chunkCacheMiB, "chunk-cache-mib", worker.DefaultChunkCacheBytes>>20, "disk limit of the snapshot chunk cache")
	flags.DurationVar(&options.config.CheckpointInterval, "checkpoint-interval", worker.DefaultCheckpointInterval, "time between the checkpoints of a run")
	flags.DurationVar(&options.config.MaxInlineCost, "max-inline-cost", worker.DefaultMaxInlineCost, "CPU time up to which a replicate executes on the worker of its verdict")
	flags.DurationVar(&options.drainTimeout, "drain-timeout", 30*time.Second, "how long to wait for running tasks after SIGTERM")
	flags.StringVar(&options.monitoringAddress, "metrics-listen", "", monitoringFlagUsage)
	for _, name := range []string{"data-dir", "servers", "credentials"} {
		_ = command.MarkFlagRequired(name)
	}
	return command
}

func (f *workerFlags) buildConfig(command *cobra.Command) (config worker.Config, err error) {
	config = f.config
	if config.Cores < 1 || f.memoryMiB < 0 || f.chunkCacheMiB < 1 || config.CheckpointInterval <= 0 {
		return config, spec.Errorf("", 0, "--cores, --memory-mib, --chunk-cache-mib and --checkpoint-interval must be positive")
	}
	host, _, err := net.SplitHostPort(cmp.Or(config.Address, f.listenAddress))
	if err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
		return config, spec.Errorf("", 0, "peers cannot connect to %q: set --advertise to this machine's HOST:PORT", cmp.Or(config.Address, f.listenAddress))
	}
	config.Logger = newLogger(command)
	config.MemoryLimitBytes = cmp.Or(f.memoryMiB<<20, int64(config.Cores)*worker.DefaultMemoryBytesPerCore)
	config.ChunkCacheBytes = f.chunkCacheMiB << 20
	if config.Identity, err = loadCredentials(f.credentialsDirectory, pki.RoleWorker); err != nil {
		return config, err
	}
	if config.Listener, err = new(net.ListenConfig).Listen(command.Context(), "tcp", f.listenAddress); err != nil {
		return config, err
	}
	config.Address = cmp.Or(config.Address, config.Listener.Addr().String())
	return config, nil
}

func (f *workerFlags) runWorker(command *cobra.Command) error {
	config, err := f.buildConfig(command)
	if err != nil {
		return err
	}
	// The extra thread lets socket and heartbeat goroutines run without waiting for
	// the preemption of a partition.
	runtime.GOMAXPROCS(config.Cores + 1)
	// The kernel can keep more of a huge page resident than the runtime uses, so the upper half of the limit has small ones.
	hugepages.AdviseHeap(config.MemoryLimitBytes / 2)
	config.SetRuntimeLimit = debug.SetMemoryLimit
	defer config.Identity.PersistRevocations(config.DataDirectory, config.Logger)()
	running, err := worker.Start(config)
	if err != nil {
		return err
	}
	defer running.Close()
	archive := trustlink.NewRevocationArchive(config.Identity, config.Servers, config.DataDirectory, config.Logger)
	go archive.Run(command.Context())
	go trustlink.FollowServers(command.Context(), config.Identity, config.Servers, config.Logger, archive.ReceiveUpdate)
	stopMonitoring, err := serveMonitoring(f.monitoringAddress, running.NewMonitoringHandler())
	if err != nil {
		return err
	}
	defer stopMonitoring()
	config.Logger.Info("started", "address", config.Address, "cores", config.Cores, "memory_limit_bytes", config.MemoryLimitBytes)
	<-command.Context().Done()
	ctx, cancel := context.WithTimeout(context.Background(), f.drainTimeout)
	defer cancel()
	running.Drain(ctx)
	return nil
}
