package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/time/rate"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/bench/kernelbench"
	"github.com/kobaltline/twin/internal/cluster/worker"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/phold"
)

const maxBenchWindow = 1 << 16

// kernelBenchFlags holds the flags that all single-run benchmarks share.
type kernelBenchFlags struct {
	benchmark        kernelbench.Benchmark
	cluster          kernelbench.ClusterOptions
	useTCP           bool
	disabledControls []string
}

func (f *kernelBenchFlags) register(command *cobra.Command, defaultPartitionCount int) {
	flags := command.Flags()
	flags.IntVar(&f.benchmark.PartitionCount, "partitions", defaultPartitionCount, "number of partitions")
	flags.StringVar(&f.benchmark.Engine, "engine", engine.Optimistic, "optimistic, conservative or sequential")
	flags.BoolVar(&f.useTCP, "tcp", f.useTCP, "run each partition in its own process, connected by TLS over loopback TCP")
	flags.StringSliceVar(&f.cluster.RemoteAddresses, "nodes", nil, "addresses of running 'twin bench node' processes that host the partitions with this one")
	flags.StringSliceVar(&f.disabledControls, "disable", nil, "controls of optimism to switch off: window, credits, memory-limit, rebalancing, or all")
	flags.IntVar(&f.benchmark.Settings.Limits.MaxWindow, "max-window", 0,
		"number of steps that a partition may execute from GVT on (default 32; more for PHOLD over TCP)")
	flags.DurationVar(&f.benchmark.CheckpointInterval, "checkpoint-interval", worker.DefaultCheckpointInterval, "time between checkpoints over TCP; 0 for none")
	flags.DurationVar(&f.benchmark.Settings.AddedRoundTrip, "round-trip", 0, "network round trip to add between the processes of a run over TCP")
	flags.DurationVar(&f.benchmark.TimeLimit, "time-limit", 0, "abandon a run over TCP after this time, and report its work so far")
	registerNodeFlags(flags, &f.cluster.Node)
	command.MarkFlagsRequiredTogether("nodes", "credentials")
}

func registerNodeFlags(flags *pflag.FlagSet, options *kernelbench.NodeOptions) {
	flags.StringVar(&options.ListenAddress, "listen", "127.0.0.1:0", "address on which this process accepts other nodes")
	flags.StringVar(&options.AdvertiseAddress, "advertise", "", "address at which other nodes reach this process (default: --listen)")
	flags.StringVar(&options.CredentialsDirectory, "credentials", "", "directory of a worker's credentials")
}

// runBenchmark measures f.benchmark and prints the result.
func (f *kernelBenchFlags) runBenchmark(command *cobra.Command) (err error) {
	benchmark := f.benchmark
	if benchmark.PartitionCount < 1 || benchmark.PartitionCount > sim.MaxShardCount {
		return spec.Errorf("", 0, "--partitions is %d, expected 1 to %d", benchmark.PartitionCount, sim.MaxShardCount)
	}
	if window := benchmark.Settings.Limits.MaxWindow; window < 0 || window > maxBenchWindow {
		return spec.Errorf("", 0, "--max-window is %d, expected 1 to %d", window, maxBenchWindow)
	}
	if !slices.Contains([]string{engine.Optimistic, engine.Conservative, engine.Sequential}, benchmark.Engine) {
		return spec.Errorf("", 0, "--engine is %q, expected optimistic, conservative or sequential", benchmark.Engine)
	}
	if err := benchmark.Workload.Validate(benchmark.PartitionCount); err != nil {
		return spec.Errorf("", 0, "%v", err)
	}
	if err := disableControls(&benchmark, f.disabledControls); err != nil {
		return err
	}
	progressLog := rate.Sometimes{Interval: time.Second}
	benchmark.OnProgress = func(fraction float64) {
		progressLog.Do(func() { printProgress(command, "GVT at %.1f%% of the end time", 100*fraction) })
	}
	if (f.useTCP || len(f.cluster.RemoteAddresses) > 0) && benchmark.Engine != engine.Sequential {
		if benchmark.Cluster, err = f.startCluster(command); err != nil {
			return err
		}
		defer benchmark.Cluster.Close()
	}
	measurement, err := benchmark.Measure(command.Context())
	if err != nil {
		return err
	}
	return printResult(command, measurement, func(output io.Writer) { writeMeasurement(output, measurement) })
}

func disableControls(benchmark *kernelbench.Benchmark, names []string) error {
	// The kernel holds no output, so held-output is always off.
	known := []string{"window", "credits", "memory-limit", "held-output", "rebalancing", "all"}
	for _, name := range names {
		if !slices.Contains(known, name) {
			return spec.Errorf("", 0, "--disable has %q, expected one of %v", name, known)
		}
	}
	isDisabled := func(name string) bool { return slices.Contains(names, name) || slices.Contains(names, "all") }
	limits := &benchmark.Settings.Limits
	limits.DisableWindow, limits.DisableCredits = isDisabled("window"), isDisabled("credits")
	benchmark.DisableRebalancing = isDisabled("rebalancing")
	if isDisabled("memory-limit") {
		limits.MaxHistoryBytes = math.MaxInt
	}
	return nil
}

func (f *kernelBenchFlags) startCluster(command *cobra.Command) (*kernelbench.Cluster, error) {
	options := f.cluster
	options.Node.Logger = newLogger(command)
	if len(options.RemoteAddresses) == 0 {
		executable, err := os.Executable()
		if err != nil {
			return nil, err
		}
		options.ChildCount = f.benchmark.PartitionCount - 1
		options.ChildCommand = []string{executable, "bench", "node", "--exit-with-stdin", "--credentials"}
	}
	return kernelbench.StartCluster(command.Context(), options)
}

func writeMeasurement(output io.Writer, m kernelbench.Measurement) {
	fmt.Fprintf(output, "engine\t%s, %d partitions in %d processes\n", m.Engine, m.Partitions, m.Processes)
	fmt.Fprintf(output, "events executed\t%d\n", m.EventsExecuted)
	if m.TraceDigest != "" {
		fmt.Fprintf(output, "events committed\t%d (%.1f%%)\n", m.EventsCommitted, 100*float64(m.EventsCommitted)/float64(max(m.EventsExecuted, 1)))
		fmt.Fprintf(output, "events per second\t%.0f\n", m.EventsPerSecond)
	}
	fmt.Fprintf(output, "remote events\t%d\n", m.RemoteEvents)
	fmt.Fprintf(output, "rollbacks\t%d, with %d anti-messages\n", m.Rollbacks, m.AntiMessages)
	fmt.Fprintf(output, "GVT\t%d rounds, longest stall %.3f s\n", m.GVTRounds, m.MaxGVTStallSeconds)
	if m.EmptyRoundSeconds > 0 {
		fmt.Fprintf(output, "empty round\t%.3f ms\n", 1000*m.EmptyRoundSeconds)
	}
	fmt.Fprintf(output, "peak history\t%.1f MiB\n", float64(m.PeakHistoryBytes)/(1<<20))
	fmt.Fprintf(output, "attempts\t%d, and %d rebalances\n", m.Attempts, m.Rebalances)
	fmt.Fprintf(output, "time\t%.3f s, %.3f core-seconds\n", m.ElapsedSeconds, m.CPUSeconds)
	fmt.Fprintf(output, "trace digest\t%s\n", cmp.Or(m.TraceDigest, "none: the run reached --time-limit"))
}

func newBenchPHOLDCommand() *cobra.Command {
	var shared kernelBenchFlags
	var parameters phold.Parameters
	command := &cobra.Command{
		Use: "phold", Short: "Measure a simulation engine on the PHOLD model", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			shared.benchmark.Workload.PHOLD = &parameters
			return shared.runBenchmark(command)
		},
	}
	shared.register(command, 1)
	flags := command.Flags()
	flags.IntVar(&parameters.LPCount, "lps", 16384, "number of logical processes")
	flags.Float64Var(&parameters.RemoteProbability, "remote", 0.25, "probability that an event goes to a random logical process")
	flags.Float64Var(&parameters.Lookahead, "lookahead", 0.01, "minimum delay of an event, and the length of a step")
	flags.Float64Var(&parameters.EndTime, "end", 256, "virtual end time")
	return command
}

func newBenchStormCommand() *cobra.Command {
	shared := kernelBenchFlags{useTCP: true}
	var storm kernelbench.Storm
	command := &cobra.Command{
		Use: "storm", Short: "Measure a restart storm in one partition of a generated fleet", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			shared.benchmark.Workload, err = storm.NewWorkload(command.Context(), shared.benchmark.PartitionCount)
			if err != nil {
				return err
			}
			return shared.runBenchmark(command)
		},
	}
	shared.register(command, 200)
	flags := command.Flags()
	flags.IntVar(&storm.HostCount, "lps", 40_000, "number of hosts")
	flags.Float64Var(&storm.Factor, "factor", 100, "starts of each host in the first partition; 1 is the quiet run")
	flags.Float64Var(&storm.Minutes, "end", 64, "minutes that the storm lasts")
	return command
}

func newBenchNodeCommand() *cobra.Command {
	var (
		options       kernelbench.NodeOptions
		exitWithStdin bool
	)
	command := &cobra.Command{
		Use: "node", Short: "Host partitions of a benchmark that another machine runs with --nodes", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			options.Logger = newLogger(command)
			node, err := kernelbench.StartNode(ctx, options)
			if err != nil {
				return err
			}
			defer node.Close()
			if exitWithStdin {
				go func() {
					_, _ = io.Copy(io.Discard, command.InOrStdin())
					cancel()
				}()
			}
			err = printResult(command, map[string]string{"address": node.Address()}, func(output io.Writer) { fmt.Fprintln(output, node.Address()) })
			if err == nil {
				<-ctx.Done()
			}
			return err
		},
	}
	registerNodeFlags(command.Flags(), &options)
	command.Flags().BoolVar(&exitWithStdin, "exit-with-stdin", false, "exit when stdin ends, so that the node does not outlive its parent")
	_ = command.MarkFlagRequired("credentials")
	return command
}
