package distributed

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

// reportState holds what the workers of one attempt have reported.
type reportState struct {
	statsByAddress map[string]timewarp.Stats
	// load covers the whole attempt.
	load loadModel
	// incompleteCheckpoints is keyed by step.
	incompleteCheckpoints map[int64]*twinv1.RunCheckpoint
	result                sim.Outcome
	// nextPlacement, unless it is nil, ends the attempt at its next complete checkpoint.
	nextPlacement placement
}

func newReportState(shardCount int) reportState {
	return reportState{
		statsByAddress:        map[string]timewarp.Stats{},
		load:                  loadModel{shardCosts: make([]time.Duration, shardCount), coreCounts: map[string]int{}},
		incompleteCheckpoints: map[int64]*twinv1.RunCheckpoint{},
		result:                sim.Outcome{Records: make([][]byte, shardCount)},
	}
}

func (s *reportState) addResult(records map[int][]byte, eventCount int64) {
	for shard, shardRecords := range records {
		s.result.Records[shard] = shardRecords
	}
	s.result.EventCount += eventCount
}

// recordReport returns an error if the report of the worker at address ends the attempt.
func (a *attempt) recordReport(address string, report *twinv1.AttemptReport) error {
	shards := slices.Collect(maps.Keys(report.GetBusyNanoseconds()))
	shards = slices.AppendSeq(slices.AppendSeq(shards, maps.Keys(report.GetCheckpointParts())), maps.Keys(report.GetRecords()))
	for _, shard := range shards {
		if int(shard) >= len(a.placement) || a.placement[shard] != address {
			return fmt.Errorf("worker %s reported shard %d, which it does not host", address, shard)
		}
	}
	records, err := decompressParts(report.GetRecords())
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(report.GetCheckpointParts()) > 0 {
		return a.recordCheckpointParts(report)
	}
	a.reports.addResult(records, report.GetEventCount())
	for shard, nanoseconds := range report.GetBusyNanoseconds() {
		a.reports.load.shardCosts[shard] = time.Duration(nanoseconds)
		a.reports.load.coreCounts[address] = int(report.GetCoreCount())
	}
	var stats timewarp.Stats
	err = json.Unmarshal(report.GetStatsJson(), &stats)
	a.reports.statsByAddress[address] = stats
	return err
}

func (a *attempt) recordCheckpointParts(report *twinv1.AttemptReport) error {
	step := report.GetCheckpointStep()
	checkpoint := a.reports.incompleteCheckpoints[step]
	if checkpoint == nil {
		checkpoint = &twinv1.RunCheckpoint{Step: step, Parts: make([][]byte, len(a.placement))}
		a.reports.incompleteCheckpoints[step] = checkpoint
	}
	for shard, part := range report.GetCheckpointParts() {
		checkpoint.Parts[shard] = part
	}
	checkpoint.EventCount += report.GetEventCount()
	if slices.ContainsFunc(checkpoint.GetParts(), func(part []byte) bool { return part == nil }) {
		return nil
	}
	delete(a.reports.incompleteCheckpoints, step)
	a.adoptCheckpoint(checkpoint)
	if a.reports.nextPlacement != nil {
		return errRebalance
	}
	return nil
}
