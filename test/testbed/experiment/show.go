package experiment

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/kobaltline/twin/test/testbed"
)

// WriteComparison prints an experiment's real and predicted runs side by side, with one column for each minute.
func (s *Set) WriteComparison(ctx context.Context, output io.Writer, predictor Predictor, name string, isControl bool) error {
	index := slices.IndexFunc(s.Experiments, func(e Experiment) bool { return e.GetName() == name })
	if index < 0 {
		return fmt.Errorf("the set has no experiment %q", name)
	}
	experiment := &s.Experiments[index]
	prediction, predicted, err := predictor.predictExperiment(ctx, experiment)
	if err != nil {
		return err
	}
	pairs := s.listPairs(experiment)
	labels := append(slices.Repeat([]string{"real"}, len(pairs)), "twin")
	for _, actual := range pairs {
		fmt.Fprintln(output, "real violations:", actual.listViolations())
	}
	fmt.Fprintln(output, "twin violations:", prediction.Violations)
	rows := map[string][]int{}
	for index, shown := range append(pairs, predicted) {
		outcome := shown.candidate
		if isControl {
			outcome = shown.control
		}
		for service, series := range outcome.Services {
			for metric, values := range listMetrics(series) {
				rows[fmt.Sprintf("%-8s %-10s %d %s", service, metric, index, labels[index])] = values
			}
		}
	}
	for _, label := range slices.Sorted(maps.Keys(rows)) {
		isRecordedDemand := strings.Contains(label, "requests/s") && strings.HasSuffix(label, "twin")
		if slices.Max(rows[label]) > 0 && !isRecordedDemand {
			fmt.Fprintf(output, "%s %2d\n", label, rows[label])
		}
	}
	return json.NewEncoder(output).Encode(experiment)
}

func listMetrics(series testbed.Series) map[string][]int {
	var rates, failedPercents []int
	for minute, requestCount := range series.Requests {
		rates = append(rates, requestCount/60)
		failedPercents = append(failedPercents, 100*series.Failed[minute]/max(1, requestCount))
	}
	return map[string][]int{
		"requests/s": rates, "failed %": failedPercents, "cpu %": series.CPUPercent,
		"hosts": series.Hosts, "ready": series.ReadyHosts, "repairs": series.Repairs, "pushes": series.Pushes,
	}
}
