package experiment

import (
	"encoding/csv"
	"fmt"
	"math"
	"os"
	"strconv"

	"github.com/kobaltline/twin/test/testbed"
)

// predictedRuns holds the output of `twin replay --series` by minute. Its requests are the recorded demand, in twin's unit.
type predictedRuns struct {
	// pairs has an element for each seed. As in a real run, a late reply fails in the caller only.
	pairs [seedCount]pair
	// firstCandidate is that of the first seed, with late replies as failures of the callee too, as in twin's verdicts.
	firstCandidate testbed.Outcome
}

func readSeries(path string) (*predictedRuns, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	var runs predictedRuns
	for _, row := range rows[1:] {
		isControl, service, values := row[0] == "control", row[1], map[string]float64{}
		for column := 2; column < len(row); column++ {
			values[rows[0][column]], err = strconv.ParseFloat(row[column], 64)
			if err != nil {
				return nil, fmt.Errorf("parse %s: %w", path, err)
			}
		}
		seed := int(values["seed"])
		outcome := &runs.pairs[seed].candidate
		if isControl {
			outcome = &runs.pairs[seed].control
		} else if seed == 0 {
			addTick(&runs.firstCandidate, service, values)
		}
		values["failed_requests"] -= values["late_requests"]
		addTick(outcome, service, values)
	}
	return &runs, nil
}

func addTick(outcome *testbed.Outcome, service string, values map[string]float64) {
	if outcome.Services == nil {
		outcome.Services = map[string]testbed.Series{}
	}
	if _, exists := outcome.Services[service]; !exists {
		outcome.Services[service] = newEmptySeries()
	}
	series, minute := outcome.Services[service], int(values["time_ms"])/60_000
	series.Requests[minute] += int(values["requests"])
	series.Failed[minute] += int(values["failed_requests"])
	series.Repairs[minute] += int(values["restarts"] + values["reimages"])
	series.Hosts[minute], series.ReadyHosts[minute] = int(values["hosts"]), int(values["ready_hosts"])
	series.CPUPercent[minute] = int(math.Round(100 * values["utilization"]))
}

func newEmptySeries() testbed.Series {
	var series testbed.Series
	for _, values := range []*[]int{
		&series.Requests, &series.Failed, &series.Hosts, &series.ReadyHosts, &series.CPUPercent, &series.Repairs, &series.Pushes,
	} {
		*values = make([]int, runMinutes)
	}
	return series
}
