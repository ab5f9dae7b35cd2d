package pushbench

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/bench/loadbench"
	"github.com/kobaltline/twin/internal/push/agent"
)

// timeSeparator stands between the label and the Unix time in nanoseconds in a halt's ID.
const timeSeparator = "_at_"

// HaltResult summarizes the trials with one label.
type HaltResult struct {
	Label      string `json:"label"`
	TrialCount int    `json:"trials"`
	// MinHostCount is the smallest number of hosts that recorded one of the halts.
	MinHostCount int `json:"min_hosts"`
	// Seconds is the time from the command to the last host's record. A trial with too few
	// hosts counts as infinite.
	Seconds loadbench.Quantiles `json:"seconds"`
}

func readEvents(dataDirectories []string) ([][]api.AgentEvent, error) {
	events := make([][]api.AgentEvent, len(dataDirectories))
	var group errgroup.Group
	for index, directory := range dataDirectories {
		group.Go(func() (err error) {
			events[index], err = agent.ReadEvents(directory)
			return err
		})
	}
	return events, group.Wait()
}

// haltRecords are the hosts' first records of one halt.
type haltRecords struct {
	hasRecord map[string]bool
	latest    time.Time
}

// ReportHalts judges the trials of a HaltSender from the event logs in the agents' data
// directories. Each must have reached hostCount hosts.
func ReportHalts(dataDirectories []string, hostCount int) ([]HaltResult, error) {
	logs, err := readEvents(dataDirectories)
	if err != nil {
		return nil, err
	}
	byHalt := map[string]*haltRecords{}
	for _, events := range logs {
		for _, event := range events {
			if byHalt[event.Halt] == nil {
				byHalt[event.Halt] = &haltRecords{hasRecord: map[string]bool{}}
			}
			if records := byHalt[event.Halt]; !records.hasRecord[event.Host] {
				records.hasRecord[event.Host] = true
				if event.Time.After(records.latest) {
					records.latest = event.Time
				}
			}
		}
	}
	hostCounts, delays := map[string][]int{}, map[string][]float64{}
	for id, records := range byHalt {
		label, sentText, _ := strings.Cut(id, timeSeparator)
		sentAt, err := strconv.ParseInt(sentText, 10, 64)
		if err != nil {
			continue
		}
		hostCounts[label] = append(hostCounts[label], len(records.hasRecord))
		if len(records.hasRecord) >= hostCount {
			delays[label] = append(delays[label], records.latest.Sub(time.Unix(0, sentAt)).Seconds())
		}
	}
	results := []HaltResult{}
	for _, label := range slices.Sorted(maps.Keys(hostCounts)) {
		counts := hostCounts[label]
		results = append(results, HaltResult{label, len(counts), slices.Min(counts), loadbench.NewQuantiles(delays[label], len(counts))})
	}
	return results, nil
}
