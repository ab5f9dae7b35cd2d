package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/test/testbed/experiment"
)

func newAllCommand(shared *workspace) *cobra.Command {
	return &cobra.Command{
		Use: "all SET", Short: "Plan, record, import, predict, run and score a set", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return shared.measureSet(command.Context(), arguments[0])
		},
	}
}

func (w *workspace) measureSet(ctx context.Context, setName string) error {
	if err := w.planSet(setName, "", 0); err != nil {
		return err
	}
	if err := w.recordFleets(ctx, setName); err != nil {
		return err
	}
	if err := w.storePredictions(ctx, setName); err != nil {
		return err
	}
	if err := w.runSet(ctx, setName, experiment.Runner{RepeatCount: 2, ShardCount: 1}); err != nil {
		return err
	}
	return w.scoreSet(ctx, setName, experiment.PredictionsFileName)
}
