package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/spf13/cobra"
)

const outcomesHelp = `Compare the predictions for completed rollouts with later recordings.

For a day after a completion, twin predicts each changed service's utilization, errors,
restarts and host count at the recorded request rate. Without an ID, the command prints
twin's precision on this fleet and the newest outcomes. Harm raises the event
harm_detected, and does not change the exit code.`

func newOutcomesCommand() *cobra.Command {
	var limit int
	printList := callAndPrint(func(ctx context.Context, cluster *client.Client, _ []string) (api.OutcomeList, error) {
		return cluster.ListOutcomes(ctx, limit)
	}, writeOutcomeList)
	printOne := callAndPrint(func(ctx context.Context, cluster *client.Client, arguments []string) (api.Outcome, error) {
		return cluster.GetOutcome(ctx, arguments[0])
	}, writeOutcome)
	command := &cobra.Command{
		Use: "outcomes [ROLLOUT_ID]", Short: "Compare predictions with later recordings", Long: outcomesHelp, Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return printList(command, arguments)
			}
			return printOne(command, arguments)
		},
	}
	command.Flags().IntVar(&limit, "limit", 100, "maximum count of rollouts, newest first")
	return command
}

func writeOutcomeList(output io.Writer, list api.OutcomeList) {
	fmt.Fprintf(output, "Completed rollouts: %d harmed, %d without harm, %d pending\n", list.Counts[api.OutcomeHarmed], list.Counts[api.OutcomeNoHarm], list.Counts[api.OutcomePending])
	writePrecision(output, list.Precision)
	fmt.Fprintln(output, "\nROLLOUT\tCHANGE\tCOMPLETED\tOUTCOME\tSERVICES\tHARM")
	for _, outcome := range list.Outcomes {
		harm := "-"
		if len(outcome.Harms) > 0 {
			harm = outcome.Harms[0].Description
		}
		fmt.Fprintf(output, "%s\t%.40s\t%s\t%s\t%d\t%s\n", outcome.Rollout, cmp.Or(outcome.ChangeName, "-"), outcome.CompletedAt.Format(time.RFC3339),
			outcome.Status, outcome.Precision.ServiceCount, harm)
	}
}

func writePrecision(output io.Writer, precision api.Precision) {
	if precision.ServiceCount == 0 {
		return
	}
	fmt.Fprintln(output, "\nPREDICTION\tMEAN ERROR\tCOMPARISONS")
	writeRow := func(name, format string, factor float64, mean api.MeanError) {
		if mean.Count == 0 {
			fmt.Fprintf(output, "%s\tunknown\t0\n", name)
		} else {
			fmt.Fprintf(output, "%s\t%s\t%d\n", name, fmt.Sprintf(format, factor*mean.Mean), mean.Count)
		}
	}
	writeRow("utilization", "%.1f points", 100, precision.Utilization)
	writeRow("errors", "%.2f points", 100, precision.ErrorRate)
	writeRow("restarts", "%.3f per host and hour", 1, precision.Restarts)
	writeRow("hosts", "%.1f%%", 100, precision.Hosts)
}

func writeOutcome(output io.Writer, outcome api.Outcome) {
	fmt.Fprintf(output, "Rollout:\t%s\nChange:\t%s\nCompleted:\t%s\nOutcome:\t%s\n",
		outcome.Rollout, cmp.Or(outcome.ChangeName, "-"), outcome.CompletedAt.Format(time.RFC3339), outcome.Status)
	if outcome.Status == api.OutcomePending {
		fmt.Fprintln(output, "\nNo recording has 15 minutes from before its start and from after its completion, without another rollout of the same services.")
		return
	}
	fmt.Fprintf(output, "Compared until:\t%s (recording %.12s)\n", outcome.ComparedUntil.Format(time.RFC3339), outcome.Recording)
	for _, harm := range outcome.Harms {
		fmt.Fprintf(output, "Harm:\t%s\n", harm.Description)
	}
	formatPair := func(comparison *api.Comparison, format string, factor float64) string {
		if comparison == nil {
			return "unknown"
		}
		return fmt.Sprintf(format+" / "+format, factor*comparison.Predicted, factor*comparison.Recorded)
	}
	fmt.Fprintln(output, "\nPredicted / recorded\nSERVICE\tDEMAND\tUTILIZATION\tERRORS\tRESTARTS\tHOSTS")
	for _, service := range outcome.Services {
		demand := "unknown"
		if service.DemandFactor > 0 {
			demand = fmt.Sprintf("x%.2f", service.DemandFactor)
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%s\n", service.Service, demand, formatPair(service.Utilization, "%.0f%%", 100),
			formatPair(service.ErrorRate, "%.2f%%", 100), formatPair(&service.Restarts, "%.1f", 1), formatPair(&service.Hosts, "%.1f", 1))
	}
	if outcome.Precision.ServiceCount > 1 {
		writePrecision(output, outcome.Precision)
	}
}
