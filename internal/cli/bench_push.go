package cli

import (
	"fmt"
	"io"
	"os"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/bench/pushbench"
	"github.com/kobaltline/twin/internal/cluster/client"
)

const benchHaltHelp = `Measure the time from the start of "twin halt --all" to the last agent's own record,
on a temporary local cluster with stand-in agents.

For a cluster on several machines, run "send" against it while the faults of your
choice are in place, and then "report" on the agents' data directories. The machines'
clocks must be synchronized.`

func addTestbedFlags(flags *pflag.FlagSet, options *pushbench.Options) {
	flags.IntVar(&options.Fleet.HostCount, "hosts", 40000, "hosts of the generated fleet, each with a stand-in agent")
	flags.IntVar(&options.Fleet.ServiceCount, "services", 3000, "services of the generated fleet")
	flags.IntVar(&options.Fleet.CallCount, "calls", 60000, "call edges of the generated fleet")
	flags.Uint64Var(&options.Fleet.Seed, "seed", 1, "seed of the fleet and of the changes")
	flags.IntVar(&options.RelayCount, "relays", 10, "relay processes")
	flags.IntVar(&options.AgentCount, "agent-processes", 10, "processes that share the stand-in agents")
	flags.IntVar(&options.HostsPerConnection, "hosts-per-connection", 100, "hosts whose streams share a TLS connection")
	flags.IntVar(&options.TrialCount, "trials", 3, "measurements of each kind")
}

func newProgressLogger(command *cobra.Command) func(string, ...any) {
	return func(format string, arguments ...any) { printProgress(command, format, arguments...) }
}

func newBenchHaltCommand() *cobra.Command {
	var options pushbench.Options
	var conditions []string
	var quietCount int
	command := &cobra.Command{
		Use: "halt", Short: "Measure how fast a halt reaches every agent", Long: benchHaltHelp, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Logf = newProgressLogger(command)
			results, err := pushbench.MeasureHalts(command.Context(), options, conditions, quietCount)
			if err != nil {
				return err
			}
			return printHaltResults(command, results)
		},
	}
	addTestbedFlags(command.Flags(), &options)
	command.Flags().StringSliceVar(&conditions, "conditions", pushbench.ConditionNames, "conditions to measure")
	command.Flags().IntVar(&quietCount, "quiet-trials", 100, "halts in the quiet condition")
	command.AddCommand(newBenchHaltSendCommand(), newBenchHaltReportCommand())
	return command
}

func newBenchHaltSendCommand() *cobra.Command {
	var sender pushbench.HaltSender
	var label string
	var trialCount int
	command := &cobra.Command{
		Use: "send", Short: "Halt and resume ALL rollouts of the configured cluster repeatedly", Args: cobra.NoArgs,
		RunE: withClient(func(command *cobra.Command, cluster *client.Client, _ []string) error {
			if !regexp.MustCompile(`^[A-Za-z0-9-]{1,40}$`).MatchString(label) {
				return spec.Errorf("", 0, "--label %q must have 1 to 40 letters, digits or hyphens", label)
			}
			sender.Client, sender.ConfigPath = cluster, os.Getenv(client.ConfigVariable)
			for range trialCount {
				if err := sender.RunTrial(command.Context(), label, nil); err != nil {
					return err
				}
			}
			return printResult(command, map[string]any{"label": label, "trials": trialCount}, func(output io.Writer) {
				fmt.Fprintf(output, "Sent and resumed %d halts with the label %s\n", trialCount, label)
			})
		}),
	}
	command.Flags().StringVar(&label, "label", "quiet", "name of the current condition in the report")
	command.Flags().IntVar(&trialCount, "trials", 10, "number of halts")
	command.Flags().IntVar(&sender.HostCount, "hosts", 40000, "confirmations to wait for before each resume")
	return command
}

func newBenchHaltReportCommand() *cobra.Command {
	var hostCount int
	command := &cobra.Command{
		Use: "report AGENT_DATA_DIR...", Short: "Judge the halts of send from the agents' records", Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			results, err := pushbench.ReportHalts(directories, hostCount)
			if err != nil {
				return spec.Errorf("", 0, "%v", err)
			}
			return printHaltResults(command, results)
		},
	}
	command.Flags().IntVar(&hostCount, "hosts", 40000, "hosts that must have recorded each halt")
	return command
}

// printHaltResults exits with 1 if a halt missed a host.
func printHaltResults(command *cobra.Command, results []pushbench.HaltResult) error {
	err := printResult(command, map[string]any{"results": results}, func(output io.Writer) {
		fmt.Fprintln(output, "CONDITION\tHALTS\tHOSTS\tP50\tP90\tP99\tMAX")
		for _, result := range results {
			fmt.Fprintf(output, "%s\t%d\t%d\t%s\n", result.Label, result.TrialCount, result.MinHostCount, formatQuantiles(result.Seconds))
		}
	})
	for _, result := range results {
		if err == nil && result.Seconds.Max == nil {
			return exitFailed
		}
	}
	return err
}

func newBenchFirstStageCommand() *cobra.Command {
	var options pushbench.Options
	var liveCount int
	command := &cobra.Command{
		Use: "first-stage", Short: "Measure the time from a submission to its first live stage, on a temporary local cluster", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Logf = newProgressLogger(command)
			result, err := pushbench.MeasureFirstStage(command.Context(), options, liveCount)
			if err != nil {
				return err
			}
			return printResult(command, result, func(output io.Writer) {
				fmt.Fprintf(output, "FROM SUBMISSION UNTIL\tP50\tP90\tP99\tMAX\nrehearsed\t%s\nstarted\t%s\napplied\t%s\n",
					formatQuantiles(result.RehearsedSeconds), formatQuantiles(result.StartedSeconds), formatQuantiles(result.AppliedSeconds))
			})
		},
	}
	addTestbedFlags(command.Flags(), &options)
	command.Flags().IntVar(&liveCount, "live-rollouts", 10, "rollouts under way before the first measurement")
	return command
}
