package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/bench/kernelbench"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

func newBenchScenarioCommand() *cobra.Command {
	var shared kernelBenchFlags
	var changePath string
	command := &cobra.Command{
		Use: "scenario FLEET_DIR NAME", Short: "Measure one run of a built-in scenario", Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			shared.benchmark.Workload, err = loadScenarioWorkload(command.Context(), arguments[0], arguments[1], changePath)
			if err != nil {
				return err
			}
			return shared.runBenchmark(command)
		},
	}
	shared.register(command, 1)
	command.Flags().StringVar(&changePath, "change", "", "measure the candidate run of this change file instead of the control run")
	return command
}

func loadScenarioWorkload(ctx context.Context, fleetDirectory, name, changePath string) (kernelbench.Workload, error) {
	selected, err := spec.SelectScenarios(scenario.ListBuiltIn(), []string{name})
	if err != nil {
		return kernelbench.Workload{}, err
	}
	if changePath == "" && scenario.IsRelative(&selected[0]) {
		return kernelbench.Workload{}, spec.Errorf("", 0, "scenario %s selects its faults relative to a change, so it needs --change", name)
	}
	source, err := snapshot.BuildLocal(ctx, fleetDirectory)
	if err != nil {
		return kernelbench.Workload{}, err
	}
	fleet, err := rehearsal.NewFleet(source)
	if err != nil {
		return kernelbench.Workload{}, err
	}
	var change *spec.Change
	if changePath != "" {
		loaded, err := spec.LoadChange(changePath)
		if err == nil {
			err = fleet.ValidateInput(&loaded, selected)
		}
		if err != nil {
			return kernelbench.Workload{}, err
		}
		change = &loaded
	}
	request, err := fleet.PlanCandidate(change, &selected[0])
	return kernelbench.Workload{Request: &request, Fleet: fleet.Prepared}, err
}
