package records

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// closedStageRetention exceeds the time for which a write corrects CPU readings. After it, only a stage's hosts are read.
const closedStageRetention = 24 * time.Hour

// ListStageCompactions returns the replacements of expired closed stages by the names of their hosts, in batches that may commit separately.
// A batch has about batchHostCount hosts, and all have about maxHostCount. The stages of an open rollout do not expire.
func ListStageCompactions(view *ledger.View, now time.Time, batchHostCount, maxHostCount int) (batches [][]plan.Attachment, err error) {
	if !view.HasVersion5() {
		return nil, nil
	}
	hostCount := 0
	for record := range view.ScanPushRecords(kindClosedStage, "") {
		var header struct {
			Rollout   string    `json:"rollout"`
			StartedAt time.Time `json:"started_at"`
		}
		if err := json.Unmarshal(record.Data, &header); err != nil {
			return batches, err
		}
		_, isOpen := view.GetPushRecord(ledger.RecordKey{Kind: kindRollout, Name: header.Rollout})
		if isOpen || now.Sub(header.StartedAt) < closedStageRetention {
			continue
		}
		var stage plan.Stage
		if err := decodeRecord(view, record.Data, &stage); err != nil {
			return batches, err
		}
		if hostCount >= len(batches)*batchHostCount {
			batches = append(batches, nil)
		}
		batch := append(batches[len(batches)-1], plan.Attachment{Kind: kindClosedStage, Name: record.Name})
		for _, rolloutID := range listStageRollouts(&stage) {
			hosts := listRolloutHosts(&stage, rolloutID)
			batch, hostCount = append(batch, plan.Attachment{Kind: kindStageHosts, Name: rolloutID + "\x00" + stage.ID, Value: hosts}), hostCount+len(hosts)
		}
		// A stage without hosts also takes room in its batch.
		if batches[len(batches)-1], hostCount = batch, hostCount+1; hostCount >= maxHostCount {
			break
		}
	}
	return batches, nil
}

// listStageRollouts returns the rollouts that have a StageSummary of stage.
func listStageRollouts(stage *plan.Stage) (rolloutIDs []string) {
	if stage.Rollout != "" {
		return []string{stage.Rollout}
	}
	for _, write := range stage.Writes {
		for _, source := range write.Sources {
			if source.Rollout != "" && !slices.Contains(rolloutIDs, source.Rollout) {
				rolloutIDs = append(rolloutIDs, source.Rollout)
			}
		}
	}
	return rolloutIDs
}

// listRolloutHosts returns the sorted hosts to which stage delivers a rollout's values, or from which it withdraws them.
func listRolloutHosts(stage *plan.Stage, rolloutID string) (hosts []string) {
	for _, write := range stage.Writes {
		if write.HasRollout(rolloutID) {
			hosts = append(hosts, write.Host)
		}
	}
	slices.Sort(hosts)
	return hosts
}
