package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/telemetry"
)

func newFleetCommand() *cobra.Command {
	return newCommandGroup("fleet", "Create and validate fleet directories",
		newFleetGenerateCommand(), newFleetImportCommand(), newFleetValidateCommand())
}

func newFleetValidateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "validate FLEET_DIR",
		Short: "Read a fleet directory without a cluster, and print its coverage and snapshot ID",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			built, coverage, err := snapshot.Build(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			document := newFleetReport(arguments[0], built, coverage)
			return printResult(command, document, func(output io.Writer) {
				capacity := fmt.Sprintf("%d spares", document.SpareCount)
				if built.HasMachines() {
					capacity = fmt.Sprintf("%d machines", len(built.Machines))
				}
				fmt.Fprintf(output, "Valid: %d services, %d calls, %s\n%v\nsnapshot ID %s\n",
					document.ServiceCount, document.CallCount, capacity, coverage, built.ID)
			})
		},
	}
}

// fleetReport describes a fleet directory that has been read.
type fleetReport struct {
	fleetSummary
	ID       string             `json:"id"`
	Coverage telemetry.Coverage `json:"coverage"`
}

func newFleetReport(directory string, built *snapshot.Snapshot, coverage telemetry.Coverage) fleetReport {
	return fleetReport{summarizeFleet(directory, &built.Fleet), built.ID, coverage}
}
