package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

func newSnapshotCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "check ID|FLEET_DIR", Short: "Compare a replay without change or fault with the recording", Args: cobra.ExactArgs(1),
		Long: `Replay a stored snapshot, or a fleet directory without a cluster, with no change
and no fault, and compare each service's utilization, host count and repairs
with the recording. A large error usually means that the controller settings in
fleet.yaml are not those that were running.

Also list the missing settings and metrics for which edits need an approval.`,
	}
	rowCount := command.Flags().Uint("top", 10, "list this many services and missing inputs, the worst first; --json lists all")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		source, err := openSnapshotArgument(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		fleet, err := rehearsal.NewFleet(source)
		if err != nil {
			return err
		}
		fidelity, err := rehearsal.Executor{}.CheckFidelity(command.Context(), fleet)
		if err != nil {
			return err
		}
		document := struct {
			*verdict.Fidelity
			Gaps []verdict.Gap `json:"gaps"`
		}{fidelity, verdict.ListGaps(fleet.Prepared)}
		return printResult(command, document, func(output io.Writer) {
			writeSnapshotFidelity(output, fidelity, *rowCount)
			writeGaps(output, document.Gaps, *rowCount)
		})
	}
	return command
}

// openSnapshotArgument builds the snapshot of a fleet directory, or downloads the one with that ID.
func openSnapshotArgument(ctx context.Context, argument string) (*snapshot.Snapshot, error) {
	if info, err := os.Stat(argument); err == nil && info.IsDir() {
		return snapshot.BuildLocal(ctx, argument)
	}
	cluster, err := client.NewFromEnvironment()
	if err != nil {
		return nil, fmt.Errorf("%q is not a directory, and a snapshot ID needs a cluster: %w", argument, err)
	}
	defer cluster.Close()
	stored, err := cluster.GetSnapshot(ctx, argument)
	if err != nil {
		return nil, err
	}
	return downloadSnapshot(ctx, cluster, stored.ID)
}

func writeSnapshotFidelity(output io.Writer, fidelity *verdict.Fidelity, rowCount uint) {
	if fidelity.FollowsRecording {
		fmt.Fprintln(output, "The replay follows the recording.")
	} else {
		fmt.Fprintln(output, "The replay deviates from the recording. Check that fleet.yaml has the controller settings that were running.")
	}
	fmt.Fprintf(output, "Mean utilization error: %.2f points; %d of %d services are over %s points\n",
		100*fidelity.MeanUtilizationError.Float64(), fidelity.ServicesOverTolerance, len(fidelity.Services), 100*verdict.UtilizationTolerance)
	fmt.Fprintf(output, "Host count error: %.2f%%\nRepairs: %d, for %d recorded host failures\n\n",
		100*fidelity.HostCountError.Float64(), fidelity.SimulatedRepairs, fidelity.RecordedFailures)
	fmt.Fprintln(output, "SERVICE\tERROR (POINTS)\tUTILIZATION\tRECORDED\tHOSTS\tRECORDED\tREPAIRS\tRECORDED FAILURES")
	for _, service := range fidelity.Services[:min(rowCount, uint(len(fidelity.Services)))] {
		fmt.Fprintf(output, "%s\t%.2f\t%.1f%%\t%.1f%%\t%.1f\t%.1f\t%d\t%d\n", service.Service, 100*service.UtilizationError.Float64(),
			100*service.SimulatedUtilization.Float64(), 100*service.RecordedUtilization.Float64(),
			service.SimulatedHosts.Float64(), service.RecordedHosts.Float64(), service.SimulatedRepairs, service.RecordedFailures)
	}
}

func writeGaps(output io.Writer, gaps []verdict.Gap, rowCount uint) {
	if len(gaps) == 0 {
		fmt.Fprintln(output, "\nNo edit needs an approval for a missing setting or metric.")
		return
	}
	fmt.Fprintln(output, "\nEdits need an approval for these missing inputs. Each key of each service counts once.")
	fmt.Fprintln(output, "\nMISSING\tAPPROVALS\tSERVICES\tKEYS")
	for _, gap := range gaps[:min(rowCount, uint(len(gaps)))] {
		const maxKeyCount = 4
		keys := strings.Join(gap.Keys[:min(maxKeyCount, len(gap.Keys))], ", ")
		if len(gap.Keys) > maxKeyCount {
			keys += fmt.Sprintf(" and %d more", len(gap.Keys)-maxKeyCount)
		}
		fmt.Fprintf(output, "%s %s\t%d\t%d\t%s\n", gap.Kind, gap.Name, gap.ApprovalCount, gap.ServiceCount, keys)
	}
}
