package main

import (
	"context"
	"os"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/test/testbed/experiment"
)

func (w *workspace) getPredictor() experiment.Predictor {
	return experiment.Predictor{TwinExecutable: w.tools.TwinExecutable, RecordingDirectory: w.getPath(recordingDirectoryName)}
}

func newPredictCommand(shared *workspace) *cobra.Command {
	return &cobra.Command{
		Use: "predict SET", Short: "Store twin's predictions for a set", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return shared.storePredictions(command.Context(), arguments[0])
		},
	}
}

func (w *workspace) storePredictions(ctx context.Context, setName string) error {
	set, err := w.loadSet(setName)
	if err != nil {
		return err
	}
	predictions, err := w.getPredictor().PredictAll(ctx, set.Experiments)
	if err != nil {
		return err
	}
	return experiment.WriteLines(w.getPath(setName, experiment.PredictionsFileName), predictions)
}

func newScoreCommand(shared *workspace) *cobra.Command {
	command := &cobra.Command{Use: "score SET", Short: "Compare predictions with the stored real runs", Args: cobra.ExactArgs(1)}
	fileName := command.Flags().String("predictions", "", "file of the set with stored predictions (default: predict now)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return shared.scoreSet(command.Context(), arguments[0], *fileName)
	}
	return command
}

func (w *workspace) scoreSet(ctx context.Context, setName, predictionsFileName string) error {
	set, err := w.loadSet(setName)
	if err != nil {
		return err
	}
	var predictions []experiment.Prediction
	if predictionsFileName == "" {
		predictions, err = w.getPredictor().PredictAll(ctx, set.Experiments)
	} else {
		predictions, err = experiment.ReadLines[experiment.Prediction](w.getPath(setName, predictionsFileName))
	}
	if err != nil {
		return err
	}
	score, err := set.ComputeScore(predictions)
	if err != nil {
		return err
	}
	score.WriteText(os.Stdout)
	return nil
}

func newShowCommand(shared *workspace) *cobra.Command {
	command := &cobra.Command{Use: "show SET EXPERIMENT", Short: "Print the real and predicted runs by minute",
		Args: cobra.ExactArgs(2)}
	isControl := command.Flags().Bool("control", false, "print the runs without the change")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		set, err := shared.loadSet(arguments[0])
		if err != nil {
			return err
		}
		return set.WriteComparison(command.Context(), os.Stdout, shared.getPredictor(), arguments[1], *isControl)
	}
	return command
}
