package experiment

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/test/testbed"
)

const (
	scenarioName = "experiment"
	// seedCount is odd, so that the runs have a median and a majority.
	seedCount = 15
)

// Prediction is twin's answer for one experiment.
type Prediction struct {
	Experiment string   `json:"experiment"`
	IsFailure  bool     `json:"fails"`
	Violations []string `json:"violations,omitempty"`
	// Candidate summarizes twin's first run with the change, in which late replies count as failures of the callee too.
	// It is nil if only the verdict is known.
	Candidate *Summary `json:"candidate,omitempty"`
	// Median has the median of each figure over seedCount runs, in which late replies count as in a real run. It may be nil.
	Median *Summary `json:"median,omitempty"`
}

// Predictor rehearses experiments with twin's command line.
type Predictor struct {
	TwinExecutable string
	// RecordingDirectory has a fleet directory for each fleet's name.
	RecordingDirectory string
}

// PredictAll returns the predictions in the order of experiments.
func (p Predictor) PredictAll(ctx context.Context, experiments []Experiment) ([]Prediction, error) {
	predictions := make([]Prediction, len(experiments))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	for index, experiment := range experiments {
		group.Go(func() (err error) {
			predictions[index], _, err = p.predictExperiment(ctx, &experiment)
			return err
		})
	}
	return predictions, group.Wait()
}

func (p Predictor) predictExperiment(ctx context.Context, experiment *Experiment) (Prediction, pair, error) {
	prediction := Prediction{Experiment: experiment.GetName()}
	directory, err := os.MkdirTemp("", "prediction")
	if err != nil {
		return prediction, pair{}, err
	}
	defer os.RemoveAll(directory)
	changePath, scenariosPath := filepath.Join(directory, "change.yaml"), filepath.Join(directory, "scenarios.yaml")
	scenario := map[string]any{"name": scenarioName, "faults": append([]testbed.Fault{}, experiment.Faults...)}
	err = errors.Join(testbed.WriteJSON(changePath, experiment.Change),
		testbed.WriteJSON(scenariosPath, map[string]any{"scenarios": []any{scenario}}))
	if err != nil {
		return prediction, pair{}, err
	}
	subject := []string{changePath, "--local", filepath.Join(p.RecordingDirectory, experiment.Fleet), "--scenarios",
		scenariosPath}
	runTwin := func(arguments ...string) ([]byte, error) {
		command := exec.CommandContext(ctx, p.TwinExecutable, slices.Concat(arguments, subject)...)
		command.Env = append(os.Environ(), "GOMAXPROCS=1")
		return testbed.RunCommand(command)
	}
	output, exitError := runTwin("rehearse", "--json") // a failing verdict exits with 1
	if err := prediction.parseVerdict(output); err != nil {
		return prediction, pair{}, fmt.Errorf("rehearse %s: %w", prediction.Experiment, cmp.Or(exitError, err))
	}
	seriesPath := filepath.Join(directory, "series.csv")
	_, err = runTwin("replay", "--scenario", scenarioName, "--series", seriesPath, "--seeds", strconv.Itoa(seedCount),
		"--until", fmt.Sprintf("%dm", runMinutes))
	if err != nil {
		return prediction, pair{}, err
	}
	predicted, err := readSeries(seriesPath)
	if err != nil {
		return prediction, pair{}, err
	}
	prediction.Candidate = new(summarizeOutcome(predicted.firstCandidate))
	prediction.Median = new(computeMedianSummary(predicted.pairs[:]))
	return prediction, predicted.pairs[0], nil
}

func computeMedianSummary(pairs []pair) Summary {
	var failedShares, repairCounts []float64
	collapseCount := 0
	for _, predicted := range pairs {
		summary := summarizeOutcome(predicted.candidate)
		failedShares, repairCounts = append(failedShares, summary.FailedShare), append(repairCounts, summary.RepairCount)
		if summary.NeverRecovers {
			collapseCount++
		}
	}
	slices.Sort(failedShares)
	slices.Sort(repairCounts)
	middle := len(pairs) / 2
	return Summary{FailedShare: failedShares[middle], NeverRecovers: collapseCount > middle, RepairCount: repairCounts[middle]}
}

func (p *Prediction) parseVerdict(output []byte) error {
	var result struct {
		Verdicts []struct {
			Result     string
			Violations []struct{ Service, Check string }
		}
	}
	if err := json.Unmarshal(output, &result); err != nil {
		return err
	}
	if len(result.Verdicts) != 1 {
		return fmt.Errorf("the result has %d verdicts; expected 1", len(result.Verdicts))
	}
	p.IsFailure = result.Verdicts[0].Result != "pass"
	for _, violation := range result.Verdicts[0].Violations {
		p.Violations = append(p.Violations, violation.Service+":"+violation.Check)
	}
	slices.Sort(p.Violations)
	return nil
}
