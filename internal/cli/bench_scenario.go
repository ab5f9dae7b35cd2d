package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/internal/bench/kernelbench"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

func newBenchScenarioCommand() *cobra.Command {
	var shared kernelBenchFlags
	command := &cobra.Command{
		Use: "scenario FLEET_DIR NAME", Short: "Measure the control run of one built-in scenario", Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if shared.benchmark.Workload, err = loadScenarioWorkload(command.Context(), arguments[0], arguments[1]); err != nil {
				return err
			}
			return shared.runBenchmark(command)
		},
	}
	shared.register(command, 1)
	return command
}

func loadScenarioWorkload(ctx context.Context, fleetDirectory, name string) (kernelbench.Workload, error) {
	selected, err := spec.SelectScenarios(scenario.ListBuiltIn(), []string{name})
	if err != nil {
		return kernelbench.Workload{}, err
	}
	if scenario.IsRelative(&selected[0]) {
		return kernelbench.Workload{}, spec.Errorf("", 0, "scenario %s selects its faults relative to a change, and this benchmark has none", name)
	}
	source, _, err := snapshot.Build(ctx, fleetDirectory)
	if err != nil {
		return kernelbench.Workload{}, err
	}
	fleet, err := rehearsal.NewFleet(source)
	if err != nil {
		return kernelbench.Workload{}, err
	}
	request, err := fleet.PlanCandidate(nil, &selected[0])
	return kernelbench.Workload{Request: &request, Fleet: fleet}, err
}
