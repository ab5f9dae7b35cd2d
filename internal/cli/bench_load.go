package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/bench/loadbench"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/fleet/generator"
)

const benchLoadHelp = `Submit generated changes to the cluster, measure the waits and check the answers.
It needs an operator token and stores synthetic snapshots, so use a test cluster.

Modes:
  open-loop  bursty arrivals at a mean --rate for --duration, on sliding snapshots
  burst      --bursts times: a fresh snapshot, and --delay later --changes within --window
  serial     --changes one after another, once the control runs are stored
  versions   serial, with the first versions of --changes services, of which --hub-share are hubs

A refused, timed-out or incomplete rehearsal counts as an infinite wait. The exit
code is 1 if an answer was wrong.`

func newBenchLoadCommand() *cobra.Command {
	var options loadbench.Options
	command := &cobra.Command{
		Use: "load", Short: "Measure rehearsal waits under load", Long: benchLoadHelp, Args: cobra.NoArgs,
		RunE: withClient(func(command *cobra.Command, cluster *client.Client, _ []string) error {
			if !command.Flags().Changed("seed") {
				options.Seed = uint64(rand.Uint32())
			}
			if !command.Flags().Changed("duplicate-share") && options.Mode == loadbench.ModeOpenLoop {
				options.Mix.Duplicate = 0.1
			}
			options.Logf = func(format string, arguments ...any) { printProgress(command, format, arguments...) }
			report, err := loadbench.Run(command.Context(), cluster, options)
			if err == nil {
				err = printResult(command, report, func(output io.Writer) { writeLoadReport(output, report) })
			}
			if err == nil && len(report.WrongAnswers) > 0 {
				return exitFailed
			}
			return err
		}),
	}
	flags := command.Flags()
	flags.StringVar((*string)(&options.Mode), "mode", string(loadbench.ModeOpenLoop), "open-loop, burst, serial or versions")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the changes and arrivals (default: random); a repeated seed reuses saved verdicts")
	flags.IntVar(&options.Fleet.HostCount, "hosts", 40000, "hosts of the generated fleet")
	flags.IntVar(&options.Fleet.ServiceCount, "services", 3000, "services of the generated fleet")
	flags.IntVar(&options.Fleet.CallCount, "calls", 60000, "call edges of the generated fleet")
	flags.IntVar(&options.Fleet.MachineCount, "machines", 0, "shared machines on which the generated hosts are instances, instead of spares")
	flags.DurationVar(&options.Fleet.Interval, "interval", 0, "time between the generated samples (default: that of the profile)")
	flags.StringVar((*string)(&options.Fleet.Profile), "profile", string(generator.ProfileCalm), "profile of the generated fleet: calm, busy or incident")
	flags.Uint64Var(&options.Fleet.Seed, "fleet-seed", 1, "seed of the generated fleet")
	flags.StringVar(&options.ControllersPath, "controllers", "", "fleet.yaml whose controllers the generated fleet uses (default: the stock ones)")
	flags.StringVar(&options.SnapshotID, "snapshot", "", "use this stored snapshot (or latest) throughout, and generate none")
	flags.Float64Var(&options.Mix.Opaque, "opaque-share", 0, "share of versions, flags and settings of one service; the other shares apply to the rest")
	flags.Float64Var(&options.Mix.FleetWide, "fleet-wide-share", 0.1, "share of fleet-wide changes")
	flags.Float64Var(&options.Mix.Hub, "hub-share", 0.15, "share of changes to the most called and the largest services")
	flags.Float64Var(&options.Mix.Harmful, "harmful-share", 0.15, "share of changes that crash one service, and must fail")
	flags.Float64Var(&options.Mix.WideHarmful, "wide-harmful-share", 0.05, "share of changes that triple the CPU cost of 120 services, and must fail")
	flags.Float64Var(&options.Mix.Spreading, "spreading-share", 0, "share of changes to one service whose harm spreads by overload, retries or a restart loop")
	flags.Float64Var(&options.Mix.Duplicate, "duplicate-share", 0, "share of repeated changes (default 0.1 in open-loop mode)")
	flags.IntVar(&options.SubmitterCount, "submitters", 20, "number of submitters")
	flags.IntVar(&options.ChangeCount, "changes", 20, "changes per burst, or in serial mode")
	flags.IntVar(&options.BurstCount, "bursts", 3, "number of bursts")
	flags.DurationVar(&options.BurstWindow, "window", 5*time.Second, "time within which a burst arrives")
	flags.DurationVar(&options.BurstDelay, "delay", 2*time.Second, "time from storing a burst's snapshot to the start of its window")
	flags.DurationVar(&options.BurstPeriod, "period", 0, "upload each burst's snapshot when the Unix time is a multiple of this, so that faults can be timed")
	flags.Float64Var(&options.Rate, "rate", 0.5, "mean submissions per second")
	flags.DurationVar(&options.Duration, "duration", 2*time.Minute, "time during which changes arrive")
	flags.DurationVar(&options.SlideInterval, "slide-every", time.Minute, "time between two snapshots")
	flags.DurationVar(&options.MaxWarming, "max-warming", client.DefaultMaxWarming, "longest delay of a generated snapshot; its CPU time counts")
	flags.DurationVar(&options.Timeout, "timeout", time.Hour, "timeout of one rehearsal")
	flags.IntVar(&options.VerifyCount, "verify", 3, "verdicts to compute again with the sequential engine")
	return command
}

func writeLoadReport(output io.Writer, report loadbench.Report) {
	fmt.Fprintf(output, "%s, seed %d, %d workers with %d cores\n", report.Mode, report.Seed, report.WorkerCount, report.CoreCount)
	fmt.Fprintf(output, "%d of %d answered in %.1f s: %.0f changes a day\n", report.Answered, report.Submitted, report.ElapsedSeconds, report.ChangesPerDay)
	if len(report.Misses) > 0 {
		fmt.Fprintf(output, "misses: %v, such as: %s\n", report.Misses, report.MissExample)
	}
	if len(report.BurstSeconds) > 0 {
		fmt.Fprintf(output, "bursts ended after %.1f s, and took %.0f core-seconds each\n",
			report.BurstSeconds, report.WorkerCPUSeconds/float64(len(report.BurstSeconds)))
	}
	if len(report.WarmingSeconds) > 0 {
		fmt.Fprintf(output, "snapshots became current after %.1f s of warming\n", report.WarmingSeconds)
	}
	if report.DistributionSeconds > 0 {
		fmt.Fprintf(output, "the snapshot reached every worker in %.1f s\n", report.DistributionSeconds)
	}
	fmt.Fprintf(output, "CPU seconds: workers %.1f, leader %.1f; %d runs, %d events\n",
		report.WorkerCPUSeconds, report.LeaderCPUSeconds, report.RunCount, report.ExecutedEventCount)
	fmt.Fprintf(output, "work in runs on several shards: %.0f%%; on several workers: %.0f%%\n\n",
		100*report.PartitionedEventShare, 100*report.MultiWorkerEventShare)
	for _, version := range report.Versions {
		envelope := cmp.Or(version.Envelope, &spec.Envelope{})
		fmt.Fprintf(output, "%s\t%s\t%.2f s\t%.1f core-s\tenvelope %v, %v\t%s\n",
			version.Service, version.Kind, version.WaitSeconds, version.CPUSeconds, envelope.CPUCost, envelope.StartupTime, version.Digest)
	}
	fmt.Fprintln(output, "KIND\tCOUNT\tWAIT P50\tP90\tP99\tMAX\tCPU P50\tP90\tP99\tMAX")
	for _, kind := range slices.Sorted(maps.Keys(report.ByKind)) {
		row := report.ByKind[kind]
		fmt.Fprintf(output, "%s\t%d\t%s%s\n", kind, row.Count, formatQuantiles(row.WaitSeconds), formatQuantiles(row.CPUSeconds))
	}
	fmt.Fprintf(output, "all\t%d\t%s\n", report.Submitted, formatQuantiles(report.WaitSeconds))
	if harmfulCount := report.ByKind[loadbench.KindHarmful].Count + report.ByKind[loadbench.KindWideHarmful].Count; harmfulCount > 0 {
		fmt.Fprintf(output, "first failing verdict\t%d\t%s\n", harmfulCount, formatQuantiles(report.FirstFailureSeconds))
	}
	fmt.Fprintln(output)
	if len(report.TimeTables) > 0 {
		writeTimeTable(output, report.TimeTables[slices.Index(report.BurstSeconds, slices.Max(report.BurstSeconds))])
	}
	fmt.Fprintf(output, "%d wrong answers, %d verdicts verified, %d harmless changes blocked\n", len(report.WrongAnswers), report.VerifiedVerdicts, report.HarmlessBlocked)
	for _, description := range report.WrongAnswers {
		fmt.Fprintln(output, description)
	}
}

func writeTimeTable(output io.Writer, table loadbench.TimeTable) {
	fmt.Fprintf(output, "the longest burst took %.1f s, and its CPU time on all cores %.1f s\n", table.Seconds, table.CPULimitSeconds)
	fmt.Fprintln(output, "PHASE\tWORKERS DONE P50\tP90\tLAST")
	for _, phase := range table.Phases {
		fmt.Fprintf(output, "%s\t%.1f s\t%.1f s\t%.1f s\n", phase.Name, phase.HalfSeconds, phase.MostSeconds, phase.LastSeconds)
	}
	for _, phase := range table.Phases {
		fmt.Fprintf(output, "%s until P90:", phase.Name)
		for _, activity := range append(slices.Clone(loadbench.Activities), loadbench.WaitNeeded) {
			if share := phase.Shares[activity]; share >= 0.0005 {
				fmt.Fprintf(output, " %s %.1f%%", activity, 100*share)
			}
		}
		fmt.Fprintln(output)
	}
	for _, worker := range table.LastWorkers {
		fmt.Fprintf(output, "%s was done after %.1f s: %.2f times the median work, slowdown %.1f, idle %.0f%%, absent %.1f s\n",
			worker.Address, worker.Seconds, worker.RelativeWork, worker.Slowdown, 100*worker.IdleShare, worker.AbsentSeconds)
	}
	fmt.Fprintln(output)
}

func formatQuantiles(quantiles loadbench.Quantiles) (cells string) {
	for _, seconds := range []*float64{quantiles.P50, quantiles.P90, quantiles.P99, quantiles.Max} {
		if seconds == nil {
			cells += "miss\t"
		} else {
			cells += fmt.Sprintf("%.2f s\t", *seconds)
		}
	}
	return cells
}
