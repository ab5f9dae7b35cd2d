package distributed

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/spill"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

// reportState holds what the workers of one attempt have reported.
type reportState struct {
	statsByAddress map[string]timewarp.Stats
	// load covers the whole attempt.
	load loadModel
	// pendingCheckpoint is nil unless a checkpoint was requested, and some workers have not stored their parts yet.
	pendingCheckpoint *twinv1.RunCheckpoint
	result            sim.Outcome
	// recordSegments holds, by shard index, the compressed records that are not in result.
	recordSegments [][]spill.Section
	// nextPlacement, unless it is nil, ends the attempt at its next complete checkpoint.
	nextPlacement placement
}

func newReportState(shardCount int) reportState {
	return reportState{
		statsByAddress: map[string]timewarp.Stats{},
		load:           loadModel{shardCosts: make([]time.Duration, shardCount), coreCounts: map[string]int{}},
		recordSegments: make([][]spill.Section, shardCount),
		result:         sim.Outcome{Records: make([][]byte, shardCount)},
	}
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
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err := a.recordResult(address, report); err != nil || len(report.GetStatsJson()) == 0 {
		return err
	}
	for shard, nanoseconds := range report.GetBusyNanoseconds() {
		a.reports.load.shardCosts[shard] = time.Duration(nanoseconds)
		a.reports.load.coreCounts[address] = int(report.GetCoreCount())
	}
	var stats timewarp.Stats
	err := json.Unmarshal(report.GetStatsJson(), &stats)
	a.reports.statsByAddress[address] = stats
	if err != nil || len(report.GetCheckpointParts()) == 0 {
		return err
	}
	return a.recordCheckpointParts(report)
}

func (a *attempt) recordResult(address string, report *twinv1.AttemptReport) (err error) {
	segments := a.reports.recordSegments
	for shard, segment := range report.GetRecords() {
		segments[shard] = append(segments[shard], a.config.RecordFile.Store(segment))
	}
	if !report.GetIsFinal() {
		return nil
	}
	a.reports.result.EventCount += report.GetEventCount()
	for shard, owner := range a.placement {
		if owner == address && a.config.RecordFile == nil && err == nil {
			a.reports.result.Records[shard], err = loadSegments(segments[shard])
			segments[shard] = nil
		}
	}
	return err
}

func (a *attempt) recordCheckpointParts(report *twinv1.AttemptReport) error {
	checkpoint := a.reports.pendingCheckpoint
	if checkpoint == nil {
		return fmt.Errorf("a worker reported a checkpoint at step %d, but none was requested", report.GetCheckpointStep())
	}
	for shard, part := range report.GetCheckpointParts() {
		checkpoint.Parts[shard] = part
	}
	checkpoint.Step = report.GetCheckpointStep()
	checkpoint.EventCount += report.GetEventCount()
	if slices.Contains(checkpoint.GetParts(), nil) {
		return nil
	}
	a.reports.pendingCheckpoint = nil
	if slices.ContainsFunc(checkpoint.GetParts(), func(part *twinv1.CheckpointPart) bool { return len(part.GetHolders()) == 0 }) {
		return nil
	}
	a.adoptCheckpoint(checkpoint)
	if a.reports.nextPlacement != nil {
		return errRebalance
	}
	return nil
}
