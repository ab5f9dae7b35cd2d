package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/test/testbed/experiment"
)

func newPlanCommand(shared *workspace) *cobra.Command {
	command := &cobra.Command{Use: "plan SET", Short: "Choose the experiments of a set from its sweeps", Args: cobra.ExactArgs(1)}
	pilotName := command.Flags().String("near", "", "use this set's sweeps, near the tipping points of its real runs")
	seed := command.Flags().Uint64("seed", 1, "random seed for --near")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		return shared.planSet(arguments[0], *pilotName, *seed)
	}
	return command
}

func (w *workspace) planSet(setName, pilotName string, seed uint64) error {
	sweeps, err := experiment.ReadYAML[[]experiment.Sweep](w.getPath(cmp.Or(pilotName, setName), experiment.SweepsFileName))
	if err != nil {
		return err
	}
	experiments, err := w.planExperiments(sweeps, pilotName, seed)
	if err != nil {
		return err
	}
	return experiment.WriteLines(w.getPath(setName, experiment.ExperimentsFileName), experiments)
}

func (w *workspace) planExperiments(sweeps []experiment.Sweep, pilotName string, seed uint64) ([]experiment.Experiment, error) {
	if pilotName == "" {
		return experiment.PlanGrid(sweeps)
	}
	pilot, err := experiment.LoadSet(w.getPath(pilotName))
	if err != nil {
		return nil, err
	}
	return experiment.PlanNearTippingPoints(sweeps, pilot, seed)
}
