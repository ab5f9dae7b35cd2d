package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
)

func newStatusCommand() *cobra.Command {
	return &cobra.Command{
		Use: "status", Short: "Show the ledger replicas, the queue, the workers, the relays and any halts", Args: cobra.NoArgs,
		RunE: withClient(func(command *cobra.Command, cluster *client.Client, _ []string) error {
			status, err := cluster.GetStatus(command.Context())
			if err != nil {
				return err
			}
			err = printResult(command, status, func(output io.Writer) { writeStatus(output, status) })
			if err == nil && status.Error != nil {
				return exitNoAnswer
			}
			return err
		}),
	}
}

func writeStatus(output io.Writer, status api.Status) {
	fmt.Fprintf(output, "Leader: %s\n\nSERVER\tSTATE\tTERM\tAPPLIED\tWAITING FOR\n", cmp.Or(status.Leader, "none"))
	for _, replica := range status.Replicas {
		fmt.Fprintf(output, "%s\t%s\t%d\t%d\t%s\n", replica.Address, replica.State, replica.Term, replica.AppliedIndex, cmp.Or(replica.WaitingFor, "-"))
	}
	// A leader of an earlier release sends no Warnings.
	for _, warning := range status.ListWarnings() {
		fmt.Fprintf(output, "\n%s: %s\n", strings.ToUpper(warning.Kind), warning.Message)
	}
	if status.Error != nil {
		fmt.Fprintf(output, "\n%s\n", status.Error.Message)
		return
	}
	fmt.Fprintf(output, "\nQueue: %d rehearsals; %d scenarios running, %d waiting. CPU used: %.1f s\n",
		status.QueueDepth, status.RunningTasks, status.QueuedTasks, status.CPUSeconds)
	fmt.Fprintln(output, "\nWORKER\tCORES\tSCENARIOS\tPARTITIONS\tLOAD\tCPU\tMEMORY")
	for _, worker := range status.Workers {
		if worker.Incompatible {
			worker.Address += fmt.Sprintf(" (model version %d: gets no task)", worker.ModelVersion)
		}
		if worker.Draining {
			worker.Address += " (draining)"
		}
		fmt.Fprintf(output, "%s\t%d\t%d\t%d\t%.2f\t%.1f s\t%d MiB\n", worker.Address, worker.Cores,
			worker.RunningTasks, worker.RunningPartitions, worker.Load, worker.CPUSeconds, worker.MemoryBytes>>20)
	}
	if len(status.Relays) > 0 {
		fmt.Fprintf(output, "\nAgents: %d hosts connected\n\nRELAY\tHOSTS\n", status.AgentCount)
	}
	for _, relay := range status.Relays {
		fmt.Fprintf(output, "%s\t%d\n", relay.Address, relay.HostCount)
	}
	writeHostDifferences(output, status.HostDifferences, maxStatusHostCount)
}
