package experiment

import (
	"encoding/csv"
	"fmt"
	"math"
	"os"
	"strconv"

	"github.com/kobaltline/twin/test/testbed"
)

// readSeries converts the file of `twin replay --series` to minutes. Its requests are the recorded demand, in twin's unit.
func readSeries(path string) (pair, error) {
	runs := map[string]map[string]testbed.Series{"control": {}, "candidate": {}}
	file, err := os.Open(path)
	if err != nil {
		return pair{}, err
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil {
		return pair{}, fmt.Errorf("parse %s: %w", path, err)
	}
	for _, row := range rows[1:] {
		services, name := runs[row[0]], row[1]
		values := map[string]float64{}
		for column := 2; column < len(row); column++ {
			values[rows[0][column]], err = strconv.ParseFloat(row[column], 64)
			if err != nil {
				return pair{}, fmt.Errorf("parse %s: %w", path, err)
			}
		}
		if _, exists := services[name]; !exists {
			services[name] = newEmptySeries()
		}
		series, minute := services[name], int(values["time_ms"])/60_000
		series.Requests[minute] += int(values["requests"])
		series.Failed[minute] += int(values["failed_requests"])
		series.Repairs[minute] += int(values["restarts"] + values["reimages"])
		series.Hosts[minute], series.ReadyHosts[minute] = int(values["hosts"]), int(values["ready_hosts"])
		series.CPUPercent[minute] = int(math.Round(100 * values["utilization"]))
	}
	return pair{testbed.Outcome{Services: runs["control"]}, testbed.Outcome{Services: runs["candidate"]}}, nil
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
