package cli

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/internal/bench/accuracy"
	"github.com/kobaltline/twin/internal/rehearsal/report"
)

func newBenchAccuracyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "accuracy", Short: "Measure how many harmless and harmful generated changes are blocked", Args: cobra.NoArgs,
		Long: `Generate fleets and changes that are labelled by construction, and rehearse each
change locally under the built-in scenarios. A fleet whose seed is a multiple
of 3 is recorded during an incident.`,
	}
	var options accuracy.Options
	flags := command.Flags()
	flags.IntVar(&options.Fleet.HostCount, "hosts", 4000, "hosts per fleet")
	flags.IntVar(&options.Fleet.ServiceCount, "services", 300, "services per fleet")
	flags.IntVar(&options.Fleet.CallCount, "calls", 3000, "call edges per fleet")
	flags.Uint64Var(&options.Fleet.Seed, "seed", 3001, "seed of the first fleet; the others follow it")
	flags.IntVar(&options.HarmlessCount, "harmless", 120, "harmless changes per fleet")
	flags.IntVar(&options.HarmfulCount, "harmful", 40, "harmful changes per fleet")
	flags.StringSliceVar(&options.Classes, "class", nil, "keep only the changes of these classes: hub, large, busy, one-host, any, list or fleet-wide")
	fleetCount := flags.Uint("fleets", 3, "number of fleets")
	evidencePath := flags.String("evidence", "", "write the outcome of every change to this JSON file")
	command.RunE = func(command *cobra.Command, _ []string) error {
		var outcomes []accuracy.Outcome
		for index := range *fleetCount {
			printProgress(command, "Fleet %d of %d, seed %d", index+1, *fleetCount, options.Fleet.Seed)
			fleetOutcomes, err := accuracy.RunFleet(command.Context(), options)
			if err != nil {
				return err
			}
			outcomes = append(outcomes, fleetOutcomes...)
			options.Fleet.Seed++
		}
		if *evidencePath != "" {
			if err := saveOutcomes(*evidencePath, outcomes); err != nil {
				return err
			}
		}
		summary := accuracy.BuildReport(outcomes)
		return printResult(command, summary, func(output io.Writer) { writeAccuracy(output, summary) })
	}
	return command
}

func saveOutcomes(path string, outcomes []accuracy.Outcome) error {
	encoded, err := json.Marshal(outcomes)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, encoded, 0o644)
}

func writeAccuracy(output io.Writer, summary accuracy.Report) {
	writeTallies := func(heading string, tallies []accuracy.Tally) {
		fmt.Fprintf(output, "%s\tHARMLESS BLOCKED\tHARMFUL BLOCKED\n", heading)
		for _, tally := range tallies {
			fmt.Fprintf(output, "%s\t%d of %d\t%d of %d\n", tally.Name, tally.HarmlessBlocked, tally.Harmless, tally.HarmfulBlocked, tally.Harmful)
		}
		fmt.Fprintln(output)
	}
	writeTallies("CHANGES", summary.Groups)
	if len(summary.Rules) > 0 {
		writeTallies("RULE", summary.Rules)
	}
	fmt.Fprintf(output, "%d harmless changes altered a metric or an action; a harmless verdict took %.2f pairs of runs on average\n",
		summary.HarmlessPerturbing, summary.PairsPerHarmlessVerdict)
	for _, mistake := range summary.Mistakes {
		change, _ := json.Marshal(mistake.Change) // A change always encodes.
		if mistake.IsHarmful {
			fmt.Fprintf(output, "Missed (seed %d): %s\n", mistake.Seed, change)
		} else {
			fmt.Fprintf(output, "Blocked (seed %d): %s\n  %s: %s\n", mistake.Seed, change, mistake.BlockedBy, report.FormatViolation(*mistake.Violation))
		}
	}
}
