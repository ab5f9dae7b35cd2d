// Command faultcheck runs the fault harness. It exits with 1 after a violation, and with 2 if the
// harness itself fails. See docs/internals/testing.md.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/test/faults"
	"github.com/kobaltline/twin/test/faults/checker"
)

var errCheckFailed = errors.New("the check failed")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{Use: "faultcheck", Short: "Check twin's promises under faults", SilenceUsage: true}
	root.AddCommand(newRunCommand(), newRecordCommand(), newCheckCommand(), newPlantedCommand())
	err := root.ExecuteContext(ctx)
	stop()
	if errors.Is(err, errCheckFailed) {
		os.Exit(1)
	} else if err != nil {
		os.Exit(2)
	}
}

func printReport(report *checker.Report, err error) error {
	if report == nil {
		return err
	}
	if report.WriteText(os.Stdout); len(report.Violations) > 0 {
		return errors.Join(errCheckFailed, err)
	}
	return err
}

func addWorkloadFlags(command *cobra.Command, options *faults.Options) {
	flags := command.Flags()
	flags.StringVar(&options.Executable, "twin", "", "twin binary, built from the same commit as this program")
	flags.StringVar(&options.OutputDirectory, "out", "", "new output directory")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the workload and the faults")
	flags.StringVar((*string)(&options.Profile), "profile", string(generator.ProfileCalm), "profile of the generated fleets: calm or busy")
	flags.IntVar(&options.LargeHostCount, "large-hosts", 0, "hosts of a further fleet, which is mostly rehearsed in partitions")
	flags.BoolVar(&options.SendsLateRequests, "late-requests", false, "also revert completed rollouts, and repeat acknowledged interventions under later halts")
	flags.BoolVar(&options.HasAgeingLoad, "ageing", false, "give the rollouts 40 of 100 further keys each, and poll them")
	flags.BoolVar(&options.HasLiveProcesses, "live-processes", false, "run the controllers of every recording, and the pusher of rollouts, as processes")
	flags.DurationVar(&options.ProgressTimeout, "progress-timeout", faults.DefaultProgressTimeout, "time limit of each recovery")
	cobra.CheckErr(cmp.Or(command.MarkFlagRequired("twin"), command.MarkFlagRequired("out")))
}

func newRunCommand() *cobra.Command {
	var options faults.Options
	command := &cobra.Command{
		Use: "run", Short: "Inject faults into a new local cluster under load, and check the history", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return printReport(faults.RunLocal(command.Context(), options))
		},
	}
	addWorkloadFlags(command, &options)
	flags := command.Flags()
	flags.IntVar(&options.ServerCount, "servers", 3, "server count")
	flags.IntVar(&options.WorkerCount, "workers", 4, "worker count")
	flags.StringVar(&options.PlanPattern, "plans", "", "regular expression that selects fault plans, such as 'server/leader/|worker/.*/pause'")
	flags.IntVar(&options.RoundCount, "rounds", 1, "how often each plan runs at least")
	flags.BoolVar(&options.HasRealAgents, "real-agents", false, "run a real agent on each host of four services, and judge their files")
	flags.BoolVar(&options.UseTmpfs, "tmpfs", false, "add full-disk faults; run under 'unshare --map-root-user --mount'")
	return command
}

func newRecordCommand() *cobra.Command {
	var options faults.Options
	var clientConfigPath string
	var duration time.Duration
	command := &cobra.Command{
		Use: "record", Short: "Load a new test cluster whose faults come from outside, and write the history", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return faults.RecordExternal(command.Context(), options, clientConfigPath, duration)
		},
	}
	addWorkloadFlags(command, &options)
	command.Flags().StringVar(&clientConfigPath, "config", "", "the cluster's client.yaml, with an operator token")
	command.Flags().BoolVar(&options.HasAgents, "agents", false, "add rollouts, for a cluster with stand-in agents")
	command.Flags().DurationVar(&duration, "duration", 5*time.Minute, "duration of the load; heal all faults before it ends")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}

func newCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use: "check HISTORY_FILE...", Short: "Merge the history files of one run, and check them", Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			return printReport(faults.CheckFiles(command.Context(), paths...))
		},
	}
}

func newPlantedCommand() *cobra.Command {
	var outputDirectory string
	var seed uint64
	command := &cobra.Command{
		Use: "planted [BUG...]", Short: "Build twin with each planted bug and expect a violation; run it in the module's root",
		RunE: func(command *cobra.Command, names []string) (err error) {
			for _, bug := range faults.PlantedBugs {
				if len(names) > 0 && !slices.Contains(names, bug.Name) {
					continue
				}
				report, runError := bug.Run(command.Context(), ".", filepath.Join(outputDirectory, bug.Name), seed)
				if report == nil {
					return fmt.Errorf("planted bug %s: %w", bug.Name, runError)
				}
				outcome := "detected"
				if report.ViolationCounts[bug.ExpectedCheck] == 0 {
					outcome, err = "MISSED", errors.Join(errCheckFailed, runError)
				}
				fmt.Printf("%s: %s by check %s in %d faults; violations: %v\n", bug.Name, outcome, bug.ExpectedCheck, report.Counts["faults"], report.ViolationCounts)
			}
			return err
		},
		Args: cobra.OnlyValidArgs,
	}
	for _, bug := range faults.PlantedBugs {
		command.ValidArgs = append(command.ValidArgs, bug.Name)
	}
	command.Flags().StringVar(&outputDirectory, "out", "", "new output directory")
	command.Flags().Uint64Var(&seed, "seed", 1, "seed of the workload and the faults")
	cobra.CheckErr(command.MarkFlagRequired("out"))
	return command
}
