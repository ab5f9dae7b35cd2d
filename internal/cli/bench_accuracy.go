package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"sync"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/internal/bench/accuracy"
	"github.com/kobaltline/twin/internal/rehearsal/report"
)

func newBenchAccuracyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "accuracy", Short: "Measure how many harmless and harmful generated changes are blocked", Args: cobra.NoArgs,
		Long: `Generate fleets of eight shapes, with random changes and with changes that are
harmless by common sense. Rehearse each change locally, and compare the result
with the label from 32 independent pairs of runs per scenario.`,
	}
	var options accuracy.Options
	flags := command.Flags()
	flags.IntVar(&options.Fleet.HostCount, "hosts", 400, "hosts per fleet")
	flags.IntVar(&options.Fleet.ServiceCount, "services", 32, "services per fleet")
	flags.IntVar(&options.Fleet.CallCount, "calls", 120, "call edges per fleet")
	flags.Uint64Var(&options.Fleet.Seed, "seed", 3000, "seed of the first fleet; the others follow it")
	flags.IntVar(&options.RandomCount, "random", 40, "random changes per fleet")
	flags.IntVar(&options.CommonSenseCount, "harmless", 20, "changes per fleet that are harmless by common sense")
	flags.IntVar(&options.VersionCount, "versions", 0, "services per fleet that get a version change, which has no label")
	flags.StringSliceVar(&options.Classes, "class", nil, "draw only changes of these classes: "+strings.Join(accuracy.Classes, ", "))
	flags.Uint8Var(&options.StagePercent, "stage-percent", 0, "push in stages of this share of the hosts, instead of the default stages")
	flags.BoolVar(&options.IsThorough, "thorough", false,
		"also label without load jitter, rehearse on the next snapshot and in small steps, and ablate failures")
	fleetCount := flags.Uint("fleets", 8, "number of fleets")
	evidencePath := flags.String("evidence", "", "write the outcome of every change to this JSON file")
	command.RunE = func(command *cobra.Command, _ []string) error {
		var outcomes []accuracy.Outcome
		var mutex sync.Mutex
		options.OnOutcome = func(outcome *accuracy.Outcome) {
			mutex.Lock()
			defer mutex.Unlock()
			printProgress(command, "  %s", describeOutcome(outcome))
		}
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

func describeOutcome(outcome *accuracy.Outcome) string {
	result := "passed"
	if outcome.BlockedBy != "" {
		result = "blocked by " + outcome.BlockedBy
	}
	if finding := outcome.Oracle; finding.Label != "" {
		result += fmt.Sprintf("; oracle: %s, %.1f margins", finding.Label, finding.Score)
	}
	return fmt.Sprintf("%s on %s, %d pairs: %s", outcome.Template, outcome.Class, outcome.PairCount, result)
}

func saveOutcomes(path string, outcomes []accuracy.Outcome) error {
	encoded, err := json.Marshal(outcomes)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, encoded, 0o644)
}

func writeAccuracy(output io.Writer, summary accuracy.Report) {
	fmt.Fprintln(output, "CHANGES\tHARMLESS BLOCKED\tUNCLEAR BLOCKED\tHARMFUL BLOCKED")
	for _, tally := range summary.Groups {
		fmt.Fprintf(output, "%s\t%d of %d\t%d of %d\t%d of %d\n", tally.Name,
			tally.HarmlessBlocked, tally.Harmless, tally.UnclearBlocked, tally.Unclear, tally.HarmfulBlocked, tally.Harmful)
	}
	fmt.Fprintf(output, "\nA harmless verdict took %.2f pairs of runs on average.\n", summary.PairsPerHarmlessVerdict)
	if ablation := summary.Ablation; summary.RepeatedCount > 0 {
		fmt.Fprintf(output, "%d of %d clear results flipped on the next snapshot.\n", summary.FlipCount, summary.RepeatedCount)
		fmt.Fprintf(output, "%d of %d blocked, harmful changes passed as ten small steps.\n", summary.PassedInStepsCount, summary.SplitCount)
		fmt.Fprintf(output, "Ablation supports %d of %d loops. %d of %d failures that need two controllers have a chain through both.\n",
			ablation.SupportedLoopCount, ablation.LoopCount, ablation.ExplainedFailureCount, ablation.JointFailureCount)
	}
	for _, mistake := range summary.Mistakes {
		change, _ := json.Marshal(mistake.Change) // A change always encodes.
		if mistake.Violation == nil {
			fmt.Fprintf(output, "Missed (seed %d, %s): %s\n", mistake.Seed, mistake.Shape, change)
		} else {
			fmt.Fprintf(output, "Blocked (seed %d, %s, %s): %s\n  %s: %s\n",
				mistake.Seed, mistake.Shape, mistake.Template, change, mistake.BlockedBy, report.FormatViolation(*mistake.Violation))
		}
		finding := mistake.Oracle
		fmt.Fprintf(output, "  oracle: %s; %s: %s: %s by %.2f margins, standard error %.2f\n",
			finding.Label, finding.Scenario, finding.Service, finding.Check, finding.Score, finding.StandardError)
	}
}
