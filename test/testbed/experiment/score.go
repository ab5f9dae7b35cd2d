package experiment

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
)

const (
	// severeCost is the share of a service's requests, over a real run, that no passing change may cost.
	severeCost = 0.05
	// A run is in the loop of restart, scale-up and push if it has this many repairs and membership pushes.
	minLoopRepairCount, minLoopPushCount = 10, 3
)

// Score compares predictions with real runs.
type Score struct {
	ExperimentCount int // with a real run
	// RepeatableCount experiments have the same verdict in every real run. Only these agree or miss.
	RepeatableCount int
	AgreementCount  int
	FalsePassCount  int
	// SevereCount changes cost severeCost in the mean of their real runs.
	SevereCount, SeverePassCount int
	// Median and FirstRun compare the summaries Prediction.Median and Prediction.Candidate.
	Median, FirstRun SummaryScore
	missList
}

// SummaryScore compares predicted summaries with those of the real runs.
type SummaryScore struct {
	// Real runs with the change that never recover, and those that do, with the number that is predicted not to.
	CollapseCount, PredictedCollapseCount int
	RecoveryCount, FalseCollapseCount     int
	MeanFailedShareError                  float64
	// LoopCount experiments are in the loop, and CloseLoopCount of them have repairs predicted within a factor of two.
	LoopCount, CloseLoopCount                 int
	LoopRepairCount, PredictedLoopRepairCount float64
	missList
}

type missList struct{ misses []string }

// ComputeScore skips the experiments without a real run.
func (s *Set) ComputeScore(predictions []Prediction) (Score, error) {
	var score Score
	for _, experiment := range s.Experiments {
		index := slices.IndexFunc(predictions, func(p Prediction) bool { return p.Experiment == experiment.GetName() })
		if index < 0 {
			return score, fmt.Errorf("experiment %s has no prediction", experiment.GetName())
		}
		pairs := s.listPairs(&experiment)
		if len(pairs) == 0 {
			continue
		}
		score.ExperimentCount++
		score.addVerdict(&predictions[index], pairs)
		if predictions[index].Candidate != nil {
			score.FirstRun.addSummary(experiment.GetName(), predictions[index].Candidate, pairs)
		}
		if predictions[index].Median != nil {
			score.Median.addSummary(experiment.GetName(), predictions[index].Median, pairs)
		}
	}
	score.Median.MeanFailedShareError /= float64(max(1, score.ExperimentCount))
	score.FirstRun.MeanFailedShareError /= float64(max(1, score.ExperimentCount))
	return score, nil
}

func (l *missList) addMiss(experiment, format string, arguments ...any) {
	l.misses = append(l.misses, experiment+": "+fmt.Sprintf(format, arguments...))
}

// computeCost returns the largest share of a service's requests that fail only with the change.
func (p *pair) computeCost() float64 {
	var cost float64
	for name, control := range p.control.Services {
		cost = max(cost, computeMean(listErrorRates(p.candidate.Services[name]))-computeMean(listErrorRates(control)))
	}
	return cost
}

func (s *Score) addVerdict(prediction *Prediction, pairs []pair) {
	var cost float64
	for _, actual := range pairs {
		cost += actual.computeCost() / float64(len(pairs))
	}
	if cost >= severeCost {
		s.SevereCount++
		if !prediction.IsFailure {
			s.SeverePassCount++
			s.addMiss(prediction.Experiment, "passes, and costs %.1f points", 100*cost)
		}
	}
	isFailure := pairs[0].isFailure()
	if slices.ContainsFunc(pairs, func(p pair) bool { return p.isFailure() != isFailure }) {
		return
	}
	s.RepeatableCount++
	switch {
	case prediction.IsFailure == isFailure:
		s.AgreementCount++
	case isFailure:
		s.FalsePassCount++
		s.addMiss(prediction.Experiment, "false pass at a cost of %.1f points: %s", 100*cost, strings.Join(pairs[0].listViolations(), " "))
	default:
		s.addMiss(prediction.Experiment, "false block at a cost of %.1f points: %s", 100*cost, strings.Join(prediction.Violations, " "))
	}
}

func (s *SummaryScore) addSummary(experiment string, predicted *Summary, pairs []pair) {
	weight := 1 / float64(len(pairs))
	var failedShare, repairCount, pushCount float64
	collapseCount := 0
	for _, actual := range pairs {
		summary := summarizeOutcome(actual.candidate)
		failedShare += weight * summary.FailedShare
		repairCount += weight * summary.RepairCount
		for _, series := range actual.candidate.Services {
			pushCount += weight * sumValues(series.Pushes)
		}
		if summary.NeverRecovers {
			collapseCount++
		}
	}
	s.MeanFailedShareError += math.Abs(predicted.FailedShare - failedShare)
	if math.Abs(predicted.FailedShare-failedShare) >= severeCost {
		s.addMiss(experiment, "%.1f%% of requests fail; predicted %.1f%%", 100*failedShare, 100*predicted.FailedShare)
	}
	s.CollapseCount += collapseCount
	s.RecoveryCount += len(pairs) - collapseCount
	if predicted.NeverRecovers {
		s.PredictedCollapseCount += collapseCount
		s.FalseCollapseCount += len(pairs) - collapseCount
	} else if collapseCount > 0 {
		s.addMiss(experiment, "%d of %d runs never recover; predicted to recover", collapseCount, len(pairs))
	}
	if repairCount >= minLoopRepairCount && pushCount >= minLoopPushCount {
		s.addLoop(experiment, predicted.RepairCount, repairCount)
	}
}

func (s *SummaryScore) addLoop(experiment string, predictedCount, repairCount float64) {
	s.LoopCount++
	s.LoopRepairCount += repairCount
	s.PredictedLoopRepairCount += predictedCount
	if predictedCount >= repairCount/2 && predictedCount <= 2*repairCount {
		s.CloseLoopCount++
	} else {
		s.addMiss(experiment, "%.0f repairs; predicted %.0f", repairCount, predictedCount)
	}
}

func formatShare(count, total int) string {
	return fmt.Sprintf("%d of %d (%.1f%%)", count, total, 100*float64(count)/float64(max(1, total)))
}

// WriteText prints the misses, and then the figures.
func (s *Score) WriteText(output io.Writer) {
	for _, miss := range slices.Concat(s.misses, s.Median.misses) {
		fmt.Fprintln(output, miss)
	}
	fmt.Fprintf(output, "\nExperiments whose real runs agree: %s\n", formatShare(s.RepeatableCount, s.ExperimentCount))
	fmt.Fprintf(output, "Verdicts that agree with them: %s; %d false passes and %d false blocks\n",
		formatShare(s.AgreementCount, s.RepeatableCount), s.FalsePassCount, s.RepeatableCount-s.AgreementCount-s.FalsePassCount)
	fmt.Fprintf(output, "Changes that cost 5 points and pass: %s\n", formatShare(s.SeverePassCount, s.SevereCount))
	s.Median.writeText(output, fmt.Sprintf("The median of %d seeds, with late replies as failures of the caller", seedCount))
	s.FirstRun.writeText(output, "The first seed, with late replies as failures of the callee too")
}

func (s *SummaryScore) writeText(output io.Writer, title string) {
	if s.CollapseCount+s.RecoveryCount == 0 {
		return
	}
	fmt.Fprintf(output, "\n%s\n", title)
	fmt.Fprintf(output, "Predicted never to recover: %s of the runs that do not, and %s of those that do\n",
		formatShare(s.PredictedCollapseCount, s.CollapseCount), formatShare(s.FalseCollapseCount, s.RecoveryCount))
	fmt.Fprintf(output, "Mean error of the failed-request share: %.2f points\n", 100*s.MeanFailedShareError)
	fmt.Fprintf(output, "Loops with repairs within a factor of two: %s; %.0f real repairs and %.0f predicted\n",
		formatShare(s.CloseLoopCount, s.LoopCount), s.LoopRepairCount, s.PredictedLoopRepairCount)
}
